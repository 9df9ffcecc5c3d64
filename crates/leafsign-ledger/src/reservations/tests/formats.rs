use leafsign_protocol::{Ballot, LogPosition, Mark, ReplicaId, Sectors, Slot, Term};

use super::*;
use crate::KeyEncryptionKey;
use crate::reservations::envelope::encode_object;
use crate::reservations::envelope::{FormatError, TAG_BYTES, append_tag};

/// The record that `leafsign dev` of release 0.2.0 wrote for two keys, and its key-encryption key.
const RELEASED_RECORD: &[u8] = include_bytes!("../../../tests/data/record-format-1");
const RELEASED_KEY: &str = include_str!("../../../tests/data/record-format-1-key-encryption.key");

const MAX_EPOCH: Epoch = Epoch { number: u64::MAX, nonce: u32::MAX };
const MAX_TERM: Term = Term { epoch: MAX_EPOCH, number: u64::MAX };
const MAX_ID: ReplicaId = ReplicaId { slot: Slot(4), nonce: u64::MAX };
const MAX_BALLOT: Ballot = Ballot { term: MAX_TERM, leader: MAX_ID };
const MAX_MARK: Mark = Mark {
    position: LogPosition { term: MAX_TERM, leader: MAX_ID, index: u64::MAX },
    hash: [9; 16],
};
const HEAD: Head = Head {
    origin: ORIGIN,
    store_id: u64::MAX,
    id: MAX_ID,
    vote: MAX_BALLOT,
    mark: Some(MAX_MARK),
    marked_at_ms: 5,
    counter: 6,
};

/// Returns a record whose header is as long as one can be.
fn create_record() -> StoreRecord {
    let create_member =
        |store_id| StoreMember { url: "s3://bucket/prefix".into(), store_id, nonce: 8 };
    let membership = StoreMembership {
        revision: MembershipRevision { epoch: MAX_EPOCH, set_number: 3 },
        stores: (u64::MAX - 6..=u64::MAX).map(create_member).collect(),
        previous_stores: vec![create_member(1)],
    };
    StoreRecord {
        origin: MAX_EPOCH,
        store_id: u64::MAX,
        owner: MAX_EPOCH,
        mark: Some(RecordedMark { mark: MAX_MARK, elapsed_us: u64::MAX, wall_time_ms: u64::MAX }),
        term: Some(RecordedTerm { ballot: MAX_BALLOT, previous: MAX_MARK }),
        pending_restore: Some(MAX_EPOCH),
        lost_epoch: Some(MAX_EPOCH),
        format: RecordFormat::V3,
        keys: RecordedKeys::from_iter([RecordedKey {
            id: CeilingId([1; 7]),
            ceiling: 7,
            name: "firmware".into(),
            seed_id: Some(SeedId([2; 8])),
            sectors: Some(create_sectors(MAX_EPOCH, 896)),
            controls: Some(Box::new(RecordedControls { is_retired: true, ..Default::default() })),
        }]),
        nonce: u64::MAX,
        resumed_epoch: Some(ORIGIN),
        head_urls: vec!["s3://bucket/earlier".into()],
        replicas_epoch: MAX_EPOCH,
        lost_mark: Some(MAX_MARK),
        ..StoreRecord::default()
    }
    .with_membership(&membership)
}

fn create_sectors(epoch: Epoch, recovery_start: u64) -> RecordedSectors {
    RecordedSectors { epoch, sectors: Sectors { first_generation: 0, recovery_start } }
}

fn create_redirect() -> HeadRedirect {
    let (url, slot) = ("s3://bucket/prefix".into(), MAX_ID.slot);
    HeadRedirect { origin: ORIGIN, store_id: 1, slot, url, nonce: 2, head: Some(HEAD) }
}

fn is_foreign(name: ObjectName, bytes: &[u8]) -> bool {
    matches!(Content::decode(name, bytes, &create_key()), Content::Foreign(_))
}

#[test]
fn decodes_what_it_encodes() {
    let key = create_key();
    assert_eq!(Head::decode(&HEAD.encode(&key), &key), Ok(HEAD));
    assert_eq!(HeadRedirect::decode(&create_redirect().encode(&key), &key), Ok(create_redirect()));
    assert_eq!(StoreRecord::decode(&create_record().encode(&key), &key), Ok(create_record()));
}

