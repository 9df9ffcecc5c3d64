//! The decisions of a cold start, as functions of a log and of what the other nodes report. No I/O.

mod restore;
mod review;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use leafsign_protocol::signer::SignerEvidence;
use leafsign_protocol::{Epoch, LogPosition, Mark, SessionId, Slot, is_mutant};
use serde::{Deserialize, Serialize};

pub use self::restore::plan_restore;
pub use self::review::{Review, Reviewer};
use crate::Timing;

const NOTHING_LOST_COMMAND: &str =
    "`leafsign recover --operator-config operator.toml --nothing-lost`";
const RESTORED_COMMAND: &str = "`leafsign recover --operator-config operator.toml --restored \
    --receipt LATEST_RECEIPT --receipt-output NEW_RECEIPT` (before the first restore, use \
    --no-earlier-restore instead of --receipt)";
const REPEATED_RESTORE_COMMAND: &str = "`leafsign recover --operator-config operator.toml \
    --restored --receipt LATEST_RECEIPT --receipt-output NEW_RECEIPT`";

/// The latest facts about the history that a replica holds or has heard from any signer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Evidence {
    pub mark: Option<Mark>,
    pub last_restore: Option<Epoch>,
    /// A wall time at which the ledger was still committing entries.
    pub activity_time_ms: u64,
    pub highest_epoch: Epoch,
}

/// What a replica reports about its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskReport {
    pub slot: Slot,
    pub last_log: Option<LogPosition>,
    pub applied: Option<Mark>,
    pub is_counted: bool,
    pub is_quarantined: bool,
    /// The mark whose absence sealed this replica's state.
    pub missing_mark: Option<Mark>,
    pub evidence: Evidence,
}

/// Everything that the founder of an epoch knows when it decides.
#[derive(Clone, Debug)]
pub struct Survey {
    pub replica_count: u8,
    pub timing: Timing,
    pub wall_time_ms: u64,
    /// The replicas that take part, the founder included.
    pub participants: Vec<DiskReport>,
    /// Other replicas that were heard earlier, or whose clock is skewed. They count only as evidence.
    pub non_participants: Vec<DiskReport>,
    pub answering_replicas: Vec<Slot>,
    /// Replicas that are ignored because their clock is proven to differ.
    pub skewed_replicas: Vec<Slot>,
    /// Replicas that are ignored because their frames are too old, which the time in transit can explain.
    pub delayed_replicas: Vec<Slot>,
    pub signers: Vec<SurveyedSigner>,
    /// Per slot, a lower bound on when its report was created, by the founder's monotonic clock.
    pub report_times: BTreeMap<Slot, Duration>,
    /// When [`Self::find_conflict`] first found a conflict with the reviewed log, by the same clock.
    pub conflict_time: Option<Duration>,
}

#[derive(Clone, Debug)]
pub struct SurveyedSigner {
    pub evidence: SignerEvidence,
    pub is_clock_skewed: bool,
}

impl Evidence {
    pub fn merge(&mut self, other: &Self) {
        self.mark = self.mark.max(other.mark);
        self.last_restore = self.last_restore.max(other.last_restore);
        self.activity_time_ms = self.activity_time_ms.max(other.activity_time_ms);
        self.highest_epoch = self.highest_epoch.max(other.highest_epoch);
    }
}

impl From<&SignerEvidence> for Evidence {
    fn from(signer: &SignerEvidence) -> Self {
        Self {
            mark: signer.mark,
            last_restore: signer.last_restore,
            activity_time_ms: signer.mark_time_ms,
            highest_epoch: signer
                .min_epoch
                .max(signer.mark.map(|mark| mark.epoch()).unwrap_or_default()),
        }
    }
}

impl Survey {
    /// Returns the participant with the highest log; the lowest slot wins a tie.
    pub fn choose_founder(&self) -> Slot {
        let best = self
            .participants
            .iter()
            .max_by_key(|report| (report.last_log, std::cmp::Reverse(report.slot)));
        best.expect("a survey includes its author").slot
    }

    /// Moves the participants that do not count to `non_participants`, if the others are a majority.
    ///
    /// Unless a restore skips past it, a disk that was emptied must not vote on the epoch's first
    /// entry: it may have forgotten a later promise. It rejoins as a learner instead (R5).
    pub fn exclude_uncounted(&mut self) {
        if is_majority(self.count_counted_disks(), self.replica_count) {
            self.non_participants
                .extend(self.participants.extract_if(.., |report| !report.is_counted));
        }
    }

