//! What any token can do with itself.

use std::time::Duration;

use http::Method;
use leafsign_protocol::admin::TokenStatus;
use leafsign_protocol::http::NewToken;
use leafsign_protocol::people::RotateTokenBody;
use leafsign_protocol::{ErrorCode, derive_secret, format_token};

use super::ADMIN_TIME;
use crate::connection::Request;
use crate::encoding::create_json_request;
use crate::reply_kind::{check_deletion, decode_no_content};
use crate::{Client, Error};

const TOKEN_PATH: &str = "/v1/me/token";

/// The secret of a rotation's new token. It exists before the request, so that its holder can save it.
pub struct SuccessorToken([u8; 32]);

impl SuccessorToken {
    pub fn format_token(&self) -> String {
        format_token(&self.0)
    }
}

impl Client {
    /// Returns the public ID of this client's token.
    pub fn get_token_id(&self) -> String {
        self.credentials.get_present_token().hash.to_token_id()
    }

    /// Returns the team, the role and the owner of this client's token.
    pub async fn get_own_token(&self) -> Result<TokenStatus, Error> {
        self.get_json("/v1/me".into(), Duration::ZERO).await
    }

    /// Chooses the secret of a token that [`Self::rotate_own_token`] can create. Sends nothing.
    pub fn generate_successor(&self) -> SuccessorToken {
        SuccessorToken(derive_secret(
            &rand::random(),
            &(self.credentials.get_present_token().hash, "rotation"),
        ))
    }

    /// Revokes this client's token, and creates `successor` with the same role, owner, label and
    /// expiry. Unless the error is [`Error::Refused`], the rotation may still take effect, so the
    /// caller must keep both tokens.
    pub async fn rotate_own_token(&self, successor: &SuccessorToken) -> Result<NewToken, Error> {
        let body = RotateTokenBody { secret: Some(hex::encode(successor.0)) };
        let request = create_json_request(Method::POST, TOKEN_PATH.into(), &body);
        match self.pin_token().await?.send_change(request).await {
            Err(error @ Error::Unavailable { .. }) => {
                let token = successor.format_token();
                let status = self.with_token(&token)?.get_own_token().await.or(Err(error))?;
                Ok(NewToken { id: status.id, token, expires_at_ms: status.expires_at_ms })
            }
            result => result,
        }
    }

    pub async fn revoke_own_token(&self) -> Result<(), Error> {
        let (client, request) =
            (self.pin_token().await?, Request::new(Method::DELETE, TOKEN_PATH.into()));
        client.send_identified(request, ADMIN_TIME, decode_no_content).await?.result?;
        match client.get_own_token().await {
            Err(error) if error.get_code() == Some(ErrorCode::Unauthenticated) => Ok(()),
            result => check_deletion(result.map(|_| true)?, "token"),
        }
    }
}
