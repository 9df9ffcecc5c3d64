//! The replicated state machine. It reads no clock, RNG or network: time enters through entries (I3).
//!
//! The state is small and is checkpointed whole. Bindings, tree slices and certificates go to
//! the archive, behind [`Records`].

mod admin;
mod entry;
mod hashed_map;
mod history;
mod key;
mod leaves;
mod prefetch;
mod ranges;
mod rate;
mod records;
mod sessions;
mod signing;
mod slice;
mod teams;
#[cfg(test)]
pub mod tests;
mod unwitnessed;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use compact_str::CompactString;
use leafsign_protocol::admin::{AdminReply, KeyStatus};
use leafsign_protocol::audit::{AuditHead, AuditQuery, AuditRecord};
use leafsign_protocol::operator::Receipt;
use leafsign_protocol::signer::{Outcome, SignerCommand};
use leafsign_protocol::{
    Epoch, KeyId, LogPosition, Mark, Refusal, SessionId, Slot, TeamId, TokenHash, encode, is_mutant,
};
use serde::{Deserialize, Serialize};

pub use self::entry::{
    Command, DecodedEntry, EpochCause, EpochStart, KeyRequest, Members, NewKey, Payload, Proposal,
    Tick,
};
use self::hashed_map::HashedMap;
pub use self::history::History;
pub use self::key::{Key, Now, Tree};
use self::rate::MICROS_PER_SECOND;
pub use self::records::{BlobKind, Records, RecordsOverlay};
pub use self::sessions::Sessions;
pub use self::signing::create_audit_record;
pub use self::slice::{SliceLayout, TreeSlice};
pub use self::teams::Teams;
use self::unwitnessed::UnwitnessedBindings;
use crate::storage::StorageError;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LedgerState {
    pub history: History,
    /// The latest membership and the entry that set it.
    pub members: Option<(LogPosition, Members)>,
    pub now: Now,
    /// The epoch of the bootstrap, which identifies the cluster.
    pub origin: Option<Epoch>,
    /// Identifies the key-encryption key that wraps the seeds.
    pub key_fingerprint: Option<[u8; 32]>,
    /// A committed mark that this history lacks. The ledger is sealed until a restore.
    pub missing_mark: Option<Mark>,
    /// The receipt of the latest restore in this history.
    pub receipt: Option<Receipt>,
    pub keys: HashedMap<KeyId, Key>,
    pub sessions: Sessions,
    pub unwitnessed: UnwitnessedBindings,
    pub teams: Teams,
    pub audit_head: AuditHead,
    /// Index and wall time of the entry that the latest backup ends at.
    pub last_backup: Option<(u64, u64)>,
    /// The epoch of the latest cold start.
    pub epoch: Epoch,
    key_ids_by_name: HashedMap<CompactString, KeyId>,
    /// Per slot, the nonce of the last proposing incarnation and its last counter.
    last_proposals: BTreeMap<Slot, (u64, u64)>,
    recent_operations: VecDeque<((u128, TokenHash), AdminReply)>,
    last_sweep_us: u64,
}

/// What the replica that proposed a command does once it is applied.
#[derive(Debug)]
pub enum Effect {
    None,
    Reply(Outcome),
    /// Build the key's first trees, then propose [`Command::CreateKey`].
    BuildKey(KeyRequest),
    /// Scan the archive; `team_id` restricts the search to that team's bindings.
    SearchAudit {
        operation_id: u128,
        team_id: Option<TeamId>,
        query: AuditQuery,
    },
}

impl Effect {
    fn list_key_statuses(&mut self) -> &mut [KeyStatus] {
        let Self::Reply(Outcome::Admin { result: Ok(reply), .. }) = self else { return &mut [] };
        match reply {
            AdminReply::Key(status) => std::slice::from_mut(&mut **status),
            AdminReply::Keys(page) => &mut page.keys,
            _ => &mut [],
        }
    }
}