    pub fn merge_evidence(&self) -> Evidence {
        let mut evidence = Evidence::default();
        self.list_reports().for_each(|report| evidence.merge(&report.evidence));
        self.signers.iter().for_each(|signer| evidence.merge(&(&signer.evidence).into()));
        evidence
    }

    pub fn list_missing_replicas(&self) -> Vec<Slot> {
        (0..self.replica_count)
            .map(Slot)
            .filter(|slot| !self.answering_replicas.contains(slot))
            .collect()
    }

    pub fn check_majority(&self) -> Result<(), String> {
        if is_majority(self.participants.len(), self.replica_count) {
            return Ok(());
        }
        Err(format!("a majority of the replicas must answer.{}", self.describe_missing_replicas()))
    }

    /// Missing state never triggers initialization (R5): only this explicit request does.
    pub fn check_bootstrap(&self) -> Result<(), String> {
        match self
            .participants
            .iter()
            .find(|report| report.last_log.is_some() || report.is_quarantined)
        {
            Some(report) => {
                Err(format!("{} already holds data; bootstrap needs empty replicas", report.slot))
            }
            None => Ok(()),
        }
    }

    /// Checks that the log has every committed entry, given that no participant's disk was restored.
    pub fn check_nothing_lost(&self, review: &Review) -> Result<(), String> {
        let history = &review.state.history;
        if history.get_mark().is_none() {
            return Err(format!(
                "no replica that answers holds a history.{} For a new cluster, run `leafsign cluster bootstrap \
                 --operator-config operator.toml`. Otherwise put a backup in place with `leafsign cluster restore`, \
                 then run {RESTORED_COMMAND}",
                self.describe_missing_replicas()
            ));
        }
        // A seal ends only with a restore, so a non-participant's old seal is void if a restore superseded its mark.
        let mut seals = self.list_reports().filter_map(|report| report.missing_mark);
        if let Some(mark) = seals.find(|mark| Some(mark.epoch()) >= review.state.get_last_restore())
        {
            return Err(describe_seal(&mark));
        }
        let missing_replicas = self.describe_missing_replicas();
        let conflict = self.find_conflict(review);
        if let Some(conflict) = conflict.as_ref().filter(|_| self.is_conflict_confirmed()) {
            return Err(describe_rollback(conflict) + &missing_replicas);
        }
        let counted_count = self.count_counted_disks();
        if !is_majority(counted_count, self.replica_count) {
            let cause = format!(
                "only {counted_count} of {} replicas answer with a disk that was not emptied, damaged or restored \
                 from a backup",
                self.replica_count
            );
            return Err(match missing_replicas.is_empty() {
                true => format!(
                    "{cause}. Start the others on their own disks, or run {RESTORED_COMMAND}"
                ),
                false => format!(
                    "{cause}, so it is unknown whether any entry is lost.{missing_replicas} Start or reconnect them on \
                     their own disks. Only if those disks are lost permanently, run {RESTORED_COMMAND}"
                ),
            });
        }
        conflict.map_or(Ok(()), |conflict| {
            Err(format!(
                "{conflict} that the highest reported log lacks, but the other replicas' reports may be \
                 outdated.{missing_replicas} Check `leafsign cluster status` again; if this persists, repair the \
                 network between the replicas"
            ))
        })
    }

    /// Describes what a node has seen and the reviewed log lacks. Another replica may still hold it.
    pub fn find_conflict(&self, review: &Review) -> Option<String> {
        // An uncommitted entry of a deposed leader can carry its successor's mark.
        if let Some(mark) = &review.state.missing_mark {
            return Some(describe_witness("a node", mark));
        }
        let signer_marks = self
            .signers
            .iter()
            .map(|signer| (signer.evidence.name.to_string(), signer.evidence.mark));
        let replica_marks = self.list_reports().flat_map(|report| {
            [
                (report.slot.to_string(), report.applied),
                (format!("a node heard by {}", report.slot), report.evidence.mark),
            ]
        });
        for (witness, mark) in signer_marks.chain(replica_marks) {
            if let Some(mark) = mark.filter(|mark| !review.state.history.accepts(mark)) {
                return Some(describe_witness(&witness, &mark));
            }
        }
        // A signer can hear of a restore from a replica that gives it no mark.
        let known_restore = review.state.get_last_restore().max(review.state.origin);
        let signer =
            self.signers.iter().find(|signer| signer.evidence.last_restore > known_restore)?;
        Some(format!("{} knows of a restore", signer.evidence.name))
    }

