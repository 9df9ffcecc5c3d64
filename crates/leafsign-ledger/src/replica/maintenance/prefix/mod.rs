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
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::Slot;
use leafsign_protocol::operator::{ArchiveVerification, OperatorReply, OperatorReplyFrame};
use serde::{Deserialize, Serialize};

use self::agreement::{Candidate, ReportedCopy, list_candidates};
use crate::consensus::is_majority;
use crate::state::{PrefixAnchor, PrefixAnchoring};
use crate::storage::{BlockHashes, BlockLayout, IndexCheck, InstalledHashes};
use crate::timing::STEP_TIMEOUT;
use crate::work::{PrefixResult, PrefixSummary, PrefixTask};

type Digest = [u8; 32];

/// Between the attempts of a blocked task, of a failed request, and of a proposal.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Requests wait for a verification during this time from its start. Later ones get 503.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(2);
/// Bytes of hashes in one reply.
const MAX_REPLY_LEN: usize = 1 << 20;
/// A replica whose copy differs in more bytes leaves a candidate's check to its peers.
const MAX_SUBSTITUTES_LEN: u64 = 256 << 20;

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
    request: Option<PendingRequest>,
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

#[derive(Clone, Debug)]
enum Download {
    Partial(Vec<u8>),
    Complete(BlockHashes),
}

#[derive(Clone, Copy, Debug)]
struct PendingRequest {
    sequence: u64,
    request: PrefixRequest,
    deadline: Duration,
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
            request: None,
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

    /// Returns the reply to a peer's [`PrefixRequest::Hashes`].
    pub fn read_hashes(&self, digest: &Digest, position: u64) -> Option<Bytes> {
        let bytes = self.find_hashes(digest)?.as_bytes();
        let start = usize::try_from(position).ok().filter(|start| *start < bytes.len())?;
        Some(bytes.slice(start..bytes.len().min(start + MAX_REPLY_LEN)))
    }

