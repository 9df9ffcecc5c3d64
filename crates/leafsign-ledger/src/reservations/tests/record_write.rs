use super::*;
use crate::timing::STATUS_INTERVAL;

const OWNER: Epoch = create_epoch(5);
const KEY_ID: CeilingId = CeilingId([1; 7]);
const ALL: [usize; 3] = [0, 1, 2];

const REVISION: MembershipRevision = MembershipRevision { epoch: OWNER, set_number: 1 };

struct Fixture {
    set: RecordSet,
    objects: Objects,
    stores: MemoryStores,
    now: Duration,
}

fn create_record(ceiling: u64) -> StoreRecord {
    let keys = RecordedKeys::from_iter([RecordedKey {
        name: "key".into(),
        ..RecordedKey::from_ceiling(KEY_ID, ceiling)
    }]);
    let record = StoreRecord { origin: ORIGIN, owner: OWNER, keys, ..StoreRecord::default() };
    record.with_membership(&create_membership("abc", REVISION))
}

/// Each letter is a store, with the nonce 0.
fn create_membership(stores: &str, revision: MembershipRevision) -> StoreMembership {
    StoreMembership::new(revision, &Vec::from_iter(stores.chars().map(String::from)), 0)
}

fn create_old_record(ceiling: u64) -> StoreRecord {
    StoreRecord {
        format: RecordFormat::from_cluster_version(4),
        membership: None,
        ..create_record(ceiling)
    }
}

impl Fixture {
    fn new(records: [Option<StoreRecord>; 3]) -> Self {
        let set = RecordSet::new(create_membership("abc", REVISION), &[]);
        let (objects, stores) = (Objects::new(create_key()), MemoryStores::default());
        let mut fixture = Self { set, objects, stores, now: Duration::ZERO };
        for (index, record) in records.into_iter().enumerate() {
            record.into_iter().for_each(|record| fixture.set_stored(index, record));
        }
        fixture
    }

    fn with_ceiling(ceiling: u64) -> Self {
        Self::new(ALL.map(|_| Some(create_record(ceiling))))
    }

    /// Gives `record` the ID of the store, unless it has another.
    fn set_stored(&mut self, index: usize, mut record: StoreRecord) {
        let (store_id, address) = self.set.list_stores().nth(index).unwrap();
        if record.store_id == 0 {
            record.store_id = store_id;
        }
        self.stores.0.insert(address.clone(), record.encode(&create_key()));
    }

    fn find_stored(&self, index: usize) -> Option<StoreRecord> {
        match self.stores.find_content(self.set.list_stores().nth(index)?.1)? {
            Content::Record(record) => Some(StoreRecord::clone(&record)),
            content => panic!("expected a record, got {content:?}"),
        }
    }

    fn list_ceilings(&self) -> [Option<u64>; 3] {
        ALL.map(|index| self.find_stored(index)?.find_ceiling(KEY_ID))
    }

    fn start_write(&self, value: StoreRecord) -> RecordWrite {
        RecordWrite::new(self.set.clone(), value, 0)
    }

    /// Advances `write` until it can do no more, while only the stores `indexes` answer.
    fn run_write(&mut self, write: &mut RecordWrite, indexes: &[usize]) {
        for _ in 0..10 {
            self.now += STATUS_INTERVAL;
            write.advance_write(self.now, &mut self.objects);
            for request in self.objects.take_requests() {
                let index =
                    self.set.list_stores().position(|(_, address)| *address == request.address);
                match indexes.contains(&index.unwrap()) {
                    true => {
                        self.objects.handle_response(self.now, self.stores.apply_request(&request))
                    }
                    false => fail_request(&mut self.objects, self.now, &request),
                }
            }
        }
    }

    fn write_record(&mut self, value: StoreRecord) -> RecordWrite {
        let mut write = self.start_write(value);
        self.run_write(&mut write, &ALL);
        write
    }
}

#[test]
fn is_accepted_by_a_majority_and_goes_on_for_the_last_store() {
    let mut fixture = Fixture::with_ceiling(10);
    let mut write = fixture.start_write(create_record(20));
    for (index, expected) in [(false, false), (true, false), (true, true)].into_iter().enumerate() {
        fixture.run_write(&mut write, &[index]);
        assert_eq!((write.is_accepted(), write.is_complete()), expected, "store {index}");
    }
    assert_eq!(fixture.list_ceilings(), [Some(20); 3]);
}

