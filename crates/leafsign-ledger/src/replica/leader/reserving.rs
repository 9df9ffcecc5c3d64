//! Raises the ceilings in the stores ahead of demand (S1, S2).
//!
//! One write of the record is in progress at a time, and only if something has changed. Once a
//! majority of the stores holds it, an `Accept` raises the ceilings in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leafsign_protocol::TeamId;

use super::Context;
use super::certification::Certification;
use super::entry::EntryBuilder;
use crate::consensus::Log;
use crate::replica::migration;
use crate::reservations::{
    CreationRule, MoveStep, Record, RecordWrite, RecordedKey, SkippedRange, StoreLayout,
    StorePlacement,
};
use crate::state::{
    AcceptedMark, Answer, CeilingId, Decision, HEADS_VERSION, Key, KeyIndex, LedgerState, Origin,
};
use crate::work::AppliedSummary;

/// A restore skips the reserve, which is between these fractions of a key's capacity.
const MIN_RESERVE_DIVISOR: u64 = 65_536;
const MAX_RESERVE_DIVISOR: u64 = 256;

#[derive(Clone, Debug)]
pub(super) struct Reserving {
    reserved_seconds: u64,
    /// The latest write. It goes on for the slower stores after its acceptance.
    write: Option<Write>,
    is_write_due: bool,
    /// The stores' next sequence at this leader's first write.
    first_sequence: Option<u64>,
    /// The keys, the ceilings and the lineage of the latest write.
    record: Record,
    /// The index of this leader's first batch, until the lineage has a mark at or after it.
    first_batch_index: Option<u64>,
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
    unretired_urls: Vec<String>,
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

pub fn get_max_reserve(key: &Key) -> u64 {
    key.leaves.capacity / MAX_RESERVE_DIVISOR
}

impl Reserving {
    pub fn new(state: &LedgerState, log: &Log, reserved_seconds: u64) -> Self {
        let mut record = Record { keys: state.list_absent_keys().collect(), ..Record::default() };
        let ranges = Vec::from_iter(list_election_ranges(log).filter(|_| state.header.has_heads()));
        ranges.iter().for_each(|range| record.lineage.add_range(*range));
        let range = ranges.last().filter(|range| range.ballot == log.get_last_ballot());
        Self {
            reserved_seconds,
            write: None,
            is_write_due: true,
            first_sequence: None,
            record,
            first_batch_index: range.map(|_| log.get_next_index()),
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

    /// Starts or continues the write of the record, and returns whether it has just been accepted.
    pub fn advance_write(
        &mut self,
        entry: &mut EntryBuilder,
        certification: &mut Certification,
        context: &mut Context<'_>,
        refill_rule: CreationRule,
        retired_ids: &BTreeSet<u64>,
    ) -> bool {
        let (now, summary) = (entry.get_now().monotonic, context.summary);
        let write = self.write.as_ref();
        if write.is_some_and(|write| write.placement.as_ref() != summary.placement.as_deref()) {
            self.restart_write();
        }
        if self.first_batch_index.take_if(|index| *index < summary.get_applied_count()).is_some() {
            summary.mark.into_iter().for_each(|mark| self.record.lineage.add_mark(mark));
            self.is_write_due = true;
        }
        if self.is_write_due(now, entry.get_state(), summary) {
            self.start_write(now, entry.get_state(), refill_rule, retired_ids, context);
        }
        let Some(Write { record_write, effects, .. }) = &mut self.write else { return false };
        let objects = context.stores.get_objects();
        record_write.advance_write(now, objects);
        let Some(effects) = effects.take_if(|_| record_write.is_accepted()) else {
            return false;
        };
        Self::accept_write(entry, certification, context, effects);
        self.log_skipped_ranges(entry);
        true
    }

    fn log_skipped_ranges(&self, entry: &mut EntryBuilder) {
        let state = entry.get_state();
        let ranges = self.record.lineage.list_additional_ranges(&state.recovery.lineage);
        if state.header.has_version_4() && !ranges.is_empty() {
            entry.decide(Decision::RecordSkippedRanges(ranges));
        }
    }

    pub fn allow_switch_to_heads(&mut self, state: &LedgerState, layout: Option<StoreLayout>) {
        let layout = layout.filter(|_| !state.header.has_heads());
        self.is_write_due |= layout.is_some() && self.switch_layout.is_none();
        self.switch_layout = layout;
    }

    /// Answers once the stores know every key, so that a restore can name the ones that it lacks.
    pub fn answer_after_record_write(&mut self, origin: Origin, answer: Answer) {
        self.answers.push((origin, answer));
        self.is_write_due = true;
    }

    /// Requests a write if half of the key's reserve is used.
    pub fn check_reserve(
        &mut self,
        state: &LedgerState,
        summary: &AppliedSummary,
        key_index: KeyIndex,
    ) {
        let target = self.get_target_ceiling(state, summary, key_index);
        let leaves = &state.get_key(key_index).leaves;
        self.is_write_due |= target > leaves.ceiling
            && 2 * leaves.ceiling.saturating_sub(leaves.frontier) < target - leaves.frontier;
        self.active_keys.insert(key_index);
    }

    /// Returns the ceiling that the key should have: seconds of its demand, and those of its waiting
    /// requests that will be admitted (S2).
    fn get_target_ceiling(
        &self,
        state: &LedgerState,
        summary: &AppliedSummary,
        key_index: KeyIndex,
    ) -> u64 {
        let key = state.get_key(key_index);
        let (leaves, max_reserve) = (&key.leaves, get_max_reserve(key));
        if key.is_frozen {
            return leaves.ceiling;
        }
        let teams = self.waiting_ids.get(&key_index).into_iter().flatten();
        let waiting_count: u64 = teams
            .map(|(team_id, ids)| {
                (ids.len() as u64).min(count_admissible(state, key_index, *team_id))
            })
            .sum();
        let waiting_count =
            waiting_count.min(leaves.get_unspent().saturating_sub(key.policy.held_leaves));
        // Waiting requests are demand that the rate cannot show yet.
        let demand =
            (summary.rates.get_peak_rate(key_index, key) + waiting_count) * self.reserved_seconds;
        let reserve = demand.max(leaves.capacity / MIN_RESERVE_DIVISOR);
        // A restore skips the leased leaves too, so they count toward the maximum.
        let reserve =
            reserve.min(max_reserve.saturating_sub(leaves.count_unspent_below(leaves.frontier)));
        let requested_count = self.requested_counts.get(&key_index).copied().unwrap_or(0);
        (leaves.frontier + reserve.max(waiting_count + requested_count))
            .min(leaves.get_paced_end(state.header.clock.elapsed_us))
    }

    fn is_write_due(
        &mut self,
        now: Duration,
        state: &LedgerState,
        summary: &AppliedSummary,
    ) -> bool {
        match &self.write {
            Some(write) if write.effects.is_some() => return false,
            Some(write) if !state.header.has_heads() => {
                self.is_write_due |= now >= write.started_at + migration::MARK_INTERVAL;
            }
            Some(write) => {
                self.is_write_due |= write.unretired_urls != summary.store_commands.unretired_urls;
            }
            None => {}
        }
        for key_index in Vec::from_iter(self.waiting_ids.keys().copied()) {
            self.check_reserve(state, summary, key_index);
        }
        if !self.is_write_due {
            self.waiting_ids.retain(|_, teams| teams.values().any(|ids| !ids.is_empty()));
        }
        self.is_write_due
    }

    fn start_write(
        &mut self,
        now: Duration,
        state: &LedgerState,
        refill_rule: CreationRule,
        retired_ids: &BTreeSet<u64>,
        context: &mut Context<'_>,
    ) {
        let (summary, header) = (context.summary, state.header);
        let placement = summary.placement.as_deref();
        let pending_move = placement.and_then(|placement| placement.pending_move.as_ref());
        let step = pending_move.map(|pending_move| pending_move.step);
        let answers = std::mem::take(&mut self.answers);
        let mut effects = WriteEffects { answers, ..WriteEffects::default() };
        self.add_new_keys(state);
        // A move takes it to the next stores.
        for (_, stored) in context.stores.list_valid_records() {
            self.record.lineage.merge(&stored.lineage);
        }
        // Between the two sets of stores, no ceiling rises.
        if matches!(step, None | Some(MoveStep::MovingHeads)) {
            effects.ceilings = self.raise_recorded_ceilings(state, summary);
        }
        let mut record = Record {
            origin: header.origin.expect("an epoch is committed"),
            owner: header.epoch,
            lost_epoch: header.stores_lost_epoch,
            generation: placement.map_or(0, |placement| placement.generation),
            successor_urls: pending_move
                .filter(|_| step == Some(MoveStep::Retiring))
                .map(|pending_move| pending_move.destination.record_urls.clone()),
            head_urls: placement.map(|it| it.layout.head_urls.clone()).unwrap_or_default(),
            known_urls: placement
                .map(|it| summary.store_commands.list_known_urls(&it.layout))
                .unwrap_or_default(),
            ..self.record.clone()
        };
        if !header.has_heads() {
            effects.switch_layout.clone_from(&self.switch_layout);
            effects.mark = Some(migration::add_mark(&mut record, summary));
            record.is_format_1 = effects.switch_layout.is_none();
        }
        let next_sequence = context.stores.get_objects().get_next_sequence();
        let creation_rule = match step {
            // A store of both sets has no placeholder, and release 0.3.0 writes none.
            Some(MoveStep::Filling) => CreationRule::AfterOtherStores(next_sequence),
            _ => refill_rule,
        };
        let min_sequence = *self.first_sequence.get_or_insert(next_sequence);
        let record_write = RecordWrite::new(
            context.stores.get_records().clone(),
            record,
            creation_rule,
            min_sequence,
        )
        .with_retired_ids(retired_ids.clone());
        self.is_write_due = false;
        self.write = Some(Write {
            record_write,
            started_at: now,
            placement: placement.cloned(),
            unretired_urls: summary.store_commands.unretired_urls.clone(),
            effects: Some(effects),
        });
    }

    fn add_new_keys(&mut self, state: &LedgerState) {
        let Self { record, ceiling_ids, active_keys, .. } = self;
        let new_keys = state.list_keys().skip(ceiling_ids.len());
        let new_keys = Vec::from_iter(new_keys.map(|(key_index, key)| {
            let recorded_key = key.identity.to_recorded_key(key.leaves.ceiling);
            ceiling_ids.push(recorded_key.id);
            active_keys.insert(key_index);
            recorded_key
        }));
        if !new_keys.is_empty() {
            record.merge_keys(new_keys);
        }
    }

    /// Returns the ceilings that exceed the log's.
    fn raise_recorded_ceilings(
        &mut self,
        state: &LedgerState,
        summary: &AppliedSummary,
    ) -> BTreeMap<KeyIndex, u64> {
        let active_keys = std::mem::take(&mut self.active_keys).into_iter();
        let ceilings: BTreeMap<_, _> = active_keys
            .map(|key_index| (key_index, self.get_target_ceiling(state, summary, key_index)))
            .filter(|(key_index, ceiling)| *ceiling > state.get_key(*key_index).leaves.ceiling)
            .collect();
        let Self { record, ceiling_ids, waiting_ids, requested_counts, .. } = self;
        record.merge_keys(ceilings.iter().map(|(key_index, ceiling)| {
            RecordedKey::from_ceiling(ceiling_ids[key_index.0 as usize], *ceiling)
        }));
        waiting_ids.clear();
        requested_counts.clear();
        ceilings
    }

    fn accept_write(
        entry: &mut EntryBuilder,
        certification: &mut Certification,
        context: &Context<'_>,
        effects: WriteEffects,
    ) {
        let WriteEffects { ceilings, answers, mark, switch_layout } = effects;
        if !ceilings.is_empty() || mark.is_some() {
            let entry_index = context.raft.get_log().get_next_index();
            for key_index in ceilings.keys().copied() {
                let earlier_ceiling = entry.get_state().get_key(key_index).leaves.ceiling;
                certification.add_raise(key_index, entry_index, earlier_ceiling);
            }
            let mark = mark.unwrap_or(entry.get_state().header.accepted);
            entry.decide(Decision::Accept { mark, ceilings: Vec::from_iter(ceilings) });
        }
        answers.into_iter().for_each(|(origin, answer)| entry.answer(origin, answer));
        if let Some(layout) = switch_layout {
            tracing::info!("the stores now refuse release 0.2.0; raising the cluster's version");
            entry.decide(Decision::RaiseVersion { cluster_version: HEADS_VERSION });
            entry.place_stores(StorePlacement { layout, ..StorePlacement::default() });
        }
    }
}

/// Returns what each election in `log` skips, since an earlier leader may have failed before its write.
/// That holds once an entry of the last ballot is committed, which every write of the record waits for.
fn list_election_ranges(log: &Log) -> impl Iterator<Item = SkippedRange> {
    log.iter_from(log.get_first_index()).filter_map(|entry| {
        let ballot = entry.mark.position.ballot();
        let previous = log.get_mark_before(entry.mark.position.index)?.position;
        (previous.ballot() != ballot && previous.term.epoch == ballot.term.epoch).then_some(
            SkippedRange { ballot, previous, allows_other_histories: false, passed_from: None },
        )
    })
}

/// Returns how many more of a team's requests for a key the limits of `choose_leaf` admit.
fn count_admissible(state: &LedgerState, key_index: KeyIndex, team_id: TeamId) -> u64 {
    let (key, team) = (state.get_key(key_index), state.teams.get(team_id));
    let grant = key.grant_quotas.get(&team_id);
    let limits = [
        grant.map(|quota| quota.leaf_quota.saturating_sub(quota.spent)),
        team.leaf_quota.map(|quota| quota.saturating_sub(state.teams.get_spent(team_id))),
        team.rate_limit,
    ];
    let unheld_count = key.leaves.get_unspent().saturating_sub(key.policy.held_leaves);
    limits.into_iter().flatten().fold(unheld_count, u64::min)
}
