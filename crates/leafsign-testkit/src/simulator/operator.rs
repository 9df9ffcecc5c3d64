//! An operator who uses the operator protocol, and keeps backups.
//!
//! While the stores are intact no answer may reuse a leaf, so a careless operator gives random ones.

use leafsign_ledger::ReplicaError;
use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_ledger::storage::MemoryFileSystem;
use leafsign_protocol::admin::{AdminRequest, TeamSpec};
use leafsign_protocol::operator::{
    OperatorError, OperatorFrame, OperatorReply, OperatorRequest, RecoveryPlan, RestoreRequest,
    StoresAssertion,
};
use leafsign_protocol::{Address, Appended, ConnectionId, Slot, encode};

use super::call::{ADMIN_TOKEN, Answer, Request};
use super::fault_kinds::Fault;
use super::network::NodeId;
use super::operator_state::{Reply, asks_for_repetition, open_backup};
use super::report::{Property, Violation, ensure};
use super::settings::{Build, choose};
use super::workload::{MAIN_KEY, TEAM, create_key_request};
use super::world::World;

/// Above the time after which a replica gives up on an operator's request, plus any freeze.
const REPLY_TIMEOUT_MS: u64 = 30_000;
const SETUP_TIMEOUT_MS: u64 = 10_000;
/// A command repeats a request that is `Unavailable` for this long.
const RETRY_TIMEOUT_MS: u64 = 9_000;
const RETRY_INTERVAL_MS: u64 = 200;
const MAX_BACKUP_COUNT: usize = 8;
/// Leaves numbers for the recoveries that are needed.
const MAX_CARELESS_GENERATION: u8 = 12;

/// Returns the generation of which the refusal `cause` says that it has used no leaf.
fn parse_unused_generation(cause: &str) -> Option<u8> {
    let (prefix, _) = cause.split_once(", which has used no leaf yet")?;
    Some(prefix.rsplit(' ').next()?.parse().expect("the refusal names a generation"))
}

impl World {
    /// Sends later commands to the copies' side of a split, or to the originals'.
    pub fn operate_copies(&mut self, works_on_copies: bool) {
        self.operator.works_on_copies = works_on_copies;
    }

    /// Makes the operator accept the loss of no key, or of every key that a refusal names.
    pub fn keep_all_keys(&mut self, keeps_all_keys: bool) {
        self.operator.keeps_all_keys = keeps_all_keys;
    }

    /// Makes the operator abandon no replica, or every missing one.
    pub fn keep_all_replicas(&mut self, keeps_all_replicas: bool) {
        self.operator.keeps_all_replicas = keeps_all_replicas;
    }

    /// Continues the latest backup into a new one, and returns whether it is finished.
    pub fn take_backup(&mut self) -> Result<bool, Violation> {
        let slot = self.choose_running_slot();
        self.take_backup_from(slot)
    }

    /// Like [`Self::take_backup`], from `slot` and not from a random replica.
    pub fn take_backup_from(&mut self, slot: Slot) -> Result<bool, Violation> {
        let mut directory =
            self.operator.backups.last().map(MemoryFileSystem::deep_copy).unwrap_or_default();
        let mut backup = open_backup(&directory);
        let request = OperatorRequest::GetCheckpoint { base: backup.get_base() };
        // A state of more than one chunk is left to the tests of the transfer.
        let Ok(OperatorReply::Checkpoint(mut checkpoint)) = self.call_replica(slot, request)?
        else {
            return Ok(false);
        };
        if !checkpoint.contains_base {
            directory = MemoryFileSystem::new();
            (backup, checkpoint.contains_base) = (open_backup(&directory), true);
        }
        while backup.get_archive_len() < checkpoint.archive_len {
            let (offset, end) = (backup.get_archive_len(), checkpoint.archive_len);
            let request = OperatorRequest::ReadArchive { checkpoint: checkpoint.mark, offset, end };
            let Ok(OperatorReply::Archive(records)) = self.call_replica(slot, request)? else {
                return Ok(false);
            };
            backup.append_archive(&records).expect("a replica returns whole records");
        }
        let cluster_version = self.checker.history.get_outline(checkpoint.mark).cluster_version;
        let slices = match backup.select_slices(&checkpoint) {
            // A simulated later release has a cluster version that this build's backups do not decode.
            Err(ReplicaError::UnsupportedVersion { found, supported: CLUSTER_VERSION })
                if found == cluster_version && found > CLUSTER_VERSION =>
            {
                Vec::new()
            }
            result => result.expect("the state decodes"),
        };
        for (slice, request) in slices {
            let Ok(OperatorReply::Chunk(reply)) = self.call_replica(slot, request)? else {
                return Ok(false);
            };
            backup.write_slice(slice, &reply).expect("the backup is writable");
        }
        backup.commit_checkpoint(&checkpoint).expect("the checkpoint continues the backup");
        self.operator.backups.push(directory);
        self.checker.count_event("backups");
        Ok(true)
    }

