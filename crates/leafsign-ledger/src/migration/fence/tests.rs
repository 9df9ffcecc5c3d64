use leafsign_protocol::{LogPosition, Mark, ReplicaId, Slot, Term};

use super::*;
use crate::reservations::tests::{MemoryStores, ORIGIN, create_epoch, create_key, fail_request};
use crate::reservations::{CeilingId, HeadRedirect, RecordedKey, StoreLayout};

const MARK: Mark = Mark {
    position: LogPosition { term: Term { epoch: ORIGIN, number: 1 }, leader: ID, index: 9 },
    hash: [1; 16],
};
const ID: ReplicaId = ReplicaId { slot: Slot(0), nonce: 1 };
const VOTE: Ballot = Ballot { term: Term { epoch: create_epoch(5), number: 0 }, leader: ID };

/// The store `used` is in use, and `named` is a former one whose record names `linked`.
struct Harness {
    stores: MemoryStores,
    former_urls: Vec<String>,
    destroyed_urls: Vec<String>,
    failing_url: &'static str,
}

fn create_address(name: ObjectName, url: &str) -> ObjectAddress {
    ObjectAddress { name, url: url.into() }
}

fn create_head(url: &str) -> Head {
    let (store_id, vote) = (compute_store_id(url), MARK.position.ballot());
    Head { origin: ORIGIN, store_id, id: ID, vote, mark: Some(MARK), ..Head::default() }
}

impl Harness {
    fn new() -> Self {
        let mut harness = Self {
            stores: MemoryStores::default(),
            former_urls: vec!["named".into()],
            destroyed_urls: Vec::new(),
            failing_url: "",
        };
        for (url, head_url) in [("used", "used"), ("named", "linked"), ("linked", "linked")] {
            let store_id = compute_store_id(url);
            let record = StoreRecord {
                origin: ORIGIN,
                store_id,
                store_ids: [store_id].into(),
                owner: ORIGIN,
                keys: [RecordedKey::from_ceiling(CeilingId::from_public_key(b"key"), 7)]
                    .into_iter()
                    .collect(),
                head_urls: vec![head_url.into()],
                format: RecordFormat::from_cluster_version(3),
                ..StoreRecord::default()
            };
            harness.put(ObjectName::Record, url, Content::Record(record.into()));
            harness.put(ObjectName::Head(0), url, Content::Head(create_head(url)));
        }
        harness
    }

    fn put(&mut self, name: ObjectName, url: &str, content: Content) {
        self.stores.put_content(create_address(name, url), &content);
    }

    /// Runs a new process, which crashes after `max_request_count` requests.
    fn run(&mut self, vote: Option<Ballot>, max_request_count: usize) -> Option<FenceReport> {
        let layout =
            StoreLayout::new(&["used".into()], &[], leafsign_protocol::SlotSet::from_count(1));
        let fence = StoreFence {
            origin: ORIGIN,
            placement: &StorePlacement { layout, ..StorePlacement::default() },
            former_urls: &self.former_urls,
            destroyed_urls: &self.destroyed_urls,
            min_sequence: 0,
        };
        let (mut objects, mut request_count, now) = (Objects::new(create_key()), 0, Duration::ZERO);
        loop {
            let report = match vote {
                Some(vote) => fence.fence_stores(now, &mut objects, vote),
                None => fence.read_stores(now, &mut objects),
            };
            let requests = objects.take_requests();
            if report.is_some() {
                return report;
            }
            assert!(!requests.is_empty(), "the fence waits for no request");
            for request in requests {
                request_count += 1;
                if request_count > max_request_count {
                    return None;
                } else if *request.address.url == *self.failing_url {
                    fail_request(&mut objects, now, &request);
                } else {
                    objects.handle_response(now, self.stores.apply_request(&request));
                }
            }
        }
    }

    fn fence_stores(&mut self) -> FenceReport {
        self.run(Some(VOTE), 100).expect("the fence ends")
    }

