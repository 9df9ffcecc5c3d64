//! Calls under wrong clocks, across the rise to version 5, and across restores.

use leafsign_protocol::Epoch;
use leafsign_protocol::operation::{CallIdentity, OPERATION_LIFETIME_MS};
use proptest::prelude::*;

use super::*;
use crate::state::{Decision, Effects, Records};

const MINUTE_MS: u64 = 60_000;
const DAY_MS: u64 = 1440 * MINUTE_MS;
const START_MS: u64 = 20_000 * DAY_MS;

/// A ledger, and every call that one of its histories has answered.
struct Model {
    state: LedgerState,
    wall_time_ms: u64,
    answered: Vec<OperationKey>,
    /// The highest epoch, which the stores hold.
    epoch: Epoch,
    /// The random part of the next epoch.
    nonce: u32,
}

impl Model {
    fn new(cluster_version: u32) -> Self {
        let mut state = LedgerState::default();
        state.header.cluster_version = 4;
        let mut model = Self {
            state,
            wall_time_ms: START_MS,
            answered: Vec::new(),
            epoch: Epoch::default(),
            nonce: 0,
        };
        model.advance(0, 0);
        model.apply(Decision::RaiseVersion { cluster_version });
        model
    }

    fn apply(&mut self, decision: Decision) {
        self.state
            .apply_decision(decision, &mut Records::Speculative, &mut Effects::default())
            .unwrap();
        assert_eq!(self.state.header.last_refused_index, None);
    }

    /// Starts an entry after `elapsed_ms`, in which the clocks have also stepped by `step_ms`.
    fn advance(&mut self, elapsed_ms: u64, step_ms: i64) {
        self.wall_time_ms = (self.wall_time_ms + elapsed_ms).strict_add_signed(step_ms);
        self.state.advance_clock(self.wall_time_ms, 1000 * elapsed_ms);
    }

    /// Continues from `backup`.
    fn restore(&mut self, backup: &LedgerState) {
        self.state = backup.clone();
        self.advance(0, 0);
        let epoch = Epoch { number: self.epoch.number + 1, nonce: self.nonce };
        self.epoch = CallClock::assign_next_tag(epoch, self.epoch);
        let header = &mut self.state.header;
        header.last_restore = Some(self.epoch);
        header.accepted.wall_time_ms = self.wall_time_ms;
        self.state.expire_lost_calls();
        self.apply(Decision::RaiseVersion { cluster_version: 5 });
    }

    fn create_key(&self, started_at_ms: u64) -> OperationKey {
        let identity = CallIdentity { started_at_ms, nonce: self.answered.len().to_string() };
        OperationKey { operation_id: identity.derive_operation_id(&()), credential_id: 1 }
    }

    /// Returns whether the ledger decided the call.
    fn call_at(&mut self, started_at_ms: u64) -> bool {
        let key = self.create_key(started_at_ms);
        let is_new = self.state.find_outcome(key).is_none();
        if is_new {
            self.apply(Decision::RecordOutcome { key, result: Ok(()) });
            self.answered.push(key);
        }
        is_new
    }

    fn call(&mut self) -> bool {
        self.call_at(self.state.get_call_time_ms())
    }

    /// Makes one call a minute, and returns how many were decided.
    fn pass_minutes(&mut self, minute_count: usize) -> usize {
        let pass_minute = |_: &usize| {
            self.advance(MINUTE_MS, 0);
            self.call()
        };
        (0..minute_count).filter(pass_minute).count()
    }

    fn accepts_a_copy(&self) -> bool {
        self.answered.iter().any(|key| self.state.find_outcome(*key).is_none())
    }
}

#[test]
fn accepts_new_calls_after_clocks_were_a_day_ahead_for_a_day() {
    // At version 4 the clocks are corrected before the upgrade.
    for cluster_version in [4, 5] {
        let mut model = Model::new(cluster_version);
        assert_eq!(model.pass_minutes(1440), 1440);
        model.advance(0, -(DAY_MS as i64));
        model.apply(Decision::RaiseVersion { cluster_version: 5 });
        for _ in 0..1440 {
            assert_eq!(model.pass_minutes(1), 1);
            assert!(!model.accepts_a_copy());
        }
    }
}