    /// Runs `recover --nothing-lost`, whatever happened to the disks.
    pub fn recover_nothing_lost(&mut self) -> Result<Reply, Violation> {
        self.confirm_nothing_lost(false)
    }

    /// Returns the arguments of `recover --restored` that are true.
    pub fn create_restore_request(&self) -> RestoreRequest {
        let stores = match self.checker.causes {
            causes if causes.are_stores_lost => return self.create_generation_request(),
            causes if causes.is_rollback_tolerated => StoresAssertion::Unstated,
            _ => StoresAssertion::Intact,
        };
        RestoreRequest { stores, ..RestoreRequest::default() }
    }

    /// Runs `recover --restored`, and returns its plan once the new epoch serves.
    pub fn recover_restored(
        &mut self,
        request: RestoreRequest,
    ) -> Result<Result<RecoveryPlan, OperatorError>, Violation> {
        let (coordinator, plan) = match self.prepare_restore(request)? {
            Ok(prepared) => prepared,
            Err(error) => return Ok(Err(error)),
        };
        let delay_ms = choose(&mut self.rng, &[0, 0, 300]);
        self.run_for(delay_ms)?;
        Ok(self
            .call_replica(coordinator, OperatorRequest::CommitRestore { epoch: plan.epoch })?
            .map(|_| plan))
    }

    /// Runs a restore up to the claim of the stores, and returns who replied.
    pub fn prepare_restore(
        &mut self,
        mut request: RestoreRequest,
    ) -> Result<Result<(Slot, RecoveryPlan), OperatorError>, Violation> {
        if !self.operator.keeps_all_replicas {
            request.abandoned_replicas.0.extend(self.list_slots().iter().map(Slot::to_string));
        }
        let causes = &mut self.checker.causes;
        (causes.may_fork, self.operator.has_unfinished_restore) = (true, true);
        let (coordinator, reply) = self.call_accepting_losses(|accepted_key_losses| {
            OperatorRequest::PrepareRestore(RestoreRequest {
                accepted_key_losses,
                ..request.clone()
            })
        })?;
        if matches!(&reply, Err(OperatorError::Refused(cause)) if cause.contains("used twice")) {
            self.operator.refused_generation = request.generation.0;
        }
        // The simulated operator cannot rule out that the stores were rolled back.
        if let Err(OperatorError::Refused(cause)) = &reply
            && let Some(generation) = parse_unused_generation(cause)
        {
            let is_justified = request.stores == StoresAssertion::Lost
                && !request.take_over
                && generation < request.generation.0
                && generation <= self.checker.causes.highest_generation
                && self.checker.may_appear_unused(generation);
            ensure(is_justified, Property::Progress, || {
                format!("generation {} is refused without a cause: {cause}", request.generation.0)
            })?;
            self.checker.count_event("skipped_unused_generations");
            return self.prepare_restore(RestoreRequest { take_over: true, ..request });
        }
        Ok(reply.map(|reply| {
            let OperatorReply::RecoveryPlan(plan) = reply else {
                panic!("a prepared restore has no plan: {reply:?}")
            };
            (coordinator, *plan)
        }))
    }

