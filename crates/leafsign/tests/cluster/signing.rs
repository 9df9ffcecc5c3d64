//! The main job, and signing while nodes fail.

use leafsign_protocol::ErrorCode;
use leafsign_protocol::admin::KeyState;
use leafsign_testkit::cluster::wait_until;
use sha2::{Digest, Sha256};

use crate::signing_fixture::{Fixture, collect_distinct_leaves, create_builder, verify_outside};

/// Each signer holds a large part of a 1,024-leaf key, and loses it after 2 s of silence.
/// The key has no recovery leaves, so `leased` counts only the signers' leases.
fn start_with_large_leases() -> Fixture {
    let builder = create_builder()
        .ledger_toml("timing.session_timeout_ms = 2000")
        .signer_toml("min_lease_len = 200");
    Fixture::start_with(builder, "h10w4 --recovery-leaves 0")
}

#[test]
fn default_key_signs_file_and_digest_for_outside_verifier() {
    let fixture = Fixture::start("h5w4");
    let status = fixture.run_json("key create default");
    assert_eq!(
        (&status["params"], &status["capacity"]),
        (&"h15w8/h15w8".into(), &(1 << 30).into())
    );
    fixture.run_shell("cp \"$(command -v bash)\" image; leafsign sign --key default image");
    fixture.run_shell("leafsign key public default --output default.pub");
    let (public_key, image) = (fixture.read_file("default.pub"), fixture.read_file("image"));
    verify_outside(&public_key, &image, &fixture.read_file("image.sig"));

    let reply = fixture.post_message(1, "default", "build-1", &Sha256::digest(&image));
    assert_eq!((reply.status, reply.body.len()), (200, 3284));
    verify_outside(&public_key, &Sha256::digest(&image), &reply.body);
}

#[test]
fn retry_on_another_signer_is_identical_and_other_message_conflicts() {
    let fixture = Fixture::start("h5w4/h5w4");
    let first = fixture.post_message(0, "key", "build-1", b"image");
    verify_outside(&fixture.get_public_key("key"), b"image", &first.body);
    fixture.cluster.get_signer(0).kill();
    assert_eq!(fixture.post_message(1, "key", "build-1", b"image").body, first.body);
    assert_eq!(
        fixture.post_message(1, "key", "build-1", b"other").get_error(),
        (422, "request_id_conflict".into())
    );
    assert_eq!(fixture.get_status().spent, 1);
}

#[test]
fn curl_gets_refusals_that_precede_end_of_upload() {
    let fixture = Fixture::start("h5w4");
    for len in [32, 100_000, 30_000_000] {
        for (key, status) in [("-invalid", 400), ("absent", 404)] {
            assert_eq!(fixture.post_message(0, key, "id", &vec![0; len]).get_error().0, status);
        }
    }
}

#[test]
fn signs_after_leader_is_killed() {
    let fixture = Fixture::start("h5w4/h5w4");
    let mut signatures = fixture.sign_batch_on(0, "before", 50);
    fixture.cluster.get_ledger(fixture.cluster.wait_for_leader()).kill();
    signatures.extend(
        (0..2).flat_map(|index| fixture.sign_batch_on(index, &format!("after{index}"), 50)),
    );
    let retries = fixture.sign_batch_on(1, "before", 50);
    assert!(
        retries
            .iter()
            .zip(&signatures)
            .all(|(retry, first)| retry.replayed && retry.bytes == first.bytes)
    );
    assert_eq!(collect_distinct_leaves(&fixture.get_public_key("key"), &signatures).len(), 150);
    let status = fixture.get_status();
    assert_eq!((status.spent, status.skipped), (150, 0));
}

#[test]
fn signers_with_leases_refuse_without_majority() {
    let fixture = start_with_large_leases();
    for index in 0..2 {
        fixture.sign_on(index, &format!("before-{index}")).unwrap();
    }
    assert!(fixture.get_status().leased > 0);
    // The leader survives, so only the missing majority stops it.
    let leader = fixture.cluster.wait_for_leader();
    (0..3)
        .filter(|&index| index != leader)
        .for_each(|index| fixture.cluster.get_ledger(index).kill());
    for (signer_index, request_id) in [(0, "new"), (1, "new"), (0, "before-0")] {
        let reply = fixture.post_message(signer_index, "key", request_id, request_id.as_bytes());
        assert_eq!(reply.get_error().0, 503);
        assert!(reply.retry_after.parse::<u32>().is_ok(), "{reply:?}");
    }
}

