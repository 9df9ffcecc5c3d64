//! Signers that share a certificate, their start, and the marks that they keep.

use std::time::{Duration, Instant};

use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_protocol::signer::TaggedMark;
use leafsign_signer::core::SavedState;
use leafsign_testkit::cluster::{
    Cluster, ClusterBuilder, Node, copy_directory, get_previous_binary, wait_until,
};
use leafsign_transport::parse_revocations;

use crate::recovery_fixture::start_with_clock_offset;
use crate::signing_fixture::{Fixture, create_builder};

#[test]
fn status_lists_each_signer_that_shares_a_certificate() {
    let builder = create_builder().signer_count(1).signer_toml("min_lease_len = 8");
    let mut fixture = Fixture::start_with(builder, "h15w2");
    for (name, listen_ip) in [("signer-a", "127.0.0.1"), ("signer-b", "0.0.0.0")] {
        let cluster = &mut fixture.cluster;
        let copy = cluster.create_node(name);
        copy_directory(&cluster.directory().join("signer-0"), &cluster.directory().join(name));
        copy.edit_config([
            ("listen", format!("{listen_ip}:{}", copy.address.port()).into()),
            ("metrics_listen", copy.metrics_address.to_string().into()),
            ("data_dir", copy.data_dir.to_str().unwrap().into()),
        ]);
        copy.start();
        cluster.signers.push(copy);
    }
    let cluster = &fixture.cluster;
    cluster.wait_for_signers(&Vec::from_iter(&cluster.signers));
    let list_rows = || cluster.get_cluster_status()["signers"].as_array().unwrap().clone();
    // A lease that reaches the key's ceiling is refilled only by a later request.
    let mut request_ids = (0..).map(|number: u32| number.to_string());
    wait_until("each row has leaves of its own", || {
        (0..3).for_each(|index| _ = fixture.sign_on(index, &request_ids.next().unwrap()).unwrap());
        list_rows().iter().all(|row| row["leased"].as_u64() > Some(0)).then_some(())
    });
    let (rows, text) = (list_rows(), cluster.run_command(["cluster", "status"]));
    assert!(text.starts_with("ready") && rows.len() == 3, "{text}");
    for signer in &cluster.signers {
        let row = rows.iter().find(|row| row["address"] == signer.address.to_string()).unwrap();
        assert!(row["name"] == "signer-0" && row["has_session"] == true, "{row}");
        assert!(text.contains(&format!("at {}", signer.address)), "{text}");
    }

    cluster.get_signer(1).kill();
    wait_until("the stopped copy has no row", || (list_rows().len() == 2).then_some(()));
}

/// Starts the only signer on this build while ledger-0 is frozen, and asserts that it signs within 1 s.
fn assert_signer_starts_quickly(builder: ClusterBuilder<'_>) {
    let mut fixture = Fixture::start_with(builder.signer_count(1), "h5w4");
    fixture.cluster.get_ledger(0).pause();
    wait_until("the other replicas serve", || fixture.sign_on(0, "before").ok());
    fixture.cluster.get_signer(0).terminate();
    fixture.cluster.set_binary(env!("CARGO_BIN_EXE_leafsign").as_ref());
    let start_time = Instant::now();
    fixture.cluster.get_signer(0).start();
    fixture.cluster.wait_for_signers(&[fixture.cluster.get_signer(0)]);
    fixture.sign_on(0, "after").unwrap();
    let duration = start_time.elapsed();
    println!("the signer signed {duration:?} after its start");
    assert!(duration < Duration::from_secs(1), "the signer needed {duration:?}");
}

