//! A state with an archive in memory, and shorthands for a leader's decisions.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_lms::{HashFamily, KeyParams};
use leafsign_protocol::packing::PackedList;
use leafsign_protocol::{
    Ballot, Epoch, FencingToken, KeyId, Mark, MessageDigest, Refusal, SessionId, Slot, TokenHash,
    encode,
};

use crate::consensus::Entry;
use crate::state::*;
use crate::storage::{Archive, MemoryFileSystem, StorageOptions};

pub const ADMIN_TOKEN: TokenHash = TokenHash([1; 32]);
pub const KEY: KeyIndex = KeyIndex(0);
/// The session that [`Fixture::new`] opens.
pub const SESSION: u64 = 1;
pub const ORIGIN: Origin = Origin { slot: Slot(0), counter: 0 };
pub const BURST: u64 = 1024;
const START_TIME_MS: u64 = 1_800_000_000_000;

pub struct Fixture {
    pub state: LedgerState,
    pub archive: Archive,
    pub entries: Vec<Entry>,
    pub wall_time_ms: u64,
    ballot: Ballot,
}

impl Fixture {
    /// Bootstraps a ledger with one key and one session. The key's ceiling is 0.
    pub fn new(params: &str, max_rate: u64) -> Self {
        let mut fixture = Self::replay(&[]);
        let cause =
            EpochCause::Bootstrap { admin_token_hash: ADMIN_TOKEN, key_fingerprint: [0; 32] };
        fixture.start_epoch(fixture.create_epoch_start(cause, Vec::new()));
        fixture.apply_valid(create_key("firmware", 7, params, max_rate));
        fixture.open_session(1);
        fixture
    }

    /// Returns a ledger whose session has leased the first `leaf_count` leaves of a one-level key.
    pub fn with_lease(leaf_count: u64) -> Self {
        let mut fixture = Self::new("h15w8", 100);
        fixture.accept_ceiling(100);
        fixture.apply_valid([create_lease(0..leaf_count)]);
        fixture
    }

    /// Returns the ledger that a copy of `entries` restores.
    pub fn replay(entries: &[Entry]) -> Self {
        let archive =
            Archive::open(Arc::new(MemoryFileSystem::new()), &StorageOptions::default(), 0)
                .unwrap();
        let (state, ballot) = Default::default();
        let mut fixture =
            Self { state, archive, entries: Vec::new(), wall_time_ms: START_TIME_MS, ballot };
        entries.iter().for_each(|entry| _ = fixture.apply_entry(entry.clone(), None));
        fixture
    }

    pub fn get_key(&self) -> &Key {
        self.state.get_key(KEY)
    }

    pub fn get_mark(&self) -> Mark {
        self.state.history.get_mark().unwrap()
    }

    pub fn get_next_epoch(&self) -> Epoch {
        Epoch { number: self.wall_time_ms.max(self.state.header.epoch.number) + 1, nonce: 0 }
    }

    pub fn contains(&mut self, mark: &Mark) -> Option<bool> {
        self.state.history.contains(mark, &Records::Archive(&mut self.archive)).unwrap()
    }

    pub fn create_epoch_start(&self, cause: EpochCause, bounds: Vec<u64>) -> EpochStart {
        let (absent_ceilings, covered_until_ms, actor, description) = Default::default();
        EpochStart {
            epoch: self.get_next_epoch(),
            cause,
            bounds,
            absent_ceilings,
            covered_until_ms,
            actor,
            description,
        }
    }

    /// Gives the next entries a ballot of `epoch`.
    pub fn set_epoch(&mut self, epoch: Epoch) {
        self.ballot.term.epoch = epoch;
    }

    pub fn start_epoch(&mut self, start: EpochStart) {
        self.set_epoch(start.epoch);
        self.apply_valid([Decision::StartEpoch(Box::new(start))]);
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        self.wall_time_ms += duration_ms;
        self.apply_batch(duration_ms * 1000, Vec::new());
    }

    /// Returns the session's number.
    pub fn open_session(&mut self, id: u128) -> u64 {
        let (session_id, name) = (SessionId(id), "signer".into());
        self.apply_valid([Decision::OpenSession {
            origin: ORIGIN,
            session_id,
            name,
            min_lease_len: 0,
        }]);
        self.state.sessions.find(session_id).unwrap().fencing_token.counter
    }

