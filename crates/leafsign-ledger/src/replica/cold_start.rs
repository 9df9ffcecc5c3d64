//! Starts a new epoch when no majority of the current members is left.
//!
//! The replica with the highest log is the founder. It checks the conditions of a recovery, collects
//! promises, checks again, and appends the epoch's first entry. That entry makes the promisers'
//! new IDs the voters, and only its holders campaign, so plain Raft commits it or loses it whole.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use leafsign_protocol::operator::{
    OperatorError, OperatorReply, OperatorRequest, RestorePlan, RestoreRequest,
};
use leafsign_protocol::signer::ReplicaMessage;
use leafsign_protocol::{Epoch, LogPosition, Mark, ReplicaId, SessionId, Term, TokenHash};

use super::operator::OperatorCall;
use super::{Node, Request, Response};
use crate::ReplicaError;
use crate::disk::{Disk, LogEntry, Vote};
use crate::recovery::{Review, Reviewer, Survey, plan_restore};
use crate::state::{EpochCause, EpochStart, Members, Payload, RecordsOverlay};

const PROMISE_TIMEOUT: Duration = Duration::from_secs(2);
const VOUCH_INTERVAL: Duration = Duration::from_millis(100);
const VOUCH_ATTEMPT_COUNT: u32 = 20;
/// Time for the operator's command to save the receipt and commit the restore.
const PREPARED_TIMEOUT: Duration = Duration::from_secs(30);

/// What the other tasks need to know about cold starts.
#[derive(Default)]
pub struct Seal {
    /// Set once no group has been able to commit for the hold time, unless delays can explain that.
    pub description: Option<String>,
    pub is_founder: bool,
    founded_restore: Option<(ReplicaId, Epoch)>,
}

pub struct ColdStart {
    node: Arc<Node>,
    started_at: Duration,
    stalled_since: Option<Duration>,
    review: Option<(LogVersion, Arc<Review>)>,
    /// When a survey first conflicted with `review`.
    conflict_time: Option<Duration>,
    prepared: Option<(Attempt, EpochStart, Duration)>,
}

/// The last applied entry and the last entry of the log.
type LogVersion = (Option<Mark>, Option<LogPosition>);

/// An epoch that a majority has promised to this founder.
struct Attempt {
    id: ReplicaId,
    epoch: Epoch,
    voters: BTreeSet<ReplicaId>,
    survey: Survey,
}

