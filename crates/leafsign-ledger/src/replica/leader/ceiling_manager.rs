//! Raises the ceilings in the stores ahead of demand (S1, S2).
//!
//! One write of the record is in progress at a time, and only if something has changed. Once a
//! quorum of the stores holds it, an `Accept` raises the ceilings in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::{MessageDigest, Refusal, SlotSet, TeamId};

use super::certification::Certification;
use super::controls::ControlRecording;
use super::entry::EntryBuilder;
use super::sector_placement::{SectorPlacement, accept_sectors};
use super::{Context, MAX_VISITED_KEY_COUNT};
use crate::migration::unfinished_move::{find_successor_urls, is_between_sets};
use crate::reservations::{
    RecordFormat, RecordSet, RecordWrite, RecordedKey, StoreChange, StorePlacement, StoreRecord,
};
use crate::state::{
    Answer, CeilingId, Decision, Key, KeyIndex, LedgerState, Origin, SectorState, SignItem,
};
use crate::timing::OPERATOR_TIMEOUT;
use crate::work::AppliedSummary;

/// A restore skips the reserve, which is between these fractions of a key's capacity.
const MIN_RESERVE_DIVISOR: u64 = 65_536;
const MAX_RESERVE_DIVISOR: u64 = 256;
/// A reserve lasts for at least this many writes of the record. A raise starts once half of it is used, and
/// can wait for the write before it.
const RESERVED_WRITE_COUNT: u32 = 4;
/// Within this time, each busy key refills a lease, and so gets a larger reserve.
const RAISE_DELAY: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub(super) struct CeilingManager {
    reserved_seconds: u64,
    /// To allow for a write to the quorum of the latest accepted one.
    write_duration: Duration,
    /// See [`Self::reserve_for_fill`].
    expected_fill: Option<ExpectedFill>,
    /// The latest write. It goes on for the slower stores after its acceptance.
    write: Option<Write>,
    is_write_due: bool,
    /// The replicas in the latest accepted write, and the number of its membership.
    recorded_slots: Option<SlotSet>,
    recorded_set_number: Option<u64>,
    /// The stores' next sequence at this leader's first write.
    first_sequence: Option<u64>,
    /// The keys and the ceilings of the latest write.
    record: StoreRecord,
    sector_placement: SectorPlacement,
    control_recording: ControlRecording,
    /// The keys in `record` whose sectors the next write's acceptance makes final.
    placed_keys: BTreeSet<KeyIndex>,
    /// By key index; the record lacks the later keys.
    ceiling_ids: Vec<CeilingId>,
    /// The keys that have been used since the latest write began.
    active_keys: BTreeSet<KeyIndex>,
    /// The hashed IDs of the requests that found no leaf.
    waiting_ids: BTreeMap<KeyIndex, BTreeMap<TeamId, BTreeSet<u64>>>,
    /// The same IDs by message, for the keys that require approvals. Some may have stopped waiting.
    waiting_messages: BTreeMap<(KeyIndex, TeamId, MessageDigest), BTreeSet<u64>>,
    /// Leaves that the leases of sessions with a `min_lease_len` lack.
    requested_counts: BTreeMap<KeyIndex, u64>,
    /// They wait for the next write.
    answers: Vec<(Origin, Answer)>,
    /// The origins of the key creations whose answers wait for a write.
    key_creations: BTreeSet<Origin>,
}

#[derive(Clone, Copy, Debug)]
struct ExpectedFill {
    announced_at: Duration,
    duration: Duration,
}

#[derive(Clone, Debug)]
struct Write {
    record_write: RecordWrite,
    placement: Arc<StorePlacement>,
    /// False in format 2. A change needs a quorum of records that name their members.
    has_membership: bool,
    /// `None` once it is accepted.
    effects: Option<WriteEffects>,
}

/// What a write's acceptance allows.
#[derive(Clone, Debug, Default)]
struct WriteEffects {
    ceilings: BTreeMap<KeyIndex, u64>,
    answers: Vec<(Origin, Answer)>,
    placed_keys: BTreeSet<KeyIndex>,
}

pub fn get_max_reserve(key: &Key) -> u64 {
    key.leaves.capacity / MAX_RESERVE_DIVISOR
}

