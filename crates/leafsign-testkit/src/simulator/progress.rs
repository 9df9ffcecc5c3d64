//! Checks that the service recovers once the faults stop, by the cheapest way that is promised.

use leafsign_protocol::admin::AdminRequest;
use leafsign_protocol::operator::ReplicaStatus;
use leafsign_protocol::{ErrorCode, Mark, Slot, SlotSet};

use super::call::{Answer, Request};
use super::report::{Property, Violation, ensure};
use super::workload::{MAIN_KEY, create_key_request};
use super::world::World;

/// Covers held frames, timeouts of the stores, wrong timestamps that a restore must wait out, and several cold starts.
const RECOVERY_TIMEOUT_MS: u64 = 45_000;
const POLL_INTERVAL_MS: u64 = 400;
const CALL_TIMEOUT_MS: u64 = 6_000;
const FINAL_RETRY_COUNT: usize = 10;

/// The most that the design allows a recovery to need.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum Remedy {
    NoOperator,
    NothingLost,
    Restore,
}

impl World {
    /// Ends the faults, and waits until every replica is ready and every signer signs.
    pub fn wait_for_recovery(&mut self) -> Result<(), Violation> {
        self.end_faults();
        let mut deadline_ms = self.now_ms + RECOVERY_TIMEOUT_MS;
        let (mut remedy, mut erased_slots) = (Remedy::NoOperator, Vec::new());
        let mut is_generation_replaced = false;
        while !(self.are_all_replicas_ready()
            && self.is_move_finished()
            && self.are_archives_verified()
            && self.can_all_signers_sign()?)
        {
            // The recovery from these actions starts only now.
            if self.remove_unindexed_archives(&mut erased_slots)
                || self.resolve_failed_verification()?
                || (self.now_ms >= deadline_ms
                    && self.replace_superseded_generation(&mut is_generation_replaced))
            {
                deadline_ms = self.now_ms + RECOVERY_TIMEOUT_MS;
            }
            let is_in_time = self.now_ms < deadline_ms
                || self.now_ms < deadline_ms + self.checker.compute_skip_delay_ms(MAIN_KEY);
            ensure(is_in_time, Property::Progress, || {
                format!("no recovery with remedy {remedy:?}: {}", self.describe_cluster())
            })?;
            self.run_for(POLL_INTERVAL_MS)?;
            self.repair_stores()?;
            self.accept_lost_records()?;
            if self.find_seal().is_some() {
                remedy = self.find_allowed_remedy();
                if remedy != Remedy::NoOperator {
                    self.recover_ledger(remedy == Remedy::Restore)?;
                }
            }
        }
        self.checker.count_event(&format!("recovery.{remedy:?}"));
        Ok(())
    }

    /// Waits for the recovery, then repeats some earlier requests and reads the counters.
    pub(super) fn check_progress(&mut self) -> Result<(), Violation> {
        self.workload.is_running = false;
        self.workload.client = None;
        self.wait_for_recovery()?;
        self.check_altered_state_is_replaced()?;
        for request in
            self.rng.choose_multiple(self.workload.sign_requests.clone(), FINAL_RETRY_COUNT)
        {
            let signer_index = self.rng.usize(..self.settings.signer_count);
            self.send_request(signer_index, request);
        }
        self.run_for(400)?;
        let request = Request::Admin(AdminRequest::GetKey { name: MAIN_KEY.into() });
        self.call_signer(0, request, CALL_TIMEOUT_MS).map(drop)
    }

    /// Checks that a seal follows only a restart of most replicas, or of some while the others may be
    /// unreachable. A partition alone never causes one.
    pub(super) fn check_seal_has_cause(&mut self) -> Result<(), Violation> {
        let causes = self.checker.causes;
        // A new incarnation also needs a head that a failed store may hold (H10).
        self.may_have_lost_majority |= self.is_awaiting_confirmation()
            && self.now_ms < self.store_failure_until_ms
            && (self.replicas.values().any(|replica| replica.truth.may_lack_vote)
                || self.checker.stores.has_proxied_head());
        let is_cold = self.find_seal().is_some()
            || self
                .checker
                .last_commit
                .is_some_and(|mark| self.checker.history.get_outline(mark).cold_start_count > 0);
        ensure(
            self.may_have_lost_majority
                || !self.checker.copied_slots.is_empty()
                || causes.has_damaged_majority
                || !is_cold,
            Property::Progress,
            || {
                format!(
                    "a cold start although a majority kept its votes: {}",
                    self.describe_cluster()
                )
            },
        )
    }

