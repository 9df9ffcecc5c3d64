//! An operator who uses the operator protocol, keeps receipts, and makes only true assertions.

use std::sync::Arc;

use leafsign_ledger::backup::Backup;
use leafsign_ledger::storage::MemoryFileSystem;
use leafsign_protocol::admin::{AdminRequest, TeamSpec};
use leafsign_protocol::operator::{
    OperatorError, OperatorFrame, OperatorReply, OperatorReplyFrame, OperatorRequest, Receipt,
    RestoreRequest,
};
use leafsign_protocol::{Address, ConnectionId, Slot, decode, encode};

use super::clock::Clock;
use super::faults::{Fault, Stop};
use super::network::{Cut, NodeId};
use super::report::{Property, Violation, ensure};
use super::settings::{START_TIME_MS, choose};
use super::signer::Answer;
use super::workload::{ADMIN_TOKEN, MAIN_KEY, Request, TEAM, create_key_request};
use super::world::World;

/// Above the time after which a replica gives up on an operator's request, plus any freeze.
const REPLY_TIMEOUT_MS: u64 = 40_000;
const SETUP_TIMEOUT_MS: u64 = 10_000;
const MAX_BACKUP_COUNT: usize = 8;

/// The reply to a command; a lost process makes it `Unavailable`.
pub type Reply = Result<OperatorReply, OperatorError>;

#[derive(Default)]
pub struct Operator {
    /// Set while a command with an assertion runs; no disk is restored meanwhile.
    pub is_asserting: bool,
    pub latest_receipt: Option<Receipt>,
    are_teams_suspended: bool,
    backups: Vec<MemoryFileSystem>,
    sequence: u64,
    reply: Option<Reply>,
}

impl Operator {
    pub fn receive_frame(&mut self, frame: &[u8]) {
        let frame: OperatorReplyFrame = decode(frame).expect("a replica sends valid frames");
        if frame.sequence == self.sequence {
            self.reply = Some(frame.result);
        }
    }

    pub fn get_backup_count(&self) -> usize {
        self.backups.len()
    }

    pub fn open_backup(&self, index: usize) -> Backup {
        Backup::open(Arc::new(self.backups[index].clone())).expect("a finished backup opens")
    }
}

impl World {
    /// Continues the latest backup into a new one, and returns whether it is finished.
    pub fn take_backup(&mut self) -> Result<bool, Violation> {
        let slot = self.choose_running_slot();
        let mut directory =
            self.operator.backups.last().map(MemoryFileSystem::deep_copy).unwrap_or_default();
        let open = |directory: &MemoryFileSystem| {
            Backup::open(Arc::new(directory.clone())).expect("a backup directory opens")
        };
        let mut backup = open(&directory);
        let request = OperatorRequest::GetCheckpoint { base: backup.get_base() };
        let mut checkpoint = match self.call_replica(slot, request)? {
            Ok(OperatorReply::Checkpoint(checkpoint)) => checkpoint,
            Ok(_) => panic!("the simulated state is expected to fit one chunk"),
            Err(_) => return Ok(false),
        };
        if !checkpoint.contains_base {
            directory = MemoryFileSystem::new();
            (backup, checkpoint.contains_base) = (open(&directory), true);
        }
        while backup.get_archive_len() < checkpoint.archive_len {
            let (offset, end) = (backup.get_archive_len(), checkpoint.archive_len);
            let request = OperatorRequest::ReadArchive { checkpoint: checkpoint.mark, offset, end };
            let Ok(OperatorReply::Archive(records)) = self.call_replica(slot, request)? else {
                return Ok(false);
            };
            backup.append_archive(&records).expect("a replica returns whole records");
        }
        backup.commit_checkpoint(&checkpoint).expect("the checkpoint continues the backup");
        self.operator.backups.push(directory);
        self.checker.count_event("backups");
        Ok(true)
    }

    /// Runs `recover --nothing-lost`, unless its assertion would be false.
    pub fn recover_nothing_lost(&mut self) -> Result<Reply, Violation> {
        if self.replicas.iter().any(|replica| replica.truth.is_rolled_back) {
            return Ok(Err(OperatorError::Refused("the operator knows of a restored disk".into())));
        }
        self.operator.is_asserting = true;
        let (_, reply) = self.call_founder(OperatorRequest::RecoverNothingLost)?;
        self.operator.is_asserting = false;
        Ok(reply)
    }

    /// Runs `recover --nothing-lost` whatever happened to the disks, to show that a check can fail.
    pub fn assert_nothing_lost_falsely(&mut self) -> Result<Reply, Violation> {
        Ok(self.call_founder(OperatorRequest::RecoverNothingLost)?.1)
    }

