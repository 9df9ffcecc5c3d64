use super::*;
use crate::timing::STATUS_INTERVAL;

const OWNER: Epoch = create_epoch(5);
const KEY_ID: CeilingId = CeilingId([1; 7]);
const ALL: [usize; 3] = [0, 1, 2];

struct Fixture {
    set: RecordSet,
    objects: Objects,
    stores: MemoryStores,
    now: Duration,
}

fn create_record(ceiling: u64) -> Record {
    let keys =
        vec![RecordedKey { name: "key".into(), ..RecordedKey::from_ceiling(KEY_ID, ceiling) }];
    Record { origin: ORIGIN, owner: OWNER, set_number: 1, keys, ..Record::default() }
}

impl Fixture {
    fn new(records: [Option<Record>; 3]) -> Self {
        let set = RecordSet::new(&["a", "b", "c"].map(String::from));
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

    /// Gives `record` the IDs of the store and of the set, unless it has others.
    fn set_stored(&mut self, index: usize, mut record: Record) {
        let (store_id, address) = self.set.list_stores().nth(index).unwrap();
        if record.store_id == 0 {
            record.store_id = store_id;
        }
        if record.store_ids.is_empty() {
            record.store_ids.clone_from(self.set.get_store_ids());
        }
        self.stores.0.insert(address.clone(), record.encode(&create_key()));
    }

    fn find_stored(&self, index: usize) -> Option<Record> {
        match self.stores.find_content(self.set.list_stores().nth(index)?.1)? {
            Content::Record(record) => Some(Record::clone(&record)),
            content => panic!("expected a record, got {content:?}"),
        }
    }

    fn list_ceilings(&self) -> [Option<u64>; 3] {
        ALL.map(|index| self.find_stored(index)?.find_ceiling(KEY_ID))
    }

    fn start_write(&self, value: Record, creation_rule: CreationRule) -> RecordWrite {
        RecordWrite::new(self.set.clone(), value, creation_rule, 0)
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

    fn write_record(&mut self, value: Record, creation_rule: CreationRule) -> RecordWrite {
        let mut write = self.start_write(value, creation_rule);
        self.run_write(&mut write, &ALL);
        write
    }
}

#[test]
fn is_accepted_by_a_majority_and_goes_on_for_the_last_store() {
    let mut fixture = Fixture::with_ceiling(10);
    let mut write = fixture.start_write(create_record(20), CreationRule::Never);
    for (index, expected) in [(false, false), (true, false), (true, true)].into_iter().enumerate() {
        fixture.run_write(&mut write, &[index]);
        assert_eq!((write.is_accepted(), write.is_complete()), expected, "store {index}");
    }
    assert_eq!(fixture.list_ceilings(), [Some(20); 3]);
}

#[test]
fn merges_with_a_write_that_it_has_not_seen() {
    let mut fixture = Fixture::with_ceiling(10);
    fixture.write_record(create_record(10), CreationRule::Never);
    let mut other = Record { lost_epoch: Some(ORIGIN), ..create_record(30) };
    other.merge_keys([RecordedKey {
        id: CeilingId([2; 7]),
        ceiling: 7,
        name: "other".into(),
        seed_id: None,
        sectors: None,
        controls: None,
    }]);
    fixture.set_stored(0, other.clone());
    assert!(fixture.write_record(create_record(20), CreationRule::Never).is_complete());
    assert_eq!(fixture.list_ceilings(), [Some(30), Some(20), Some(20)]);
    let stored = fixture.find_stored(0).unwrap();
    assert_eq!((stored.keys, stored.lost_epoch), (other.keys, other.lost_epoch));
}

#[test]
fn neither_writes_nor_counts_a_record_that_is_not_its_own() {
    let (record, successor_urls) = (create_record(99), Some(vec!["d".to_owned()]));
    for (description, stored) in [
        ("claimed", Record { owner: create_epoch(6), ..record.clone() }),
        (
            "claimed in an earlier set",
            Record { owner: create_epoch(6), set_number: 0, ..record.clone() },
        ),
        ("of another cluster", Record { origin: create_epoch(2), ..record.clone() }),
        ("retired", Record { successor_urls, ..record.clone() }),
        ("of a later set_number", Record { set_number: 2, ..record.clone() }),
        ("of another set", Record { store_ids: [1].into(), ..record }),
    ] {
        let mut fixture = Fixture::with_ceiling(10);
        // The writer has read the records before they change.
        fixture.write_record(create_record(10), CreationRule::Never);
        (1..3).for_each(|index| fixture.set_stored(index, stored.clone()));
        let expected = fixture.find_stored(1);
        let write = fixture.write_record(create_record(20), CreationRule::AfterOtherStores(0));
        assert!(!write.is_accepted(), "{description}");
        assert_eq!(fixture.find_stored(1), expected, "{description}");
    }
}

#[test]
fn takes_over_the_records_of_an_earlier_epoch() {
    let earlier = Record { owner: ORIGIN, pending_restore: Some(ORIGIN), ..create_record(10) };
    let retired = Record { successor_urls: Some(vec!["d".into()]), ..earlier.clone() };
    let mut fixture = Fixture::new([Some(earlier.clone()), Some(earlier), Some(retired)]);
    assert!(fixture.write_record(create_record(10), CreationRule::Never).is_complete());
    for index in ALL {
        let Record { owner, pending_restore, successor_urls, .. } =
            fixture.find_stored(index).unwrap();
        assert_eq!((owner, pending_restore, successor_urls), (OWNER, None, None));
    }
}

#[test]
fn fills_an_empty_store_only_when_its_rule_allows() {
    let copied = Record { store_id: 1, ..create_record(99) };
    for stored in [None, Some(copied)] {
        let mut fixture = Fixture::new([Some(create_record(10)), stored.clone(), stored]);
        let expected = fixture.find_stored(1);
        let write = fixture.write_record(create_record(20), CreationRule::Never);
        assert!(!write.is_accepted());
        assert_eq!(fixture.find_stored(1), expected);
        assert!(
            fixture
                .write_record(create_record(20), CreationRule::AfterOtherStores(0))
                .is_complete()
        );
        assert_eq!(fixture.list_ceilings(), [Some(20); 3]);
    }
}

#[test]
fn fills_a_majority_of_placeholders_and_later_the_last_one() {
    let mut fixture = Fixture::new(ALL.map(|_| Some(Record { set_number: 0, ..create_record(5) })));
    let mut write = fixture.start_write(create_record(10), CreationRule::AfterOtherStores(0));
    fixture.run_write(&mut write, &[0, 1]);
    assert!(write.is_accepted());
    assert_eq!(fixture.list_ceilings(), [Some(10), Some(10), Some(5)]);
    assert!(fixture.write_record(create_record(20), CreationRule::Never).is_complete());
    assert_eq!(fixture.list_ceilings(), [Some(20); 3]);
}

#[test]
fn fill_creates_no_record_that_was_claimed_and_emptied_meanwhile() {
    let mut fixture = Fixture::new(ALL.map(|_| Some(Record { set_number: 0, ..create_record(5) })));
    let mut write = fixture.start_write(create_record(10), CreationRule::AfterOtherStores(0));
    fixture.run_write(&mut write, &[0, 1]);
    fixture.set_stored(1, Record { owner: create_epoch(6), ..create_record(10) });
    fixture.stores.0.retain(|address, _| &*address.url != "a");
    fixture.set.refresh_records(fixture.now, &mut fixture.objects, 0, Duration::ZERO);
    fixture.run_write(&mut write, &[0, 2]);
    assert_eq!(fixture.list_ceilings(), [None, Some(10), Some(10)]);
}

#[test]
fn counts_no_observation_from_before_its_leader() {
    let mut fixture = Fixture::new([(); 3].map(|()| Some(create_record(10))));
    fixture.write_record(create_record(10), CreationRule::Never);
    let (set, sequence) = (fixture.set.clone(), fixture.objects.get_next_sequence());
    let mut write = RecordWrite::new(set, create_record(10), CreationRule::Never, sequence);
    fixture.run_write(&mut write, &[0]);
    assert!(!write.is_accepted());
    fixture.run_write(&mut write, &ALL);
    assert!(write.is_accepted());
}

#[test]
fn refills_only_after_new_observations_of_all_other_stores() {
    for is_claimed in [false, true] {
        let mut fixture = Fixture::new([Some(create_record(10)), Some(create_record(10)), None]);
        fixture.write_record(create_record(10), CreationRule::Never);
        if is_claimed {
            fixture.set_stored(1, Record { owner: create_epoch(6), ..create_record(10) });
        }
        let rule = CreationRule::AfterOtherStores(fixture.objects.get_next_sequence());
        let mut write = fixture.start_write(create_record(10), rule);
        fixture.run_write(&mut write, &[0, 2]);
        assert_eq!(fixture.find_stored(2), None);
        fixture.run_write(&mut write, &ALL);
        assert_eq!(fixture.find_stored(2).is_some(), !is_claimed);

        // One command refills once.
        fixture.stores.0.retain(|address, _| &*address.url != "c");
        fixture.set.refresh_records(fixture.now, &mut fixture.objects, 0, Duration::ZERO);
        fixture.run_write(&mut write, &ALL);
        assert_eq!(fixture.find_stored(2), None);
    }
}

#[test]
fn never_lowers_a_format_and_keeps_the_fields_of_format_2() {
    let known_urls = vec!["s3://former".into()];
    let fields = Format2Fields { known_urls, ..Default::default() };
    let formats = [RecordFormat::V1, RecordFormat::V2(fields.into()), RecordFormat::V3];
    let create_value = |format, ceiling| Record { format, set_number: 0, ..create_record(ceiling) };
    let mut fixture = Fixture::new(formats.clone().map(|format| Some(create_value(format, 10))));
    let list_formats =
        |fixture: &Fixture| ALL.map(|index| fixture.find_stored(index).unwrap().format);
    let (format_2, [_, with_fields, format_3]) = (RecordFormat::from_cluster_version(4), formats);
    assert!(
        fixture.write_record(create_value(format_2.clone(), 20), CreationRule::Never).is_complete()
    );
    assert_eq!(list_formats(&fixture), [format_2, with_fields, format_3.clone()]);
    assert!(fixture.write_record(create_value(format_3, 20), CreationRule::Never).is_complete());
    assert_eq!(list_formats(&fixture), [const { RecordFormat::V3 }; 3]);
    assert_eq!(fixture.list_ceilings(), [Some(20); 3]);
}
