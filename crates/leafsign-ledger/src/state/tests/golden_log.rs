//! Every build of one cluster version must give a log the same state and the same archive.
//!
//! `tests/data/golden-logs/version-N.txt` has a line per entry: the entry, and the SHA-256 of the
//! state and the archive after it, in hexadecimal. A released version's file never changes. This
//! command writes the file of an unreleased one:
//!
//! ```sh
//! LEAFSIGN_WRITE_GOLDEN_LOG=1 cargo test -p leafsign-ledger --lib golden_log
//! ```

use std::collections::{BTreeMap, BTreeSet};

use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::login::LoginRule;
use leafsign_protocol::operation::CallIdentity;
use leafsign_protocol::{
    DeviceProfile, Refusal, Sectors, SessionId, Slot, TeamId, TokenHash, decode, encode,
};
use sha2::{Digest, Sha256};

use super::fixture::*;
use crate::consensus::Entry;
use crate::state::*;

const SECTORS: Sectors = Sectors { first_generation: 0, recovery_start: 896 };

#[test]
fn replays_the_golden_log_of_each_cluster_version() {
    let get_path = |version| {
        format!("{}/tests/data/golden-logs/version-{version}.txt", env!("CARGO_MANIFEST_DIR"))
    };
    if std::env::var_os("LEAFSIGN_WRITE_GOLDEN_LOG").is_some() {
        std::fs::write(get_path(CLUSTER_VERSION), format_log(&create_log())).unwrap();
    }
    for version in PROVISIONAL_VERSION + 1..=CLUSTER_VERSION {
        let expected = std::fs::read_to_string(get_path(version)).unwrap();
        let parse_line = |line: &str| {
            Entry::parse(hex::decode(line.split(' ').next().unwrap()).unwrap().into()).unwrap()
        };
        let entries: Vec<_> = expected.lines().map(parse_line).collect();
        assert!(entries.windows(2).all(|pair| pair[1].follows(Some(pair[0].mark))));
        let difference = format_log(&entries)
            .lines()
            .zip(expected.lines())
            .position(|(line, expected)| line != expected);
        assert_eq!(
            difference, None,
            "this entry of version {version} has another effect; see this file's header"
        );
    }
}

#[test]
fn golden_log_has_every_kind_of_decision() {
    let entries = create_log();
    let batches = entries
        .iter()
        .filter_map(|entry| Batch::decode(entry.get_payload(), CLUSTER_VERSION).unwrap());
    let kinds: BTreeSet<_> =
        batches.flat_map(|batch| batch.decisions).map(|decision| encode(&decision)[0]).collect();
    // Zero bytes are a valid encoding of every variant's fields.
    let is_kind = |kind: &u8| decode::<Decision>(&[&[*kind][..], &[0; 256]].concat()).is_ok();
    let missing: Vec<_> = (0..128).filter(is_kind).filter(|kind| !kinds.contains(kind)).collect();
    assert_eq!(missing, [0; 0], "add the decisions with these variant indexes to create_log");
}

fn format_log(entries: &[Entry]) -> String {
    let format_line = |count: usize| {
        let Fixture { state, archive, .. } = Fixture::replay(&entries[..count]);
        let records = archive.create_reader().read_raw(0, archive.len(), usize::MAX).unwrap();
        let digest = Sha256::new_with_prefix(state.encode()).chain_update(records).finalize();
        format!("{} {}\n", hex::encode(&entries[count - 1].bytes), hex::encode(digest))
    };
    (1..=entries.len()).map(format_line).collect()
}