/// Ends an attempt; only `Fatal` also stops the replica.
#[derive(Debug, thiserror::Error)]
enum Abort {
    #[error(transparent)]
    Declined(#[from] OperatorError),
    #[error(transparent)]
    Fatal(#[from] ReplicaError),
}

impl Seal {
    /// Returns the restore that `id` founded, which may not be committed yet.
    pub fn get_founded_restore(&self, id: ReplicaId) -> Option<Epoch> {
        self.founded_restore.filter(|(founder, _)| *founder == id).map(|(_, epoch)| epoch)
    }
}

impl ColdStart {
    pub fn new(node: Arc<Node>) -> Self {
        let started_at = node.host.get_monotonic_time();
        Self {
            node,
            started_at,
            stalled_since: None,
            review: None,
            conflict_time: None,
            prepared: None,
        }
    }

    /// Updates the seal, and starts a new epoch if the signers can vouch for the log.
    pub async fn check_for_cold_start(&mut self) -> Result<(), ReplicaError> {
        let now = self.node.host.get_monotonic_time();
        self.prepared
            .take_if(|(.., prepared_at)| now.saturating_sub(*prepared_at) > PREPARED_TIMEOUT);
        if !self.node.is_group_lost() {
            self.clear_seal();
            return Ok(());
        }
        self.stalled_since.get_or_insert(now);
        if self.prepared.is_some() {
            return Ok(());
        }
        let result = self.start_vouched_epoch().await;
        let uptime = self.node.host.get_monotonic_time().saturating_sub(self.started_at);
        let (is_founder, description) = match result {
            Err(Abort::Fatal(error)) => return Err(error),
            // A vouched start costs nothing and need not wait, but a seal calls for an operator.
            Err(Abort::Declined(_)) if self.node.may_quorum_be_delayed(uptime) => {
                self.node.seal.lock().description = None;
                return Ok(());
            }
            Ok(()) | Err(Abort::Declined(OperatorError::Unavailable(_))) => return Ok(()),
            Err(Abort::Declined(OperatorError::Refused(seal_cause))) => (true, Some(seal_cause)),
            Err(Abort::Declined(OperatorError::Redirect(slot))) => {
                let founder =
                    self.node.list_peer_statuses().into_iter().find(|peer| peer.id.slot == slot);
                (false, founder.and_then(|founder| founder.seal_cause))
            }
        };
        let mut seal = self.node.seal.lock();
        if let Some(description) = description.as_ref().filter(|_| seal.description != description)
        {
            tracing::warn!("the ledger is sealed: {description}");
        }
        (seal.is_founder, seal.description) = (is_founder, description.or(seal.description.take()));
        Ok(())
    }

    pub async fn handle_operator_request(
        &mut self,
        call: OperatorCall,
        request: OperatorRequest,
    ) -> Result<(), ReplicaError> {
        let started = match request {
            OperatorRequest::Bootstrap { admin_token_hash } => {
                self.bootstrap(admin_token_hash).await
            }
            OperatorRequest::RecoverNothingLost => self.recover_nothing_lost().await,
            OperatorRequest::CommitRestore { epoch } => self.commit_restore(epoch).await,
            OperatorRequest::PlanRestore(request) => {
                return self.send_plan(call, &request, false).await;
            }
            OperatorRequest::PrepareRestore(request) => {
                return self.send_plan(call, &request, true).await;
            }
            _ => unreachable!("only cold-start requests are queued"),
        };
        match started {
            Ok(epoch) => self.node.answer_when_serving(call, epoch),
            Err(Abort::Declined(error)) => self.node.answer_operator(call, Err(error)),
            Err(Abort::Fatal(error)) => return Err(error),
        }
        Ok(())
    }

    /// Leaves the old group for `epoch`, and only then reports the log, which can no longer change.
    pub async fn give_promise(
        &mut self,
        epoch: Epoch,
        founder_log: Option<LogPosition>,
    ) -> Result<Option<Response>, ReplicaError> {
        let node = self.node.clone();
        let is_promised = |node: &Node| {
            node.disk.get_metadata().vote.is_some_and(|vote| vote.term.epoch >= epoch)
        };
        if node.is_committing()
            || is_promised(&node)
            || node.disk.log.lock().get_last() > founder_log
        {
            return Ok(None);
        }
        let id = node.replace_id("it takes part in a cold start");
        node.stop_group().await?;
        // Raft may have saved a higher vote before it stopped.
        if is_promised(&node) {
            return Ok(None);
        }
        let vote = Vote { term: Term { epoch, number: 0 }, candidate: id, is_elected: false };
        node.access_disk(move |disk| disk.update_metadata(|metadata| metadata.vote = Some(vote)))
            .await?;
        // A whole hold time passes before this replica starts an attempt of its own.
        (self.stalled_since, self.prepared) = (None, None);
        Ok(Some(Response::Promised { id, disk: Box::new(node.get_disk_report()) }))
    }

    async fn start_vouched_epoch(&mut self) -> Result<(), Abort> {
        let (survey, review) = self.survey_and_review_log().await?;
        survey.check_vouchers(&review).map_err(OperatorError::Refused)?;
        let mut attempt = self.collect_promises(survey).await?;
        let review = self.review_log().await?;
        let vouchers = self.collect_vouches(&mut attempt, &review).await?;
        let start = EpochStart {
            wall_time_ms: attempt.survey.wall_time_ms,
            cause: EpochCause::Vouched { vouchers },
        };
        self.found_epoch(attempt, start).await.map(drop)
    }

    async fn bootstrap(&mut self, admin_token_hash: TokenHash) -> Result<Epoch, Abort> {
        let check = |survey: &Survey| {
            survey.check_bootstrap().map_err(OperatorError::Refused)?;
            if survey.list_missing_replicas().is_empty() {
                return Ok(());
            }
            Err(OperatorError::Unavailable(format!(
                "bootstrap needs every replica.{}",
                survey.describe_missing_replicas()
            )))
        };
        // Every replica answers and is empty, so there is no group to wait for.
        let survey = self.node.take_survey();
        check(&survey)?;
        self.check_founder(&survey)?;
        let attempt = self.collect_promises(survey).await?;
        check(&attempt.survey)?;
        let key_fingerprint = self.node.config.key_encryption_key.get_fingerprint();
        let cause = EpochCause::Bootstrap { admin_token_hash, key_fingerprint };
        let start = EpochStart { wall_time_ms: attempt.survey.wall_time_ms, cause };
        self.found_epoch(attempt, start).await
    }

    async fn recover_nothing_lost(&mut self) -> Result<Epoch, Abort> {
        let (survey, review) = self.survey_and_review_log().await?;
        survey.check_nothing_lost(&review).map_err(OperatorError::Refused)?;
        let attempt = self.collect_promises(survey).await?;
        attempt
            .survey
            .check_nothing_lost(&*self.review_log().await?)
            .map_err(OperatorError::Refused)?;
        let start = EpochStart {
            wall_time_ms: attempt.survey.wall_time_ms,
            cause: EpochCause::NothingLost,
        };
        self.found_epoch(attempt, start).await
    }

    async fn send_plan(
        &mut self,
        call: OperatorCall,
        request: &RestoreRequest,
        is_final: bool,
    ) -> Result<(), ReplicaError> {
        let result = match self.plan_restore(request, is_final).await {
            Ok(plan) => Ok(OperatorReply::RestorePlan(plan)),
            Err(Abort::Declined(error)) => Err(error),
            Err(Abort::Fatal(error)) => return Err(error),
        };
        self.node.answer_operator(call, result);
        Ok(())
    }

    async fn plan_restore(
        &mut self,
        request: &RestoreRequest,
        is_final: bool,
    ) -> Result<RestorePlan, Abort> {
        let mut survey = self.survey_as_founder(|_| {})?;
        let plan = plan_restore(&survey, &*self.review_log().await?, request, Epoch::default());
        let plan = plan.map_err(OperatorError::Refused)?;
        if !is_final {
            return Ok(plan);
        }
        // The new epoch must be above the receipt's, even if no node remembers that restore.
        let evidence = &mut survey.participants[0].evidence;
        evidence.highest_epoch = request
            .earlier_receipt
            .iter()
            .map(|receipt| receipt.epoch)
            .fold(evidence.highest_epoch, Epoch::max);
        let attempt = self.collect_promises(survey).await?;
        let plan =
            plan_restore(&attempt.survey, &*self.review_log().await?, request, attempt.epoch);
        let plan = plan.map_err(OperatorError::Refused)?;
        let cause = EpochCause::Restored {
            receipt: plan.receipt.clone(),
            new_admin_token_hash: request.new_admin_token_hash,
        };
        let start = EpochStart { wall_time_ms: attempt.survey.wall_time_ms, cause };
        self.prepared = Some((attempt, start, self.node.host.get_monotonic_time()));
        Ok(plan)
    }

    async fn commit_restore(&mut self, epoch: Epoch) -> Result<Epoch, Abort> {
        let Some((attempt, start, _)) =
            self.prepared.take_if(|(attempt, ..)| attempt.epoch == epoch)
        else {
            if self.node.disk.get_metadata().last_restore == Some(epoch) {
                return Ok(epoch);
            }
            let advice = "the prepared restore has expired; run the command again, with the new receipt as --receipt";
            return Err(OperatorError::Refused(advice.into()).into());
        };
        self.node
            .access_disk(move |disk| {
                disk.update_metadata(|metadata| metadata.last_restore = Some(epoch))
            })
            .await?;
        self.node.seal.lock().founded_restore = Some((attempt.id, epoch));
        self.found_epoch(attempt, start).await
    }

    /// Returns the inputs of a recovery that skips no leaf, and records when they first conflicted.
    async fn survey_and_review_log(&mut self) -> Result<(Survey, Arc<Review>), Abort> {
        let mut survey = self.survey_as_founder(Survey::exclude_uncounted)?;
        let review = self.review_log().await?;
        let now = self.node.host.get_monotonic_time();
        self.conflict_time =
            survey.find_conflict(&review).map(|_| self.conflict_time.unwrap_or(now));
        survey.conflict_time = self.conflict_time;
        Ok((survey, review))
    }

    /// Surveys the cluster, if the ledger is sealed and this replica would found the next epoch.
    fn survey_as_founder(
        &self,
        select_participants: fn(&mut Survey),
    ) -> Result<Survey, OperatorError> {
        let mut survey = self.node.take_survey();
        select_participants(&mut survey);
        survey.check_majority().map_err(OperatorError::Unavailable)?;
        if self.node.is_committing() && self.node.applied.lock().missing_mark.is_none() {
            return Err(OperatorError::Refused(
                "the ledger is not sealed, so there is nothing to recover".into(),
            ));
        }
        // Replicas and signers that have just started get this long to show what they know.
        let hold_time = self.node.config.timing.get_commit_timeout();
        let now = self.node.host.get_monotonic_time();
        if self.stalled_since.is_none_or(|since| now.saturating_sub(since) < hold_time) {
            return Err(OperatorError::Unavailable(
                "the replicas may still elect a leader by themselves".into(),
            ));
        }
        self.check_founder(&survey)?;
        Ok(survey)
    }

    fn check_founder(&self, survey: &Survey) -> Result<(), OperatorError> {
        match survey.choose_founder() {
            slot if slot == self.node.config.slot => Ok(()),
            slot => Err(OperatorError::Redirect(slot)),
        }
    }

    /// Returns the attempt with a survey of the replicas that promised, none with a higher log.
    async fn collect_promises(&mut self, earlier_survey: Survey) -> Result<Attempt, Abort> {
        let node = self.node.clone();
        let number =
            earlier_survey.merge_evidence().highest_epoch.number.max(earlier_survey.wall_time_ms)
                + 1;
        let epoch = Epoch { number, nonce: node.host.get_random_u64() as u32 };
        let interrupted =
            || OperatorError::Unavailable("a replica did not promise the new epoch".into());
        let own_log = node.disk.log.lock().get_last();
        let Some(Response::Promised { id, disk }) = self.give_promise(epoch, own_log).await? else {
            return Err(interrupted().into());
        };
        let last_log = disk.last_log;
        let slots = earlier_survey
            .participants
            .iter()
            .map(|report| report.slot)
            .filter(|slot| *slot != id.slot);
        let responses = join_all(slots.map(|slot| {
            node.call_peer(id, slot, Request::Promise { epoch, last_log }, PROMISE_TIMEOUT)
        }))
        .await;

        let mut survey = node.take_survey();
        survey.non_participants.append(&mut survey.participants);
        survey.participants.push(*disk);
        let mut voters = BTreeSet::from([id]);
        let were_all_counted = earlier_survey.participants.iter().all(|report| report.is_counted);
        for response in responses {
            // A replica that refuses may have a higher log, or a leader.
            match response {
                Some(Response::Promised { id, disk })
                    if disk.last_log <= last_log && (disk.is_counted || !were_all_counted) =>
                {
                    voters.insert(id);
                    survey.participants.push(*disk);
                }
                _ => return Err(interrupted().into()),
            }
        }
        survey.check_majority().map_err(OperatorError::Unavailable)?;
        // An absent slot gets an ID that nobody holds, so a quorum stays a majority of all slots.
        let absent_slots = node
            .config
            .list_slots()
            .filter(|slot| survey.participants.iter().all(|report| report.slot != *slot));
        voters
            .extend(absent_slots.map(|slot| ReplicaId { slot, nonce: node.host.get_random_u64() }));
        Ok(Attempt { id, epoch, voters, survey })
    }

    /// Asks every signer to vouch. A heartbeat is not enough: a reply could still raise its mark (R1).
    async fn collect_vouches(
        &self,
        attempt: &mut Attempt,
        review: &Review,
    ) -> Result<BTreeSet<SessionId>, Abort> {
        let node = &self.node;
        let mut result = Err(String::new());
        for _ in 0..VOUCH_ATTEMPT_COUNT {
            let connections: Vec<_> = node
                .signers
                .lock()
                .list_connected(node.host.get_monotonic_time())
                .map(|(id, _)| id)
                .collect();
            for connection in connections {
                node.send_to_signer(
                    attempt.id,
                    connection,
                    ReplicaMessage::RequestVouch { epoch: attempt.epoch },
                );
            }
            tokio::time::sleep(VOUCH_INTERVAL).await;
            attempt.survey.signers = node.signers.lock().list_vouches(attempt.epoch);
            attempt.survey.non_participants.push(node.get_disk_report());
            result = attempt.survey.check_vouchers(review);
            if result.is_ok() {
                break;
            }
        }
        Ok(result.map_err(OperatorError::Refused)?)
    }

    async fn found_epoch(&mut self, attempt: Attempt, start: EpochStart) -> Result<Epoch, Abort> {
        let node = &self.node;
        if node.get_current_id() != attempt.id || node.get_group().is_some() {
            return Err(OperatorError::Unavailable("the cold start was interrupted".into()).into());
        }
        tracing::warn!(epoch = %attempt.epoch, "starting a new epoch");
        let members = Members { voter_sets: vec![attempt.voters], learners: BTreeSet::new() };
        let payload =
            Payload { tick: None, members: Some(members), epoch_start: Some(Box::new(start)) };
        let term = Term { epoch: attempt.epoch, number: 0 };
        node.access_disk(move |disk| {
            let mut log = disk.log.lock();
            let position = LogPosition { term, leader: attempt.id, index: log.get_next_index() };
            log.append_entry(LogEntry { position, payload })
        })
        .await?;
        // This syncs the entry before Raft starts.
        node.start_group(attempt.id).await?;
        self.clear_seal();
        Ok(attempt.epoch)
    }

    /// A later seal needs a whole hold time, and is then known to be a new one.
    fn clear_seal(&mut self) {
        (self.stalled_since, self.review) = (None, None);
        let mut seal = self.node.seal.lock();
        (seal.description, seal.is_founder) = (None, false);
    }

    async fn review_log(&mut self) -> Result<Arc<Review>, Abort> {
        let get_version = |node: &Node| {
            let last_log = node.disk.log.lock().get_last();
            (node.applied.lock().mark, last_log)
        };
        let version = get_version(&self.node);
        if let Some((_, review)) = self.review.as_ref().filter(|(reviewed, _)| *reviewed == version)
        {
            return Ok(review.clone());
        }
        self.conflict_time = None;
        match self.node.access_disk(replay_log_tail).await? {
            Some(review) if get_version(&self.node) == version => {
                Ok(self.review.insert((version, Arc::new(review))).1.clone())
            }
            _ => Err(OperatorError::Unavailable("the log changed during its review".into()).into()),
        }
    }
}

/// Returns `None` if Raft applied an entry meanwhile. The lock is released between entries.
fn replay_log_tail(disk: &Disk) -> Result<Option<Review>, ReplicaError> {
    let state = disk.machine.lock().state.clone();
    let applied = state.history.get_mark();
    let tail =
        disk.log.lock().read_entries(state.history.get_next_index()..u64::MAX, usize::MAX)?;
    let mut reviewer = Reviewer::new(state, &tail);
    let mut overlay = RecordsOverlay::default();
    for entry in &tail {
        let machine = disk.machine.lock();
        if machine.state.history.get_mark() != applied {
            return Ok(None);
        }
        reviewer.apply_entry(entry, &mut overlay.wrap_records(&machine.archive))?;
    }
    Ok(Some(reviewer.finish()))
}