#[test]
fn resumed_signer_reuses_no_leaf_of_its_expired_lease() {
    let fixture = start_with_large_leases();
    let client = fixture.cluster.create_client_for(0);
    let mut signatures =
        vec![fixture.runtime.block_on(client.sign("key", None, b"first".to_vec())).unwrap()];
    assert!(fixture.get_status().leased >= 100);
    fixture.cluster.get_signer(0).pause();
    // These wait in the frozen signer's socket, and are the first thing that it sees on resuming.
    let spawn_request = |index: u8| {
        let client = client.with_timeout(std::time::Duration::from_secs(120));
        fixture.runtime.spawn(async move { client.sign("key", None, vec![index]).await })
    };
    let waiting: Vec<_> = (0..20).map(spawn_request).collect();
    wait_until("the frozen signer's lease returns", || {
        (fixture.get_status().leased == 0).then_some(())
    });
    signatures.extend(fixture.sign_batch_on(1, "other", 300));
    let public_key = fixture.get_public_key("key");
    let leaves = collect_distinct_leaves(&public_key, &signatures);
    assert!(
        (0..100).all(|leaf| leaves.contains(&leaf)),
        "the expired lease was not given to the other signer"
    );

    fixture.cluster.get_signer(0).resume();
    signatures
        .extend(waiting.into_iter().map(|task| fixture.runtime.block_on(task).unwrap().unwrap()));
    signatures.extend(fixture.sign_batch_on(0, "resumed", 300));
    assert_eq!(collect_distinct_leaves(&public_key, &signatures).len(), 621);
    let status = fixture.get_status();
    assert_eq!((status.spent, status.skipped), (621, 0));
}

#[test]
fn killed_signers_lease_returns_without_skipped_leaf() {
    let fixture = start_with_large_leases();
    let mut signatures = fixture.sign_batch_on(0, "first", 24);
    assert!(fixture.get_status().leased >= 100);
    fixture.cluster.get_signer(0).kill();
    let status = wait_until("the lease returns", || {
        Some(fixture.get_status()).filter(|status| status.leased == 0)
    });
    assert_eq!((status.spent, status.skipped, status.remaining), (24, 0, 1000));
    signatures.extend(fixture.sign_batch_on(1, "rest", 1000));
    assert_eq!(
        collect_distinct_leaves(&fixture.get_public_key("key"), &signatures),
        (0..1024).collect()
    );
}

#[test]
fn one_level_key_gives_exactly_its_capacity() {
    check_exhaustion("h5w8", 32);
}

#[test]
fn two_level_key_gives_exactly_its_capacity() {
    check_exhaustion("h5w8/h5w8 --recovery-leaves 0", 1024);
}

#[test]
fn two_level_key_gives_exactly_its_first_sector() {
    check_exhaustion("h5w8/h5w8", 896);
}

/// Both signers race for more leaves than the key has.
fn check_exhaustion(params: &str, capacity: u64) {
    let fixture = Fixture::start(params);
    let sign_until_refused = |signer_index: usize, stream_index: usize| {
        let client = fixture.cluster.create_client_for(signer_index);
        async move {
            let mut signed = Vec::new();
            loop {
                let id = format!("{stream_index}-{}", signed.len());
                match client.sign("key", Some(&id), id.as_bytes()).await {
                    Ok(signature) => signed.push((id, signature)),
                    Err(error) if error.get_code() == Some(ErrorCode::KeyExhausted) => {
                        return signed;
                    }
                    Err(error) => panic!("{error}"),
                }
            }
        }
    };
    let streams =
        futures_util::future::join_all((0..8).map(|index| sign_until_refused(index % 2, index)));
    let (ids, signatures): (Vec<_>, Vec<_>) =
        fixture.runtime.block_on(streams).into_iter().flatten().unzip();
    let public_key = fixture.get_public_key("key");
    assert_eq!(collect_distinct_leaves(&public_key, &signatures), (0..capacity).collect());

    let last_index =
        signatures.iter().position(|signature| signature.leaf_index == capacity - 1).unwrap();
    let (last_id, last_signature) = (&ids[last_index], &signatures[last_index].bytes);
    verify_outside(&public_key, last_id.as_bytes(), last_signature);
    fixture.restart_all_nodes();
    for signer_index in 0..2 {
        assert_eq!(&fixture.sign_on(signer_index, last_id).unwrap().bytes, last_signature);
        assert_eq!(
            fixture.post_message(signer_index, "key", "extra", b"").get_error(),
            (410, "key_exhausted".into())
        );
    }
    let status = fixture.get_status();
    assert_eq!((status.state, status.spent), (KeyState::Exhausted, capacity));
}
