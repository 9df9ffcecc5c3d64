//! Verifies the archive's unanchored prefix once, and agrees with the peers on its bytes
//! (journal/archive-verification.md).
//!
//! 1. The replica hashes its copy's blocks, and checks that copy against the audit chain and the keys.
//!    If it passes, the replica installs those hashes, checks its index, and answers lookups.
//! 2. It reports the digest of its hashes. One that a majority has, and that has passed, is logged.
//!    Otherwise the replicas combine all copies, and check the result.
//! 3. Each replica installs the logged hashes, and the scrub repairs its other blocks.
//!
//! Nothing is overwritten with a candidate's blocks before that candidate is logged.

mod agreement;
mod comparison;
mod downloads;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::Slot;
use leafsign_protocol::operator::ArchiveVerification;
use serde::{Deserialize, Serialize};

use self::agreement::Candidate;
use self::downloads::Download;
use super::reply_timeout::ReplyTimeout;
use crate::state::{PrefixAnchor, PrefixAnchoring};
use crate::storage::{BlockHashes, BlockLayout, IndexCheck, InstalledHashes};
use crate::work::{PrefixResult, PrefixSummary, PrefixTask};

type Digest = [u8; 32];

/// Between the attempts of a blocked task, of a failed request, and of a proposal.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Requests wait for a verification during this time from its start. Later ones get 503.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(2);

/// A replica's copy of the prefix, once it has a verdict.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct PrefixReport {
    pub digest: Digest,
    pub is_verified: bool,
}

/// A peer answers with `OperatorReply::Chunk`. Since cluster version 5.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum PrefixRequest {
    /// The bytes from `position` of the hashes with `digest`.
    Hashes { digest: Digest, position: u64 },
    /// The unverified blocks from the one that contains `offset`.
    Blocks { offset: u64 },
    /// The records from `offset` that the peer can prove under the hashes with `digest`, also in a block
    /// that lacks its hash. It answers with `OperatorReply::Archive`. Since cluster version 6.
    ProvenRecords { digest: Digest, offset: u64 },
}

/// What the replica knows of the cluster.
pub struct PrefixView {
    pub anchor: Option<PrefixAnchor>,
    /// Whether the cluster has version 5, so that peers answer requests and the log takes an anchor.
    pub can_agree: bool,
    /// Each answering peer, and its report.
    pub peers: Vec<(Slot, Option<PrefixReport>)>,
    pub replica_count: u8,
}

#[derive(Debug)]
pub enum PrefixEvent {
    /// Ends with [`PrefixVerification::handle_result`].
    Run(PrefixTask),
    Request {
        peer: Slot,
        sequence: u64,
        request: PrefixRequest,
    },
    Propose(PrefixAnchoring),
}

#[derive(Clone, Debug)]
pub struct PrefixVerification {
    layout: BlockLayout,
    installed: Option<InstalledHashes>,
    /// What this process has written to the file.
    saved: Option<InstalledHashes>,
    /// The hashes of the local copy, as of the latest attempt.
    own_hashes: Option<BlockHashes>,
    /// By digest.
    verdicts: BTreeMap<Digest, Verdict>,
    /// The peers' hashes, by digest.
    downloads: BTreeMap<Digest, Download>,
    /// The reports that were combined last, and the result.
    candidates: Option<(Vec<PrefixReport>, [Candidate; 2])>,
    /// The peers' blocks of the candidate with this digest, by index.
    substitutes: (Digest, BTreeMap<u64, Bytes>),
    outcome: Outcome,
    /// The next step of the index's check, and of any other task, with the time at which it is due.
    index_task: Option<(PrefixTask, Duration)>,
    other_task: Option<(PrefixTask, Duration)>,
    /// A record that stops the index's check, and that no peer has.
    lost_offset: Option<u64>,
    is_task_running: bool,
    /// The sequence number and the time of the latest request, until its reply or its timeout.
    awaited_request: Option<(u64, Duration)>,
    timeout: ReplyTimeout<PrefixRequest>,
    next_sequence: u64,
    next_request_at: Duration,
    next_proposal_at: Duration,
    /// The failed checks are repeated after twice the time since the first attempt began.
    started_at: Duration,
    next_attempt_at: Option<Duration>,
}