    pub fn create_acceptance(&self, ceiling: u64) -> Decision {
        let (position, wall_time_ms) =
            (self.get_mark().position, self.state.header.clock.wall_time_ms);
        let mark = AcceptedMark { position, wall_time_ms, archive_len: self.archive.len() };
        Decision::Accept { mark, ceilings: vec![(KEY, ceiling)] }
    }

    /// Records that the stores hold the last entry's mark, and `ceiling`.
    pub fn accept_ceiling(&mut self, ceiling: u64) {
        self.apply_valid([self.create_acceptance(ceiling)]);
    }

    pub fn build_tree(&mut self, tree_index: u32) {
        if self.get_key().needs_slice(tree_index, 0) {
            let slice_count = self.get_key().get_layout().get_slice_count();
            self.apply_valid(
                (0..slice_count).flat_map(|slice_index| create_slice(tree_index, slice_index)),
            );
        }
    }

    /// Builds and certifies the lower trees below `ceiling`, which the stores accept.
    pub fn certify_trees(&mut self, ceiling: u64) {
        let indexes = self.get_key().first_uncertified as u32
            ..ceiling.div_ceil(self.get_key().get_tree_len()) as u32;
        indexes.clone().for_each(|tree_index| self.build_tree(tree_index));
        self.accept_ceiling(ceiling);
        self.apply_valid(indexes.map(create_certificate));
    }

    pub fn create_sign_batch(&self, session: u64, items: Vec<SignItem>) -> Decision {
        let fencing_token = FencingToken { epoch: self.state.header.epoch, counter: session };
        let items = PackedList::new(items, self.state.header.has_version_5());
        Decision::Sign(SignBatch { origin: ORIGIN, fencing_token, items, packed_fields: None })
    }

    /// Returns each item's leaf within the key, or its refusal.
    pub fn sign(&mut self, items: Vec<SignItem>) -> Vec<Result<u64, Refusal>> {
        let effects = self.apply([self.create_sign_batch(SESSION, items)]);
        self.list_leaves(&effects.replies[0].2)
    }

    pub fn list_leaves(&self, reply: &Reply) -> Vec<Result<u64, Refusal>> {
        let Reply::Signed { items, .. } = reply else { panic!("expected results, got {reply:?}") };
        let tree_len = self.get_key().get_tree_len();
        let results = items.iter().map(|item| item.result.clone());
        results
            .map(|result| {
                result.map(|leaf| {
                    u64::from(leaf.tree_id.tree_index) * tree_len + u64::from(leaf.leaf_index)
                })
            })
            .collect()
    }

    pub fn sign_one(&mut self, request_id: &str, verdict: Verdict) -> Result<u64, Refusal> {
        self.sign(vec![create_item(request_id, verdict)]).remove(0)
    }

    pub fn is_last_entry_refused(&self) -> bool {
        self.state.header.last_refused_index == Some(self.get_mark().position.index)
    }

    /// Applies `decisions` as one entry.
    pub fn apply(&mut self, decisions: impl IntoIterator<Item = Decision>) -> Effects {
        self.apply_batch(0, decisions.into_iter().collect())
    }

    #[track_caller]
    pub fn apply_valid(&mut self, decisions: impl IntoIterator<Item = Decision>) -> Effects {
        let effects = self.apply(decisions);
        assert!(!self.is_last_entry_refused(), "a decision was refused");
        effects
    }

    /// Asserts that a decision is refused, and that the entry changes nothing else.
    #[track_caller]
    pub fn assert_refused(&mut self, decisions: impl IntoIterator<Item = Decision>) {
        let encode_content = |fixture: &Self| {
            let LedgerState { header, keys, teams, tokens, sessions, audit_head, .. } =
                &fixture.state;
            encode(&(
                header.epoch,
                keys,
                teams,
                tokens,
                sessions,
                audit_head,
                fixture.archive.len(),
            ))
        };
        let expected = encode_content(self);
        self.apply(decisions);
        assert!(self.is_last_entry_refused(), "no decision was refused");
        assert!(encode_content(self) == expected, "a refused decision changed the state");
    }

