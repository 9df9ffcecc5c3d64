//! The state machine of format version 1 (release 0.1.0), without its replies.
//!
//! Its entries hold inputs, and every replica chose the leaves by this policy. So only this code
//! gives a request the leaf that its client has a signature of. It is frozen: the order of fields
//! and variants is the encoding, and every constant and text reaches the archive. The tests replay
//! logs of that release, which also pins the types that are shared with the current format.

mod admin;
mod entry;
mod key;
mod leaves;
mod released_tail;
mod sessions;
mod signing;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use compact_str::CompactString;
use leafsign_protocol::{Epoch, KeyId, LogPosition, Mark, SessionId, Slot, decode, encode};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use self::admin::{Operation, Teams};
pub use self::entry::Entry;
use self::entry::{Command, EpochCause, EpochStart, Members, SignerCommand, Tick};
pub use self::key::Key;
pub use self::released_tail::ReleasedTail;
use self::sessions::Sessions;
use crate::ReplicaError;
use crate::state::version_4_recovery::Receipt;
use crate::state::{BlobKind, MICROS_PER_SECOND};
use crate::storage::{Archive, BindingRecord, StorageError};

const RECENT_HASH_COUNT: usize = 32_768;

#[derive(Default, Deserialize)]
pub struct State {
    pub history: History,
    _members: Option<(LogPosition, Members)>,
    pub clock: Clock,
    pub origin: Option<Epoch>,
    pub key_fingerprint: Option<[u8; 32]>,
    /// Seals the ledger until a restore.
    pub missing_mark: Option<Mark>,
    pub receipt: Option<Receipt>,
    pub keys: BTreeMap<KeyId, Key>,
    pub sessions: Sessions,
    /// The bindings that no active signer has seen committed, with their entry's index.
    pub unconfirmed_leaves: VecDeque<(u64, KeyId, Range<u64>)>,
    pub teams: Teams,
    pub audit_record_count: u64,
    #[serde(deserialize_with = "deserialize_digest")]
    pub audit_hash: [u8; 32],
    pub last_backup: Option<(u64, u64)>,
    pub epoch: Epoch,
    key_ids_by_name: BTreeMap<CompactString, KeyId>,
    /// Per slot, the nonce of the last proposing ID and its last counter.
    last_proposals: BTreeMap<Slot, (u64, u64)>,
    pub recent_operations: VecDeque<Operation>,
    last_sweep_us: u64,
    /// Decides which requests get a leaf, if the archive may lack a binding.
    #[serde(skip)]
    pub released_tail: Option<ReleasedTail>,
}

#[derive(Default, Deserialize)]
pub struct History {
    /// The last entry of each leader.
    last_positions: Vec<LogPosition>,
    pub recent_hashes: VecDeque<[u8; 16]>,
    superseded_below: Epoch,
}

#[derive(Clone, Copy, Default, Deserialize)]
pub struct Clock {
    pub elapsed_us: u64,
    pub wall_time_ms: u64,
    pub index: u64,
}

#[derive(Serialize, Deserialize)]
pub enum AuditRecord<'a> {
    Binding {
        time_ms: u64,
        team: &'a str,
        key: &'a str,
        request_id: &'a str,
        leaf_index: u64,
        digest: &'a [u8],
    },
    Admin {
        time_ms: u64,
        actor: &'a str,
        action: &'a str,
    },
}

impl State {
    pub fn apply_entry(&mut self, entry: Entry, archive: &mut Archive) -> Result<(), ReplicaError> {
        let Entry { position, payload, payload_digest } = entry;
        self.history.append_entry(position, &payload_digest);
        self.clock.index = position.index;
        if let Some(start) = payload.epoch_start {
            self.start_epoch(position.term.epoch, start, archive)?;
        }
        let Some(tick) = payload.tick else { return Ok(()) };
        self.advance_clock(&tick);
        for proposal in tick.proposals {
            let (nonce, counter) = self.last_proposals.entry(proposal.origin.slot).or_default();
            if *nonce == proposal.origin.nonce && *counter >= proposal.counter {
                continue;
            }
            (*nonce, *counter) = (proposal.origin.nonce, proposal.counter);
            match decode(&proposal.command)? {
                Command::ExpireSession { .. } if proposal.origin != position.leader => {}
                command => self.apply_command(command, archive)?,
            }
        }
        Ok(())
    }

    fn advance_clock(&mut self, tick: &Tick) {
        self.clock.wall_time_ms = tick.wall_time_ms;
        self.clock.elapsed_us += tick.elapsed_us;
        let now_us = self.clock.elapsed_us;
        if now_us - self.last_sweep_us >= MICROS_PER_SECOND {
            self.last_sweep_us = now_us;
            self.keys.values_mut().for_each(|key| key.leaves.expire_idle_leases(now_us));
        }
    }