    pub fn poll(&mut self, now: Duration, view: &PrefixView) -> Vec<PrefixEvent> {
        self.request.take_if(|pending| now >= pending.deadline);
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

    pub fn awaits_reply(&self, frame: &OperatorReplyFrame) -> bool {
        self.request.is_some_and(|pending| pending.sequence == frame.sequence)
    }

    pub fn handle_reply(&mut self, now: Duration, frame: OperatorReplyFrame) {
        let Some(PendingRequest { request, .. }) = self.request.take() else { return };
        let Ok(OperatorReply::Chunk(bytes)) = frame.result else {
            self.next_request_at = now + RETRY_INTERVAL;
            return;
        };
        match request {
            PrefixRequest::Hashes { digest, position } => self.add_hashes(digest, position, &bytes),
            PrefixRequest::Blocks { offset } => self.add_substitutes(now, offset, &bytes),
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

    fn update_outcome(&mut self, view: &PrefixView) -> Option<Need> {
        self.outcome = Outcome::Pending;
        if !view.can_agree {
            return None;
        }
        let peer_reports = view.peers.iter().map(|(_, report)| *report);
        let reports = Vec::from_iter(peer_reports.chain([self.get_report()]));
        let is_reported = |digest: &Digest| reports.iter().flatten().any(|it| it.digest == *digest);
        self.downloads.retain(|digest, _| {
            is_reported(digest) || view.anchor.is_some_and(|anchor| anchor.digest == *digest)
        });
        let Some(PrefixAnchor { digest: logged_digest, .. }) = view.anchor else {
            return self.compare_copies(&reports, view.replica_count);
        };
        if self.find_hashes(&logged_digest).is_some() {
            return None;
        }
        if is_reported(&logged_digest) {
            return Some(Need::Hashes(logged_digest));
        }
        // A combination of the copies may still have the logged digest.
        let need = self.compare_copies(&reports, view.replica_count);
        self.outcome = match self.outcome {
            Outcome::Proven(digest) | Outcome::Unproven { digest, .. }
                if self.find_hashes(&logged_digest).is_none() =>
            {
                let cause = "no running replica has the copy that was verified earlier".into();
                Outcome::Unproven { digest, cause }
            }
            _ => Outcome::Pending,
        };
        need
    }

    /// Sets the outcome from the `reports` of the answering replicas.
    fn compare_copies(
        &mut self,
        reports: &[Option<PrefixReport>],
        replica_count: u8,
    ) -> Option<Need> {
        let is_verified_by_report =
            |digest| reports.contains(&Some(PrefixReport { digest, is_verified: true }));
        let count_copies =
            |digest| reports.iter().flatten().filter(|it| it.digest == digest).count();
        let mut digests = reports.iter().flatten().map(|report| report.digest);
        if let Some(digest) = digests.find(|digest| {
            is_verified_by_report(*digest) && is_majority(count_copies(*digest), replica_count)
        }) {
            self.outcome = Outcome::Proven(digest);
            return None;
        }
        let reports = reports.iter().copied().collect::<Option<Vec<_>>>()?;
        if !is_majority(reports.len(), replica_count) {
            return None;
        }
        if self.candidates.as_ref().is_none_or(|(combined, _)| *combined != reports) {
            let mut copies = Vec::new();
            for PrefixReport { digest, is_verified } in &reports {
                let Some(hashes) = self.find_hashes(digest) else {
                    return Some(Need::Hashes(*digest));
                };
                copies.push(ReportedCopy { hashes, is_verified: *is_verified });
            }
            let candidates = list_candidates(&copies);
            self.candidates = Some((reports.clone(), candidates));
        }
        let (_, candidates) = self.candidates.as_ref().expect("the copies are combined");
        let mut need = None;
        for Candidate { hashes, is_ambiguous } in candidates {
            let digest = hashes.get_digest();
            let result = match self.verdicts.get(&digest) {
                _ if is_verified_by_report(digest) => Ok(()),
                Some(verdict) => verdict.result.clone(),
                None => {
                    self.outcome = Outcome::Pending;
                    return Some(Need::Check(hashes.clone()));
                }
            };
            let cause = match &result {
                Err(cause) => cause.clone(),
                // The vote of an absent replica could change a block that no check covers.
                Ok(()) if reports.len() < usize::from(replica_count) => {
                    "the running replicas' copies differ, and another replica is absent".into()
                }
                Ok(()) if *is_ambiguous => {
                    "the copies differ in a block that no majority decides".into()
                }
                Ok(()) => {
                    self.outcome = Outcome::Proven(digest);
                    return None;
                }
            };
            self.outcome = Outcome::Unproven { digest, cause };
            if result.is_ok() {
                break;
            }
            need = need.or(self.needs_check(hashes).then(|| Need::Check(hashes.clone())));
        }
        need
    }

    /// Returns the blocks in which `candidate` differs from the local copy, and that no peer has sent.
    fn list_missing_blocks(&mut self, candidate: &BlockHashes) -> Vec<u64> {
        if self.substitutes.0 != candidate.get_digest() {
            self.substitutes = (candidate.get_digest(), BTreeMap::new());
        }
        let own = self.get_reported_hashes().map_or(&[][..], BlockHashes::as_slice);
        let differing =
            (0..).zip(candidate.as_slice().iter().zip(own)).filter(|(_, (new, old))| new != old);
        differing
            .map(|(index, _)| index)
            .filter(|index| !self.substitutes.1.contains_key(index))
            .collect()
    }

    fn request_hashes(
        &mut self,
        now: Duration,
        view: &PrefixView,
        digest: Digest,
    ) -> Option<PrefixEvent> {
        let position = match self.downloads.get(&digest) {
            Some(Download::Partial(bytes)) => bytes.len() as u64,
            _ => 0,
        };
        let request = PrefixRequest::Hashes { digest, position };
        self.send_request(now, view, request, |_, reported_digest| *reported_digest == digest)
    }

    fn request_block(
        &mut self,
        now: Duration,
        view: &PrefixView,
        candidate: &BlockHashes,
        index: u64,
    ) -> Option<PrefixEvent> {
        let range = self.layout.locate_bytes(index..index + 1);
        if self.substitutes.1.len() as u64 * (range.end - range.start) >= MAX_SUBSTITUTES_LEN {
            let cause = format!(
                "over {MAX_SUBSTITUTES_LEN} bytes of this replica's copy differ from its peers'"
            );
            self.record_verdict(now, candidate.get_digest(), Err(cause));
            return None;
        }
        let get_hash = |hashes: &BlockHashes| hashes.as_slice()[index as usize];
        self.send_request(
            now,
            view,
            PrefixRequest::Blocks { offset: range.start },
            |own, digest| own.find_hashes(digest).map(get_hash) == Some(get_hash(candidate)),
        )
    }

    /// Asks the peers in turn whose reported digest passes `is_source`.
    fn send_request(
        &mut self,
        now: Duration,
        view: &PrefixView,
        request: PrefixRequest,
        is_source: impl Fn(&Self, &Digest) -> bool,
    ) -> Option<PrefixEvent> {
        if self.request.is_some() || now < self.next_request_at {
            return None;
        }
        let sources =
            view.peers.iter().filter(|(_, it)| it.is_some_and(|it| is_source(self, &it.digest)));
        let sources = Vec::from_iter(sources.map(|(slot, _)| *slot));
        let sequence = self.next_sequence;
        let peer = sources[sequence.checked_rem(sources.len() as u64)? as usize];
        self.next_sequence = sequence.wrapping_add(1);
        self.request = Some(PendingRequest { sequence, request, deadline: now + STEP_TIMEOUT });
        Some(PrefixEvent::Request { peer, sequence, request })
    }

    /// A download that lacks its digest starts again.
    fn add_hashes(&mut self, digest: Digest, position: u64, received: &[u8]) {
        let mut bytes = match self.downloads.remove(&digest) {
            Some(Download::Partial(bytes)) => bytes,
            _ => Vec::new(),
        };
        if bytes.len() as u64 == position {
            bytes.extend(received);
        }
        let download = match bytes.len() < self.layout.get_hashes_len() {
            true => Some(Download::Partial(bytes)),
            false => BlockHashes::from_bytes(self.layout, bytes.into())
                .filter(|hashes| hashes.get_digest() == digest)
                .map(Download::Complete),
        };
        self.downloads.extend(download.map(|download| (digest, download)));
    }

    fn add_substitutes(&mut self, now: Duration, offset: u64, blocks: &[u8]) {
        let Some(candidate) = self.find_hashes(&self.substitutes.0).cloned() else { return };
        let missing_indexes = self.list_missing_blocks(&candidate);
        let first_index = self.layout.locate_blocks(offset..offset + 1).start;
        for (index, block) in self.layout.split_blocks(first_index, blocks) {
            if missing_indexes.binary_search(&index).is_ok()
                && candidate.matches_block(index, block)
            {
                self.substitutes.1.insert(index, Bytes::copy_from_slice(block));
            }
        }
        if missing_indexes.contains(&first_index) && !self.substitutes.1.contains_key(&first_index)
        {
            let cause = format!("a peer no longer has its block at offset {offset}");
            self.record_verdict(now, candidate.get_digest(), Err(cause));
        }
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