    pub(super) fn describe_cluster(&self) -> String {
        let replicas = self.list_statuses().map(describe_status);
        let processes = self.signers.iter().filter_map(|signer| signer.process.as_ref());
        let signers = processes.map(|process| match process.core.check_ready() {
            Ok(()) => "a signer is ready".to_owned(),
            Err(problem) => format!("a signer says: {:.60}", problem.detail),
        });
        let stores = self.stores.iter().enumerate().filter(|(_, store)| !store.objects.is_empty());
        let stores = stores.map(|(index, store)| format!("store {index} has {store}"));
        replicas.chain(signers).chain(stores).collect::<Vec<_>>().join("; ")
    }

    /// Checks that no replica stays ready with an altered state for two more checkpoints (D4).
    fn check_altered_state_is_replaced(&mut self) -> Result<(), Violation> {
        let timeout_ms = 2 * self.settings.timing.checkpoint_interval_ms + CALL_TIMEOUT_MS;
        let is_replaced = |world: &Self| {
            let slots = world.get_member_slots();
            !world.replicas.values().any(|it| it.truth.is_altered && slots.contains(it.slot))
                || !world.checker.are_states_diverged()
        };
        if is_replaced(self) {
            return Ok(());
        }
        ensure(self.run_until(timeout_ms, is_replaced)?, Property::Progress, || {
            format!("an altered state stays in use: {}", self.describe_cluster())
        })?;
        self.wait_for_recovery()
    }