fn create_log() -> Vec<Entry> {
    let mut fixture = Fixture::new("h5w8/h5w8", 100);
    let (team_id, token_hash) = (TeamId(1), TokenHash([2; 32]));
    let change =
        TeamChange { granted_keys: vec![KEY], rate_limit: Some(5), ..TeamChange::default() };
    let update = TeamChange {
        revoked_keys: vec![KEY],
        leaf_quota: Some(6),
        grant_quotas: vec![(KEY, Some(8))],
        ..TeamChange::default()
    };
    for event in [
        AdminEvent::CreateTeam { name: "camera".into(), change },
        AdminEvent::UpdateTeam { team_id, change: update },
        AdminEvent::SetSuspension { team_ids: vec![team_id], suspension: Some(Suspension::Named) },
        AdminEvent::CreateToken {
            token_hash,
            team_id,
            expires_at_ms: Some(1),
            role: TokenRole::Signer,
            login: None,
        },
        AdminEvent::RevokeTokens { token_hashes: vec![token_hash] },
        AdminEvent::SetKeyPolicy {
            key_index: KEY,
            policy: KeyPolicy { profile: Some(DeviceProfile::Wolfboot), held_leaves: 7 },
        },
        AdminEvent::SetKeyFrozen { key_index: KEY, is_frozen: false },
    ] {
        fixture.apply_valid([create_change(event)]);
    }
    fixture.certify_trees(70);
    fixture.advance_time(250);
    fixture.apply_valid([create_lease(0..40)]);
    let verdicts = [
        ("a", Verdict::Bind(0)),
        ("b", Verdict::Bind(33)),
        ("a", Verdict::Replay),
        ("c", Verdict::Defer { awaits_tree: true }),
        ("d", Verdict::Refuse(Box::new(Refusal::QuotaExceeded { leaf_quota: 6 }))),
    ];
    fixture.sign(verdicts.map(|(id, verdict)| create_item(id, verdict)).into());
    let annotations = [("file", "boot.bin")].into_iter().collect();
    assert_eq!(
        fixture.sign(vec![SignItem { annotations, ..create_item("f", Verdict::Bind(3)) }]),
        [Ok(3)]
    );
    let (name, claims) = (String::from("rule"), BTreeMap::from([("sub".into(), "job".into())]));
    let login = Some(TokenLogin { rule_name: name.clone(), claims: claims.clone().into() });
    let (team, issuer, audience) = ("camera".into(), "issuer".into(), "audience".into());
    let (login_hash, role) = (TokenHash([4; 32]), TokenRole::Signer);
    fixture.apply_valid(
        [
            AdminEvent::SetLoginRule(LoginRule {
                name: name.clone(),
                team,
                issuer,
                audience,
                claims,
                role: None,
            }),
            AdminEvent::CreateToken {
                token_hash: login_hash,
                team_id,
                expires_at_ms: None,
                role,
                login,
            },
        ]
        .map(create_change),
    );
    let credential_id = login_hash.to_credential_id();
    assert_eq!(
        fixture.sign(vec![SignItem {
            team_id,
            credential_id,
            ..create_item("g", Verdict::Bind(4))
        }]),
        [Ok(4)]
    );
    fixture.apply_valid([create_change(AdminEvent::DeleteLoginRule { name })]);
    fixture.apply_valid([create_faulty_skip(32..36)]);
    assert_eq!(fixture.sign_one("b", Verdict::Rebind(1)), Ok(1));
    fixture.apply_valid([Decision::ShrinkLease {
        key_index: KEY,
        session: SESSION,
        kept_count: 8,
    }]);
    // Refusals are part of the version too.
    assert!(
        fixture.sign_one("e", Verdict::Bind(50)).is_err()
            && fixture.sign_one("a", Verdict::Bind(2)).is_err()
    );
    fixture.assert_refused([create_lease(51..71)]);
    fixture.append_payload(&[]);
    fixture.apply_valid([
        Decision::Answer { origin: ORIGIN, answer: Answer::Barrier },
        Decision::SetDestinationStores { store_ids: [3].into() },
        Decision::RecordBackup { index: 4, wall_time_ms: 5 },
        Decision::RemoveTokens { token_hashes: vec![token_hash] },
        Decision::RaiseVersion { cluster_version: CLUSTER_VERSION },
        Decision::SweepTokens(team_id),
        Decision::PlaceVersion4Stores(Box::default()),
        Decision::PlaceStores(Box::default()),
        Decision::SetLedgerFull(true),
        create_change(AdminEvent::SetKeyRate { key_index: KEY, max_rate: 7, burst: 2048 }),
        create_change(AdminEvent::SetPrebuiltLeaves { key_index: KEY, leaf_count: Some(9) }),
        Decision::AnchorPrefix(PrefixAnchoring {
            replaced: None,
            digest: [6; 32],
            accepted_failure: Some("it differs".into()),
        }),
        create_change(AdminEvent::RevokeCertificates(
            leafsign_protocol::operator::RevokedCertificates {
                authority: "0a".into(),
                series: 2,
                serial_numbers: ["0b".into()].into(),
            },
        )),
        Decision::SetStoreCommands(Box::new(crate::reservations::StoreCommandState {
            answered_count: 1,
            unretired_urls: vec!["s3://lost".into()],
        })),
        Decision::SetCoveredPosition(Some(fixture.get_mark().position)),
        Decision::RecordEpoch(Box::default()),
        Decision::CoverSeals(Box::default()),
        Decision::RecordSkippedRanges(vec![Default::default()]),
        Decision::SetSectors(vec![(KEY, SectorState::Placed(SECTORS))]),
        Decision::SetSectors(vec![(KEY, SectorState::Accepted(SECTORS))]),
        Decision::ArchiveTrees { key_index: KEY, tree_count: 1 },
        Decision::Checkpoint,
        Decision::CheckDigest(StateDigest { mark: fixture.get_mark(), digest: [6; 32] }),
        Decision::CloseSession { session_id: SessionId(1) },
    ]);
    let hashes =
        [0, 1].map(|index| (index, CertificateHash::from_certificate(&[index as u8]))).into();
    let trees = HashedTrees { key_index: KEY, tree_indexes: 0..2, hashes };
    let ranges = vec![1..3, 2..4];
    fixture.apply_valid([
        Decision::SupplyCertificateHashes(trees),
        Decision::AcceptLostRecords { ranges, description: "accept".into() },
        Decision::SetReplicaChanges {
            state: Box::new(ReplicaChangeState {
                addresses: [(Slot(3), "host:7100".into())].into(),
                leaving_slot: Some(Slot(1)),
            }),
            description: "remove".into(),
        },
    ]);
    let checksum = fixture.state.compute_counter_checksum();
    fixture.apply_valid([Decision::CheckCounters(checksum)]);
    // The first outcome is removed at once.
    fixture.apply_valid([0, fixture.wall_time_ms].map(|started_at_ms| {
        let identity = CallIdentity { started_at_ms, nonce: "nonce".into() };
        let key = OperationKey { operation_id: identity.derive_operation_id(&()), credential_id };
        Decision::RecordOutcome { key, result: Err(Refusal::NotFound("key".into())) }
    }));
    let result = Err(Refusal::OperationExpired);
    let answer = Answer::Admin { operation_id: 1, result, is_protective: false };
    fixture.apply_valid([Decision::Answer { origin: ORIGIN, answer }]);
    fixture.start_epoch(fixture.create_epoch_start(EpochCause::Automatic, vec![70]));
    fixture.apply_valid([create_tree_skip(2)]);
    let [released, faulty] = [20, 21].map(|tree_index| {
        fixture.build_tree(tree_index);
        SliceId { key_index: KEY, tree_index, slice_index: 0 }
    });
    let [upload, _] = create_slice(faulty.tree_index, 0);
    fixture.apply_valid([
        Decision::ReleaseLeafHashes(vec![released]),
        upload,
        Decision::ArchiveLeafHashes(faulty),
    ]);
    fixture.assert_refused([Decision::ReleaseLeafHashes(vec![faulty])]);
    let seal = Seal::MissingMark(fixture.get_mark());
    fixture.apply_valid([Decision::Seal {
        seal,
        suspect_keys: vec![KEY],
        description: "seal".into(),
    }]);
    fixture.start_epoch(
        fixture.create_epoch_start(create_restore(true, Some(TokenHash([3; 32]))), vec![128]),
    );
    let restore = Restore {
        voided_leaves: vec![(KEY, 3..5)],
        sectors: vec![SectorState::Accepted(SECTORS)],
        ..Restore::default()
    };
    let start = fixture.create_epoch_start(EpochCause::Restored(restore), vec![896]);
    let epoch = leafsign_protocol::Epoch::from_generation(1, fixture.wall_time_ms);
    fixture.start_epoch(EpochStart { epoch, ..start });
    fixture.apply_valid(super::key_import::create_import("imported", "h10w8", 900));
    let target = WrappingKeyId { number: 2, fingerprint: [7; 32] };
    for first_key_index in [KeyIndex(0), KeyIndex(1)] {
        let wrapped_seeds = vec!["next".into()];
        let rewrapping = SeedRewrapping { target, first_key_index, wrapped_seeds };
        fixture.apply_valid([Decision::RewrapSeeds(rewrapping.into())]);
    }
    fixture.apply_valid([Decision::AbandonGeneration(2)]);
    let seed_ids = [(CeilingId([1; 7]), crate::reservations::SeedId([2; 8]))];
    fixture.apply_valid([Decision::SetAbsentSeedIds(seed_ids.into())]);
    let mut gaps = crate::reservations::CommitGaps::default();
    gaps.add_gaps([crate::reservations::CommitGap::from_restore(Default::default(), epoch)]);
    fixture.apply_valid([Decision::SetCommitGaps(gaps)]);
    let mut stores = crate::state::UnreadStores::default();
    stores.add_stores([&"file:///unread".into()], 1);
    stores.finish_store(1);
    let (lost_mark, suspect_keys) = (fixture.get_mark(), vec![KeyIndex(1)]);
    fixture.apply_valid([
        Decision::SetUnreadStores(stores.into()),
        Decision::SuspectKeys { lost_mark, suspect_keys, description: "suspect".into() },
        Decision::RecordUnseal { description: "unseal".into() },
    ]);
    fixture.apply_each_control_event();
    fixture.entries
}