impl CeilingManager {
    pub fn new(state: &LedgerState, reserved_seconds: u64) -> Self {
        let record =
            StoreRecord { keys: state.list_absent_keys().collect(), ..StoreRecord::default() };
        Self {
            reserved_seconds,
            write_duration: Duration::ZERO,
            expected_fill: None,
            write: None,
            is_write_due: true,
            recorded_slots: None,
            recorded_set_number: None,
            first_sequence: None,
            record,
            sector_placement: SectorPlacement::default(),
            control_recording: ControlRecording::default(),
            placed_keys: BTreeSet::new(),
            ceiling_ids: Vec::new(),
            active_keys: BTreeSet::new(),
            waiting_ids: BTreeMap::new(),
            waiting_messages: BTreeMap::new(),
            requested_counts: BTreeMap::new(),
            answers: Vec::new(),
            key_creations: BTreeSet::new(),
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

    /// Returns whether the request is among the `max_count` that may wait with its message.
    pub fn add_waiting_message(&mut self, item: &SignItem, id: u64, max_count: usize) -> bool {
        let SignItem { key_index, team_id, message_digest, .. } = *item;
        let ids = self.waiting_messages.entry((key_index, team_id, message_digest)).or_default();
        if ids.len() >= max_count && !ids.contains(&id) {
            let waiting_ids =
                self.waiting_ids.get(&key_index).and_then(|teams| teams.get(&team_id));
            ids.retain(|id| waiting_ids.is_some_and(|waiting_ids| waiting_ids.contains(id)));
        }
        if ids.len() < max_count {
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

    pub fn get_recorded_slots(&self) -> Option<SlotSet> {
        self.recorded_slots
    }

    /// Returns whether a quorum has accepted a write of this leader with the membership of `placement`.
    pub fn is_membership_accepted(&self, placement: &StorePlacement) -> bool {
        self.recorded_set_number == Some(placement.set_number)
    }

    /// Returns whether every store holds the latest write.
    pub fn is_complete(&self) -> bool {
        self.write.as_ref().is_some_and(|write| write.record_write.is_complete())
    }

    /// Lets the reserves outlast a write of `duration` to new stores, during which no ceiling rises. Returns
    /// whether the busy keys have had the time to get those reserves.
    pub fn reserve_for_fill(&mut self, now: Duration, duration: Duration) -> bool {
        if (RESERVED_WRITE_COUNT * duration).as_secs() > self.count_reserved_seconds() {
            self.expected_fill.get_or_insert(ExpectedFill { announced_at: now, duration });
        }
        self.expected_fill.is_none_or(|fill| now >= fill.announced_at + RAISE_DELAY)
    }

    fn count_reserved_seconds(&self) -> u64 {
        let duration = self.expected_fill.map(|fill| fill.duration).unwrap_or_default();
        let duration = RESERVED_WRITE_COUNT * duration.max(self.write_duration);
        self.reserved_seconds.max(duration.as_secs())
    }

    /// Gives up the write in progress; the next one takes its effects over.
    fn restart_write(&mut self) {
        if let Some(effects) = self.write.take().and_then(|write| write.effects) {
            self.active_keys.extend(effects.ceilings.into_keys());
            self.answers.extend(effects.answers);
            self.placed_keys.extend(effects.placed_keys);
        }
        self.is_write_due = true;
    }

    /// Starts or continues the write of the record, and returns whether a change of the stores may take its
    /// next step. The step that leaves a joint membership is irrevocable, so the destination must work then.
    pub fn advance_write(
        &mut self,
        entry: &mut EntryBuilder,
        certification: &mut Certification,
        context: &mut Context<'_>,
    ) -> bool {
        let (now, summary) = (entry.get_now().monotonic, context.summary);
        let Some(placement) = &summary.placement else { return false };
        let has_membership = summary.header.has_version_5();
        self.expected_fill.take_if(|fill| now > fill.announced_at + OPERATOR_TIMEOUT);
        if self.write.as_ref().is_some_and(|write| {
            (&write.placement, write.has_membership) != (placement, has_membership)
        }) {
            self.restart_write();
        }
        if !self.key_creations.is_empty() && context.stores.are_records_unusable() {
            self.return_key_creations(entry);
        }
        let next_index = context.raft.get_log().get_next_index();
        if self.sector_placement.advance_placement(entry, summary, next_index) {
            self.ceiling_ids.clear();
            self.is_write_due = true;
        }
        if self.is_write_due(entry.get_state(), summary)
            && self.prepare_write(entry.get_state(), summary)
        {
            self.start_write(entry.get_state(), placement, context);
        }
        let Some(Write { record_write, effects, .. }) = &mut self.write else {
            return false;
        };
        let objects = context.stores.get_objects();
        record_write.advance_write(now, objects);
        let accepted_effects = effects.take_if(|_| record_write.is_accepted());
        let is_joint = matches!(placement.change, Some(StoreChange::Joint { .. }));
        let may_step =
            effects.is_none() && (!is_joint || record_write.confirm_destination(now, objects));
        if let Some(effects) = accepted_effects {
            effects.answers.iter().for_each(|(origin, _)| _ = self.key_creations.remove(origin));
            self.write_duration = record_write.estimate_write_duration(objects);
            self.check_recorded_ceilings(entry.get_state(), &effects.ceilings);
            self.recorded_slots = Some(placement.layout.get_slots());
            self.recorded_set_number = has_membership.then_some(placement.set_number);
            self.control_recording.retire_recorded_keys(entry);
            Self::accept_write(entry, certification, context, effects);
        }
        may_step
    }

    /// Answers once the stores know every key and its controls, so that a restore can name the keys that
    /// it lacks, and undoes no control.
    pub fn answer_after_record_write(&mut self, origin: Origin, answer: Answer) {
        self.answers.push((origin, answer));
        self.is_write_due = true;
    }

    /// Like [`Self::answer_after_record_write`]. A creation has no deadline, so it ends if no write can succeed.
    pub fn answer_key_creation(&mut self, origin: Origin, answer: Answer) {
        self.key_creations.insert(origin);
        self.answer_after_record_write(origin, answer);
    }

    /// Makes the signers submit the waiting creations again. Their replicas then name the cause.
    fn return_key_creations(&mut self, entry: &mut EntryBuilder) {
        let origins = std::mem::take(&mut self.key_creations);
        let effects = self.write.as_mut().and_then(|write| write.effects.as_mut());
        for answers in
            effects.map(|effects| &mut effects.answers).into_iter().chain([&mut self.answers])
        {
            for (origin, mut answer) in
                answers.extract_if(.., |(origin, _)| origins.contains(origin))
            {
                if let Answer::Admin { result, .. } = &mut answer {
                    *result = Err(Refusal::TreeNotReady);
                }
                entry.answer(origin, answer);
            }
        }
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
        let seconds = self.count_reserved_seconds();
        // Waiting requests are demand that the rate cannot show yet.
        let demand = (summary.rates.get_peak_rate(key_index, key) + waiting_count) * seconds;
        let reserve = demand.max(leaves.capacity / MIN_RESERVE_DIVISOR);
        // A restore skips the leased leaves too, so they count toward the maximum.
        let reserve =
            reserve.min(max_reserve.saturating_sub(leaves.count_unspent_below(leaves.frontier)));
        let requested_count = self.requested_counts.get(&key_index).copied().unwrap_or(0);
        (leaves.frontier + reserve.max(waiting_count + requested_count))
            .min(leaves.get_paced_end(state.header.clock.elapsed_us))
    }

    fn is_write_due(&mut self, state: &LedgerState, summary: &AppliedSummary) -> bool {
        if self.write.as_ref().is_some_and(|write| write.effects.is_some())
            || matches!(self.sector_placement, SectorPlacement::Committing(_))
        {
            return false;
        }
        for key_index in Vec::from_iter(self.waiting_ids.keys().copied()) {
            self.check_reserve(state, summary, key_index);
        }
        self.is_write_due |=
            self.control_recording.is_write_due(state, summary.header.clock.elapsed_us);
        if !self.is_write_due {
            self.waiting_ids.retain(|_, teams| teams.values().any(|ids| !ids.is_empty()));
        }
        self.is_write_due
    }

    fn start_write(
        &mut self,
        state: &LedgerState,
        placement: &Arc<StorePlacement>,
        context: &mut Context<'_>,
    ) {
        let (summary, header) = (context.summary, state.header);
        let answers = std::mem::take(&mut self.answers);
        let mut effects = WriteEffects { answers, ..WriteEffects::default() };
        let committed_us = summary.header.clock.elapsed_us;
        let controls = self.control_recording.start_write(state, committed_us, &self.ceiling_ids);
        if !controls.is_empty() {
            self.record.merge_keys(controls);
        }
        effects.placed_keys = std::mem::take(&mut self.placed_keys);
        if !is_between_sets(placement) {
            effects.ceilings = self.raise_recorded_ceilings(state, summary);
        }
        let record = StoreRecord {
            origin: header.origin.expect("an epoch is committed"),
            owner: header.epoch,
            lost_epoch: header.stores_lost_epoch,
            successor_urls: find_successor_urls(placement),
            head_urls: placement.layout.head_urls.clone(),
            replicas_epoch: summary.find_replicas().map(|it| it.epoch).unwrap_or_default(),
            format: RecordFormat::from_cluster_version(summary.header.cluster_version),
            lost_mark: state.recovery.lost_mark,
            abandoned_generation: header.abandoned_generation,
            // Records that hold a joint membership stay accepted after a restart. The next step adds the gap.
            gaps: match placement.change {
                Some(StoreChange::Joint { .. }) => Default::default(),
                _ => summary.coverage.commit_gaps.clone().into(),
            },
            ..self.record.clone()
        };
        let next_sequence = context.stores.get_objects().get_next_sequence();
        let min_sequence = *self.first_sequence.get_or_insert(next_sequence);
        let set = RecordSet::new(
            placement.get_membership(header.epoch),
            &context.config.reservation_stores,
        );
        let record_write = RecordWrite::new(set, record, min_sequence);
        self.is_write_due = false;
        self.write = Some(Write {
            record_write,
            placement: placement.clone(),
            has_membership: summary.header.has_version_5(),
            effects: Some(effects),
        });
    }

    /// Adds a part of the keys that the record lacks, and returns whether it has them all.
    fn prepare_write(&mut self, state: &LedgerState, summary: &AppliedSummary) -> bool {
        // A write visits each active key. The use of a key makes it active again.
        for key_index in self.add_new_keys(state) {
            if self.get_target_ceiling(state, summary, key_index)
                > state.get_key(key_index).leaves.ceiling
            {
                self.active_keys.insert(key_index);
            }
        }
        self.ceiling_ids.len() == state.keys.len()
    }

    fn add_new_keys(&mut self, state: &LedgerState) -> Vec<KeyIndex> {
        let Self { record, ceiling_ids, placed_keys, .. } = self;
        let indexes = (ceiling_ids.len() as u32..state.keys.len() as u32).map(KeyIndex);
        let indexes = Vec::from_iter(indexes.take(MAX_VISITED_KEY_COUNT));
        let new_keys = Vec::from_iter(indexes.iter().map(|&key_index| {
            let key = state.get_key(key_index);
            let recorded_key = key.to_recorded_key(state.header.epoch);
            if let SectorState::Placed(_) = key.sectors {
                placed_keys.insert(key_index);
            }
            ceiling_ids.push(recorded_key.id);
            recorded_key
        }));
        if !new_keys.is_empty() {
            record.merge_keys(new_keys);
        }
        indexes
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
        self.waiting_messages.clear();
        ceilings
    }

    /// Asserts that the latest write holds `ceilings`, so that the log raises none above the stores' (S1).
    fn check_recorded_ceilings(&self, state: &LedgerState, ceilings: &BTreeMap<KeyIndex, u64>) {
        for (key_index, ceiling) in ceilings {
            let identity = &state.get_key(*key_index).identity;
            let recorded =
                self.record.find_ceiling(CeilingId::from_public_key(&identity.public_key));
            assert!(
                recorded >= Some(*ceiling),
                "ceiling {ceiling} of key {} exceeds the written ceiling {recorded:?}",
                identity.name
            );
        }
    }

    fn accept_write(
        entry: &mut EntryBuilder,
        certification: &mut Certification,
        context: &Context<'_>,
        effects: WriteEffects,
    ) {
        let WriteEffects { mut ceilings, answers, placed_keys } = effects;
        let entry_index = context.raft.get_log().get_next_index();
        for (key_index, ceiling) in &mut ceilings {
            let leaves = &entry.get_state().get_key(*key_index).leaves;
            // The key can have got its sectors since the write began.
            *ceiling = leaves.get_sector_end().min(*ceiling);
            certification.add_raise(*key_index, entry_index, leaves.ceiling);
        }
        if !ceilings.is_empty() {
            let mark = entry.get_state().header.accepted;
            entry.decide(Decision::Accept { mark, ceilings: Vec::from_iter(ceilings) });
        }
        accept_sectors(entry, placed_keys);
        answers.into_iter().for_each(|(origin, answer)| entry.answer(origin, answer));
    }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::tests::fixture::{Fixture, KEY};

    #[test]
    fn only_a_long_fill_waits_for_larger_reserves() {
        let mut manager = CeilingManager::new(&Fixture::new("h10w8", 1).state, 6);
        assert!(manager.reserve_for_fill(Duration::ZERO, Duration::from_secs(1)));
        assert_eq!(manager.count_reserved_seconds(), 6);
        for (now, expected) in [(Duration::ZERO, false), (RAISE_DELAY, true)] {
            assert_eq!(manager.reserve_for_fill(now, Duration::from_secs(40)), expected);
            assert_eq!(manager.count_reserved_seconds(), 160);
        }
    }

    #[test]
    fn adds_a_bounded_count_of_keys_in_one_step() {
        let mut state = Fixture::new("h10w8", 1).state;
        (0..2 * MAX_VISITED_KEY_COUNT).for_each(|_| state.keys.push(state.keys[0].clone()));
        let mut manager = CeilingManager::new(&state, 1);
        let counts = [(); 4].map(|()| manager.add_new_keys(&state).len());
        assert_eq!(counts, [MAX_VISITED_KEY_COUNT, MAX_VISITED_KEY_COUNT, 1, 0]);
    }

    #[test]
    #[should_panic(expected = "exceeds the written ceiling")]
    fn panics_on_a_ceiling_that_no_write_holds() {
        let state = Fixture::new("h10w8", 1).state;
        let mut manager = CeilingManager::new(&state, 1);
        manager.add_new_keys(&state);
        let ceiling = state.get_key(KEY).leaves.ceiling + 1;
        manager.check_recorded_ceilings(&state, &[(KEY, ceiling)].into());
    }
}
