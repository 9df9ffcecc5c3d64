//! Bindings that share their claims and annotations.

use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::audit::AuditRecord;
use leafsign_protocol::{Attributes, MessageDigest, TokenHash, decode};

use super::fixture::*;
use crate::state::contexts::CONTEXT_WINDOW_LEN;
use crate::state::*;
use crate::storage::{ArchiveRecord, parse_records_at};

const LOGIN_TOKEN: TokenHash = TokenHash([4; 32]);

fn create_claims() -> Attributes {
    [("sub", "s".repeat(315))].into_iter().collect()
}

fn create_token(fixture: &mut Fixture, claims: Option<Attributes>) {
    fixture.apply_valid([create_change(AdminEvent::CreateToken {
        token_hash: LOGIN_TOKEN,
        team_id: ADMIN_TEAM_ID,
        expires_at_ms: None,
        role: TokenRole::Signer,
        login: claims.map(|claims| TokenLogin { rule_name: "rule".into(), claims }),
    })]);
}

fn create_fixture(cluster_version: u32) -> Fixture {
    let mut fixture = Fixture::with_lease(100);
    fixture.apply_valid([Decision::RaiseVersion { cluster_version }]);
    create_token(&mut fixture, Some(create_claims()));
    fixture
}

/// Returns what the CLI sends from CI.
fn create_request(leaf: u64, commit: char) -> SignItem {
    let message_digest = MessageDigest::from_message(&leaf.to_le_bytes());
    let (commit, file) = (commit.to_string().repeat(40), format!("out/image-{leaf}.bin"));
    SignItem {
        credential_id: LOGIN_TOKEN.to_credential_id(),
        request_id: message_digest.to_default_request_id().into(),
        message_digest,
        annotations: [("commit", commit), ("file", file)].into_iter().collect(),
        ..create_item("", Verdict::Bind(leaf))
    }
}

/// Verifies the audit chain, and returns the offsets of the contexts, and each binding's offset and audit record.
fn scan_archive(fixture: &Fixture) -> (Vec<u64>, Vec<(u64, AuditRecord)>) {
    let Fixture { state, archive, .. } = fixture;
    let bytes = archive.create_reader().read_raw(0, archive.len(), usize::MAX).unwrap();
    let (mut scan, mut bindings) = (AuditScan::default(), Vec::new());
    let mut contexts = std::collections::BTreeMap::new();
    for (range, record) in parse_records_at(&bytes, 0).map(Result::unwrap) {
        let offset = range.start as u64;
        state.extend_audit_chain(&mut scan, offset, record.clone());
        match &record {
            ArchiveRecord::Blob { kind, bytes } if *kind == BlobKind::Context as u8 => {
                contexts.insert(offset, decode(bytes).unwrap());
            }
            ArchiveRecord::Binding(binding) => {
                let context_offset = Context::find_offset(binding).unwrap_or(offset);
                assert_eq!(context_offset / CONTEXT_WINDOW_LEN, offset / CONTEXT_WINDOW_LEN);
                bindings.push((offset, state.convert_to_audit_record(record, &contexts).unwrap()));
            }
            _ => {}
        }
    }
    state.verify_audit_chain(&scan).unwrap();
    (contexts.into_keys().collect(), bindings)
}