#[derive(Clone, Debug)]
struct Verdict {
    result: Result<(), String>,
    /// A read error can be temporary, and a repair can follow. The result counts until the next one.
    needs_repetition: bool,
}

/// What the reports and the checks so far show.
#[derive(Clone, Debug)]
enum Outcome {
    /// A report, a check or a download is missing.
    Pending,
    Proven(Digest),
    /// Only an operator can log the best copy.
    Unproven {
        digest: Digest,
        cause: String,
    },
}

/// What the agreement needs next.
enum Need {
    Hashes(Digest),
    Check(BlockHashes),
}

impl PrefixVerification {
    pub fn new(now: Duration, entropy: u64, summary: &PrefixSummary) -> Self {
        Self {
            layout: summary.layout,
            installed: summary.installed.clone(),
            saved: None,
            own_hashes: None,
            verdicts: BTreeMap::new(),
            downloads: BTreeMap::new(),
            candidates: None,
            substitutes: Default::default(),
            outcome: Outcome::Pending,
            index_task: None,
            other_task: None,
            lost_offset: None,
            is_task_running: false,
            awaited_request: None,
            timeout: ReplyTimeout::default(),
            next_sequence: entropy,
            next_request_at: now,
            next_proposal_at: now,
            started_at: now,
            next_attempt_at: None,
        }
    }

    pub fn get_layout(&self) -> BlockLayout {
        self.layout
    }

    /// Returns whether this replica's lookups in the prefix are exact.
    pub fn is_copy_verified(&self) -> bool {
        self.installed.as_ref().is_some_and(|installed| installed.is_index_verified)
    }

    /// Returns whether the verification takes too long for requests to wait for it.
    pub fn is_overdue(&self, now: Duration) -> bool {
        now >= self.started_at + MAX_HOLD_DURATION && !self.is_copy_verified()
    }

    /// Returns whether a repair at `offset` takes blocks that it compares with their hashes.
    pub fn has_block_hash(&self, offset: u64) -> bool {
        self.installed.is_some() && offset < self.layout.get_prefix_len()
    }

    pub fn get_report(&self) -> Option<PrefixReport> {
        if let Some(InstalledHashes { hashes, is_accepted, .. }) = &self.installed {
            return Some(PrefixReport { digest: hashes.get_digest(), is_verified: !is_accepted });
        }
        let digest = self.own_hashes.as_ref()?.get_digest();
        Some(PrefixReport { digest, is_verified: self.verdicts.get(&digest)?.result.is_ok() })
    }

    /// Returns `None` once this replica has verified its copy against the logged anchor.
    pub fn get_status(&self, anchor: Option<PrefixAnchor>) -> Option<ArchiveVerification> {
        let own_verdict =
            self.own_hashes.as_ref().and_then(|it| self.verdicts.get(&it.get_digest()));
        let own_failure = own_verdict.and_then(|verdict| verdict.result.clone().err());
        (!(self.is_anchor_installed(anchor) && self.is_copy_verified())).then(|| {
            ArchiveVerification {
                prefix_len: self.layout.get_prefix_len(),
                is_copy_verified: self.is_copy_verified(),
                copy_failure: own_failure.filter(|_| self.installed.is_none()),
                acceptable_failure: self
                    .create_acceptance(anchor)
                    .and_then(|it| it.accepted_failure),
            }
        })
    }

