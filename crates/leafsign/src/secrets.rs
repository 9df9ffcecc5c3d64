//! Fresh secrets from the operating system.

use leafsign_process::fill_random;
use leafsign_protocol::{derive_secret, format_token};
use zeroize::Zeroizing;

/// The command line names the secret's purpose, such as the command and a token's role.
pub fn generate_secret() -> Zeroizing<[u8; 32]> {
    let mut random_bytes = Zeroizing::new([0; 32]);
    fill_random(&mut *random_bytes);
    Zeroizing::new(derive_secret(&random_bytes, &Vec::from_iter(std::env::args_os())))
}

pub fn generate_token() -> String {
    format_token(&generate_secret())
}
