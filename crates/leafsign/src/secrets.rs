//! Fresh secrets from the operating system.

use leafsign_process::fill_random;
use zeroize::Zeroizing;

pub fn generate_secret() -> Zeroizing<[u8; 32]> {
    let mut secret = Zeroizing::new([0; 32]);
    fill_random(&mut *secret);
    secret
}

pub fn generate_token() -> String {
    leafsign_protocol::format_token(&generate_secret())
}