    /// Runs `recover --restored`, and restarts the founder once only its log holds the restore.
    pub fn interrupt_restore(&mut self) -> Result<(), Violation> {
        let (founder, reply) = self.prepare_restore(None)?;
        let Ok(OperatorReply::RestorePlan(plan)) = reply else {
            panic!("the restore was refused: {reply:?}");
        };
        let nodes = vec![NodeId::Replica(founder)];
        let last_log = self.replicas[usize::from(founder.0)].get_status(self.now_ms);
        let last_log = last_log.and_then(|status| status.last_log).expect("the founder has a log");
        self.inject_fault(Fault::Isolate {
            nodes: nodes.clone(),
            cut: Cut::Drop,
            duration_ms: 200,
        });
        self.send_to_replica(founder, OperatorRequest::CommitRestore { epoch: plan.receipt.epoch });
        self.run_for(100)?;
        let replica = self.get_replica(founder).get_replica().expect("the founder runs");
        assert!(replica.has_logged_restore(last_log), "{founder} did not log the restore");
        self.inject_fault(Fault::Stop { nodes, how: Stop::Kill, downtime_ms: 0 });
        Ok(())
    }

    /// Runs `recover --restored`; `uses_stop_time` adds the true time for `--stopped-at`.
    pub fn recover_restored(&mut self, uses_stop_time: bool) -> Result<Reply, Violation> {
        self.operator.is_asserting = true;
        let reply = self.prepare_and_commit_restore(uses_stop_time);
        self.operator.is_asserting = false;
        reply
    }

    pub(super) fn set_up_cluster(&mut self) -> Result<(), Violation> {
        let bootstrap = OperatorRequest::Bootstrap { admin_token_hash: ADMIN_TOKEN };
        self.run_for(300)?;
        while self.call_founder(bootstrap.clone())?.1.is_err() && self.now_ms < SETUP_TIMEOUT_MS {
            self.run_for(100)?;
        }
        let create_key =
            create_key_request(MAIN_KEY, self.settings.key_params, self.settings.max_rate);
        let team =
            TeamSpec { name: TEAM.into(), keys: vec![MAIN_KEY.into()], ..TeamSpec::default() };
        let mut is_set_up = self.run_until(SETUP_TIMEOUT_MS, Self::are_all_replicas_ready)?;
        for request in [create_key, AdminRequest::CreateTeam(team)] {
            let answer = self.call_signer(0, Request::Admin(request), SETUP_TIMEOUT_MS)?;
            is_set_up &= matches!(answer, Some(Answer::Admin(..)));
        }
        self.run_for(300)?;
        is_set_up &= self.take_backup()?;
        self.may_have_lost_majority = false;
        ensure(is_set_up, Property::Progress, || {
            format!("the setup failed without any fault: {}", self.describe_cluster())
        })
    }

    /// Does what an operator would do now, during the faults.
    pub(super) fn take_operator_turn(&mut self) -> Result<(), Violation> {
        if self.find_seal().is_some() {
            // A restore is allowed, though wasteful, when nothing was lost.
            let may_restore_early = self.rng.u8(..8) == 0;
            return self.recover_ledger(!may_restore_early, true);
        }
        if std::mem::take(&mut self.operator.are_teams_suspended) {
            let request = AdminRequest::SetTeamSuspended { name: None, is_suspended: false };
            self.send_request(0, Request::Admin(request));
        }
        if self.operator.backups.len() < MAX_BACKUP_COUNT && self.rng.u8(..3) == 0 {
            self.take_backup()?;
        }
        Ok(())
    }

    /// Tries each allowed recovery of a sealed ledger once, the cheapest first.
    pub(super) fn recover_ledger(
        &mut self,
        tries_nothing_lost: bool,
        may_restore: bool,
    ) -> Result<(), Violation> {
        if tries_nothing_lost
            && !matches!(self.recover_nothing_lost()?, Err(OperatorError::Refused(_)))
        {
            return Ok(());
        }
        if !may_restore {
            return Ok(());
        }
        // A history without the main key would leave nothing to check.
        let first_backup = self.operator.open_backup(0).get_base().map(|mark| mark.position);
        let has_history = self.list_statuses().any(|status| status.last_log >= first_backup);
        if !has_history && self.list_statuses().count() >= self.settings.get_majority_count() {
            let backup_index = self.rng.usize(..self.operator.backups.len());
            let slot = self.choose_running_slot();
            tracing::warn!(%slot, backup_index, "the operator restores a backup");
            self.restore_backup(slot, backup_index);
            return Ok(());
        }
        let uses_stop_time = self.rng.u8(..3) == 0;
        self.recover_restored(uses_stop_time).map(drop)
    }

