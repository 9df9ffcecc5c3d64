//! The requests that clients send to a signer, and its answers.

use std::fmt;

use leafsign_protocol::admin::{AdminReply, AdminRequest};
use leafsign_protocol::http::Problem;
use leafsign_protocol::operation::CallIdentity;
use leafsign_protocol::signer::SignRequest;
use leafsign_protocol::{Mark, TokenHash};
use leafsign_signer::core::{CallId, Input};
use leafsign_signer::jobs::{SignJobError, Signature};

pub const ADMIN_TOKEN: TokenHash = TokenHash([1; 32]);

#[derive(Clone, Debug)]
pub struct Call {
    pub id: CallId,
    pub started_at_ms: u64,
    pub request: Request,
}

#[derive(Clone, Debug)]
pub enum Request {
    Sign(SignRequest, String),
    Admin(AdminRequest),
    /// One of the attempts of a change.
    Attempt(AdminRequest, CallIdentity),
    /// The same with another token than the admin's.
    AttemptBy(TokenHash, AdminRequest, CallIdentity),
}

#[derive(Clone, Debug)]
pub enum Answer {
    /// The signature, and the entry that its binding came from.
    Signature(Signature, Mark),
    /// The reply, and the entry that it came from.
    Admin(AdminReply, Mark),
    Refusal(Problem),
    SigningError(SignJobError),
}

impl fmt::Display for Answer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Signature(signature, entry) => {
                write!(formatter, "leaf {} at {}", signature.leaf_index, entry.position)
            }
            other => write!(formatter, "{other:?}"),
        }
    }
}

impl fmt::Display for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Sign(request, message) => {
                write!(formatter, "sign {message} with {}", request.key_name)
            }
            Self::Admin(request) => write!(formatter, "{request:?}"),
            Self::Attempt(request, identity) | Self::AttemptBy(_, request, identity) => {
                write!(formatter, "{request:?} as {identity}")
            }
        }
    }
}

impl Call {
    pub fn to_input(&self) -> Input {
        let (connection_id, call_id) = (0, self.id);
        let create_admin_input = |token_hash, request, identity| Input::Admin {
            connection_id,
            call_id,
            token_hash,
            request,
            identity,
        };
        match self.request.clone() {
            Request::Sign(request, _) => {
                Input::Sign { connection_id, calls: vec![(call_id, request)] }
            }
            Request::Admin(request) => create_admin_input(ADMIN_TOKEN, request, None),
            Request::Attempt(request, identity) => {
                create_admin_input(ADMIN_TOKEN, request, Some(identity))
            }
            Request::AttemptBy(token_hash, request, identity) => {
                create_admin_input(token_hash, request, Some(identity))
            }
        }
    }

    /// Returns the message of a sign request.
    pub fn get_message(&self) -> &[u8] {
        match &self.request {
            Request::Sign(_, message) => message.as_bytes(),
            _ => unreachable!("an admin request has no message"),
        }
    }
}