#[test]
fn compact_records_have_the_audit_chain_of_expanded_ones() {
    let [(old_len, old), (new_len, new)] = [4, 5].map(|cluster_version| {
        let mut fixture = create_fixture(cluster_version);
        let start = fixture.archive.len();
        let mut items = Vec::from_iter((0..100).map(|leaf| create_request(leaf, 'a')));
        items[7].annotations = Attributes::default();
        items[8].annotations = [("other", "é")].into_iter().collect();
        items[9].request_id = "chosen".into();
        items[10] = create_item("plain", Verdict::Bind(10));
        assert!(fixture.sign(items.clone()).into_iter().eq((0..100).map(Ok)));
        for (leaf, item) in (0..).zip(&items) {
            let lookup = fixture.state.look_up(item, &Records::Archive(&mut fixture.archive));
            assert_eq!(lookup.unwrap(), Lookup::Bound { leaf });
        }
        (fixture.archive.len() - start, fixture)
    });
    assert_eq!(old.state.audit_head.wait_for_head(), new.state.audit_head.wait_for_head());
    let [(old_contexts, old_bindings), (new_contexts, new_bindings)] =
        [&old, &new].map(scan_archive);
    assert!(old_bindings.iter().map(|it| &it.1).eq(new_bindings.iter().map(|it| &it.1)));
    // The requests without a commit count as another job.
    assert_eq!((old_contexts.len(), new_contexts.len()), (0, 2));
    assert!(old_len > 100 * 500 && new_len < 100 * 85, "{old_len} and {new_len} bytes");
}

#[test]
fn interleaved_jobs_of_one_token_keep_their_contexts_for_an_hour_across_checkpoints() {
    let mut fixture = create_fixture(5);
    for leaf in 0..10 {
        fixture.sign(vec![create_request(leaf, ['a', 'b'][leaf as usize % 2])]);
        fixture.state = LedgerState::decode(&fixture.state.encode(), CLUSTER_VERSION).unwrap();
    }
    assert_eq!(scan_archive(&fixture).0.len(), 2);
    fixture.advance_time(3_600_000);
    fixture.sign(vec![create_request(10, 'a')]);
    assert_eq!(scan_archive(&fixture).0.len(), 3, "a context has outlasted its hour");
}

#[test]
fn binding_refers_to_no_context_of_an_earlier_segment() {
    // The second job's context starts before the boundary, and ends after it.
    let mut fixture = create_fixture(5);
    fixture.sign(vec![create_request(0, 'a')]);
    while let len @ 200.. = CONTEXT_WINDOW_LEN - fixture.archive.len() {
        let padding = vec![0; (len - 150).min(1 << 20) as usize];
        fixture.archive.append_blob(BlobKind::Leaves as u8, &padding).unwrap();
    }
    fixture.sign(vec![create_request(1, 'b'), create_request(2, 'a'), create_request(3, 'b')]);
    let (offsets, _) = scan_archive(&fixture);
    let windows = Vec::from_iter(offsets.iter().map(|offset| offset / CONTEXT_WINDOW_LEN));
    assert_eq!(windows, [0, 0, 1, 1]);
}

#[test]
fn batch_refers_to_no_context_that_it_used_before_a_segment_ended() {
    let mut fixture = create_fixture(5);
    while let len @ 4000.. = CONTEXT_WINDOW_LEN - fixture.archive.len() {
        let padding = vec![0; (len - 3000).min(1 << 20) as usize];
        fixture.archive.append_blob(BlobKind::Leaves as u8, &padding).unwrap();
    }
    fixture
        .sign((0..100).map(|leaf| create_request(leaf, ['a', 'b'][leaf as usize % 2])).collect());
    let (offsets, _) = scan_archive(&fixture);
    let windows = Vec::from_iter(offsets.iter().map(|offset| offset / CONTEXT_WINDOW_LEN));
    assert_eq!(windows, [0, 0, 1, 1]);
}

#[test]
fn new_token_gets_no_claims_of_a_removed_one_with_its_id() {
    let mut fixture = create_fixture(5);
    fixture.sign(vec![create_request(0, 'a')]);
    fixture.apply_valid([Decision::RemoveTokens { token_hashes: vec![LOGIN_TOKEN] }]);
    create_token(&mut fixture, None);
    fixture.sign(vec![create_request(1, 'a')]);
    let claims = scan_archive(&fixture).1.into_iter().map(|(_, record)| match record {
        AuditRecord::Binding { claims, .. } => claims,
        record => panic!("expected a binding, got {record:?}"),
    });
    assert_eq!(Vec::from_iter(claims), [create_claims(), Attributes::default()]);
}
