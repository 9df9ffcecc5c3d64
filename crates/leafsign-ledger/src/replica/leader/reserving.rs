//! Raises the ceilings in the stores ahead of demand (S1, S2).
//!
//! One write of the record is in progress at a time, and only if something has changed. Once a
//! majority of the stores holds it, an `Accept` raises the ceilings in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leafsign_protocol::TeamId;

use super::{Context, Leader};
use crate::replica::migration;
use crate::reservations::{
    CreationRule, MoveStep, Record, RecordWrite, RecordedKey, StoreLayout, StorePlacement,
};
use crate::state::{
    AcceptedMark, Answer, CeilingId, Decision, HEADS_VERSION, Key, KeyIndex, LedgerState, Origin,
};
use crate::work::Summary;

/// A restore skips the reserve, which is between these fractions of a key's capacity.
const MIN_RESERVE_DIVISOR: u64 = 65_536;
const MAX_RESERVE_DIVISOR: u64 = 256;

#[derive(Clone, Debug)]
pub(super) struct Reserving {
    /// The latest write. It goes on for the slower stores after its acceptance.
    write: Option<Write>,
    is_write_due: bool,
    /// The keys and ceilings of the latest write.
    record: Record,
    /// By key index; the record lacks the later keys.
    ceiling_ids: Vec<CeilingId>,
    /// The keys that have been used since the latest write began.
    active_keys: BTreeSet<KeyIndex>,
    /// The hashed IDs of the requests that found no leaf.
    waiting_ids: BTreeMap<KeyIndex, BTreeMap<TeamId, BTreeSet<u64>>>,
    /// Leaves that the leases of sessions with a `min_lease_len` lack.
    requested_counts: BTreeMap<KeyIndex, u64>,
    /// They wait for the next write.
    answers: Vec<(Origin, Answer)>,
    /// Where the heads are, once every replica has one and supports the cluster version that needs it.
    switch_layout: Option<StoreLayout>,
}

#[derive(Clone, Debug)]
struct Write {
    record_write: RecordWrite,
    started_at: Duration,
    placement: Option<StorePlacement>,
    /// `None` once it is accepted.
    effects: Option<WriteEffects>,
}

/// What a write's acceptance allows.
#[derive(Clone, Debug, Default)]
struct WriteEffects {
    ceilings: BTreeMap<KeyIndex, u64>,
    answers: Vec<(Origin, Answer)>,
    /// Only before heads.
    mark: Option<AcceptedMark>,
    switch_layout: Option<StoreLayout>,
}

pub(super) fn get_max_reserve(key: &Key) -> u64 {
    key.leaves.capacity / MAX_RESERVE_DIVISOR
}

impl Reserving {
    pub fn new(state: &LedgerState) -> Self {
        let keys = state.list_absent_keys().collect();
        Self {
            write: None,
            is_write_due: true,
            record: Record { keys, ..Record::default() },
            ceiling_ids: Vec::new(),
            active_keys: BTreeSet::new(),
            waiting_ids: BTreeMap::new(),
            requested_counts: BTreeMap::new(),
            answers: Vec::new(),
            switch_layout: None,
        }
    }

    /// Returns whether the request is among the `max_count` that may wait for the key.
    pub fn add_waiting(
        &mut self,
        key_index: KeyIndex,
        team_id: TeamId,
        id: u64,
        max_count: u64,
    ) -> bool {
        let teams = self.waiting_ids.entry(key_index).or_default();
        let waiting_count: usize = teams.values().map(BTreeSet::len).sum();
        let ids = teams.entry(team_id).or_default();
        if (waiting_count as u64) < max_count {
            ids.insert(id);
        }
        ids.contains(&id)
    }

    pub fn remove_waiting(&mut self, key_index: KeyIndex, team_id: TeamId, id: u64) {
        let teams = self.waiting_ids.get_mut(&key_index);
        if let Some(ids) = teams.and_then(|teams| teams.get_mut(&team_id)) {
            ids.remove(&id);
        }
    }

    pub fn set_requested_count(&mut self, key_index: KeyIndex, leaf_count: u64) {
        self.requested_counts.insert(key_index, leaf_count);
    }

    /// Returns whether every store holds the latest write.
    pub fn is_complete(&self) -> bool {
        self.write.as_ref().is_some_and(|write| write.record_write.is_complete())
    }

    /// Gives up the write in progress; the next one takes its effects over.
    pub fn restart_write(&mut self) {
        if let Some(effects) = self.write.take().and_then(|write| write.effects) {
            self.active_keys.extend(effects.ceilings.into_keys());
            self.answers.extend(effects.answers);
        }
        self.is_write_due = true;
    }
}

