use fastrand::Rng;
use leafsign_protocol::{ReplicaId, Slot};

use super::*;

const ID: ReplicaId = ReplicaId { slot: Slot(0), nonce: 1 };
const SEARCH: HeadSearch<'static> =
    HeadSearch { origin: Some(ORIGIN), min_sequence: 0, configured_urls: &[] };
const STORE_COUNT: usize = 3;

fn create_address(index: usize) -> ObjectAddress {
    ObjectAddress { name: ObjectName::Head(0), url: format!("store-{index}").into() }
}

/// Returns stores of which the first holds a head.
fn create_stores() -> MemoryStores {
    let store_id = compute_store_id(&create_address(0).url);
    let head = Head { origin: ORIGIN, store_id, id: ID, ..Head::default() };
    MemoryStores([(create_address(0), head.encode(&create_key()))].into())
}

/// Returns where a new process finds the head from the store `start_index`.
fn locate_head(stores: &mut MemoryStores, start_index: usize) -> HeadLocation {
    let mut objects = Objects::new(create_key());
    loop {
        let location = SEARCH.locate_head(&objects, &create_address(start_index));
        if location.state != LocationState::Unread {
            return location;
        }
        location.advance_location(Duration::ZERO, &mut objects, Duration::MAX);
        for request in objects.take_requests() {
            objects.handle_response(Duration::ZERO, stores.apply_request(&request));
        }
    }
}

/// Lets two processes write the head and transfer it at random, with late and failed requests.
/// Returns how often the head has changed its store.
fn run_transfers(seed: u64) -> usize {
    let (mut rng, mut stores) = (Rng::with_seed(seed), create_stores());
    let mut processes = [(); 2].map(|()| (Objects::new(create_key()), 1));
    let (mut late_requests, mut latest_head, mut transfer_count) = (Vec::new(), None::<Head>, 0);
    for step in 0..400 {
        let (now, (objects, index)) = (Duration::from_secs(step), &mut processes[rng.usize(..2)]);
        if rng.u8(..20) == 0 {
            *index = rng.usize(..STORE_COUNT);
        }
        let (location, destination) =
            (SEARCH.locate_head(objects, &create_address(0)), create_address(*index));
        match location.state {
            LocationState::Stored(_) if location.address != destination && rng.bool() => {
                advance_transfer(now, objects, &location.address, &destination, rng.u64(..));
            }
            LocationState::Stored(head) if rng.bool() => {
                let head = Head { counter: head.counter + 1, ..head };
                objects.write_head(now, &location.address, head);
            }
            _ => location.advance_location(now, objects, Duration::MAX),
        }
        let address = create_address(rng.usize(..STORE_COUNT));
        objects.refresh_object(now, &address, 0, Duration::from_secs(10));
        for request in objects.take_requests() {
            if rng.u8(..8) == 0 {
                fail_request(objects, now, &request);
                late_requests.push(request);
            } else {
                objects.handle_response(now, stores.apply_request(&request));
            }
        }
        if !late_requests.is_empty() && rng.u8(..8) == 0 {
            stores.apply_request(&late_requests.swap_remove(rng.usize(..late_requests.len())));
        }
        if rng.u8(..50) == 0 {
            stores.0.remove(&create_address(rng.usize(1..STORE_COUNT)));
        }
        let contents = stores.0.keys().map(|address| stores.find_content(address));
        let heads = Vec::from_iter(contents.filter_map(|content| match content {
            Some(Content::Head(head)) => Some(head),
            _ => None,
        }));
        assert!(heads.len() <= 1, "seed {seed}: {heads:?}");
        if let Some((head, earlier)) = heads.first().and_then(|head| {
            Some((head, latest_head.replace(*head).filter(|earlier| earlier != head)?))
        }) {
            assert!(head.counter > earlier.counter, "seed {seed}: {head:?} follows {earlier:?}");
            transfer_count += usize::from(head.store_id != earlier.store_id);
        }
    }
    transfer_count
}

#[test]
fn keeps_one_head_that_never_goes_back_although_stores_are_emptied() {
    let transfer_count: usize = (0..300).map(run_transfers).sum();
    assert!(transfer_count > 300, "transfer_count {transfer_count}");
}

#[test]
fn finds_a_head_from_its_first_store_after_each_step_of_a_transfer() {
    let (mut stores, mut objects, now) =
        (create_stores(), Objects::new(create_key()), Duration::ZERO);
    let (source, destination) = (create_address(0), create_address(1));
    let mut run_requests = |objects: &mut Objects| {
        for request in objects.take_requests() {
            objects.handle_response(now, stores.apply_request(&request));
        }
        let location = locate_head(&mut stores, 0);
        assert_eq!(location.get_head().map(|head| head.id), Some(ID));
        location
    };
    objects.refresh_object(now, &source, 0, now);
    objects.refresh_object(now, &destination, 0, now);
    run_requests(&mut objects);
    assert!(!advance_transfer(now, &mut objects, &source, &destination, 7));
    assert_eq!(run_requests(&mut objects).address, source);
    assert!(advance_transfer(now, &mut objects, &source, &destination, 8));
    let location = run_requests(&mut objects);
    assert!(matches!(location.state, LocationState::Released { .. }), "{location:?}");
    // The intent is read again, and then replaced.
    SEARCH.locate_head(&objects, &source).advance_location(now, &mut objects, Duration::MAX);
    run_requests(&mut objects);
    SEARCH.locate_head(&objects, &source).advance_location(now, &mut objects, Duration::MAX);
    let location = run_requests(&mut objects);
    assert!(matches!(location.state, LocationState::Stored(_)) && location.address == destination);

    stores.0.remove(&destination);
    assert_eq!(locate_head(&mut stores, 0).state, LocationState::Vacant);
}

#[test]
fn accepts_no_old_release_after_a_snapshot_repeats_its_nonce() {
    let (mut stores, mut objects, now) =
        (create_stores(), Objects::new(create_key()), Duration::ZERO);
    let (source, destination) = (create_address(0), create_address(1));
    let run_requests = |stores: &mut MemoryStores, objects: &mut Objects| {
        for request in objects.take_requests() {
            objects.handle_response(now, stores.apply_request(&request));
        }
    };
    objects.refresh_object(now, &source, 0, now);
    objects.refresh_object(now, &destination, 0, now);
    run_requests(&mut stores, &mut objects);
    let mut snapshot = objects.clone();
    for _ in 0..2 {
        advance_transfer(now, &mut objects, &source, &destination, 7);
        run_requests(&mut stores, &mut objects);
    }
    for _ in 0..2 {
        SEARCH.locate_head(&objects, &source).advance_location(now, &mut objects, Duration::MAX);
        run_requests(&mut stores, &mut objects);
    }
    assert!(matches!(stores.find_content(&destination), Some(Content::Head(_))));

    // The snapshot reads the destination again, but not the source.
    snapshot.refresh_object(now, &destination, snapshot.get_next_sequence(), now);
    run_requests(&mut stores, &mut snapshot);
    advance_transfer(now, &mut snapshot, &source, &destination, 7);
    run_requests(&mut stores, &mut snapshot);
    assert_eq!(locate_head(&mut stores, 0).state, LocationState::Vacant);
}