    /// Returns what an operator's acceptance logs, if the verification cannot finish without one.
    pub fn create_acceptance(&self, anchor: Option<PrefixAnchor>) -> Option<PrefixAnchoring> {
        let (digest, cause) = match (&self.outcome, anchor) {
            (_, Some(PrefixAnchor { digest, is_accepted })) if self.is_anchor_installed(anchor) => {
                let offset = self.lost_offset.filter(|_| !is_accepted)?;
                (digest, format!("no running replica has the record at offset {offset}"))
            }
            (Outcome::Unproven { digest, cause }, _) => (*digest, cause.clone()),
            _ => return None,
        };
        Some(PrefixAnchoring { replaced: anchor, digest, accepted_failure: Some(cause) })
    }

    pub fn poll(&mut self, now: Duration, view: &PrefixView) -> Vec<PrefixEvent> {
        self.awaited_request.take_if(|(_, sent_at)| now >= *sent_at + self.timeout.get_timeout());
        let (mut events, mut need) = (Vec::new(), None);
        if self.is_anchor_installed(view.anchor) {
            self.discard_copies();
        } else {
            self.repeat_failed_checks(now);
            need = self.update_outcome(view);
        }
        if let Outcome::Proven(digest) = self.outcome
            && view.anchor.is_none()
            && now >= self.next_proposal_at
        {
            self.next_proposal_at = now + RETRY_INTERVAL;
            let anchoring = PrefixAnchoring { replaced: None, digest, accepted_failure: None };
            events.push(PrefixEvent::Propose(anchoring));
        }
        let mut candidate_task = None;
        match need {
            Some(Need::Hashes(digest)) => events.extend(self.request_hashes(now, view, digest)),
            Some(Need::Check(hashes)) => match self.list_missing_blocks(&hashes).first() {
                Some(&index) => events.extend(self.request_block(now, view, &hashes, index)),
                None => candidate_task = Some(hashes),
            },
            None => {}
        }
        if !self.is_task_running
            && let Some(task) = self.choose_task(now, view.anchor, candidate_task)
        {
            self.is_task_running = true;
            events.push(PrefixEvent::Run(task));
        }
        events
    }

    /// `installed` is what the archive has after the task.
    pub fn handle_result(
        &mut self,
        now: Duration,
        result: PrefixResult,
        installed: Option<InstalledHashes>,
    ) {
        (self.is_task_running, self.installed) = (false, installed);
        match result {
            PrefixResult::Done => {}
            PrefixResult::Continues(task) => self.schedule_task(task, now, None),
            PrefixResult::Blocked { task, lost_offset } => {
                self.schedule_task(task, now + RETRY_INTERVAL, lost_offset)
            }
            PrefixResult::Hashed(hashes) => self.own_hashes = Some(hashes),
            PrefixResult::Checked { digest, verdict } => self.record_verdict(now, digest, verdict),
            PrefixResult::Saved(saved) => self.saved = saved,
        }
    }

    fn is_anchor_installed(&self, anchor: Option<PrefixAnchor>) -> bool {
        self.installed.as_ref().is_some_and(|InstalledHashes { hashes, is_accepted, .. }| {
            anchor == Some(PrefixAnchor { digest: hashes.get_digest(), is_accepted: *is_accepted })
        })
    }

    /// Returns the hashes that the report describes.
    fn get_reported_hashes(&self) -> Option<&BlockHashes> {
        self.installed.as_ref().map(|installed| &installed.hashes).or(self.own_hashes.as_ref())
    }

    fn find_hashes(&self, digest: &Digest) -> Option<&BlockHashes> {
        let candidates = self.candidates.iter().flat_map(|(_, candidates)| candidates);
        let mut known = (self.get_reported_hashes().into_iter())
            .chain(candidates.map(|candidate| &candidate.hashes));
        known.find(|hashes| hashes.get_digest() == *digest).or(match self.downloads.get(digest) {
            Some(Download::Complete(hashes)) => Some(hashes),
            _ => None,
        })
    }

    fn discard_copies(&mut self) {
        (self.own_hashes, self.candidates, self.other_task) = (None, None, None);
        (self.downloads, self.substitutes, self.verdicts) = Default::default();
        self.outcome = Outcome::Pending;
    }

