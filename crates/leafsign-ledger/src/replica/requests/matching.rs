//! Pairs a decision with the request that it answers.

use std::sync::Arc;

use leafsign_protocol::admin::{AdminReply, AdminRequest};
use leafsign_protocol::operation::get_start_time_ms;
use leafsign_protocol::packing::PackedList;
use leafsign_protocol::signer::{Outcome, SignRequest, SignResult, SignerCommand};
use leafsign_protocol::{Appended, Refusal, TokenHash};

use crate::KeyEncryptionKey;
use crate::state::{Answer, Reply, SignedItem};
use crate::work::{AdminQuery, Snapshot};

#[derive(Clone, Debug)]
pub enum Content {
    Outcome(Outcome),
    Query(Box<AdminQuery>),
    /// A request for a new key, which this replica authorizes and builds.
    KeyRequest(Box<AdminQuery>),
}

/// Returns the reply to `command`, unless the decision is for another one. A clone of this replica
/// can use the same counters, so the counter alone proves nothing (I2).
pub fn match_reply(
    command: Arc<SignerCommand>,
    reply: Reply,
    snapshot: Option<&Arc<Snapshot>>,
    key_encryption_key: &KeyEncryptionKey,
    has_other_copies: bool,
) -> Option<Content> {
    Some(Content::Outcome(match (Arc::unwrap_or_clone(command), reply) {
        (SignerCommand::Sign { requests, .. }, Reply::Signed { items, leases })
            if requests.len() == items.len() =>
        {
            let (is_packed, packed_fields) = (requests.is_packed, requests.find_packed_fields());
            let mut credential_ids = CredentialIds::default();
            let mut pairs = requests.iter().zip(&items);
            pairs
                .all(|(request, item)| is_same_request(request, item, &mut credential_ids))
                .then_some(())?;
            let pairs = requests.into_iter().zip(items);
            let results = pairs.map(|(request, item)| SignResult { request, result: item.result });
            let mut results = PackedList::new(results.collect(), is_packed);
            results.set_packed_fields(packed_fields);
            Outcome::Signed { results, leases, has_other_copies }
        }
        (SignerCommand::Sign { .. }, Reply::Answer(Answer::StaleFencingToken)) => {
            Outcome::StaleFencingToken
        }
        (SignerCommand::OpenSession { .. }, Reply::SessionOpen { session_id, fencing_token }) => {
            Outcome::SessionOpen { session_id, fencing_token }
        }
        (SignerCommand::CloseSession { .. }, Reply::Answer(Answer::SessionClosed)) => {
            Outcome::SessionClosed
        }
        (
            SignerCommand::Admin { operation_id, token_hash, request },
            Reply::LoggedIn { operation_id: id, result },
        ) if id == operation_id => {
            let token_owner = Appended(Some(result.owner));
            let reply = match request {
                AdminRequest::LogIn(login) if login.token_hash == result.token_hash => {
                    key_encryption_key.create_login_reply(*result)
                }
                AdminRequest::ResumeLogin { .. } if token_hash == result.token_hash => {
                    AdminReply::Token(result.status)
                }
                _ => return None,
            };
            Outcome::Admin { operation_id, result: Ok(reply), token_owner }
        }
        (SignerCommand::Admin { operation_id, token_hash, request }, Reply::Answer(answer)) => {
            let needs_key =
                matches!((&request, &answer), (AdminRequest::CreateKey(_), Answer::Barrier));
            // A copy of an applied change must not show the state to a token that has ended since.
            let shows_state = !matches!(
                request,
                AdminRequest::LogIn(_)
                    | AdminRequest::RevokeToken { .. }
                    | AdminRequest::RevokeOwnToken
                    | AdminRequest::DeleteLoginRule { .. }
                    | AdminRequest::RotateOwnToken { .. }
            );
            let is_hidden = || {
                shows_state
                    && get_start_time_ms(operation_id).is_some()
                    && snapshot
                        .is_some_and(|snapshot| snapshot.state.authenticate(&token_hash).is_err())
            };
            let answer = match answer {
                Answer::Admin { operation_id, result: Ok(()), is_protective } if is_hidden() => {
                    Answer::Admin {
                        operation_id,
                        result: Err(Refusal::OperationExpired),
                        is_protective,
                    }
                }
                answer => answer,
            };
            match answer {
                Answer::Barrier if !request.is_change() => {}
                Answer::Admin { operation_id: id, result: Ok(()), .. } if id == operation_id => {}
                Answer::Admin { operation_id: id, result: Err(refusal), .. }
                    if id == operation_id =>
                {
                    return Some(Content::Outcome(Outcome::Admin {
                        operation_id,
                        result: Err(refusal),
                        token_owner: Appended(None),
                    }));
                }
                _ => return None,
            }
            let query = Box::new(AdminQuery {
                operation_id,
                token_hash,
                request,
                snapshot: snapshot?.clone(),
            });
            return Some(if needs_key {
                Content::KeyRequest(query)
            } else {
                Content::Query(query)
            });
        }
        _ => return None,
    }))
}

/// Caches [`TokenHash::to_credential_id`], which is a SHA-256. The hash's first byte selects the slot.
#[derive(Default)]
struct CredentialIds([Option<(TokenHash, u64)>; 32]);

impl CredentialIds {
    fn compute_id(&mut self, token_hash: TokenHash) -> u64 {
        let slot = &mut self.0[usize::from(token_hash.0[0]) % 32];
        match *slot {
            Some((cached_hash, id)) if cached_hash == token_hash => id,
            _ => slot.insert((token_hash, token_hash.to_credential_id())).1,
        }
    }
}

fn is_same_request(request: &SignRequest, item: &SignedItem, ids: &mut CredentialIds) -> bool {
    request.message_digest == item.message_digest
        && (item.result.is_err()
            || ((&request.key_name, &request.request_id) == (&item.key_name, &item.request_id)
                && ids.compute_id(request.token_hash) == item.credential_id))
}
