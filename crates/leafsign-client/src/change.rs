//! Gives all attempts of a change one identity, so that at most one of them takes effect.

use std::time::{Duration, Instant, SystemTime};

use http::{HeaderValue, header};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::http::{LedgerTime, OPERATION_HEADER, OPERATION_SCHEME};
use leafsign_protocol::operation::{CallIdentity, derive_id};

use crate::connection::Request;
use crate::credentials::Token;
use crate::reply_kind::ReplyDecoder;
use crate::retry::Exchange;
use crate::{Client, Error};

impl Client {
    /// Like [`Self::send_with_retries`]. After an `Err`, `request` has had no effect.
    pub(crate) async fn send_identified<T>(
        &self,
        mut request: Request,
        extra_time: Duration,
        decode_reply: ReplyDecoder<T>,
    ) -> Result<Exchange<T>, Error> {
        request.has_short_reply = true;
        let (token, start) = (self.credentials.fetch_token().await?, Instant::now());
        self.identify_request(&mut request, &token).await?;
        let mut exchange = self.run_attempts(&request, extra_time, decode_reply).await;
        // With another token it is another change, so the first must have had no effect.
        if !exchange.has_ambiguous_attempt()
            && let Some(token) = self.credentials.replace_token(&token, &mut exchange.result).await
        {
            self.identify_request(&mut request, &token).await?;
            exchange.append(self.run_attempts(&request, extra_time, decode_reply).await);
        }
        // A token that has ended can get 401 even for a change that it has made.
        if let Err(Error::Refused(problem)) = &exchange.result
            && problem.code == ErrorCode::Unauthenticated
            && exchange.has_ambiguous_attempt()
        {
            exchange.result = Err(Error::Unavailable {
                elapsed: start.elapsed(),
                attempt_count: exchange.attempts.len(),
                cause: format!("an earlier attempt may have taken effect: {}", problem.detail),
                problem: None,
            });
        }
        Ok(exchange)
    }

    async fn identify_request(&self, request: &mut Request, token: &Token) -> Result<(), Error> {
        let local_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let started_at_ms = self.fetch_ledger_time_ms().await?;
        let nonce = format!("{:032x}", derive_id(&(rand::random::<u128>(), local_time)));
        let identity = HeaderValue::try_from(CallIdentity { started_at_ms, nonce }.to_string());
        request.headers.insert(OPERATION_HEADER, identity.expect("the identity is visible ASCII"));
        // With this scheme a signer refuses an attempt whose identity a gateway has removed.
        let credentials = &token.authorization.as_bytes()["Bearer".len()..];
        let value = HeaderValue::try_from([OPERATION_SCHEME.as_bytes(), credentials].concat());
        request.headers.insert(header::AUTHORIZATION, value.expect("the token is visible ASCII"));
        Ok(())
    }

    pub(crate) async fn fetch_ledger_time_ms(&self) -> Result<u64, Error> {
        Ok(self.get_json::<LedgerTime>("/v1/time".into(), Duration::ZERO).await?.time_ms)
    }
}