    fn apply_command(
        &mut self,
        command: Command,
        archive: &mut Archive,
    ) -> Result<(), StorageError> {
        match &command {
            Command::Signer {
                mark: Some(mark),
                command:
                    SignerCommand::Sign { session_id, .. } | SignerCommand::CloseSession { session_id },
            } => self.acknowledge_mark(mark, Some(*session_id)),
            Command::Signer { mark: Some(mark), .. } => self.acknowledge_mark(mark, None),
            Command::Witness { mark, session_id } => self.acknowledge_mark(mark, *session_id),
            _ => {}
        }
        if self.missing_mark.is_some() {
            return Ok(());
        }
        let now_us = self.clock.elapsed_us;
        match command {
            Command::Signer { command, .. } => self.apply_signer_command(command, archive)?,
            Command::CreateKey(new_key) => self.create_key(new_key, archive)?,
            Command::StoreSlice { tree_id, slice_index, slice } => {
                if let Some(key) = self.keys.get_mut(&tree_id.key_id) {
                    key.store_slice(tree_id.tree_index, slice_index, &slice, archive)?;
                }
            }
            Command::StoreCertificate { tree_id, certificate } => {
                if let Some(key) = self.keys.get_mut(&tree_id.key_id) {
                    key.store_certificate(tree_id.tree_index, &certificate, now_us, archive)?;
                }
            }
            Command::SkipLeaves { tree_id, leaves } => {
                if let Some(key) = self.keys.get_mut(&tree_id.key_id)
                    && let Some(leaves) = key.skip_faulty(tree_id.tree_index, leaves, now_us)
                {
                    let action = format!(
                        "skip leaves {leaves:?} of key {}: they were built wrongly",
                        key.name
                    );
                    self.record_action("ledger", &action, archive)?;
                }
            }
            Command::ExpireSession { session_id, fencing_token } => {
                if self.sessions.find(session_id, fencing_token).is_some() {
                    self.close_session(session_id);
                }
            }
            Command::RecordBackup { index, wall_time_ms } => {
                self.last_backup = self.last_backup.max(Some((index, wall_time_ms)));
            }
            Command::Witness { .. } => {}
        }
        Ok(())
    }

    fn apply_signer_command(
        &mut self,
        command: SignerCommand,
        archive: &mut Archive,
    ) -> Result<(), StorageError> {
        match command {
            SignerCommand::OpenSession { session_id, min_lease_len, .. } => {
                self.sessions.open(session_id, min_lease_len, self.epoch, self.clock.index)
            }
            SignerCommand::CloseSession { session_id } => self.close_session(session_id),
            SignerCommand::Sign { session_id, fencing_token, requests } => {
                self.bind_batch(session_id, fencing_token, requests, archive)?
            }
            SignerCommand::Admin { operation_id, token_hash, request } => {
                self.apply_admin_request(operation_id, token_hash, request, archive)?
            }
        }
        Ok(())
    }

    fn acknowledge_mark(&mut self, mark: &Mark, session_id: Option<SessionId>) {
        if !self.history.contains(mark) {
            if mark.epoch() >= self.history.superseded_below {
                self.missing_mark.get_or_insert(*mark);
            }
        } else if let Some(session_id) = session_id {
            let index = mark.position.index;
            self.sessions.acknowledge(session_id, index);
            if self.sessions.is_active(session_id) {
                while self.unconfirmed_leaves.pop_front_if(|run| run.0 <= index).is_some() {}
            }
        }
    }

    fn close_session(&mut self, session_id: SessionId) {
        self.sessions.close(session_id);
        self.keys.values_mut().for_each(|key| key.leaves.end_lease(session_id));
    }

    fn start_epoch(
        &mut self,
        epoch: Epoch,
        start: EpochStart,
        archive: &mut Archive,
    ) -> Result<(), StorageError> {
        let EpochStart { wall_time_ms, cause } = start;
        self.epoch = epoch;
        let (actor, action) = match cause {
            EpochCause::Bootstrap { admin_token_hash, key_fingerprint } => {
                (self.origin, self.key_fingerprint) = (Some(epoch), Some(key_fingerprint));
                (self.history.superseded_below, self.clock.wall_time_ms) = (epoch, wall_time_ms);
                self.teams.replace_admin_tokens(admin_token_hash, wall_time_ms);
                ("operator", "bootstrap")
            }
            EpochCause::Vouched { vouchers } => {
                self.sessions.await_vouchers(vouchers, self.clock.index);
                ("ledger", "cold start vouched by signers")
            }
            EpochCause::NothingLost => ("operator", "recover --nothing-lost"),
            EpochCause::Restored { receipt, new_admin_token_hash } => {
                self.clock.wall_time_ms = wall_time_ms;
                self.apply_restore(receipt);
                if let Some(token_hash) = new_admin_token_hash {
                    self.teams.replace_admin_tokens(token_hash, wall_time_ms);
                }
                ("operator", "recover --restored")
            }
        };
        self.record_action(actor, &format!("{action} (epoch {epoch})"), archive)
    }