impl LedgerState {
    /// Applies the next committed entry, taking its commands, and passes the effect of each proposal to `on_effect`.
    pub fn apply_entry(
        &mut self,
        entry: &mut DecodedEntry,
        records: &mut dyn Records,
        mut on_effect: impl FnMut(&Proposal, Effect),
    ) -> Result<Mark, StorageError> {
        let (position, payload) = (entry.position, &entry.payload);
        let mark = self.history.append_entry(position, &entry.payload_digest);
        self.now.index = position.index;
        if let Some(members) = &payload.members {
            self.members = Some((position, members.clone()));
        }
        if let Some(epoch_start) = &payload.epoch_start {
            self.start_epoch(position.term.epoch, epoch_start, records)?;
        }
        if let Some(tick) = &payload.tick {
            self.advance_clocks(tick);
            let mut commands = entry.commands.drain(..);
            let mut prefetched_count = 0;
            for (index, proposal) in tick.proposals.iter().enumerate() {
                if index == prefetched_count {
                    prefetched_count += self.prefetch_commands(commands.as_slice(), records);
                }
                let command = commands.next().expect("each proposal has a command");
                if self.is_first_copy(proposal) {
                    // A deposed leader forwards its expiries, but the new one has its own timers (R3).
                    let is_outdated = matches!(command, Command::ExpireSession { .. })
                        && proposal.origin != position.leader;
                    let mut effect = if is_outdated {
                        Effect::None
                    } else {
                        let needs_reply =
                            entry.replying_slot.is_none_or(|slot| slot == proposal.origin.slot);
                        self.apply_command(command, needs_reply, records)?
                    };
                    for status in effect.list_key_statuses() {
                        self.add_restore_cost(status, entry.max_clock_error_ms);
                    }
                    on_effect(proposal, effect);
                }
            }
        }
        Ok(mark)
    }

    pub fn get_key_status(&self, key: &Key, max_clock_error_ms: u64) -> KeyStatus {
        let mut status = self.get_replicated_key_status(key);
        self.add_restore_cost(&mut status, max_clock_error_ms);
        status
    }

    pub fn get_last_restore(&self) -> Option<Epoch> {
        self.receipt.as_ref().map(|receipt| receipt.epoch)
    }

    /// Returns why the state has sealed itself, if it has.
    pub fn describe_seal(&self) -> Option<String> {
        self.missing_mark.map(|mark| crate::recovery::describe_seal(&mark))
    }

    /// Omits the restore cost, which depends on the replica's configuration: the state keeps some
    /// replies, and must be identical on all replicas (I3).
    fn get_replicated_key_status(&self, key: &Key) -> KeyStatus {
        key.get_status(self.now, self.last_backup.map(|(index, _)| index))
    }

    fn add_restore_cost(&self, status: &mut KeyStatus, max_clock_error_ms: u64) {
        let key = &self.keys[&self.key_ids_by_name[status.name.as_str()]];
        status.hour_old_restore_cost = key.get_hour_old_restore_cost(max_clock_error_ms);
    }

    fn advance_clocks(&mut self, tick: &Tick) {
        self.now.wall_time_ms = tick.wall_time_ms;
        self.now.elapsed_us += tick.elapsed_us;
        let unswept_us = self.now.elapsed_us - self.last_sweep_us;
        if unswept_us >= MICROS_PER_SECOND {
            self.last_sweep_us = self.now.elapsed_us;
            self.keys.update_values(|key| {
                key.rate.take_sample(unswept_us);
                key.leaves.expire_idle_leases(self.now.elapsed_us);
            });
        }
    }

    fn is_first_copy(&mut self, proposal: &Proposal) -> bool {
        let (nonce, counter) = self.last_proposals.entry(proposal.origin.slot).or_default();
        let is_first = *nonce != proposal.origin.nonce || *counter < proposal.counter;
        if is_first {
            (*nonce, *counter) = (proposal.origin.nonce, proposal.counter);
        }
        is_first
    }

