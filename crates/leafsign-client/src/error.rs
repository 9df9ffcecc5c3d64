//! Why a call failed.

use std::path::PathBuf;
use std::time::Duration;

use leafsign_protocol::http::Problem;
use leafsign_protocol::{ErrorCode, Refusal};

/// A failed call.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The client file, the certificates or the token are unusable.
    #[error("{0}")]
    Config(String),
    /// A signer or a local check refused the request. Below status 500, it spent no leaf.
    #[error("{} (HTTP {})", .0.detail, .0.status)]
    Refused(Problem),
    /// No attempt got a definite answer. The outcome is unknown; a retry with the same request ID
    /// settles it.
    #[error(
        "no signer completed the request in {elapsed:.1?} and {attempt_count} attempts; {cause}"
    )]
    Unavailable { elapsed: Duration, attempt_count: usize, cause: String, problem: Option<Problem> },
    #[error("invalid reply: {0}")]
    InvalidReply(String),
    #[error(
        "the returned signature does not verify against the public key of key {key:?}: {cause}"
    )]
    InvalidSignature { key: String, cause: leafsign_lms::VerifyError },
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: String },
}

impl Error {
    /// Returns the `code` of the refusal, or of the last error reply before the timeout.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Refused(problem) | Self::Unavailable { problem: Some(problem), .. } => {
                Some(problem.code)
            }
            _ => None,
        }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal.into())
    }
}

/// Why one attempt got no reply.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum TransportError {
    /// The request was not sent.
    #[error("cannot connect: {0}")]
    Connect(String),
    /// The request was not sent, and retrying cannot help.
    #[error("{0}; check `ca_file` and the host name in `endpoints`")]
    Certificate(String),
    /// The request may have been received.
    #[error("connection lost: {0}")]
    Lost(String),
}
