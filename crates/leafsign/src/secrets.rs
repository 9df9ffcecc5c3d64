//! Fresh secrets from the operating system.

use zeroize::Zeroizing;

/// Fills `output` from the kernel. No generator state is kept that a memory snapshot would copy.
pub fn fill_random(output: &mut [u8]) {
    getrandom::fill(output).expect("the operating system provides random bytes");
}

pub fn generate_secret() -> Zeroizing<[u8; 32]> {
    let mut secret = Zeroizing::new([0; 32]);
    fill_random(&mut *secret);
    secret
}

pub fn generate_token() -> String {
    leafsign_protocol::format_token(&generate_secret())
}
