//! Public keys while the ledger is sealed. Every sealed replica is asked, since only the one with the
//! latest data answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leafsign_protocol::admin::{AdminReply, PublicKeyInfo};
use leafsign_protocol::signer::SignerMessage;
use leafsign_protocol::{Slot, TokenHash};

use super::{Action, Call, CallId, Context, Core, create_unavailable_problem};

/// Over the longest round trip. The client retries.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// By sequence number.
#[derive(Clone, Debug, Default)]
pub(super) struct PublicKeyFetches(BTreeMap<u64, Fetch>);

#[derive(Clone, Debug)]
struct Fetch {
    call: Call,
    awaited_slots: BTreeSet<Slot>,
    deadline: Duration,
}

impl Core {
    pub(super) fn fetch_public_key(
        &mut self,
        connection_id: u64,
        call_id: CallId,
        token_hash: TokenHash,
        key_name: &str,
        context: &mut Context<'_>,
    ) {
        let client = self.admission.identify_client(connection_id, &token_hash);
        let call = Call { id: call_id, client, token_hash, is_abandoned: false };
        let awaited_slots = BTreeSet::from_iter(self.replicas.list_sealed_slots());
        if awaited_slots.is_empty() || !self.admission.try_admit(&call) {
            let problem = self.describe_missing_public_key();
            return context.actions.push(Action::Refuse { call_id, problem });
        }
        // A reply to an earlier process, or to a lost history of this one, must match nothing.
        let sequence = context.generate_id(&(call_id.0, token_hash, key_name)) as u64;
        for slot in &awaited_slots {
            let key_name = key_name.to_owned();
            context.send(*slot, SignerMessage::FetchPublicKey { sequence, token_hash, key_name });
        }
        let deadline = context.time.monotonic + REPLY_TIMEOUT;
        self.public_keys.0.insert(sequence, Fetch { call, awaited_slots, deadline });
    }

    pub(super) fn handle_public_key(
        &mut self,
        slot: Slot,
        sequence: u64,
        key: Option<PublicKeyInfo>,
        context: &mut Context<'_>,
    ) {
        let Some(fetch) = self.public_keys.0.get_mut(&sequence) else { return };
        fetch.awaited_slots.remove(&slot);
        let call = fetch.call;
        match key {
            None if !fetch.awaited_slots.is_empty() => return,
            None => self.refuse(call, self.describe_missing_public_key(), context),
            Some(key) => {
                self.admission.release(&call);
                context
                    .actions
                    .push(Action::Reply { call_id: call.id, reply: AdminReply::PublicKey(key) });
            }
        }
        self.public_keys.0.remove(&sequence);
    }

    pub(super) fn expire_public_key_fetches(&mut self, context: &mut Context<'_>) {
        let now = context.time.monotonic;
        let expired = Vec::from_iter(self.public_keys.0.extract_if(.., |_, it| now >= it.deadline));
        for (_, Fetch { call, .. }) in expired {
            self.refuse(call, self.describe_missing_public_key(), context);
        }
    }

    /// Sealed data may lack a key or a token, so no refusal is final.
    fn describe_missing_public_key(&self) -> leafsign_protocol::http::Problem {
        let problem = self.check_accepting().err();
        problem.unwrap_or_else(|| create_unavailable_problem("the ledger was sealed"))
    }
}
