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

impl Client {
    /// Returns the public ID of this client's token.
    pub fn get_token_id(&self) -> String {
        self.token_hash.to_token_id()
    }

    /// Returns the team, the role and the owner of this client's token.
    pub async fn get_own_token(&self) -> Result<TokenStatus, Error> {
        self.get_json("/v1/me".into(), Duration::ZERO).await
    }

    /// Revokes this client's token, and returns one with the same role, owner, label and expiry.
    pub async fn rotate_own_token(&self) -> Result<NewToken, Error> {
        let secret = derive_secret(&rand::random(), &(self.token_hash, "rotation"));
        let body = RotateTokenBody { secret: Some(hex::encode(secret)) };
        match self.send_change(create_json_request(Method::POST, TOKEN_PATH.into(), &body)).await {
            // The old token may be revoked, and only this process has the new one.
            Err(error @ Error::Unavailable { .. }) => {
                let token = format_token(&secret);
                let status = self.with_token(&token)?.get_own_token().await.or(Err(error))?;
                Ok(NewToken { id: status.id, token, expires_at_ms: status.expires_at_ms })
            }
            result => result,
        }
    }

    pub async fn revoke_own_token(&self) -> Result<(), Error> {
        let request = Request::new(Method::DELETE, TOKEN_PATH.into());
        self.send_identified(request, ADMIN_TIME, decode_no_content).await?.result?;
        match self.get_own_token().await {
            Err(error) if error.get_code() == Some(ErrorCode::Unauthenticated) => Ok(()),
            result => check_deletion(result.map(|_| true)?, "token"),
        }
    }
}