#[test]
fn merges_with_a_write_that_it_has_not_seen() {
    let mut fixture = Fixture::with_ceiling(10);
    fixture.write_record(create_record(10));
    let mut other = StoreRecord { lost_epoch: Some(ORIGIN), ..create_record(30) };
    other.merge_keys([RecordedKey {
        id: CeilingId([2; 7]),
        ceiling: 7,
        name: "other".into(),
        seed_id: None,
        sectors: None,
        controls: None,
    }]);
    fixture.set_stored(0, other.clone());
    assert!(fixture.write_record(create_record(20)).is_complete());
    assert_eq!(fixture.list_ceilings(), [Some(30), Some(20), Some(20)]);
    let stored = fixture.find_stored(0).unwrap();
    assert_eq!((stored.keys, stored.lost_epoch), (other.keys, other.lost_epoch));
}

#[test]
fn neither_writes_nor_counts_a_record_that_is_not_its_own() {
    let (record, old_record) = (create_record(99), create_old_record(99));
    let later = create_membership("abc", MembershipRevision { set_number: 2, ..REVISION });
    let earlier = create_membership("abc", MembershipRevision { set_number: 0, ..REVISION });
    for (description, stored) in [
        ("claimed", StoreRecord { owner: create_epoch(6), ..record.clone() }),
        ("of another cluster", StoreRecord { origin: create_epoch(2), ..record.clone() }),
        ("a copy", StoreRecord { store_id: 1, ..record.clone() }),
        (
            "of another enrolment",
            StoreRecord { nonce: 1, ..record.clone() }.with_membership(&earlier),
        ),
        ("of a later revision", record.with_membership(&later)),
        ("retired", StoreRecord { successor_urls: Some(vec!["d".into()]), ..old_record.clone() }),
        ("of a later set_number", StoreRecord { set_number: 2, ..old_record.clone() }),
        ("of another set", StoreRecord { store_ids: [1].into(), ..old_record }),
    ] {
        let mut fixture = Fixture::with_ceiling(10);
        // The writer has read the records before they change.
        fixture.write_record(create_record(10));
        (1..3).for_each(|index| fixture.set_stored(index, stored.clone()));
        let expected = fixture.find_stored(1);
        assert!(!fixture.write_record(create_record(20)).is_accepted(), "{description}");
        assert_eq!(fixture.find_stored(1), expected, "{description}");
    }
}

#[test]
fn takes_over_the_records_of_an_earlier_epoch() {
    let earlier =
        StoreRecord { owner: ORIGIN, pending_restore: Some(ORIGIN), ..create_old_record(10) };
    let retired = StoreRecord { successor_urls: Some(vec!["d".into()]), ..earlier.clone() };
    let mut fixture = Fixture::new([Some(earlier.clone()), Some(earlier), Some(retired)]);
    assert!(fixture.write_record(create_record(10)).is_complete());
    for index in ALL {
        let StoreRecord { owner, pending_restore, successor_urls, .. } =
            fixture.find_stored(index).unwrap();
        assert_eq!((owner, pending_restore, successor_urls), (OWNER, None, None));
    }
}

#[test]
fn creates_no_record() {
    let mut fixture = Fixture::new([Some(create_record(10)), None, None]);
    assert!(!fixture.write_record(create_record(20)).is_accepted());
    assert_eq!(fixture.list_ceilings(), [Some(20), None, None]);
}

#[test]
fn fills_the_stubs_of_an_earlier_release() {
    let stub = StoreRecord { set_number: 0, store_ids: [].into(), ..create_old_record(5) };
    let mut fixture = Fixture::new(ALL.map(|_| Some(stub.clone())));
    assert!(fixture.write_record(create_old_record(10)).is_complete());
    assert_eq!(fixture.list_ceilings(), [Some(10); 3]);
}