    /// If the history has frozen or exhausted the main key, a signer must sign with a new key instead.
    fn can_all_signers_sign(&mut self) -> Result<bool, Violation> {
        for signer_index in 0..self.settings.signer_count {
            let mut answer = self.request_signature(signer_index, MAIN_KEY)?;
            if let Some(Answer::Refusal(problem)) = &answer
                && let code @ (ErrorCode::KeyExhausted | ErrorCode::KeyFrozen) = problem.code
            {
                ensure(
                    self.checker.is_refusal_explained(MAIN_KEY, code),
                    Property::Progress,
                    || format!("key {MAIN_KEY} answers {code:?} without a cause"),
                )?;
                self.checker.count_event(&format!("exemption.{code:?}"));
                let name = format!("replacement-{}", self.now_ms);
                let request = create_key_request(&name, "h5w2", self.settings.max_rate);
                self.call_signer(signer_index, Request::Admin(request), CALL_TIMEOUT_MS)?;
                answer = self.request_signature(signer_index, &name)?;
            }
            if !matches!(answer, Some(Answer::Signature(..))) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn request_signature(
        &mut self,
        signer_index: usize,
        key_name: &str,
    ) -> Result<Option<Answer>, Violation> {
        let request = self.create_sign_request(key_name);
        self.call_signer(signer_index, request, CALL_TIMEOUT_MS)
    }

    fn find_allowed_remedy(&self) -> Remedy {
        let slots = self.get_member_slots();
        let members = self.replicas.values().filter(|replica| slots.contains(replica.slot));
        let last_marks = || {
            let marks = (0..).map(Slot).zip(self.checker.stores.list_last_marks());
            marks.filter_map(|(slot, mark)| slots.contains(slot).then_some(mark))
        };
        let truths = members.clone().map(|replica| replica.truth);
        let voters =
            members.clone().filter(|replica| !self.checker.stores.has_lost_head(replica.slot));
        let intact_truths = voters
            .map(|replica| replica.truth)
            .filter(|truth| !(truth.may_be_ineligible || truth.is_corrupted || truth.is_altered));
        let processes = members.clone().filter_map(|replica| replica.process.as_ref());
        let log_ends = processes
            .clone()
            .filter_map(|process| process.memory.replica.get_raft().get_log().get_last());
        let is_held =
            |commit| log_ends.clone().any(|end| self.checker.history.is_ancestor(commit, end));
        let passes_mark = |end: Mark, mark: Mark| {
            mark.position.ballot() < end.position.ballot()
                || self.checker.history.is_ancestor(mark, end)
        };
        // A copy of a replica has acknowledged entries that ended with it, and that may be committed.
        let passes_most_marks = |end: Mark| {
            let passed = last_marks().filter(|mark| mark.is_none_or(|mark| passes_mark(end, mark)));
            passed.count() >= self.settings.get_majority_count()
        };
        let causes = self.checker.causes;
        if (!self.checker.copied_slots.is_empty() && !log_ends.clone().any(passes_most_marks))
            || truths.clone().any(|truth| truth.is_rolled_back)
            || !self.checker.last_commit.is_none_or(is_held)
            || intact_truths.clone().count() < self.settings.get_majority_count()
            || self.checker.has_unrestored_branch
            || causes.has_damaged_majority
            || self.operator.has_unfinished_restore
        {
            return Remedy::Restore;
        }
        // A signer shows that it survived by a session that is open at the end of the highest log (S7).
        let last = log_ends.max();
        let is_open = |session_id| {
            last.is_some_and(|last| {
                self.checker.history.get_outline(last).sessions.contains_key(&session_id)
            })
        };
        let has_survivor = intact_truths.clone().any(|truth| truth.has_continuous_uptime)
            || self.signers.iter().filter_map(|signer| signer.get_lasting_session()).any(is_open);
        // While every slot has a promoted head, their votes satisfy H10.
        let rafts = processes.map(|process| process.memory.replica.get_raft());
        let highest_raft = rafts.clone().max_by_key(|raft| raft.get_log().get_last());
        let has_learner = highest_raft.is_some_and(|highest| {
            rafts.clone().any(|raft| !highest.get_log().get_members().is_promoted(raft.get_id()))
        });
        // No vote counts whose mark was lost with its replica's disk, and is in no other log (H4).
        let mut marks = last_marks().zip(truths);
        let has_lost_mark = marks.any(|(mark, truth)| {
            mark.is_some_and(|mark| {
                let logged_at_ms = self.checker.history.get_entry(mark).logged_at_ms;
                (truth.is_corrupted || truth.lost_data_at_ms >= Some(logged_at_ms))
                    && !last.is_some_and(|last| passes_mark(last, mark))
            })
        });
        let lacks_vote = has_learner
            || has_lost_mark
            || members.clone().any(|it| self.checker.stores.has_lost_head(it.slot));
        match has_survivor && !(lacks_vote && self.is_awaiting_confirmation()) {
            true => Remedy::NoOperator,
            false => Remedy::NothingLost,
        }
    }

    pub(super) fn count_replicas_without_vote(&self, slots: SlotSet) -> usize {
        let voters = self.replicas.values().filter(|replica| slots.contains(replica.slot));
        let lacking = voters.filter(|replica| {
            replica.truth.may_lack_vote || self.checker.stores.has_lost_head(replica.slot)
        });
        lacking.count()
    }

    fn is_awaiting_confirmation(&self) -> bool {
        self.find_seal().is_some_and(|advice| advice.contains("has restarted or paused"))
    }
}

pub fn describe_status(status: &ReplicaStatus) -> String {
    let ReplicaStatus { id, role, readiness, .. } = status;
    let last_log = status.last_log.map_or("none".into(), |position| position.to_string());
    let applied_index = status.applied.map_or(0, |mark| mark.position.index);
    let damage = status.damaged_archive_offset.map_or(String::new(), |offset| {
        format!(", damaged at {offset}, unindexed at {:?}", status.unindexed_archive_offset.0)
    });
    let lost_ranges = Some(&status.lost_ranges.0).filter(|ranges| !ranges.is_empty());
    let losses = lost_ranges.map_or(String::new(), |ranges| format!(", lost {ranges:?}"));
    let verification = status.archive_verification.0.as_ref();
    let verification = verification.map_or(String::new(), |it| format!(", {it:?}"));
    format!(
        "{id} is {role:?} and {:.200}, log {last_log}, applied {applied_index}{damage}{losses}{verification}",
        format!("{readiness:?}")
    )
}
