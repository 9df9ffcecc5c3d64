//! The log entry that the leader is building, and the speculative state that includes it.

use std::time::Duration;

use leafsign_protocol::{TokenHash, count_encoded_bytes};

use crate::replica::io::Now;
use crate::reservations::StorePlacement;
use crate::state::limits::truncate_description;
use crate::state::{
    AdminEvent, Answer, Batch, Change, Decision, Effects, LedgerState, Origin, Records, SignBatch,
    SignItem,
};

/// Far enough below the limit of a log record that any one request or check still fits.
const FULL_ENTRY_BYTES: usize = 1 << 20;

/// An event, and its description for the audit log.
pub type Event = (AdminEvent, String);

/// The only writer of the speculative state, so that the state and the entry cannot diverge.
#[derive(Clone, Debug)]
pub struct EntryBuilder {
    now: Now,
    state: LedgerState,
    /// Its decisions are in `state` already.
    batch: Option<Batch>,
    /// The encoded bytes of what [`Self::decide`] and [`Self::answer`] have added to `batch`.
    decision_bytes: usize,
    /// Whether `batch` has a [`Decision::CheckCounters`].
    has_counter_check: bool,
    /// Shared by all decisions, so that a refused change gets no outcome, as in the applied state.
    effects: Effects,
    /// The monotonic time of the last batch's clock.
    batch_opened_at: Duration,
    /// On a full ledger, `state` and `batch_opened_at` from before the clocks of `batch`.
    before_batch: Option<Box<(LedgerState, Duration)>>,
}

impl EntryBuilder {
    /// `state` includes every entry below `next_index`.
    pub fn new(now: Now, state: LedgerState, next_index: u64) -> Self {
        let mut builder = Self {
            now,
            state,
            batch: None,
            decision_bytes: 0,
            has_counter_check: false,
            effects: Effects::default(),
            batch_opened_at: now.monotonic,
            before_batch: None,
        };
        builder.set_next_index(next_index);
        builder
    }

    pub fn get_state(&self) -> &LedgerState {
        &self.state
    }

    #[cfg(feature = "simulation")]
    pub fn get_state_mut(&mut self) -> &mut LedgerState {
        &mut self.state
    }

    pub fn get_now(&self) -> Now {
        self.now
    }

    pub fn set_time(&mut self, now: Now) {
        self.now = now;
    }

    pub fn set_next_index(&mut self, next_index: u64) {
        self.state.header.clock.index = next_index;
    }

    pub fn is_open(&self) -> bool {
        self.batch.is_some()
    }

    /// Returns whether further requests and optional decisions must wait for the next entry. A short
    /// request can cause a long decision, so the bytes of the requests do not bound an entry.
    pub fn is_full(&self) -> bool {
        self.decision_bytes >= FULL_ENTRY_BYTES
    }

    /// Fixes the clocks of the next entry, before its first decision.
    pub fn open_batch(&mut self) {
        if self.batch.is_none() && self.state.full_since_index.is_some() {
            self.before_batch = Some(Box::new((self.state.clone(), self.batch_opened_at)));
        }
        self.get_batch();
    }

    /// On a full ledger, undoes [`Self::open_batch`] if nothing was decided, and returns whether it has.
    pub fn discard_empty_batch(&mut self) -> bool {
        let is_empty = self.batch.as_ref().is_some_and(|batch| batch.decisions.is_empty());
        let Some(before_batch) = self.before_batch.take_if(|_| is_empty) else { return false };
        ((self.state, self.batch_opened_at), self.batch) = (*before_batch, None);
        true
    }

    pub fn decide(&mut self, mut decision: Decision) {
        if let Some(description) = decision.get_description_mut() {
            truncate_description(description);
        }
        self.decision_bytes += count_encoded_bytes(&decision);
        self.get_batch().decisions.push(decision.clone());
        let result =
            self.state.apply_decision(decision, &mut Records::Speculative, &mut self.effects);
        result.expect("a speculative state uses no storage");
    }

    /// A reply that describes keys has the counters of one replica, so a second one confirms them (P4).
    pub fn answer(&mut self, origin: Origin, answer: Answer) {
        if answer.needs_state() && !std::mem::replace(&mut self.has_counter_check, true) {
            let checksum = self.state.compute_counter_checksum();
            self.get_batch().decisions.push(Decision::CheckCounters(checksum));
        }
        self.decision_bytes += count_encoded_bytes(&answer);
        self.get_batch().decisions.push(Decision::Answer { origin, answer });
    }

    /// `token_hash` is `None` for the operator.
    pub fn decide_change(
        &mut self,
        operation_id: u128,
        token_hash: Option<&TokenHash>,
        (event, description): Event,
    ) {
        let credential_id = token_hash.map(TokenHash::to_credential_id);
        self.decide(Decision::Change(Box::new(Change {
            operation_id,
            credential_id,
            event,
            description,
        })));
    }

    pub fn place_stores(&mut self, placement: StorePlacement) {
        let StorePlacement { set_number, change, pending_move, .. } = &placement;
        let is_moving = pending_move.is_some();
        tracing::info!(set_number, ?change, is_moving, "placing the record and the heads");
        self.decide(Decision::from_placement(placement, self.state.header.cluster_version));
    }

    /// Spends the leaf of `item`, whose batch must then go to [`Self::add_sign_batch`].
    pub fn spend_leaf(&mut self, session: u64, item: &SignItem) {
        self.state.spend_leaf(session, item).expect("the chosen leaf is in the lease");
    }

    /// Its leases are decided before it, and its effect is in the state already.
    pub fn add_sign_batch(&mut self, batch: SignBatch) {
        self.get_batch().decisions.push(Decision::Sign(batch));
    }

    /// Returns the encoded entry, and starts an empty one.
    pub fn take_payload(&mut self) -> bytes::Bytes {
        // An entry that raises the version has the new one, so that an older build refuses it
        // before it decodes any decision (D5).
        self.get_batch().version = self.state.header.get_entry_version();
        let payload = self.get_batch().encode();
        (self.batch, self.decision_bytes, self.has_counter_check) = (None, 0, false);
        self.before_batch = None;
        payload
    }

    fn get_batch(&mut self) -> &mut Batch {
        self.batch.get_or_insert_with(|| {
            let Now { wall_time_ms, monotonic, .. } = self.now;
            let elapsed_us = monotonic.saturating_sub(self.batch_opened_at).as_micros() as u64;
            self.batch_opened_at = monotonic;
            self.state.advance_clock(wall_time_ms, elapsed_us);
            Batch { wall_time_ms, elapsed_us, ..Batch::default() }
        })
    }
}
