use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_protocol::{Ballot, LogPosition, Mark, ReplicaId, Slot, Term};

use super::*;
use crate::timing::{BATCH_INTERVAL, HEAD_READ_INTERVAL};

const QUIET_PERIOD: Duration = Duration::from_millis(320);
const ID: ReplicaId = ReplicaId { slot: Slot(0), nonce: 1 };
const NEW_ID: ReplicaId = ReplicaId { nonce: 2, ..ID };
const VOTE: Ballot = Ballot { term: Term { epoch: ORIGIN, number: 1 }, leader: ID };
const STORE_URL: &str = "store";

/// Returns the head after `index` acknowledgements.
fn create_head(index: u64) -> Head {
    let mark = Mark { position: LogPosition { term: VOTE.term, leader: ID, index }, hash: [0; 16] };
    Head {
        origin: ORIGIN,
        store_id: compute_store_id(STORE_URL),
        id: ID,
        vote: VOTE,
        mark: Some(mark),
        marked_at_ms: 0,
        counter: index,
    }
}

struct Fixture {
    writer: HeadWriter,
    objects: Objects,
    stores: MemoryStores,
    now: Duration,
}

impl Fixture {
    /// Returns a writer that has adopted `create_head(0)`.
    fn new() -> Self {
        let mut fixture = Self::with_stored(create_head(0));
        assert_eq!(
            fixture.run_request(None),
            Some(HeadEvent::Adopted(StoredHead::assume_stored(create_head(0))))
        );
        fixture
    }

    fn with_stored(head: Head) -> Self {
        let objects = Objects::new(create_key());
        let address = ObjectAddress { name: ObjectName::Head(0), url: STORE_URL.into() };
        let writer = HeadWriter::new(address, QUIET_PERIOD, &objects);
        let mut fixture =
            Self { writer, objects, stores: MemoryStores::default(), now: Duration::ZERO };
        fixture.set_stored(head);
        fixture
    }

    fn set_stored(&mut self, head: Head) {
        self.stores.0.insert(self.writer.get_address().clone(), head.encode(&create_key()));
    }

    fn get_stored(&self) -> Head {
        match self.stores.find_content(self.writer.get_address()) {
            Some(Content::Head(head)) => head,
            content => panic!("expected a head, got {content:?}"),
        }
    }

    /// Returns the request that the writer starts when Raft asks for the vote and the mark of `goal`.
    fn find_request(&mut self, goal: Option<Head>) -> Option<StoreRequest> {
        self.now += BATCH_INTERVAL;
        let update = goal.map(|Head { vote, mark, .. }| HeadUpdate { vote, mark });
        self.writer.advance_head(self.now, 0, &mut self.objects, update);
        let mut requests = self.objects.take_requests();
        assert!(requests.len() <= 1, "{requests:?}");
        requests.pop()
    }

    fn answer_request(&mut self, request: &StoreRequest) -> Option<HeadEvent> {
        self.objects.handle_response(self.now, self.stores.apply_request(request));
        self.writer.observe_head(self.now, &self.objects, Some(ORIGIN))
    }

    #[track_caller]
    fn run_request(&mut self, goal: Option<Head>) -> Option<HeadEvent> {
        let request = self.find_request(goal).expect("a request is due");
        self.answer_request(&request)
    }

    /// Starts a write of `goal`, which times out before the store has applied it.
    fn time_out_write(&mut self, goal: Head) -> StoreRequest {
        let request = self.find_request(Some(goal)).unwrap();
        fail_request(&mut self.objects, self.now, &request);
        assert_eq!(self.writer.observe_head(self.now, &self.objects, Some(ORIGIN)), None);
        request
    }

    fn create_new_head(&mut self) -> Option<HeadEvent> {
        self.writer.create_head(self.now, &mut self.objects, ORIGIN, NEW_ID);
        let request = self.objects.take_requests().pop()?;
        self.answer_request(&request)
    }
}

fn create_written(head: Head) -> Option<HeadEvent> {
    Some(HeadEvent::Written(StoredHead::assume_stored(head)))
}

#[test]
fn writes_one_update_at_a_time_and_reads_an_idle_head() {
    let mut fixture = Fixture::new();
    assert!(fixture.find_request(None).is_none());
    let request = fixture.find_request(Some(create_head(1))).unwrap();
    assert!(fixture.find_request(Some(create_head(2))).is_none());
    assert_eq!(fixture.answer_request(&request), create_written(create_head(1)));
    assert_eq!(fixture.run_request(Some(create_head(2))), create_written(create_head(2)));
    fixture.now += HEAD_READ_INTERVAL;
    assert!(matches!(fixture.find_request(None).unwrap().operation, StoreOperation::Read));
}

