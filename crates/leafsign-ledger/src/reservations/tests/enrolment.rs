use super::*;
use crate::timing::STATUS_INTERVAL;

const OWNER: Epoch = create_epoch(5);
const REVISION: MembershipRevision = MembershipRevision { epoch: OWNER, set_number: 4 };

/// The members are `a` and `b`, with the nonce 1.
struct Fixture {
    membership: StoreMembership,
    stores: MemoryStores,
    failing_url: &'static str,
}

fn get_address(url: &str) -> ObjectAddress {
    ObjectAddress { name: ObjectName::Record, url: url.into() }
}

impl Fixture {
    fn new() -> Self {
        let membership = StoreMembership::new(REVISION, &["a", "b"].map(String::from), 1);
        let mut fixture = Self { membership, stores: MemoryStores::default(), failing_url: "" };
        ["a", "b"].into_iter().for_each(|url| fixture.put_record(url, |_| {}));
        fixture
    }

    fn put_record(&mut self, url: &str, edit: impl FnOnce(&mut StoreRecord)) {
        let store_id = compute_store_id(url);
        let record = StoreRecord {
            origin: ORIGIN,
            owner: OWNER,
            store_id,
            nonce: 1,
            ..StoreRecord::default()
        };
        let mut record = record.with_membership(&self.membership);
        edit(&mut record);
        self.stores.put_content(get_address(url), &Content::Record(record.into()));
    }

    /// Runs one leader's enrolment, and returns the nonce of each of `urls`.
    fn enrol_stores(
        &mut self,
        urls: &[&str],
        entropy: u64,
        is_refill: bool,
    ) -> Result<Vec<u64>, String> {
        let enrolment = Enrolment {
            urls: &Vec::from_iter(urls.iter().map(ToString::to_string)),
            configured_urls: &[],
            membership: &self.membership,
            template: &StoreRecord { origin: ORIGIN, owner: OWNER, ..StoreRecord::default() },
            keeps_failing_members: is_refill,
            min_sequence: 0,
        };
        let mut objects = Objects::new(create_key());
        for now in (0..5).map(|step| step * STATUS_INTERVAL) {
            if let Some(members) =
                enrolment.enrol_stores(now, &mut objects, entropy).map_err(|it| it.cause)?
            {
                return Ok(members.iter().map(|member| member.nonce).collect());
            }
            for request in objects.take_requests() {
                match *request.address.url == *self.failing_url {
                    true => fail_request(&mut objects, now, &request),
                    false => objects.handle_response(now, self.stores.apply_request(&request)),
                }
            }
        }
        panic!("the enrolment of {urls:?} does not end");
    }
}

#[test]
fn gives_only_new_and_emptied_stores_a_nonce_that_another_leader_keeps() {
    let mut fixture = Fixture::new();
    fixture.stores.0.remove(&get_address("b"));
    assert_eq!(fixture.enrol_stores(&["a", "b", "c"], 7, false), Ok(vec![1, 7, 7]));
    assert_eq!(fixture.enrol_stores(&["a", "b", "c"], 8, false), Ok(vec![1, 7, 7]));
    // Neither is a member, and a later revision enrols them again.
    fixture.membership.revision.set_number += 1;
    assert_eq!(fixture.enrol_stores(&["a", "b", "c"], 9, false), Ok(vec![1, 9, 9]));
}

#[test]
fn writes_nothing_if_a_store_belongs_to_another_history_or_url() {
    type Edit = fn(&mut StoreRecord);
    let edits: [(Edit, &str); 4] = [
        (|record| record.origin = create_epoch(2), "record of cluster"),
        (|record| record.owner = create_epoch(6), "another history"),
        (|record| record.store_id = compute_store_id("a"), "another URL"),
        (
            |record| {
                let revision = MembershipRevision { set_number: 5, ..REVISION };
                *record = record.clone().with_membership(&StoreMembership::new(
                    revision,
                    &["d".into()],
                    1,
                ));
            },
            "another history",
        ),
    ];
    for (edit, expected) in edits {
        let mut fixture = Fixture::new();
        fixture.put_record("d", edit);
        let cause = fixture.enrol_stores(&["c", "d"], 7, false).unwrap_err();
        assert!(cause.contains(expected), "{cause}");
        assert!(fixture.stores.find_content(&get_address("c")).is_none(), "{cause}");
    }
}

#[test]
fn only_a_refill_keeps_a_member_that_does_not_answer() {
    let mut fixture = Fixture { failing_url: "a", ..Fixture::new() };
    fixture.stores.0.remove(&get_address("b"));
    assert_eq!(fixture.enrol_stores(&["a", "b"], 7, false), Err("timeout".into()));
    assert_eq!(fixture.enrol_stores(&["a", "b"], 7, true), Ok(vec![1, 7]));
}
