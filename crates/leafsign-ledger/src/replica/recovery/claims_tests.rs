//! What a cold start reports for a slot with two heads: one with a mark in the previous store, and one
//! that an interrupted claim has created in the configured store.

use std::time::Duration;

use leafsign_protocol::{Ballot, LogPosition, Mark, ReplicaId, Slot, SlotSet, Term};

use super::claims::{Claim, ClaimProgress, ClaimedStores};
use crate::reservations::tests::{MemoryStores, ORIGIN, create_epoch, create_key};
use crate::reservations::{
    Content, Head, ObjectAddress, ObjectName, Objects, StoreLayout, StoreMembership, StoreRecord,
    compute_store_id,
};

const ID: ReplicaId = ReplicaId { slot: Slot(0), nonce: 1 };
const OLD_VOTE: Ballot = Ballot { term: Term { epoch: ORIGIN, number: 1 }, leader: ID };
const CLAIM_VOTE: Ballot = Ballot { term: Term { epoch: create_epoch(2), number: 0 }, leader: ID };
const MARK: Mark =
    Mark { position: LogPosition { term: OLD_VOTE.term, leader: ID, index: 9 }, hash: [1; 16] };

struct Fixture {
    stores: ClaimedStores,
    objects: Objects,
    memory: MemoryStores,
    claim: Claim,
}

impl Fixture {
    fn new() -> Self {
        let urls = ["configured".to_owned()];
        let membership = StoreMembership::from_set_number(0, &urls);
        let record = StoreRecord {
            origin: ORIGIN,
            owner: ORIGIN,
            store_id: compute_store_id(&urls[0]),
            head_urls: vec!["previous".into()],
            ..StoreRecord::default()
        };
        let record = record.with_membership(&membership);
        let mut memory = MemoryStores::default();
        let address = ObjectAddress { name: ObjectName::Record, url: "configured".into() };
        memory.put_content(address, &Content::Record(record.clone().into()));
        for (url, id, vote, mark) in [
            ("previous", ID, OLD_VOTE, Some(MARK)),
            ("configured", ReplicaId { nonce: 2, ..ID }, CLAIM_VOTE, None),
        ] {
            let store_id = compute_store_id(url);
            let head = Head { origin: ORIGIN, store_id, id, vote, mark, ..Head::default() };
            let address = ObjectAddress { name: ObjectName::Head(0), url: url.into() };
            memory.put_content(address, &Content::Head(head));
        }
        let claim = Claim {
            vote: CLAIM_VOTE,
            record,
            membership,
            inherited_record: None,
            creates_records: false,
            needs_all_stores: false,
            entropy: 0,
        };
        let stores = ClaimedStores::new(&StoreLayout::new(&urls, &[], SlotSet::from_count(1)));
        let mut fixture = Self { stores, objects: Objects::new(create_key()), memory, claim };
        fixture.run_until_idle(|it| {
            it.stores.read_objects(Duration::ZERO, &mut it.objects, 0, Duration::MAX)
        });
        fixture
    }

    /// Repeats `advance`, and answers its requests, until it starts none. Returns its last result.
    fn run_until_idle<T>(&mut self, mut advance: impl FnMut(&mut Self) -> T) -> T {
        loop {
            let (result, requests) = (advance(self), self.objects.take_requests());
            if requests.is_empty() {
                return result;
            }
            for request in requests {
                self.objects.handle_response(Duration::ZERO, self.memory.apply_request(&request));
            }
        }
    }

    /// Returns the vote and the mark of each head in the report.
    fn list_heads(&self, claim: Option<&Claim>) -> Vec<(Ballot, Option<Mark>)> {
        let report = self.stores.create_report(&self.objects, Some(ORIGIN), 0, claim);
        report.list_heads().map(|head| (head.vote, head.mark)).collect()
    }
}

#[test]
fn plans_with_the_highest_vote_and_the_highest_mark_of_both_heads() {
    assert_eq!(Fixture::new().list_heads(None), [(CLAIM_VOTE, Some(MARK))]);
}

#[test]
fn counts_a_slot_as_claimed_only_once_the_head_with_its_mark_is_fenced() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.list_heads(Some(&fixture.claim)), []);

    let progress = fixture
        .run_until_idle(|it| it.stores.claim_heads(Duration::ZERO, &mut it.objects, &it.claim, 7));
    assert_eq!(progress, ClaimProgress::Done);
    assert_eq!(fixture.list_heads(Some(&fixture.claim)), [(CLAIM_VOTE, Some(MARK))]);
}