    fn is_head_fenced(&self, url: &str) -> bool {
        matches!(self.stores.find_content(&create_address(ObjectName::Head(0), url)),
            Some(Content::Head(head))
                if head.vote == VOTE && head.mark == Some(MARK))
    }

    fn is_record_fenced(&self, url: &str) -> bool {
        matches!(self.stores.find_content(&create_address(ObjectName::Record, url)),
            Some(Content::Record(record)) if record.store_ids.is_empty()
                && record.successor_urls == Some(vec!["used".into()])
                && record.keys[0].ceiling == 7)
    }
}

#[test]
fn reading_follows_the_records_and_writes_nothing() {
    let mut harness = Harness::new();
    let report = harness.run(None, 100).unwrap();
    assert_eq!((report.records.len(), report.heads.len(), report.errors.len()), (2, 3, 0));
    assert!(harness.stores == Harness::new().stores);
}

#[test]
fn fences_every_named_store_after_a_crash_at_any_request() {
    for request_count in 0.. {
        let mut harness = Harness::new();
        let earlier_vote = Ballot { term: Term { epoch: create_epoch(4), number: 0 }, ..VOTE };
        let is_finished = harness.run(Some(earlier_vote), request_count).is_some();
        let report = harness.fence_stores();
        assert_eq!((report.finished_ids.len(), report.errors.len()), (3, 0));
        assert!(["used", "named", "linked"].iter().all(|url| harness.is_head_fenced(url)));
        let is_fenced = ["used", "named", "linked"].map(|url| harness.is_record_fenced(url));
        assert_eq!(is_fenced, [false, true, true], "after {request_count} requests");
        if is_finished {
            break;
        }
    }
}

#[test]
fn unreachable_or_empty_store_is_an_error_until_it_is_declared_destroyed() {
    for (failing_url, url) in [("linked", "linked"), ("", "empty")] {
        let mut harness = Harness { failing_url, ..Harness::new() };
        harness.former_urls.push(url.into());
        assert_eq!(Vec::from_iter(harness.fence_stores().errors.keys()), [url]);
        assert!(harness.is_record_fenced("named"));
        harness.destroyed_urls.push(url.into());
        assert!(harness.fence_stores().errors.is_empty());
    }
}

#[test]
fn finishes_a_transfer_and_fences_its_head() {
    let mut harness = Harness::new();
    harness.former_urls.clear();
    let create_redirect = |url, other_url: &str, head| {
        let (store_id, url) = (compute_store_id(url), other_url.into());
        let redirect =
            HeadRedirect { origin: ORIGIN, store_id, slot: Slot(0), url, nonce: 3, head };
        Content::Redirect(redirect.into())
    };
    let release = create_redirect("used", "linked", Some(create_head("used")));
    harness.put(ObjectName::Head(0), "used", release);
    harness.put(ObjectName::Head(0), "linked", create_redirect("linked", "used", None));
    assert!(harness.fence_stores().errors.is_empty());
    assert!(harness.is_head_fenced("linked") && harness.is_record_fenced("linked"));
}

#[test]
fn leaves_the_objects_of_another_cluster_and_of_a_later_epoch() {
    let later_epoch = create_epoch(6);
    for (origin, owner) in [(create_epoch(2), ORIGIN), (ORIGIN, later_epoch)] {
        let mut harness = Harness::new();
        let store_id = compute_store_id("named");
        let format = RecordFormat::from_cluster_version(3);
        let record = StoreRecord { origin, owner, store_id, format, ..StoreRecord::default() };
        let vote = Ballot { term: Term { epoch: owner, number: 0 }, ..VOTE };
        harness.put(ObjectName::Record, "named", Content::Record(record.into()));
        let head = Head { origin, vote, ..create_head("named") };
        harness.put(ObjectName::Head(0), "named", Content::Head(head));
        assert!(harness.fence_stores().errors.contains_key("named"));
        assert!(!harness.is_record_fenced("named") && !harness.is_head_fenced("named"));
    }
}