    pub fn append_payload(&mut self, payload: &[u8]) -> Effects {
        let entry = Entry::new(
            self.state.history.get_mark(),
            self.ballot,
            self.entries.len() as u64,
            None,
            payload,
        );
        self.apply_entry(entry, Some(ORIGIN.slot))
    }

    fn apply_batch(&mut self, elapsed_us: u64, decisions: Vec<Decision>) -> Effects {
        let batch = Batch {
            version: CLUSTER_VERSION,
            wall_time_ms: self.wall_time_ms,
            elapsed_us,
            decisions,
        };
        self.append_payload(&batch.encode())
    }

    fn apply_entry(&mut self, entry: Entry, replying_slot: Option<Slot>) -> Effects {
        let mut effects = Effects { replying_slot, ..Effects::default() };
        let batch = Batch::decode(entry.get_payload(), CLUSTER_VERSION).unwrap();
        self.state
            .apply_entry(&entry, batch, &mut Records::Archive(&mut self.archive), &mut effects)
            .unwrap();
        self.archive.flush().unwrap();
        self.wall_time_ms = self.wall_time_ms.max(self.state.header.clock.wall_time_ms);
        self.ballot = entry.mark.position.ballot();
        self.entries.push(entry);
        effects
    }
}

/// Returns an admin's request whose message is its ID.
pub fn create_item(request_id: &str, verdict: Verdict) -> SignItem {
    SignItem {
        team_id: ADMIN_TEAM_ID,
        key_index: KEY,
        credential_id: ADMIN_TOKEN.to_credential_id(),
        request_id: request_id.into(),
        is_id_quoted: false,
        message_digest: MessageDigest::from_message(request_id.as_bytes()),
        annotations: Default::default(),
        verdict,
        id_hash: Default::default(),
    }
}

pub fn create_lease(leaves: Range<u64>) -> Decision {
    Decision::Lease { key_index: KEY, session: SESSION, leaves }
}

pub fn create_change(event: AdminEvent) -> Decision {
    let credential_id = Some(ADMIN_TOKEN.to_credential_id());
    Decision::Change(Box::new(Change {
        operation_id: 9,
        credential_id,
        event,
        description: "change".into(),
    }))
}

pub fn create_key(name: &str, id: u64, params: &str, max_rate: u64) -> [Decision; 2] {
    let new_key = NewKey {
        id: KeyId(id),
        name: name.into(),
        params: KeyParams::parse(params, HashFamily::Sha256).unwrap(),
        public_key: Bytes::copy_from_slice(name.as_bytes()),
        wrapped_seed: Bytes::from_static(b"seed"),
        max_rate,
        burst: BURST,
        policy: KeyPolicy::default(),
    };
    [create_upload(), create_change(AdminEvent::CreateKey(new_key))]
}

pub fn create_slice(tree_index: u32, slice_index: u32) -> [Decision; 2] {
    [create_upload(), Decision::StoreSlice { key_index: KEY, tree_index, slice_index }]
}

pub fn create_certificate(tree_index: u32) -> Decision {
    Decision::StoreCertificate {
        key_index: KEY,
        tree_index,
        certificate: Bytes::from_static(b"certificate"),
    }
}

pub fn create_tree_skip(tree_index: u32) -> Decision {
    Decision::SkipTree { key_index: KEY, tree_index, description: "skip".into() }
}

pub fn create_faulty_skip(leaves: Range<u64>) -> Decision {
    Decision::SkipLeaves { key_index: KEY, leaves, description: "skip".into() }
}

/// Returns the cause of a restore, whose receipt has no lines.
/// Returns a restore of release 0.4.0.
pub fn create_restore(voids_bindings: bool, new_admin_token_hash: Option<TokenHash>) -> EpochCause {
    let (receipt, are_stores_lost) = Default::default();
    EpochCause::RestoredWithReceipt {
        receipt,
        new_admin_token_hash,
        voids_bindings,
        are_stores_lost,
    }
}

fn create_upload() -> Decision {
    let slice = TreeSlice {
        subtree_roots: Bytes::from_static(b"roots"),
        leaf_hashes: Bytes::from_static(b"leaves"),
    };
    let upload = TreeUpload { top_summary_nodes: Bytes::from_static(b"top"), slices: vec![slice] };
    Decision::Upload { is_first: true, bytes: encode(&upload) }
}
