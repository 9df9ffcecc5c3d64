//! Repeats a request whose token the ledger has evicted from its cache of logins, after presenting the
//! token's ticket.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64_URL;
use leafsign_protocol::admin::{AdminReply, AdminRequest};
use leafsign_protocol::http::Problem;
use leafsign_protocol::signer::SignRequest;
use leafsign_protocol::{ErrorCode, Refusal, TICKET_SEPARATOR, split_ticket};
use tokio::sync::oneshot;

use super::Caller;
use crate::core::{create_refused_copy_problem, create_unavailable_problem};
use crate::engine::{Message, PendingSignature};
use crate::jobs::Signature;

/// Above the longest claims, with the ticket's other fields.
const MAX_TICKET_LEN: usize = 3000;
/// A token is evicted again only if a whole cache of logins arrives within one round trip.
const MAX_RESUMPTION_COUNT: usize = 3;

/// Returns the text of a token with its ticket.
pub(in crate::http) fn append_ticket(token: &str, ticket: &[u8]) -> String {
    format!("{token}{TICKET_SEPARATOR}{}", BASE64_URL.encode(ticket))
}

/// Returns the text of the ticket in `token`, which most requests never decode.
pub(super) fn find_ticket(token: &str) -> Option<Box<str>> {
    split_ticket(token).1.filter(|ticket| ticket.len() <= MAX_TICKET_LEN).map(Box::from)
}

fn is_unauthenticated<T>(result: &Result<T, Problem>) -> bool {
    result.as_ref().is_err_and(|problem| problem.code == ErrorCode::Unauthenticated)
}

impl Caller {
    /// Like [`Engine::request_signatures`](crate::engine::Engine::request_signatures).
    pub async fn request_signatures(
        &self,
        requests: impl IntoIterator<Item = (SignRequest, Message)>,
    ) -> Vec<PendingSignature> {
        if self.ticket.is_none() {
            return self.api.engine.request_signatures(
                self.connection.number,
                self.discontinuity_count,
                requests,
            );
        }
        let requests = requests.into_iter().map(|(request, message)| (request, Arc::new(message)));
        let create_call = |(request, message)| {
            let (sender, receiver) = oneshot::channel();
            (TicketCall { request, message, sender, unknown_outcome: None }, receiver)
        };
        let (calls, receivers) = requests.map(create_call).unzip();
        Box::pin(self.sign_with_ticket(calls)).await;
        receivers
    }

    pub(super) async fn submit_with_ticket(
        &self,
        request: AdminRequest,
    ) -> Result<AdminReply, Problem> {
        for resumption_count in 0.. {
            let result = self.submit_once(request.clone()).await;
            if !is_unauthenticated(&result) {
                return result;
            }
            self.resume_login(resumption_count).await?;
        }
        unreachable!("`resume_login` fails after {MAX_RESUMPTION_COUNT} calls")
    }

    /// Sends each call's result to its sender.
    async fn sign_with_ticket(&self, mut calls: Vec<TicketCall>) {
        for resumption_count in 0.. {
            let requests = calls
                .iter()
                .map(|call| (call.request.clone(), Message::Shared(call.message.clone())));
            let pending = self.api.engine.request_signatures(
                self.connection.number,
                self.discontinuity_count,
                requests,
            );
            for (mut call, pending) in std::mem::take(&mut calls).into_iter().zip(pending) {
                match pending.await.expect("the core answers every call that is awaited") {
                    result if is_unauthenticated(&result) => calls.push(call),
                    Err(problem)
                        if problem == create_refused_copy_problem(&Refusal::Unauthenticated) =>
                    {
                        call.unknown_outcome = Some(problem);
                        calls.push(call);
                    }
                    result => call.send_result(result),
                }
            }
            if calls.is_empty() {
                return;
            }
            if let Err(problem) = self.resume_login(resumption_count).await {
                return calls.into_iter().for_each(|call| call.send_result(Err(problem.clone())));
            }
        }
    }

    async fn resume_login(&self, resumption_count: usize) -> Result<(), Problem> {
        if resumption_count == MAX_RESUMPTION_COUNT {
            return Err(create_unavailable_problem("other logins keep evicting this one"));
        }
        let ticket = self.ticket.as_deref().and_then(|text| BASE64_URL.decode(text).ok());
        let request = AdminRequest::ResumeLogin { ticket: ticket.unwrap_or_default() };
        self.api
            .engine
            .request_admin(
                self.connection.number,
                self.discontinuity_count,
                self.token_hash,
                request,
                None,
            )
            .await
            .map(drop)
    }
}

struct TicketCall {
    request: SignRequest,
    message: Arc<Message>,
    sender: oneshot::Sender<Result<Signature, Problem>>,
    /// Set once an earlier copy of the request may have a binding.
    unknown_outcome: Option<Problem>,
}

impl TicketCall {
    /// A 4xx status would promise that no copy has spent a leaf.
    fn send_result(self, result: Result<Signature, Problem>) {
        let replace_refusal = |problem: Problem| {
            self.unknown_outcome.filter(|_| problem.status < 500).unwrap_or(problem)
        };
        _ = self.sender.send(result.map_err(replace_refusal));
    }
}