#[test]
fn reads_the_formats_of_release_0_3_and_writes_later_ones() {
    let (key, redirect) = (create_key(), create_redirect());
    let objects = [HEAD.encode(&key), redirect.encode(&key)];
    assert_eq!(objects.map(|bytes| bytes[b"leafsign".len()]), [129, 193]);
    assert_eq!(Head::decode(&encode_object(128, &HEAD, &key), &key), Ok(HEAD));
    assert_eq!(HeadRedirect::decode(&encode_object(192, &redirect, &key), &key), Ok(redirect));
}

#[test]
fn refuses_every_bit_flip_truncation_and_extension() {
    let (key, format_1) =
        (create_key(), StoreRecord { format: RecordFormat::V1, ..create_record() });
    for (name, bytes) in [
        (ObjectName::Head(4), HEAD.encode(&key)),
        (ObjectName::Head(4), create_redirect().encode(&key)),
        (ObjectName::Record, create_record().encode(&key)),
        (ObjectName::Record, format_1.encode(&key)),
    ] {
        assert!(!is_foreign(name, &bytes) && is_foreign(name, &[&bytes[..], &[0]].concat()));
        for bit_index in 0..8 * bytes.len() {
            let mut damaged = bytes.to_vec();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(is_foreign(name, &damaged), "{name}, bit_index {bit_index}");
        }
        // One prefix of a record, its header, ends with a valid tag.
        for byte_count in 0..bytes.len() {
            assert!(is_foreign(name, &bytes[..byte_count]), "{name}, byte_count {byte_count}");
        }
    }
}

#[test]
fn refuses_another_key_another_name_and_a_later_format() {
    let (key, other_key) = (create_key(), hmac::Key::new(hmac::HMAC_SHA256, b"other"));
    assert!(is_foreign(ObjectName::Head(4), &HEAD.encode(&other_key)));
    assert!(is_foreign(ObjectName::Record, &create_record().encode(&other_key)));
    assert!(is_foreign(ObjectName::Head(3), &HEAD.encode(&key)));
    assert!(is_foreign(ObjectName::Head(3), &create_redirect().encode(&key)));
    assert!(is_foreign(ObjectName::Record, &HEAD.encode(&key)));
    assert!(is_foreign(ObjectName::Head(4), &create_record().encode(&key)));

    let raise_version = |bytes: Bytes| {
        let mut bytes = bytes[..bytes.len() - TAG_BYTES].to_vec();
        bytes[b"leafsign".len()] += 1;
        append_tag(&mut bytes, &key);
        bytes
    };
    let record = StoreRecord { abandoned_generation: 1, ..create_record() };
    let [head, record] = [HEAD.encode(&key), record.encode(&key)].map(raise_version);
    assert_eq!(Head::decode(&head, &key), Err(FormatError::UnsupportedVersion(130)));
    assert_eq!(StoreRecord::decode(&record, &key), Err(FormatError::UnsupportedVersion(5)));
}

#[test]
fn only_a_record_with_an_abandoned_generation_has_a_format_that_release_0_5_refuses() {
    for (abandoned_generation, expected_format) in [(0, 3), (1, 4)] {
        let (key, record) = (create_key(), StoreRecord { abandoned_generation, ..create_record() });
        let bytes = record.encode(&key);
        assert_eq!(bytes[b"leafsign".len()], expected_format);
        assert_eq!(StoreRecord::decode(&bytes, &key), Ok(record));
    }
}

/// Release 0.5.0 reads format 3, and drops the gaps when it writes the record.
#[test]
#[should_panic(expected = "known issue: release 0.5.0 can erase the gaps of cluster version 6")]
fn known_issue_keeps_release_0_5_from_erasing_the_gaps() {
    let mut record =
        StoreRecord { format: RecordFormat::from_cluster_version(6), ..create_record() };
    let gap = crate::reservations::CommitGap::from_restore(Default::default(), record.owner);
    record.gaps.confirmed.add_gaps([gap]);
    let format_number = record.encode(&create_key())[b"leafsign".len()];
    assert!(
        format_number > 3,
        "known issue: release 0.5.0 can erase the gaps of cluster version 6"
    );
}