impl Leader {
    /// Advances the write of the record, and the operator's command on the stores.
    pub fn advance_reservations(&mut self, context: &mut Context<'_>) {
        let summary = context.summary;
        // The epoch and the placement that a write names must be committed.
        let is_committed = summary.mark.is_some_and(|mark| mark.position.ballot() == self.ballot)
            && summary.placement == self.state.extension.placement;
        if self.is_sealing() || !is_committed {
            return;
        }
        let write = self.reserving.write.as_ref();
        if write.is_some_and(|write| write.placement.as_ref() != summary.placement.as_deref()) {
            self.reserving.restart_write();
        }
        if self.is_write_due(summary) {
            self.start_write(context);
        }
        if let Some(Write { record_write, effects, .. }) = &mut self.reserving.write {
            let objects = context.stores.get_objects();
            record_write.advance_write(self.now.monotonic, objects);
            if let Some(effects) = effects.take_if(|_| record_write.is_accepted()) {
                self.accept_write(context, effects);
            }
        }
        self.advance_store_command(context);
    }

    pub fn allow_switch_to_heads(&mut self, layout: Option<StoreLayout>) {
        let layout = layout.filter(|_| !self.state.header.has_heads());
        self.reserving.is_write_due |= layout.is_some() && self.reserving.switch_layout.is_none();
        self.reserving.switch_layout = layout;
    }

    /// Answers once the stores know every key, so that a restore can name the ones that it lacks.
    pub(super) fn answer_after_record_write(&mut self, origin: Origin, answer: Answer) {
        self.reserving.answers.push((origin, answer));
        self.reserving.is_write_due = true;
    }

    /// Requests a write if half of the key's reserve is used.
    pub(super) fn check_reserve(&mut self, summary: &Summary, key_index: KeyIndex) {
        let target = self.get_target_ceiling(summary, key_index);
        let leaves = &self.state.get_key(key_index).leaves;
        self.reserving.is_write_due |= target > leaves.ceiling
            && 2 * leaves.ceiling.saturating_sub(leaves.frontier) < target - leaves.frontier;
        self.reserving.active_keys.insert(key_index);
    }

    /// Returns the ceiling that the key should have: seconds of its demand, and those of its waiting
    /// requests that will be admitted (S2).
    pub(super) fn get_target_ceiling(&self, summary: &Summary, key_index: KeyIndex) -> u64 {
        let key = self.state.get_key(key_index);
        let (leaves, max_reserve) = (&key.leaves, get_max_reserve(key));
        if key.is_frozen {
            return leaves.ceiling;
        }
        let teams = self.reserving.waiting_ids.get(&key_index).into_iter().flatten();
        let waiting_count: u64 = teams
            .map(|(team_id, ids)| {
                (ids.len() as u64).min(self.count_admissible(key_index, *team_id))
            })
            .sum();
        let waiting_count =
            waiting_count.min(leaves.get_unspent().saturating_sub(key.policy.held_leaves));
        // Waiting requests are demand that the rate cannot show yet.
        let demand = (summary.rates.get_peak_rate(key_index, key) + waiting_count)
            * self.policy.reserved_seconds;
        let reserve = demand.max(leaves.capacity / MIN_RESERVE_DIVISOR);
        // A restore skips the leased leaves too, so they count toward the maximum.
        let reserve =
            reserve.min(max_reserve.saturating_sub(leaves.count_unspent_below(leaves.frontier)));
        let requested_count = self.reserving.requested_counts.get(&key_index).copied().unwrap_or(0);
        (leaves.frontier + reserve.max(waiting_count + requested_count))
            .min(leaves.get_paced_end(self.state.header.clock.elapsed_us))
    }

    fn is_write_due(&mut self, summary: &Summary) -> bool {
        match &self.reserving.write {
            Some(write) if write.effects.is_some() => return false,
            Some(write) if !self.state.header.has_heads() => {
                self.reserving.is_write_due |=
                    self.now.monotonic >= write.started_at + migration::MARK_INTERVAL;
            }
            _ => {}
        }
        for key_index in Vec::from_iter(self.reserving.waiting_ids.keys().copied()) {
            self.check_reserve(summary, key_index);
        }
        if !self.reserving.is_write_due {
            self.reserving.waiting_ids.retain(|_, teams| teams.values().any(|ids| !ids.is_empty()));
        }
        self.reserving.is_write_due
    }