#[test]
fn signer_serves_within_a_second_with_a_replica_down() {
    assert_signer_starts_quickly(create_builder());
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn signer_serves_within_a_second_beside_replicas_of_the_previous_release() {
    assert_signer_starts_quickly(ClusterBuilder::new(get_previous_binary()));
}

/// The replicas' clocks agree within `max_clock_error_ms`, but that of ledger-1 is 14 s behind the
/// signer's. So the signer ignores ledger-1, and still needs its revocations for a majority.
#[test]
fn signer_starts_with_a_replica_down_and_the_clock_of_another_behind() {
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h10w4");
    let cluster = &fixture.cluster;
    cluster.get_ledger(1).kill();
    start_with_clock_offset(cluster.get_ledger(1), "-7s");
    cluster.wait_for_replicas();
    cluster.get_ledger(0).kill();
    wait_until("the running signer signs", || fixture.sign_on(0, "before").ok());
    cluster.get_signer(0).kill();
    start_with_clock_offset(cluster.get_signer(0), "+7s");
    wait_until("the restarted signer signs", || fixture.sign_on(0, "after").ok());
}

/// Asserts that no replica becomes ready while all answer 8 requests for their status, over at least 2 s.
/// The count of answers, unlike a time, gives a slow machine as many steps as a fast one.
pub fn assert_stays_sealed(cluster: &Cluster) {
    for _ in 0..8 {
        std::thread::sleep(Duration::from_millis(250));
        wait_until("every replica answers, and the ledger is sealed", || {
            let status = cluster.get_cluster_status();
            assert!(status["state"] == "sealed" || status["state"] == "unavailable", "{status}");
            let rows = status["replicas"].as_array()?;
            (status["state"] == "sealed" && rows.iter().all(|row| !row["status"].is_null()))
                .then_some(())
        });
    }
}

pub fn wait_for_version_5(cluster: &Cluster) {
    wait_until("every replica has the current cluster version", || {
        let mut statuses = cluster.get_statuses().into_iter();
        statuses
            .all(|status| status.is_some_and(|it| it.cluster_version == CLUSTER_VERSION))
            .then_some(())
    });
}

/// Restarts `signer` with a mark that has another hash than its real one, and with the real one's tag.
fn invent_mark(cluster: &Cluster, signer: &Node) {
    assert!(signer.terminate().success());
    let trust_pem = std::fs::read_to_string(cluster.get_ca_path()).unwrap();
    let authority = parse_revocations(&trust_pem).unwrap().authority;
    let path = signer.data_dir.join("signer.state");
    let mut state = SavedState::decode(&std::fs::read(&path).unwrap(), &authority).unwrap();
    let mark = state.mark.as_mut().unwrap();
    mark.hash[0] ^= 1;
    state.tagged_mark = state.tagged_mark.map(|real| TaggedMark { mark: *mark, ..real });
    std::fs::write(path, state.encode(&authority)).unwrap();
    signer.start();
}

#[test]
fn invented_mark_stops_only_its_signer() {
    let fixture = Fixture::start_with(create_builder().signer_count(2), "h10w4");
    wait_for_version_5(&fixture.cluster);
    let (cluster, signer) = (&fixture.cluster, fixture.cluster.get_signer(1));
    invent_mark(cluster, signer);
    wait_until("the status names the signer", || {
        let status = cluster.get_cluster_status();
        assert_ne!(status["state"], "sealed", "{status}");
        let warnings = status["warnings"].to_string();
        (warnings.contains("signer-1") && warnings.contains("unauthenticated mark")).then_some(())
    });
    wait_until("the status is degraded for that signer", || {
        let status = cluster.get_cluster_status();
        (status["state"] == "degraded"
            && status["advice"].as_str()?.contains("unauthenticated mark"))
        .then_some(())
    });
    let error = fixture.sign_on(1, "refused").unwrap_err().to_string();
    assert!(error.contains("lacks this signer's unauthenticated mark"), "{error}");
    fixture.sign_on(0, "other-signer").unwrap();
    assert!(!fixture.get_status().reuse_suspected);

    // The remedy of docs/operating/recovery.md.
    signer.kill();
    std::fs::remove_file(signer.data_dir.join("signer.state")).unwrap();
    signer.start();
    cluster.wait_for_signers(&[signer]);
    fixture.sign_on(1, "refused").unwrap();
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn signer_of_the_previous_release_reveals_a_rollback_of_the_replicas_and_the_store() {
    let builder = ClusterBuilder::new(get_previous_binary()).signer_count(1);
    let mut fixture = Fixture::start_with(builder, "h10w4");
    fixture.cluster.upgrade_replicas(env!("CARGO_BIN_EXE_leafsign").as_ref());
    let cluster = &fixture.cluster;
    wait_for_version_5(cluster);
    // The signer still runs the previous release, and decodes each reply with a key's status.
    fixture.run_shell("leafsign key update key --held-leaves 1; leafsign key list");
    for replica in &cluster.ledgers {
        replica.wait_for_checkpoint();
    }
    roll_back_replicas_and_store(&fixture, || {});
    // The signer has run throughout, but is no witness that nothing was lost.
    wait_until("the ledger waits for the operator, and the status names the signer", || {
        let status = cluster.get_cluster_status();
        assert!(status["state"] == "sealed" || status["state"] == "unavailable", "{status}");
        let has_warning = status["warnings"].to_string().contains("unauthenticated mark");
        (status["state"] == "sealed" && has_warning).then_some(())
    });
    assert_stays_sealed(cluster);
    fixture.assert_failure(
        "leafsign recover --nothing-lost",
        1,
        "the unauthenticated mark of signer-0",
    );

    // The mark may be invented, so the refusal ends with its signer.
    cluster.get_signer(0).kill();
    wait_until("the ledger accepts --nothing-lost", || {
        fixture.is_successful("leafsign recover --nothing-lost").then_some(())
    });
}

/// Returns the replicas and the store to their state before `change_lost_history` and one signature.
fn roll_back_replicas_and_store(fixture: &Fixture, change_lost_history: impl FnOnce()) {
    let cluster = &fixture.cluster;
    let (store, store_copy) =
        (cluster.get_store_directory(), cluster.directory().join("store-copy"));
    cluster.ledgers.iter().for_each(|replica| replica.pause());
    copy_directory(&store, &store_copy);
    for replica in &cluster.ledgers {
        copy_directory(&replica.data_dir, &replica.get_copy_path("old"));
    }
    cluster.ledgers.iter().for_each(|replica| replica.resume());
    change_lost_history();
    fixture.sign_on(0, "lost").unwrap();

    cluster.ledgers.iter().for_each(Node::kill);
    copy_directory(&store_copy, &store);
    cluster.ledgers.iter().for_each(|replica| replica.restore_data("old"));
    cluster.ledgers.iter().for_each(Node::start);
}

fn assert_rollback_detected(fixture: &Fixture) {
    const ROLLED_BACK: &str = "were rolled back";
    wait_until("the ledger is sealed for a rollback", || {
        let status = fixture.cluster.get_cluster_status();
        assert!(status["state"] == "sealed" || status["state"] == "unavailable", "{status}");
        status["advice"].as_str()?.contains(ROLLED_BACK).then_some(())
    });
    fixture.assert_failure("leafsign recover --nothing-lost", 1, ROLLED_BACK);
}

#[test]
fn restarted_signer_reveals_a_rollback_of_the_replicas_and_the_store() {
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h10w4");
    roll_back_replicas_and_store(&fixture, || {});
    assert_rollback_detected(&fixture);
    // Only the saved tag is left as evidence.
    assert!(fixture.cluster.get_signer(0).terminate().success());
    fixture.cluster.ledgers.iter().for_each(Node::kill);
    fixture.cluster.list_nodes().for_each(Node::start);
    assert_rollback_detected(&fixture);
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn signer_of_the_previous_release_reveals_a_rollback_to_before_the_upgrade() {
    let builder = ClusterBuilder::new(get_previous_binary()).signer_count(1);
    let mut fixture = Fixture::start_with(builder, "h10w4");
    // Only processes that start later run this build.
    fixture.cluster.set_binary(env!("CARGO_BIN_EXE_leafsign").as_ref());
    roll_back_replicas_and_store(&fixture, || {
        for replica in &fixture.cluster.ledgers {
            replica.restart();
            fixture.cluster.wait_until_ready();
        }
        wait_for_version_5(&fixture.cluster);
    });
    assert_rollback_detected(&fixture);
}

#[test]
fn invented_mark_refuses_nothing_lost_only_while_its_signer_runs() {
    let fixture = Fixture::start_with(create_builder().signer_count(2), "h10w4");
    let cluster = &fixture.cluster;
    invent_mark(cluster, cluster.get_signer(1));
    cluster.list_nodes().for_each(Node::kill);
    cluster.list_nodes().for_each(Node::start);
    wait_until("the ledger is sealed, and the status names the signer", || {
        let status = cluster.get_cluster_status();
        let has_warning = status["warnings"].to_string().contains("unauthenticated mark");
        (status["state"] == "sealed" && has_warning).then_some(())
    });
    fixture.assert_failure(
        "leafsign recover --nothing-lost",
        1,
        "the unauthenticated mark of signer-1",
    );
    cluster.get_signer(1).kill();
    wait_until("the ledger accepts --nothing-lost", || {
        fixture.is_successful("leafsign recover --nothing-lost").then_some(())
    });
    fixture.sign_on(0, "after").unwrap();
    assert!(!fixture.get_status().reuse_suspected);
}