    fn apply_command(
        &mut self,
        command: Command,
        needs_reply: bool,
        records: &mut dyn Records,
    ) -> Result<Effect, StorageError> {
        match &command {
            Command::Signer(submission) if let Some(mark) = &submission.mark => {
                let session_id = match &submission.command {
                    SignerCommand::Sign { session_id, .. }
                    | SignerCommand::CloseSession { session_id } => Some(*session_id),
                    _ => None,
                };
                self.witness_mark(mark, session_id);
            }
            Command::Witness { mark, session_id } => self.witness_mark(mark, *session_id),
            _ => {}
        }
        if let Some(description) = self.describe_seal() {
            return Ok(Effect::Reply(Outcome::Sealed(description)));
        }
        match command {
            Command::Signer(submission) => {
                return self.apply_signer_command(submission.command, needs_reply, records);
            }
            Command::CreateKey(new_key) => return self.apply_new_key(&new_key, records),
            Command::StoreSlice { tree_id, slice_index, slice } => {
                if let Some(key) = self.keys.get_mut(&tree_id.key_id)
                    && key.needs_slice(tree_id.tree_index, slice_index)
                {
                    let offset = key.get_layout().append_slice(&slice, records)?;
                    key.store_slice(tree_id.tree_index, slice_index, offset);
                }
            }
            Command::StoreCertificate { tree_id, certificate } => {
                if let Some(key) = self.keys.get_mut(&tree_id.key_id)
                    && key
                        .list_certifiable_trees(self.now.elapsed_us)
                        .any(|(index, _)| index == tree_id.tree_index)
                {
                    key.store_certificate(
                        tree_id.tree_index,
                        records.append_blob(BlobKind::Certificate, &certificate)?,
                    );
                }
            }
            Command::SkipLeaves { tree_id, leaves } => {
                if let Some(key) = self.keys.get_mut(&tree_id.key_id)
                    && let Some(leaves) =
                        key.skip_leaves(tree_id.tree_index, leaves, self.now.elapsed_us)
                {
                    let action = format!(
                        "skip leaves {leaves:?} of key {}: they were built wrongly",
                        key.name
                    );
                    self.record_action("ledger".into(), action, records)?;
                }
            }
            Command::ExpireSession { session_id, fencing_token } => {
                if self
                    .sessions
                    .get(session_id)
                    .is_some_and(|session| session.fencing_token == fencing_token)
                {
                    self.close_session(session_id);
                }
            }
            Command::RecordBackup { index, wall_time_ms } => {
                self.last_backup = self.last_backup.max(Some((index, wall_time_ms)));
            }
            Command::Witness { .. } => {}
        }
        Ok(Effect::None)
    }

    fn apply_signer_command(
        &mut self,
        command: SignerCommand,
        needs_reply: bool,
        records: &mut dyn Records,
    ) -> Result<Effect, StorageError> {
        Ok(Effect::Reply(match command {
            SignerCommand::OpenSession { session_id, name, min_lease_len } => {
                self.sessions.open(session_id, name, min_lease_len, self.epoch, self.now.index);
                let session = self.sessions.get(session_id).expect("the session was just opened");
                let is_active = self.sessions.can_bind(session);
                Outcome::SessionOpen { session_id, fencing_token: session.fencing_token, is_active }
            }
            SignerCommand::CloseSession { session_id } => {
                self.close_session(session_id);
                Outcome::SessionClosed
            }
            SignerCommand::Sign { session_id, fencing_token, requests } => {
                return self.bind_batch(session_id, fencing_token, requests, needs_reply, records);
            }
            SignerCommand::Admin { operation_id, token_hash, request } => {
                return self.apply_admin_request(operation_id, token_hash, request, records);
            }
        }))
    }

    /// `mark` was committed before this entry was proposed, and this entry is committed too. So a
    /// history that lacks the mark has lost committed entries.
    fn witness_mark(&mut self, mark: &Mark, session_id: Option<SessionId>) {
        if !self.history.accepts(mark) {
            self.missing_mark.get_or_insert(*mark);
        } else if let Some(session_id) = session_id
            && self.history.contains(mark)
        {
            self.sessions.acknowledge(session_id, mark.position.index);
            if self.sessions.is_active(session_id) && !is_mutant!(VoidsWitnessedBinding) {
                self.unwitnessed.witness_through(mark.position.index);
            }
        }
    }