#[test]
fn accepts_new_calls_in_a_repeated_minute_with_arbitrary_start_times() {
    for cluster_version in [4, 5] {
        let mut model = Model::new(cluster_version);
        // These start times are not from the ledger, and use every residue of their minute.
        assert!((0..64).all(|offset_ms| model.call_at(START_MS + offset_ms)));
        assert_eq!(model.pass_minutes(10), 10);
        model.advance(0, -10 * MINUTE_MS as i64);
        model.apply(Decision::RaiseVersion { cluster_version: 5 });
        assert!(!model.accepts_a_copy());
        assert!(model.call());
    }
}

#[test]
fn call_outlasts_the_rise_to_version_5() {
    for last_restore in [None, Some(Epoch::default())] {
        let mut model = Model::new(4);
        model.pass_minutes(10);
        let header = &mut model.state.header;
        (header.last_restore, header.accepted.wall_time_ms) = (last_restore, model.wall_time_ms);
        header.covered_until_ms = model.wall_time_ms + 9000;
        let started_at_ms = model.state.get_call_time_ms();
        model.advance(1000, 0);
        model.apply(Decision::RaiseVersion { cluster_version: 5 });
        assert_eq!(model.state.find_outcome(*model.answered.last().unwrap()), Some(Ok(())));
        assert_eq!(model.call_at(model.wall_time_ms), last_restore.is_none());
        assert!(model.call_at(started_at_ms));
    }
}

#[test]
fn call_expires_during_an_outage_after_a_correction_of_the_clocks() {
    let mut model = Model::new(5);
    model.advance(0, -(DAY_MS as i64));
    let started_at_ms = model.state.get_call_time_ms();
    // No leader measures the outage, so only the wall time shows it.
    model.advance(0, 3 * MINUTE_MS as i64);
    assert!(!model.call_at(started_at_ms));
}

#[test]
fn restore_of_version_4_expires_the_calls_of_a_faster_clock() {
    let mut model = Model::new(4);
    let backup = model.state.clone();
    model.advance(0, 20_000);
    assert!(model.call());
    model.advance(0, -20_000);
    model.restore(&backup);
    assert!(!model.accepts_a_copy() && model.call());
}

#[test]
fn restore_expires_a_caller_s_own_time_however_far_the_lost_clocks_were_ahead() {
    for cluster_version in [4, 5] {
        let mut model = Model::new(cluster_version);
        let backup = model.state.clone();
        model.advance(0, 10 * MINUTE_MS as i64);
        assert!(model.call_at(model.wall_time_ms));
        model.advance(0, -10 * MINUTE_MS as i64);
        model.restore(&backup);
        for minute in 0..15 {
            assert!(
                !model.accepts_a_copy(),
                "a copy is decided {minute} minutes after the restore"
            );
            assert_eq!(model.pass_minutes(1), 1);
        }
    }
}

/// Gives the next restore a nonce that would derive the tag of the latest one, as 1 of 128 does.
fn repeat_restore_tag(model: &mut Model) {
    let Epoch { number, nonce } = model.epoch;
    model.nonce = (number ^ (number + 1)) as u32 ^ nonce;
}

#[test]
fn repeated_restore_of_a_clock_that_is_ahead_expires_the_lost_calls() {
    let mut model = Model::new(5);
    model.advance(0, -(DAY_MS as i64));
    let backup = model.state.clone();
    model.restore(&backup);
    assert_eq!(model.pass_minutes(60), 60);
    repeat_restore_tag(&mut model);
    model.restore(&backup);
    for _ in 0..60 {
        assert!(!model.accepts_a_copy());
        assert_eq!(model.pass_minutes(1), 1);
    }
}

#[test]
fn restore_with_a_repeated_tag_expires_the_calls_after_a_step_back() {
    let mut model = Model::new(5);
    let backup = model.state.clone();
    model.restore(&backup);
    // The clocks are 90 s behind for one entry, which leaves the calls' clock that far ahead.
    model.advance(0, -90_000);
    model.advance(0, 90_000);
    assert!(model.call());
    repeat_restore_tag(&mut model);
    model.restore(&backup);
    assert!(!model.accepts_a_copy());
}

#[derive(Clone, Debug)]
enum Step {
    Advance {
        elapsed_ms: u64,
        step_ms: i64,
    },
    Call,
    /// A call that starts at this offset from the wall time, or from the ledger's time.
    ArbitraryCall(i64, bool),
    Raise,
    BackUp,
    /// With the random part of its epoch, from a range in which it often repeats a tag.
    Restore(prop::sample::Index, u32),
}

