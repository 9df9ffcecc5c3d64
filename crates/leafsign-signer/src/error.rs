//! The errors of a signer's start.

use std::io;

use leafsign_transport::CredentialsError;

/// Why a signer could not start.
#[derive(Debug, thiserror::Error)]
pub enum SignerError {
    #[error("field `{field}`: {value} is too low; set it to at least {minimum}")]
    ValueTooLow { field: &'static str, value: u64, minimum: u64 },
    #[error("field `{field}`: {cause}")]
    Listen { field: &'static str, cause: io::Error },
    #[error("field `data_dir`: cannot create it: {0}; use a writable path")]
    DataDir(io::Error),
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}