    fn repeat_failed_checks(&mut self, now: Duration) {
        let is_idle = !self.is_task_running && self.other_task.is_none();
        if self.next_attempt_at.take_if(|due_at| is_idle && now >= *due_at).is_some() {
            let failed = self.verdicts.values_mut().filter(|verdict| verdict.result.is_err());
            failed.for_each(|verdict| verdict.needs_repetition = true);
            self.other_task = self.installed.is_none().then(|| (PrefixTask::Hash(Vec::new()), now));
        }
    }

    fn record_verdict(&mut self, now: Duration, digest: Digest, result: Result<(), String>) {
        if let Err(cause) = &result {
            tracing::error!(cause, "a copy of the archive's unanchored prefix fails its check");
            self.next_attempt_at = Some(now + 2 * (now - self.started_at).max(RETRY_INTERVAL));
        }
        self.verdicts.insert(digest, Verdict { result, needs_repetition: false });
    }

    fn needs_check(&self, hashes: &BlockHashes) -> bool {
        self.verdicts.get(&hashes.get_digest()).is_none_or(|verdict| verdict.needs_repetition)
    }

    fn schedule_task(&mut self, task: PrefixTask, due_at: Duration, lost_offset: Option<u64>) {
        match task {
            PrefixTask::CheckIndex(_) | PrefixTask::FinishIndexCheck(_) => {
                (self.index_task, self.lost_offset) = (Some((task, due_at)), lost_offset)
            }
            _ => self.other_task = Some((task, due_at)),
        }
    }

    /// `candidate` needs a check, and has all its substitutes.
    fn choose_task(
        &mut self,
        now: Duration,
        anchor: Option<PrefixAnchor>,
        candidate: Option<BlockHashes>,
    ) -> Option<PrefixTask> {
        let is_passed = |hashes: &&BlockHashes| {
            self.verdicts.get(&hashes.get_digest()).is_some_and(|verdict| verdict.result.is_ok())
        };
        let passed =
            self.own_hashes.as_ref().filter(is_passed).filter(|_| self.installed.is_none());
        let logged = anchor.filter(|_| !self.is_anchor_installed(anchor));
        let logged = logged.and_then(|it| Some((self.find_hashes(&it.digest)?, it.is_accepted)));
        if let Some((hashes, is_accepted)) = logged.or(passed.map(|hashes| (hashes, false))) {
            let task = PrefixTask::Install { hashes: hashes.clone(), is_accepted };
            (self.index_task, self.lost_offset) = (None, None);
            return Some(task);
        }
        // Release 0.4.0 would leave the file when it replaces a history, so it waits for the anchor.
        if self.is_anchor_installed(anchor) && !self.is_saved() {
            return Some(PrefixTask::Save);
        }
        if self.installed.is_some() && !self.is_copy_verified() {
            self.index_task.get_or_insert((PrefixTask::CheckIndex(IndexCheck::default()), now));
        }
        for scheduled in [&mut self.index_task, &mut self.other_task] {
            if let Some((task, _)) = scheduled.take_if(|(_, due_at)| now >= *due_at) {
                return Some(task);
            }
        }
        let (hashes, substitutes) = match (&self.own_hashes, candidate) {
            _ if self.other_task.is_some() => return None,
            (None, _) if self.installed.is_none() => return Some(PrefixTask::Hash(Vec::new())),
            (Some(own), _) if self.needs_check(own) => (own.clone(), BTreeMap::new()),
            (_, candidate) => (candidate?, self.substitutes.1.clone()),
        };
        Some(PrefixTask::StartCheck { hashes, substitutes })
    }

    fn is_saved(&self) -> bool {
        let describe =
            |it: &InstalledHashes| (it.hashes.get_digest(), it.is_accepted, it.is_index_verified);
        self.saved.as_ref().map(describe) == self.installed.as_ref().map(describe)
    }
}