    /// Returns the sessions that must vouch, if all their signers are among `self.signers` and can.
    pub fn check_vouchers(&self, review: &Review) -> Result<BTreeSet<SessionId>, String> {
        self.check_nothing_lost(review)?;
        let can_vouch = |session_id: &SessionId| {
            self.signers
                .iter()
                .any(|signer| signer.evidence.session_id == *session_id && !signer.is_clock_skewed)
        };
        let absent: Vec<_> = review
            .sessions
            .iter()
            .filter(|(id, _)| !can_vouch(id))
            .map(|(_, name)| name.as_str())
            .collect();
        if absent.is_empty() && review.has_witness() && !is_mutant!(IgnoresVouchers) {
            return Ok(review.sessions.keys().copied().collect());
        }
        if let Some(epoch) = review.uncommitted_restore {
            return Err(format!(
                "the restore of epoch {epoch} was interrupted: its entry is in the log, but is not known to be \
                 committed. It closes every session, so no signer can vouch.{} If no disk was restored from a copy \
                 or a snapshot, {NOTHING_LOST_COMMAND} completes it. Otherwise run {REPEATED_RESTORE_COMMAND}, \
                 where LATEST_RECEIPT is the receipt that the interrupted command, or any later one, wrote",
                self.describe_missing_replicas()
            ));
        }
        let cause = match absent.as_slice() {
            [] => "no signer had an open session".to_owned(),
            names => format!(
                "these signers restarted, paused, have a skewed clock or do not answer: {}",
                names.join(", ")
            ),
        };
        Err(format!(
            "most replicas restarted or paused together, and the signers cannot vouch for their disks ({cause}).{} If \
             no disk was restored from a copy or a snapshot, run {NOTHING_LOST_COMMAND}. Otherwise run {RESTORED_COMMAND}",
            self.describe_missing_replicas()
        ))
    }

    pub fn describe_missing_replicas(&self) -> String {
        let tolerance_ms = self.timing.max_clock_error_ms;
        let describe = |slot: &Slot| {
            if self.skewed_replicas.contains(slot) {
                format!("{slot} (its clock differs by more than {tolerance_ms} ms)")
            } else if self.delayed_replicas.contains(slot) {
                format!("{slot} (its messages are delayed or lost; check the network)")
            } else {
                slot.to_string()
            }
        };
        match self.list_missing_replicas().iter().map(describe).collect::<Vec<_>>().as_slice() {
            [] => String::new(),
            names => format!(" Missing replicas: {}.", names.join(", ")),
        }
    }

    /// Returns whether the conflict proves a rollback.
    ///
    /// Every majority of counted disks holds every committed entry, but a report shows only the
    /// entries that were committed before it was created.
    fn is_conflict_confirmed(&self) -> bool {
        let Some(conflict_time) = &self.conflict_time else { return false };
        let later_reports = self
            .participants
            .iter()
            .filter(|report| self.report_times.get(&report.slot) > Some(conflict_time));
        later_reports.clone().count() == usize::from(self.replica_count)
            || is_majority(
                later_reports.filter(|report| report.is_counted).count(),
                self.replica_count,
            )
    }

    fn count_counted_disks(&self) -> usize {
        self.participants.iter().filter(|report| report.is_counted).count()
    }

    fn list_reports(&self) -> impl Iterator<Item = &DiskReport> {
        self.participants.iter().chain(&self.non_participants)
    }
}

/// Returns whether `count` is more than half of `replica_count`.
pub fn is_majority(count: usize, replica_count: u8) -> bool {
    count > usize::from(replica_count / 2)
}

/// Explains a seal: the ledger committed the fact that its history lacks `missing_mark`.
pub fn describe_seal(missing_mark: &Mark) -> String {
    describe_rollback(&describe_witness("a node", missing_mark))
}

fn describe_rollback(conflict: &str) -> String {
    format!(
        "the ledger was rolled back: {conflict} that its history lacks. Run {RESTORED_COMMAND}."
    )
}

fn describe_witness(witness: &str, mark: &Mark) -> String {
    format!("{witness} has seen a committed entry ({})", mark.position)
}