fn generate_step() -> impl Strategy<Value = Step> {
    let (minute_ms, day_ms) = (MINUTE_MS as i64, DAY_MS as i64);
    let step_ms =
        prop_oneof![4 => Just(0), 2 => -5 * minute_ms..5 * minute_ms, 1 => -day_ms..day_ms];
    prop_oneof![
        8 => (0..2 * MINUTE_MS, step_ms).prop_map(|(elapsed_ms, step_ms)| Step::Advance { elapsed_ms, step_ms }),
        6 => Just(Step::Call),
        2 => (-minute_ms..minute_ms, any::<bool>()).prop_map(|(offset_ms, is_wall)| Step::ArbitraryCall(offset_ms, is_wall)),
        1 => Just(Step::Raise),
        1 => Just(Step::BackUp),
        1 => (any::<prop::sample::Index>(), 0..4u32).prop_map(|(index, nonce)| Step::Restore(index, nonce)),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    /// After each step, a copy of every answered call arrives.
    #[test]
    fn decides_each_new_call_and_no_copy(steps in prop::collection::vec(generate_step(), 1..120)) {
        let mut model = Model::new(4);
        let (mut backups, mut untagged) = (vec![model.state.clone()], Vec::new());
        for step in steps {
            let has_version_5 = model.state.header.has_version_5();
            let answered_count = model.answered.len();
            match step {
                Step::Advance { elapsed_ms, step_ms } => model.advance(elapsed_ms, step_ms),
                Step::Call => {
                    // The call may take most of its lifetime to arrive.
                    let (started_at_ms, mut later) = (model.state.get_call_time_ms(), model.state.clone());
                    let delay_ms = OPERATION_LIFETIME_MS - 10_000;
                    later.advance_clock(model.wall_time_ms + delay_ms, 1000 * delay_ms);
                    let is_decided_later = later.find_outcome(model.create_key(started_at_ms)).is_none();
                    prop_assert!(model.call() && is_decided_later || !has_version_5);
                }
                Step::ArbitraryCall(offset_ms, is_wall) => {
                    let base_ms = if is_wall { model.wall_time_ms } else { model.state.get_call_time_ms() };
                    model.call_at(base_ms.strict_add_signed(offset_ms));
                }
                Step::Raise => model.apply(Decision::RaiseVersion { cluster_version: 5 }),
                Step::BackUp => backups.push(model.state.clone()),
                Step::Restore(index, nonce) => {
                    model.nonce = nonce;
                    model.restore(index.get(&backups));
                    // Only the margin covers a time that has some restore's tag by chance.
                    let has_tag = |key: &OperationKey| get_start_time_ms(key.operation_id).unwrap() % 64 == 33;
                    for key in model.answered.extract_if(.., |key| untagged.contains(key) && has_tag(key)) {
                        let is_covered = get_start_time_ms(key.operation_id) < Some(model.wall_time_ms + 30_000);
                        prop_assert!(!is_covered || model.state.find_outcome(key).is_some());
                    }
                }
            }
            if !has_version_5 || matches!(step, Step::ArbitraryCall(..)) {
                untagged.extend(model.answered.iter().skip(answered_count));
            }
            prop_assert!(!model.accepts_a_copy());
        }
    }
}

#[test]
fn only_a_migration_expires_the_earlier_calls() {
    // The second is a bootstrap, whose epoch is its origin.
    for (old_version, epoch_number, is_expired) in [(3, 2, true), (2, 1, false), (4, 2, false)] {
        let mut model = Model::new(4);
        let header = &mut model.state.header;
        header.origin = Some(Epoch { number: 1, nonce: 0 });
        (header.cluster_version, header.epoch.number) = (old_version, epoch_number);
        model.apply(Decision::RaiseVersion { cluster_version: 5 });
        let may_be_lost = |started_at_ms| {
            let identity = CallIdentity { started_at_ms, nonce: "nonce".into() };
            model.state.may_have_lost_outcome(identity.derive_operation_id(&()))
        };
        assert_eq!(may_be_lost(START_MS - 1000), is_expired, "from version {old_version}");
        assert!(!may_be_lost(model.state.get_call_time_ms()));
    }
}
