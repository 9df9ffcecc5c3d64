//! The log entries of format version 1. They hold the signers' inputs, and no decisions.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use compact_str::CompactString;
use leafsign_lms::KeyParams;
use leafsign_protocol::{
    DecodeError, FencingToken, KeyId, LogPosition, Mark, ReplicaId, SessionId, TokenHash, TreeId,
    decode,
};
use serde::Deserialize;
use sha2::{Digest, Sha256};

use crate::state::TreeSlice;
use crate::state::version_4_recovery::Receipt;

pub struct Entry {
    pub position: LogPosition,
    pub payload: Payload,
    pub payload_digest: [u8; 32],
}

#[derive(Deserialize)]
pub struct Payload {
    pub tick: Option<Tick>,
    _members: Option<Members>,
    pub epoch_start: Option<EpochStart>,
}

/// The voter sets and the learners.
pub type Members = (Vec<Vec<ReplicaId>>, Vec<ReplicaId>);

#[derive(Deserialize)]
pub struct Tick {
    pub wall_time_ms: u64,
    pub elapsed_us: u64,
    pub committed_index: u64,
    _committed_hash: Option<[u8; 16]>,
    pub proposals: Vec<Proposal>,
}

#[derive(Deserialize)]
pub struct Proposal {
    pub origin: ReplicaId,
    pub counter: u64,
    /// An encoded [`Command`].
    pub command: Bytes,
}

#[derive(Deserialize)]
pub struct EpochStart {
    pub wall_time_ms: u64,
    pub cause: EpochCause,
}

#[derive(Deserialize)]
pub enum EpochCause {
    Bootstrap { admin_token_hash: TokenHash, key_fingerprint: [u8; 32] },
    Vouched { vouchers: BTreeSet<SessionId> },
    NothingLost,
    Restored { receipt: Receipt, new_admin_token_hash: Option<TokenHash> },
}

#[derive(Deserialize)]
pub enum Command {
    Signer { mark: Option<Mark>, command: SignerCommand },
    CreateKey(NewKey),
    StoreSlice { tree_id: TreeId, slice_index: u32, slice: TreeSlice },
    StoreCertificate { tree_id: TreeId, certificate: Bytes },
    SkipLeaves { tree_id: TreeId, leaves: Range<u32> },
    ExpireSession { session_id: SessionId, fencing_token: FencingToken },
    Witness { mark: Mark, session_id: Option<SessionId> },
    RecordBackup { index: u64, wall_time_ms: u64 },
}

#[derive(Deserialize)]
pub enum SignerCommand {
    OpenSession { session_id: SessionId, _name: CompactString, min_lease_len: u64 },
    CloseSession { session_id: SessionId },
    Sign { session_id: SessionId, fencing_token: FencingToken, requests: Vec<SignRequest> },
    Admin { operation_id: u128, token_hash: TokenHash, request: AdminRequest },
}

#[derive(Deserialize)]
pub struct SignRequest {
    pub token_hash: TokenHash,
    pub key_name: CompactString,
    pub request_id: CompactString,
    pub message_digest: [u8; 32],
}

/// It ends its command, so the fields of the requests that change nothing are left unread.
#[derive(Deserialize)]
pub enum AdminRequest {
    CreateKey,
    GetKey,
    ListKeys,
    SetKeyFrozen { name: String, is_frozen: bool },
    CreateTeam { name: String, keys: Vec<String>, rate_limit: Option<u64>, leaf_quota: Option<u64> },
    GetTeam,
    ListTeams,
    UpdateTeam { name: String, update: TeamUpdate },
    SetTeamSuspended { name: Option<String>, is_suspended: bool },
    CreateToken { team: String, token_hash: TokenHash, expires_in_seconds: Option<u64> },
    ListTokens,
    RevokeToken { team: String, id: String },
    SearchAudit,
}

#[derive(Default, Deserialize)]
pub struct TeamUpdate {
    pub grant_keys: Vec<String>,
    pub revoke_keys: Vec<String>,
    pub rate_limit: Option<u64>,
    pub leaf_quota: Option<u64>,
    pub remove_rate_limit: bool,
    pub remove_leaf_quota: bool,
}

#[derive(Deserialize)]
pub struct NewKey {
    pub operation_id: u128,
    pub token_hash: TokenHash,
    pub name: CompactString,
    pub params: KeyParams,
    pub max_rate: Option<u64>,
    pub key_id: KeyId,
    pub public_key: Bytes,
    pub wrapped_seed: Bytes,
    pub top_summary_nodes: Bytes,
    pub first_slices: Vec<TreeSlice>,
}

impl Entry {
    pub fn parse(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (position, payload) = postcard::take_from_bytes(bytes)?;
        let payload_digest = Sha256::digest(payload).into();
        Ok(Self { position, payload: decode(payload)?, payload_digest })
    }
}