#[test]
fn reads_and_rewrites_a_record_of_release_0_2_0_byte_for_byte() {
    let key = KeyEncryptionKey::new(&hex::FromHex::from_hex(RELEASED_KEY.trim()).unwrap());
    let record = StoreRecord::decode(RELEASED_RECORD, key.get_record_key()).unwrap();
    assert!(record.format == RecordFormat::V1 && record.mark.is_some() && record.term.is_some());
    assert_eq!(record.store_ids, [record.store_id].into());
    // `key list` showed 2 and 1 spent leaves, and 16,446 and 4 reserved ones.
    assert_eq!(Vec::from_iter(record.keys.iter().map(|key| key.ceiling)), [16_448, 5]);
    assert_eq!(record.encode(key.get_record_key()), RELEASED_RECORD);
}

#[test]
fn merges_keys_by_their_highest_ceiling_and_keeps_names() {
    let create_key = |id, ceiling, name: &str| RecordedKey {
        name: name.into(),
        seed_id: (!name.is_empty()).then_some(SeedId([id; 8])),
        ..RecordedKey::from_ceiling(CeilingId([id; 7]), ceiling)
    };
    let mut record = StoreRecord::default();
    assert!(record.merge_keys([create_key(3, 5, "c"), create_key(1, 9, "")]));
    assert!(!record.merge_keys([create_key(3, 4, ""), create_key(1, 9, "")]));
    assert!(record.merge_keys([create_key(1, 0, "a")]));
    assert!(record.merge_keys([create_key(3, 6, "")]));
    assert!(record.merge_keys([create_key(2, 0, "b")]));
    assert_eq!(
        record.keys,
        RecordedKeys::from_iter([
            create_key(1, 9, "a"),
            create_key(2, 0, "b"),
            create_key(3, 6, "c")
        ])
    );
}

#[test]
fn keeps_the_sectors_of_the_highest_epoch() {
    let create_key = |number, recovery_start| RecordedKey {
        sectors: Some(create_sectors(Epoch { number, nonce: 0 }, recovery_start)),
        ..RecordedKey::from_ceiling(CeilingId([1; 7]), 0)
    };
    let mut record = StoreRecord::default();
    assert!(record.merge_keys([create_key(2, 900)]));
    assert!(!record.merge_keys([create_key(1, 1000), create_key(1, 800)]));
    assert!(!record.merge_keys([RecordedKey::from_ceiling(CeilingId([1; 7]), 0)]));
    assert_eq!(record.keys, RecordedKeys::from_iter([create_key(2, 900)]));
    assert!(record.merge_keys([create_key(3, 850)]));
    assert_eq!(record.keys, RecordedKeys::from_iter([create_key(3, 850)]));
}

#[test]
fn never_lowers_the_controls_of_a_key() {
    let create_key = |max_required_approvals, index, is_retired| RecordedKey {
        controls: Some(Box::new(RecordedControls {
            max_required_approvals,
            quorum_revision: Some((ORIGIN, index)),
            retirement_revision: None,
            is_retired,
        })),
        ..RecordedKey::from_ceiling(CeilingId([1; 7]), 0)
    };
    let mut record = StoreRecord::default();
    assert!(record.merge_keys([RecordedKey::from_ceiling(CeilingId([1; 7]), 0)]));
    assert!(record.merge_keys([create_key(2, 10, true)]));
    assert!(!record.merge_keys([create_key(1, 9, false)]));
    assert!(record.merge_keys([create_key(0, 11, false)]));
    assert_eq!(record.keys, RecordedKeys::from_iter([create_key(2, 11, true)]));
}

#[test]
fn format_2_holds_a_lost_mark_until_a_later_skip_by_time() {
    let (key, later_epoch) = (create_key(), Epoch { number: ORIGIN.number + 1, ..ORIGIN });
    let mut record =
        StoreRecord { format: RecordFormat::from_cluster_version(4), ..StoreRecord::default() };
    record.add_lost_mark(ORIGIN, MAX_MARK);
    let bytes = record.encode(&key);
    let decoded = StoreRecord::decode(&bytes, &key).unwrap();
    assert_eq!((bytes[b"leafsign".len()], decoded.find_lost_mark(None)), (2, Some(MAX_MARK)));
    assert_eq!(decoded.find_lost_mark(Some(ORIGIN)), Some(MAX_MARK));
    assert_eq!(decoded.find_lost_mark(Some(later_epoch)), None);
}