#[test]
fn takes_its_own_bytes_after_a_failed_write_for_success() {
    let mut fixture = Fixture::new();
    let request = fixture.time_out_write(create_head(1));
    fixture.stores.apply_request(&request);
    assert_eq!(fixture.run_request(Some(create_head(2))), create_written(create_head(1)));
}

#[test]
fn repeats_a_failed_write_byte_for_byte() {
    for is_applied_late in [false, true] {
        let mut fixture = Fixture::new();
        let request = fixture.time_out_write(create_head(1));
        assert_eq!(fixture.run_request(Some(create_head(2))), None);
        if is_applied_late {
            fixture.stores.apply_request(&request);
            assert_eq!(fixture.run_request(Some(create_head(2))), None);
        }
        assert_eq!(fixture.run_request(Some(create_head(2))), create_written(create_head(1)));
        assert_eq!(fixture.run_request(Some(create_head(2))), create_written(create_head(2)));
        // A duplicate of the first request cannot take the head back.
        fixture.stores.apply_request(&request);
        assert_eq!(fixture.get_stored(), create_head(2));
    }
}

#[test]
fn yields_to_another_writer_until_the_head_is_quiet() {
    // The other write has the same counter as this process's.
    let foreign = Head { counter: 1, ..create_head(5) };
    let mut fixture = Fixture::new();
    fixture.set_stored(foreign);
    assert_eq!(fixture.run_request(Some(create_head(1))), None);
    assert_eq!(fixture.run_request(Some(create_head(1))), Some(HeadEvent::Lost));
    assert!(fixture.find_request(Some(create_head(1))).is_none());
    assert_eq!(fixture.get_stored(), foreign);

    let later = create_head(6);
    fixture.set_stored(later);
    for expected in [None, Some(HeadEvent::Adopted(StoredHead::assume_stored(later)))] {
        fixture.now += QUIET_PERIOD;
        assert_eq!(fixture.run_request(None), expected);
    }
}

#[test]
fn catches_the_mutant_that_overwrites_a_foreign_head() {
    ACTIVE_MUTANT.set(Some(Mutant::OverwritesForeignHead));
    let result = std::panic::catch_unwind(yields_to_another_writer_until_the_head_is_quiet);
    ACTIVE_MUTANT.set(None);
    assert!(result.is_err());
}

#[test]
fn adopts_the_claim_of_a_cold_start_at_once() {
    let mut fixture = Fixture::new();
    let vote = Ballot { term: Term { epoch: create_epoch(2), number: 0 }, ..VOTE };
    let claimed = Head { vote, counter: 1, ..create_head(0) };
    fixture.set_stored(claimed);
    assert_eq!(fixture.run_request(Some(create_head(1))), None);
    let event = fixture.run_request(Some(create_head(1)));
    assert_eq!(event, Some(HeadEvent::Adopted(StoredHead::assume_stored(claimed))));

    // If that epoch never starts, its replacement keeps the mark and drops the claim.
    assert_eq!(fixture.writer.abandon_head(), Some(HeadEvent::Lost));
    assert!(matches!(fixture.create_new_head(), Some(HeadEvent::Adopted(_))));
    let Head { id, vote, mark, .. } = fixture.get_stored();
    assert_eq!((id, vote, mark), (NEW_ID, VOTE, create_head(0).mark));
}

#[test]
fn replaces_a_missing_or_rolled_back_head_only_under_a_new_id() {
    for stored in [None, Some(create_head(0))] {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.create_new_head(), None);
        fixture.run_request(Some(create_head(1)));
        fixture.stores.0.clear();
        stored.into_iter().for_each(|head| fixture.set_stored(head));
        assert_eq!(fixture.run_request(Some(create_head(2))), None);
        assert_eq!(fixture.run_request(Some(create_head(2))), Some(HeadEvent::Lost));
        fixture.now += HEAD_READ_INTERVAL;
        assert_eq!(fixture.run_request(Some(create_head(2))), None);
        assert_eq!(fixture.writer.get_state(), HeadState::Replaceable(stored));
        assert!(matches!(fixture.create_new_head(), Some(HeadEvent::Adopted(_))));
        assert_eq!(fixture.get_stored().id, NEW_ID);
    }
}

#[test]
fn never_writes_the_head_of_another_cluster() {
    let foreign = Head { origin: create_epoch(9), ..create_head(0) };
    let mut fixture = Fixture::with_stored(foreign);
    for _ in 0..3 {
        assert_eq!(fixture.run_request(Some(create_head(1))), None);
        assert_eq!(fixture.create_new_head(), None);
        fixture.now += HEAD_READ_INTERVAL;
    }
    assert_eq!((fixture.writer.get_state(), fixture.get_stored()), (HeadState::Unknown, foreign));
}