    /// Sends `request` to `slot` without waiting for the reply.
    pub fn send_to_replica(&mut self, slot: Slot, request: OperatorRequest) {
        self.operator.sequence += 1;
        self.operator.reply = None;
        self.send_operator_frame(slot, self.operator.sequence, request);
    }

    /// Sends `request` beside the command that is running, and ignores its reply.
    pub(super) fn notify_replica(&mut self, slot: Slot, request: OperatorRequest) {
        self.send_operator_frame(slot, 0, request);
    }

    fn send_operator_frame(&mut self, slot: Slot, sequence: u64, request: OperatorRequest) {
        let frame = encode(&OperatorFrame { sequence, request });
        let node = self.find_operated_replica(slot).expect("the operator's side has the slot");
        self.get_replica(node).receive_frame(Address::Operator(ConnectionId::default()), &frame);
    }

    pub fn call_replica(
        &mut self,
        slot: Slot,
        request: OperatorRequest,
    ) -> Result<Reply, Violation> {
        let find_process_id = |world: &Self| {
            Some(world.replicas[&world.find_operated_replica(slot)?].process.as_ref()?.id)
        };
        let unavailable = OperatorError::Unavailable(format!("{slot} does not answer"));
        let Some(process_id) = find_process_id(self) else { return Ok(Err(unavailable)) };
        let generation_stores = self.operator.generation_stores.clone();
        if let OperatorRequest::PrepareRestore(restore) = &request
            && restore.stores == StoresAssertion::Lost
            && let Err(error) = self.record_generation_request(slot, restore.generation.0)
        {
            return Ok(Err(error));
        }
        let description = format!("{:.70}", format!("{request:?}"));
        self.operator.cold_start_slot =
            matches!(request, OperatorRequest::PrepareRestore(_)).then_some(slot);
        self.send_to_replica(slot, request);
        self.run_until(REPLY_TIMEOUT_MS, |world| {
            world.operator.reply.is_some() || find_process_id(world) != Some(process_id)
        })?;
        self.operator.cold_start_slot = None;
        let reply = self.operator.reply.take().unwrap_or(Err(unavailable));
        // A replica that redirects has not used its stores.
        if let Err(OperatorError::Redirect(_)) = reply {
            self.operator.generation_stores = generation_stores;
        }
        self.operator.needs_upgrade |= matches!(reply, Err(OperatorError::Refused(_)))
            && !self.list_outdated_slots().is_empty();
        tracing::info!(%slot, self.operator.works_on_copies, error = ?reply.as_ref().err(), "operator: {description}");
        Ok(reply)
    }

    /// Sends `request` to `slot`, and again at once while its reply asks for that.
    pub fn repeat_request(
        &mut self,
        slot: Slot,
        request: OperatorRequest,
    ) -> Result<Reply, Violation> {
        let deadline_ms = self.now_ms + RETRY_TIMEOUT_MS;
        loop {
            match self.call_replica(slot, request.clone())? {
                reply if asks_for_repetition(&reply) && self.now_ms < deadline_ms => {}
                reply => return Ok(reply),
            }
        }
    }

    pub(super) fn set_up_cluster(&mut self) -> Result<(), Violation> {
        self.run_for(300)?;
        let mut is_set_up = self
            .call_coordinator(OperatorRequest::Bootstrap { admin_token_hash: ADMIN_TOKEN })?
            .1
            .is_ok();
        let create_key =
            create_key_request(MAIN_KEY, self.settings.key_params, self.settings.max_rate);
        let team =
            TeamSpec { name: TEAM.into(), keys: vec![MAIN_KEY.into()], ..TeamSpec::default() };
        is_set_up &= self.run_until(SETUP_TIMEOUT_MS, Self::are_all_replicas_ready)?;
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
        self.operator.works_on_copies = self.rng.bool();
        let second_store_set = self.find_second_store_set();
        if second_store_set.is_none() {
            self.repair_stores()?;
        }
        if self.find_seal().is_some() {
            return match second_store_set {
                Some(store_set) if self.operator.works_on_copies => {
                    self.recover_second_cluster(store_set)
                }
                Some(_) => Ok(()),
                None if self.operator.is_careless && self.rng.u8(..4) > 0 => {
                    self.recover_carelessly()
                }
                None => self.recover_ledger(true),
            };
        }
        if std::mem::take(&mut self.operator.are_teams_suspended) {
            let request = AdminRequest::SetTeamSuspended { name: None, is_suspended: false };
            self.send_request(0, Request::Admin(request));
            self.order_later_key();
        }
        if self.operator.backups.len() < MAX_BACKUP_COUNT && self.rng.u8(..3) == 0 {
            self.take_backup()?;
        }
        Ok(())
    }