    fn apply_restore(&mut self, receipt: Receipt) {
        self.sessions.close_all();
        let ceilings: BTreeMap<_, _> =
            receipt.keys.iter().map(|line| (&line.public_key, line.ceiling)).collect();
        for key in self.keys.values_mut() {
            key.skip_below(ceilings[&hex::encode(&key.public_key)], self.clock.elapsed_us);
        }
        for (_, key_id, leaves) in self.unconfirmed_leaves.drain(..) {
            self.keys
                .get_mut(&key_id)
                .expect("a bound key exists")
                .voided_leaves
                .insert(leaves.start, leaves.end);
        }
        self.teams.set_all_suspended(true);
        (self.history.superseded_below, self.missing_mark) = (receipt.epoch, None);
        self.receipt = Some(receipt);
    }

    fn record_action(
        &mut self,
        actor: &str,
        action: &str,
        archive: &mut Archive,
    ) -> Result<(), StorageError> {
        let record =
            encode(&AuditRecord::Admin { time_ms: self.clock.wall_time_ms, actor, action });
        archive.append_blob(BlobKind::AdminAction as u8, &record)?;
        self.extend_audit_chain(&record);
        Ok(())
    }

    fn extend_audit_chain(&mut self, record: &[u8]) {
        self.audit_hash = compute_audit_hash(self.audit_hash, record);
        self.audit_record_count += 1;
    }

    /// Returns `None` if this state lacks the team or the key of `binding`.
    pub fn encode_audit_record(&self, binding: &BindingRecord) -> Option<Bytes> {
        Some(encode(&AuditRecord::Binding {
            time_ms: binding.wall_time_ms,
            team: &self.teams.teams.get(binding.team_id as usize)?.name,
            key: &self.keys.get(&KeyId(binding.key_id))?.name,
            request_id: &binding.request_id,
            leaf_index: binding.leaf_index,
            digest: &binding.message_digest,
        }))
    }
}

pub fn compute_audit_hash(previous_hash: [u8; 32], record: &[u8]) -> [u8; 32] {
    Sha256::new_with_prefix(previous_hash).chain_update(record).finalize().into()
}

impl History {
    pub fn get_mark(&self) -> Option<Mark> {
        Some(Mark { position: *self.last_positions.last()?, hash: *self.recent_hashes.back()? })
    }

    pub fn get_next_index(&self) -> u64 {
        self.last_positions.last().map_or(0, |last| last.index + 1)
    }

    /// Compares only the position of a mark whose hash is no longer kept.
    fn contains(&self, mark: &Mark) -> bool {
        let index = mark.position.index;
        let last =
            self.last_positions.get(self.last_positions.partition_point(|last| last.index < index));
        last.is_some_and(|last| last.ballot() == mark.position.ballot()) && {
            let age = self.get_next_index() - 1 - index;
            self.recent_hashes.iter().nth_back(age as usize).is_none_or(|hash| *hash == mark.hash)
        }
    }

    fn append_entry(&mut self, position: LogPosition, payload_digest: &[u8; 32]) {
        assert_eq!(position.index, self.get_next_index(), "entries must be applied in index order");
        let digest =
            Sha256::new_with_prefix(self.recent_hashes.back().copied().unwrap_or_default())
                .chain_update(encode(&position))
                .chain_update(payload_digest)
                .finalize();
        if self.recent_hashes.len() == RECENT_HASH_COUNT {
            self.recent_hashes.pop_front();
        }
        self.recent_hashes
            .push_back(*digest.first_chunk().expect("SHA-256 has more than 16 bytes"));
        self.last_positions.pop_if(|last| last.ballot() == position.ballot());
        self.last_positions.push(position);
    }
}

/// Reads 32 bytes that follow their length.
fn deserialize_digest<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<[u8; 32], D::Error> {
    <&[u8]>::deserialize(deserializer)?.try_into().map_err(serde::de::Error::custom)
}