    fn close_session(&mut self, session_id: SessionId) {
        self.sessions.close(session_id);
        self.keys.update_values(|key| key.leaves.end_lease(session_id));
    }

    /// Only a bootstrap and a restore set the wall time: a cold start changes no (ceiling, time) pair (R2).
    fn start_epoch(
        &mut self,
        epoch: Epoch,
        start: &EpochStart,
        records: &mut dyn Records,
    ) -> Result<(), StorageError> {
        self.epoch = epoch;
        if is_mutant!(RaisesCeilingAtColdStart) {
            self.now.elapsed_us += 3600 * MICROS_PER_SECOND;
        }
        let (actor, action) = match &start.cause {
            EpochCause::Bootstrap { admin_token_hash, key_fingerprint } => {
                self.key_fingerprint = Some(*key_fingerprint);
                self.origin = Some(epoch);
                self.history.supersede_below(epoch);
                self.now.wall_time_ms = start.wall_time_ms;
                self.teams.replace_admin_tokens(*admin_token_hash, start.wall_time_ms);
                ("operator", "bootstrap")
            }
            EpochCause::Vouched { vouchers } => {
                self.sessions.await_vouchers(vouchers, self.now.index);
                ("ledger", "cold start vouched by signers")
            }
            EpochCause::NothingLost => ("operator", "recover --nothing-lost"),
            EpochCause::Restored { receipt, new_admin_token_hash } => {
                self.now.wall_time_ms = start.wall_time_ms;
                self.apply_restore(receipt);
                if let Some(token_hash) = new_admin_token_hash {
                    self.teams.replace_admin_tokens(*token_hash, start.wall_time_ms);
                }
                ("operator", "recover --restored")
            }
        };
        self.record_action(actor.into(), format!("{action} (epoch {epoch})"), records)
    }

    fn apply_restore(&mut self, receipt: &Receipt) {
        let session_ids: BTreeSet<_> =
            self.sessions.iter().map(|(session_id, _)| session_id).collect();
        session_ids.into_iter().for_each(|session_id| self.sessions.close(session_id));
        let ceilings: BTreeMap<_, _> =
            receipt.keys.iter().map(|line| (&line.public_key, line.ceiling)).collect();
        self.keys.update_values(|key| {
            key.skip_below(ceilings[&hex::encode(&key.public_key)], self.now.elapsed_us);
        });
        for (key_id, leaves) in self.unwitnessed.take_leaves() {
            if !is_mutant!(ReplaysUnwitnessedBinding) {
                self.keys.get_mut(&key_id).expect("a bound key exists").void_bindings(leaves);
            }
        }
        // The lost history may have revoked tokens or grants.
        for team_id in self.teams.list_user_teams() {
            self.teams.get_mut(team_id).is_suspended = true;
        }
        self.history.supersede_below(receipt.epoch);
        self.missing_mark = None;
        self.receipt = Some(receipt.clone());
    }

    fn record_action(
        &mut self,
        actor: String,
        action: String,
        records: &mut dyn Records,
    ) -> Result<(), StorageError> {
        let record = AuditRecord::Admin { time_ms: self.now.wall_time_ms, actor, action };
        records.append_blob(BlobKind::AdminAction, &encode(&record))?;
        self.audit_head.append_record(&record);
        Ok(())
    }
}

/// Why one request was not carried out. A refusal concerns that request alone; a storage error
/// stops the replica.
#[derive(Debug, thiserror::Error)]
enum ApplyError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

fn split_refusal<T>(result: Result<T, ApplyError>) -> Result<Result<T, Refusal>, StorageError> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(ApplyError::Refused(refusal)) => Ok(Err(refusal)),
        Err(ApplyError::Storage(error)) => Err(error),
    }
}