    /// Tries each allowed recovery of a sealed ledger once, the cheapest first, with true assertions.
    pub(super) fn recover_ledger(&mut self, may_restore: bool) -> Result<(), Violation> {
        if std::mem::take(&mut self.operator.needs_upgrade) {
            self.finish_upgrade();
            return Ok(());
        }
        self.operator.is_asserting = !self.operator.is_careless;
        let causes = self.checker.causes;
        // `--nothing-lost` is false after any rollback.
        let is_refused = causes.are_stores_lost
            || causes.is_rollback_tolerated
            || matches!(self.recover_nothing_lost()?, Err(OperatorError::Refused(_)));
        if is_refused && may_restore && self.configure_live_stores() && self.provide_history() {
            let request = self.create_restore_request();
            let needs_generation = match self.restore_or_interrupt(request)? {
                Some(OperatorError::Refused(cause)) => {
                    cause.contains("--generation")
                        || (causes.is_rollback_tolerated && cause.contains("--stores-intact"))
                }
                _ => false,
            };
            // A generation can be interrupted, or leave data that is later than the live stores.
            let causes = self.checker.causes;
            if needs_generation && (causes.has_damaged_majority || causes.highest_generation > 0) {
                self.restore_or_interrupt(self.create_generation_request())?;
            }
        }
        self.operator.is_asserting = false;
        Ok(())
    }

    /// Returns the error of a restore. During the faults, some end after their claims.
    fn restore_or_interrupt(
        &mut self,
        request: RestoreRequest,
    ) -> Result<Option<OperatorError>, Violation> {
        if self.schedule.is_none() || self.rng.u8(..6) > 0 {
            return Ok(self.recover_restored(request)?.err());
        }
        let is_generation = request.stores == StoresAssertion::Lost;
        let error = self.prepare_restore(request)?.err();
        if is_generation && error.is_none() {
            self.checker.count_event("interrupted_generations");
        }
        Ok(error)
    }

    /// Restarts every replica of an earlier release on this one.
    pub fn finish_upgrade(&mut self) {
        for slot in self.list_outdated_slots() {
            let build = self.get_replica(NodeId::Replica(slot)).build;
            let build = Build { max_cluster_version: CLUSTER_VERSION, ..build };
            self.inject_fault(Fault::InstallBuild { slot, build });
        }
    }

    /// After a memory revert, a process can be older than the installed build.
    fn list_outdated_slots(&self) -> Vec<Slot> {
        let is_outdated = |slot: &Slot| {
            let replica = &self.replicas[&NodeId::Replica(*slot)];
            let version = replica.process.as_ref().map(|it| it.memory.config.max_cluster_version);
            replica.build.max_cluster_version.min(version.unwrap_or(u32::MAX)) < CLUSTER_VERSION
        };
        self.list_slots().into_iter().filter(is_outdated).collect()
    }

    /// Notes a committed restore, after which any replica may discard its history.
    pub(super) fn record_restore(&mut self) {
        (self.operator.are_teams_suspended, self.operator.has_unfinished_restore) = (true, false);
        for replica in self.replicas.values_mut() {
            (replica.truth.may_be_ineligible, replica.truth.has_continuous_uptime) = (true, false);
        }
    }