    fn start_write(&mut self, context: &mut Context<'_>) {
        let (summary, header) = (context.summary, self.state.header);
        let placement = summary.placement.as_deref();
        let pending_move = placement.and_then(|placement| placement.pending_move.as_ref());
        let step = pending_move.map(|pending_move| pending_move.step);
        let answers = std::mem::take(&mut self.reserving.answers);
        let mut effects = WriteEffects { answers, ..WriteEffects::default() };
        self.add_new_keys();
        // Between the two sets of stores, no ceiling rises.
        if matches!(step, None | Some(MoveStep::MovingHeads)) {
            effects.ceilings = self.raise_recorded_ceilings(summary);
        }
        let mut record = Record {
            origin: header.origin.expect("an epoch is committed"),
            owner: header.epoch,
            lost_epoch: header.stores_lost_epoch,
            generation: placement.map_or(0, |placement| placement.generation),
            successor_urls: pending_move
                .filter(|_| step == Some(MoveStep::Retiring))
                .map(|pending_move| pending_move.destination.record_urls.clone()),
            are_heads_moving: step.is_some(),
            ..self.reserving.record.clone()
        };
        if !header.has_heads() {
            effects.switch_layout.clone_from(&self.reserving.switch_layout);
            effects.mark = Some(migration::add_mark(&mut record, summary));
            record.is_format_1 = effects.switch_layout.is_none();
        }
        let creation_rule = match step {
            Some(MoveStep::Filling) => CreationRule::Always,
            _ => self.get_refill_rule(),
        };
        let record_write =
            RecordWrite::new(context.stores.get_records().clone(), record, creation_rule);
        self.reserving.is_write_due = false;
        self.reserving.write = Some(Write {
            record_write,
            started_at: self.now.monotonic,
            placement: placement.cloned(),
            effects: Some(effects),
        });
    }

    fn add_new_keys(&mut self) {
        let Reserving { record, ceiling_ids, active_keys, .. } = &mut self.reserving;
        let new_keys = self.state.list_keys().skip(ceiling_ids.len());
        let new_keys = Vec::from_iter(new_keys.map(|(key_index, key)| {
            let id = CeilingId::from_public_key(&key.identity.public_key);
            ceiling_ids.push(id);
            active_keys.insert(key_index);
            RecordedKey { id, ceiling: key.leaves.ceiling, name: key.identity.name.clone() }
        }));
        if !new_keys.is_empty() {
            record.merge_keys(new_keys);
        }
    }

    /// Returns the ceilings that exceed the log's.
    fn raise_recorded_ceilings(&mut self, summary: &Summary) -> BTreeMap<KeyIndex, u64> {
        let active_keys = std::mem::take(&mut self.reserving.active_keys).into_iter();
        let ceilings: BTreeMap<_, _> = active_keys
            .map(|key_index| (key_index, self.get_target_ceiling(summary, key_index)))
            .filter(|(key_index, ceiling)| *ceiling > self.state.get_key(*key_index).leaves.ceiling)
            .collect();
        let Reserving { record, ceiling_ids, waiting_ids, requested_counts, .. } =
            &mut self.reserving;
        record.merge_keys(ceilings.iter().map(|(key_index, ceiling)| RecordedKey {
            id: ceiling_ids[key_index.0 as usize],
            ceiling: *ceiling,
            name: "".into(),
        }));
        waiting_ids.clear();
        requested_counts.clear();
        ceilings
    }

    fn accept_write(&mut self, context: &Context<'_>, effects: WriteEffects) {
        let WriteEffects { ceilings, answers, mark, switch_layout } = effects;
        if !ceilings.is_empty() || mark.is_some() {
            let entry_index = context.raft.get_log().get_next_index();
            for key_index in ceilings.keys().copied() {
                let earlier_ceiling = self.state.get_key(key_index).leaves.ceiling;
                self.certification.add_raise(key_index, entry_index, earlier_ceiling);
            }
            let mark = mark.unwrap_or(self.state.header.accepted);
            self.decide(Decision::Accept { mark, ceilings: Vec::from_iter(ceilings) });
        }
        answers.into_iter().for_each(|(origin, answer)| self.answer(origin, answer));
        if let Some(layout) = switch_layout {
            tracing::info!("the stores now refuse release 0.2.0; raising the cluster's version");
            self.decide(Decision::RaiseVersion { cluster_version: HEADS_VERSION });
            self.place_stores(StorePlacement { layout, ..StorePlacement::default() });
        }
        self.finish_record_step(context.summary);
    }
}