#[test]
fn keeps_the_ceilings_of_a_member_that_has_missed_the_upgrade_and_a_change() {
    let lagging = StoreRecord { set_number: 0, ..create_old_record(30) };
    let mut fixture =
        Fixture::new([Some(create_record(10)), Some(create_record(10)), Some(lagging)]);
    assert!(fixture.write_record(create_record(20)).is_complete());
    assert_eq!(fixture.list_ceilings(), [Some(20), Some(20), Some(30)]);
}

/// Store `c` was emptied, and is enrolled again.
#[test]
fn joint_write_needs_a_majority_of_each_set_and_fills_the_enrolled_store() {
    let enrolled = StoreRecord { nonce: 9, keys: RecordedKeys::default(), ..create_record(0) };
    let mut fixture =
        Fixture::new([Some(create_record(30)), Some(create_record(10)), Some(enrolled)]);
    let mut joint = create_membership("abc", MembershipRevision { set_number: 2, ..REVISION });
    joint.previous_stores.clone_from(&joint.stores);
    joint.stores[2].nonce = 9;
    fixture.set = RecordSet::new(joint, &[]);
    let mut write = fixture.start_write(create_record(20));
    fixture.run_write(&mut write, &[0, 2]);
    assert!(!write.is_accepted());
    assert_eq!(fixture.list_ceilings(), [Some(30), Some(10), Some(30)]);
    fixture.run_write(&mut write, &[1]);
    assert!(write.is_accepted());
}

#[test]
fn counts_no_observation_from_before_its_leader() {
    let mut fixture = Fixture::new([(); 3].map(|()| Some(create_record(10))));
    fixture.write_record(create_record(10));
    let (set, sequence) = (fixture.set.clone(), fixture.objects.get_next_sequence());
    let mut write = RecordWrite::new(set, create_record(10), sequence);
    fixture.run_write(&mut write, &[0]);
    assert!(!write.is_accepted());
    fixture.run_write(&mut write, &ALL);
    assert!(write.is_accepted());
}

#[test]
fn never_lowers_a_format_and_keeps_the_fields_of_format_2() {
    let known_urls = vec!["s3://former".into()];
    let fields = Format2Fields { known_urls, ..Default::default() };
    let formats = [RecordFormat::V1, RecordFormat::V2(fields.into()), RecordFormat::V3];
    let membership = create_membership("abc", MembershipRevision { set_number: 0, ..REVISION });
    let create_value = |format, ceiling| {
        StoreRecord { format, ..create_record(ceiling) }.with_membership(&membership)
    };
    let mut fixture = Fixture::new(formats.clone().map(|format| Some(create_value(format, 10))));
    fixture.set = RecordSet::new(membership.clone(), &[]);
    let list_formats =
        |fixture: &Fixture| ALL.map(|index| fixture.find_stored(index).unwrap().format);
    let (format_2, [_, with_fields, format_3]) = (RecordFormat::from_cluster_version(4), formats);
    assert!(fixture.write_record(create_value(format_2.clone(), 20)).is_complete());
    assert_eq!(list_formats(&fixture), [format_2, with_fields, format_3.clone()]);
    assert!(fixture.write_record(create_value(format_3, 20)).is_complete());
    assert_eq!(list_formats(&fixture), [const { RecordFormat::V3 }; 3]);
    assert_eq!(fixture.list_ceilings(), [Some(20); 3]);
}

#[test]
fn allows_a_long_record_in_a_bucket_the_time_of_a_lossy_link() {
    for (url, key_count, expected_s) in
        [("s3://bucket/a", 100, 0), ("s3://bucket/a", 50_000, 4), ("postgres://host/a", 50_000, 0)]
    {
        let membership = StoreMembership::new(REVISION, &[url.to_owned()], 0);
        let create_key = |index: u32| {
            RecordedKey::from_ceiling(CeilingId::from_public_key(&index.to_le_bytes()), 1)
        };
        let record =
            StoreRecord { keys: (0..key_count).map(create_key).collect(), ..create_record(0) };
        let record = record.with_membership(&membership);
        let mut fixture =
            Fixture { set: RecordSet::new(membership, &[]), ..Fixture::new([None, None, None]) };
        fixture.set_stored(0, record.clone());
        let mut write = fixture.start_write(record);
        fixture.run_write(&mut write, &[0]);
        assert_eq!(write.estimate_write_duration(&fixture.objects).as_secs(), expected_s, "{url}");
    }
}