    /// Gives a random answer: false assertions, a generation that is not needed, or a restore that is
    /// never finished.
    fn recover_carelessly(&mut self) -> Result<(), Violation> {
        self.checker.count_event("careless_recoveries");
        let take_over = self.rng.bool();
        if self.rng.u8(..3) == 0 || !self.provide_history() {
            return self.confirm_nothing_lost(take_over).map(drop);
        }
        use StoresAssertion::{Intact, Lost, Unstated};
        let mut request = match choose(&mut self.rng, &[Unstated, Intact, Intact, Intact, Lost]) {
            Lost if self.checker.causes.highest_generation < MAX_CARELESS_GENERATION => {
                self.create_generation_request()
            }
            Lost => return Ok(()),
            stores => RestoreRequest { stores, ..RestoreRequest::default() },
        };
        if request.stores == Lost {
            // A number that is too high is safe. Intact stores refuse the latest one, if it is used.
            let latest = self.checker.causes.highest_generation.max(1);
            let (next, is_intact) = (request.generation.0, !self.checker.causes.has_damaged_stores);
            request.generation.0 = choose(
                &mut self.rng,
                &[next, next, next + 1, if is_intact { latest } else { next }],
            );
        }
        self.restore_or_interrupt(RestoreRequest { take_over, ..request }).map(drop)
    }

    /// Returns whether a replica has a history with the main key. If none has, it puts a backup in place.
    fn provide_history(&mut self) -> bool {
        let first_backup = self.operator.open_backup(0).get_base().map(|mark| mark.position);
        let has_history = self.list_statuses().any(|status| status.last_log >= first_backup);
        let slot = self.choose_running_slot();
        if !has_history
            && self.list_statuses().count() > self.get_member_slots().len() / 2
            && let Some(node) = self.find_operated_replica(slot)
        {
            let backup_index = self.rng.usize(..self.operator.backups.len());
            tracing::warn!(%slot, backup_index, "the operator restores a backup");
            self.restore_backup(node, backup_index);
        }
        has_history
    }

    fn confirm_nothing_lost(&mut self, take_over: bool) -> Result<Reply, Violation> {
        let create_request = |accepted_key_losses| OperatorRequest::RecoverNothingLost {
            migration: Default::default(),
            take_over,
            accepted_key_losses,
        };
        Ok(self.call_accepting_losses(create_request)?.1)
    }

    /// Sends a request again with the keys that its refusal names, unless the operator keeps all keys.
    fn call_accepting_losses(
        &mut self,
        create_request: impl Fn(Appended<Vec<String>>) -> OperatorRequest,
    ) -> Result<(Slot, Reply), Violation> {
        let (slot, reply) = self.call_coordinator(create_request(Appended::default()))?;
        match &reply {
            Err(OperatorError::Refused(cause))
                if !self.operator.keeps_all_keys
                    && let Some((_, names)) = cause.split_once("--accept-key-loss ") =>
            {
                self.checker.count_event("accepted_key_losses");
                self.call_coordinator(create_request(Appended(
                    names.split(',').map(Into::into).collect(),
                )))
            }
            _ => Ok((slot, reply)),
        }
    }

    /// Sends `request` to a replica, follows redirections, retries as the command does, and returns who replied.
    pub fn call_coordinator(
        &mut self,
        request: OperatorRequest,
    ) -> Result<(Slot, Reply), Violation> {
        let (mut slot, deadline_ms) = (self.choose_running_slot(), self.now_ms + RETRY_TIMEOUT_MS);
        loop {
            slot = match self.repeat_request(slot, request.clone())? {
                Err(OperatorError::Redirect(coordinator)) if self.now_ms < deadline_ms => {
                    coordinator
                }
                Err(OperatorError::Unavailable(_)) if self.now_ms < deadline_ms => {
                    self.run_for(RETRY_INTERVAL_MS)?;
                    self.choose_running_slot()
                }
                reply => return Ok((slot, reply)),
            };
        }
    }

    pub(super) fn choose_running_slot(&mut self) -> Slot {
        let slots: Vec<_> = self.list_statuses().map(|status| status.id.slot).collect();
        self.rng.choice(slots).unwrap_or_default()
    }
}