    /// Notes a committed restore, after which any replica may discard its history.
    pub(super) fn record_restore(&mut self) {
        self.operator.are_teams_suspended = true;
        for replica in &mut self.replicas {
            replica.truth.may_be_uncounted = true;
        }
    }

    fn prepare_and_commit_restore(&mut self, uses_stop_time: bool) -> Result<Reply, Violation> {
        let get_stop_time_ms = |world: &Self| {
            let error_ms = world.settings.get_max_clock_offset_ms() as u64;
            // The margin covers entries that a leader still appended, and signers' later clocks.
            let slack_ms = 4 * world.settings.timing.election_timeout_ms + error_ms;
            START_TIME_MS + world.checker.history.get_activity_time_ms() + slack_ms
        };
        let stopped_at_ms = uses_stop_time.then(|| get_stop_time_ms(self));
        let (founder, reply) = self.prepare_restore(stopped_at_ms)?;
        let Ok(OperatorReply::RestorePlan(plan)) = reply else { return Ok(reply) };
        let epoch = plan.receipt.epoch;
        let delay_ms = choose(&mut self.rng, &[0, 0, 300]);
        self.run_for(delay_ms)?;
        let status = self.replicas[usize::from(founder.0)].get_status(self.now_ms);
        let Some(status) =
            status.filter(|_| stopped_at_ms.is_none_or(|at| at >= get_stop_time_ms(self)))
        else {
            return Ok(Err(OperatorError::Unavailable("the operator gave up".into())));
        };
        // The operator asserts that absent replicas never run on their old disks.
        for slot in status.missing_replicas {
            tracing::warn!(%slot, "the operator erases an absent replica");
            self.erase_disk(NodeId::Replica(slot));
        }
        if uses_stop_time {
            self.checker.count_event("restores_with_stop_time");
        }
        self.call_replica(founder, OperatorRequest::CommitRestore { epoch })
    }

    /// Asks for a final plan, saves its receipt, and returns who replied.
    fn prepare_restore(&mut self, stopped_at_ms: Option<u64>) -> Result<(Slot, Reply), Violation> {
        let (founder, reply) =
            self.call_founder(OperatorRequest::PrepareRestore(RestoreRequest {
                earlier_receipt: self.operator.latest_receipt.clone(),
                stopped_at_ms,
                operator_wall_time_ms: Clock::default().get_wall_time_ms(self.now_ms),
                new_admin_token_hash: None,
            }))?;
        if let Ok(OperatorReply::RestorePlan(plan)) = &reply {
            self.checker.history.may_fork = true;
            self.operator.latest_receipt = Some(plan.receipt.clone());
        }
        Ok((founder, reply))
    }

    /// Sends `request` to a replica, follows one redirection, and returns who replied.
    fn call_founder(&mut self, request: OperatorRequest) -> Result<(Slot, Reply), Violation> {
        let slot = self.choose_running_slot();
        match self.call_replica(slot, request.clone())? {
            Err(OperatorError::Redirect(founder)) => {
                Ok((founder, self.call_replica(founder, request)?))
            }
            reply => Ok((slot, reply)),
        }
    }

    fn call_replica(&mut self, slot: Slot, request: OperatorRequest) -> Result<Reply, Violation> {
        let mut name = format!("{request:?}");
        name.truncate(
            name.find(|character: char| !character.is_alphabetic()).unwrap_or(name.len()),
        );
        let now_ms = self.now_ms;
        let unavailable = OperatorError::Unavailable(format!("{slot} does not answer"));
        if self.get_replica(slot).get_status(now_ms).is_none() {
            return Ok(Err(unavailable));
        }
        self.send_to_replica(slot, request);
        let incarnation = self.get_replica(slot).incarnation;
        self.run_until(REPLY_TIMEOUT_MS, |world| {
            let replica = &world.replicas[usize::from(slot.0)];
            world.operator.reply.is_some()
                || !replica.has_process()
                || replica.incarnation != incarnation
        })?;
        let reply = self.operator.reply.take().unwrap_or(Err(unavailable));
        tracing::info!(%slot, error = ?reply.as_ref().err(), "operator: {name}");
        Ok(reply)
    }

    fn send_to_replica(&mut self, slot: Slot, request: OperatorRequest) {
        self.operator.sequence += 1;
        self.operator.reply = None;
        let frame = encode(&OperatorFrame { sequence: self.operator.sequence, request });
        self.get_replica(slot).receive_frame(Address::Operator(ConnectionId::default()), frame);
    }

    fn choose_running_slot(&mut self) -> Slot {
        let slots: Vec<_> = self.list_statuses().map(|status| status.id.slot).collect();
        self.rng.choice(slots).unwrap_or_default()
    }
}
