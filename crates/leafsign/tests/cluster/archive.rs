//! The archive in running replicas: its scrub and repair, its filters, and audit searches.

mod ageing;
mod backup_issues;
mod contexts;
mod leaf_hashes;
mod lost_records;
mod partial_copies;

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use futures_util::future::{join_all, try_join_all};
use leafsign_ledger::storage::{ArchiveRecord, parse_records_at};
use leafsign_protocol::admin::{TeamSpec, TeamUpdate};
use leafsign_protocol::audit::{AuditQuery, AuditRecord};
use leafsign_protocol::http::CreateKeyBody;
use leafsign_testkit::cluster::{Node, wait_until};

use crate::recovery_fixture::RecordedCluster;
use crate::signing_fixture::{Fixture, collect_distinct_leaves, create_builder};

const SEGMENT_HEADER_LEN: usize = 32;

fn get_segment_path(node: &Node) -> PathBuf {
    node.data_dir.join("archive-00000000")
}

fn find_binding_offset(node: &Node, request_id: &str) -> usize {
    wait_until("the replica has the binding", || {
        let bytes = std::fs::read(get_segment_path(node)).unwrap();
        bytes.windows(request_id.len()).position(|window| window == request_id.as_bytes())
    })
}

/// Flips a bit of the record that has `request_id`, in place.
fn flip_binding_bit(node: &Node, request_id: &str) {
    let offset = find_binding_offset(node, request_id);
    let file = std::fs::File::options().write(true).open(get_segment_path(node)).unwrap();
    file.write_all_at(&[request_id.as_bytes()[0] ^ 1], offset as u64).unwrap();
}

/// Waits until `node` has the first segment of `peer`, and asserts that it has kept its disk.
fn assert_repaired(node: &Node, peer: &Node) {
    wait_until("the segments are equal", || {
        let [own, expected] = [node, peer].map(|node| std::fs::read(get_segment_path(node)).ok());
        (own == expected && node.read_log().contains("repaired the archive")).then_some(())
    });
    assert!(!node.read_log().contains("it will be copied from another replica"));
}

/// Adds more than one chunk of leaf hashes, so that the earlier records get an index run.
fn fill_chunk(fixture: &Fixture) {
    for index in 0..8 {
        fixture.run_shell(&format!("leafsign key create filler-{index} --params h5w1/h15w1"));
    }
    for node in &fixture.cluster.ledgers {
        wait_until("the chunk is indexed", || find_index_path(node));
    }
}

fn find_index_path(node: &Node) -> Option<PathBuf> {
    Some(node.data_dir.join("archive-index-00000000-00000001")).filter(|path| path.exists())
}

fn read_gauge(fixture: &Fixture, node: &Node, name: &str) -> u64 {
    let metrics = fixture.run_shell(&format!("curl -sf http://{}/metrics", node.metrics_address));
    let prefix = format!("leafsign_ledger_{name} ");
    metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

#[test]
fn scrub_repairs_records_and_indexes_that_nobody_reads() {
    let mut recorded = RecordedCluster::start();
    fill_chunk(&recorded.fixture);
    let ledgers = &recorded.fixture.cluster.ledgers;
    flip_binding_bit(&ledgers[0], "round-0-7");
    std::fs::remove_file(get_segment_path(&ledgers[1])).unwrap();
    let index_path = find_index_path(&ledgers[2]).unwrap();
    let index_bytes = std::fs::read(&index_path).unwrap();
    let index_file = std::fs::File::options().write(true).open(&index_path).unwrap();
    index_file.write_all_at(&[!index_bytes[100]], 100).unwrap();

    assert_repaired(&ledgers[0], &ledgers[2]);
    assert_repaired(&ledgers[1], &ledgers[2]);
    wait_until("the index is rebuilt", || {
        (std::fs::read(&index_path).unwrap() == index_bytes).then_some(())
    });
    recorded.assert_nothing_lost();
}

#[test]
fn scrub_repairs_a_record_that_another_has_overwritten() {
    let mut recorded = RecordedCluster::start();
    let ledgers = &recorded.fixture.cluster.ledgers;
    let [hidden, misplaced] = ["round-0-7", "round-0-8"].map(|request_id| {
        find_binding_offset(&ledgers[0], request_id);
        let segment = std::fs::read(get_segment_path(&ledgers[0])).unwrap();
        let stream = &segment[SEGMENT_HEADER_LEN..];
        let mut records = parse_records_at(stream, 0).map(Result::unwrap);
        let (range, _) = records
            .find(
                |(_, record)| matches!(record, ArchiveRecord::Binding(it) if it.request_id == request_id),
            )
            .unwrap();
        ((SEGMENT_HEADER_LEN + range.start) as u64, stream[range].to_vec())
    });
    assert_eq!(hidden.1.len(), misplaced.1.len());
    let file = std::fs::File::options().write(true).open(get_segment_path(&ledgers[0])).unwrap();
    file.write_all_at(&misplaced.1, hidden.0).unwrap();
    assert_repaired(&ledgers[0], &ledgers[1]);
    recorded.assert_nothing_lost();
}

/// The scrub can find the damage first, so the test repeats until a lookup has.
#[test]
fn leader_waits_for_the_repair_of_a_retried_binding() {
    let mut recorded = RecordedCluster::start();
    let cluster = &recorded.fixture.cluster;
    let leader = cluster.wait_for_leader();
    let [first, second, intact] = [0, 1, 2].map(|step| cluster.get_ledger((leader + step) % 3));
    wait_until("the leader's lookup has failed", || {
        flip_binding_bit(first, "round-0-7");
        flip_binding_bit(second, "round-0-7");
        recorded.assert_retries_match(1);
        assert_repaired(first, intact);
        assert_repaired(second, intact);
        // A follower reads a retried binding only if it is the signer's home.
        first.read_log().contains("a request waits for the repair").then_some(())
    });
    recorded.assert_nothing_lost();
}

/// A follower reads a retried binding only as a signer's home, so the signers get no other replica.
#[test]
fn follower_waits_for_the_repair_of_a_retried_binding() {
    let recorded = RecordedCluster::start();
    let cluster = &recorded.fixture.cluster;
    let leader = cluster.wait_for_leader();
    let [follower, intact] = [1, 2].map(|step| cluster.get_ledger((leader + step) % 3));
    let silent_listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let get_address = |(node, listener): (&Node, &TcpListener)| match node.name == follower.name {
        true => node.address.to_string(),
        false => listener.local_addr().unwrap().to_string(),
    };
    let mut addresses =
        Vec::from_iter(cluster.ledgers.iter().zip(&silent_listeners).map(get_address));
    // A starting signer needs a second replica. Afterwards it reaches only the follower.
    let relay = tokio::runtime::Runtime::new().unwrap();
    addresses[(leader + 2) % 3] = relay.block_on(start_relay(intact.address)).to_string();
    for signer in &cluster.signers {
        signer.edit_config([("ledgers", addresses.clone().into())]);
        signer.restart();
    }
    cluster.wait_until_ready();
    drop(relay);
    wait_until("the follower's lookup has failed", || {
        flip_binding_bit(follower, "round-0-7");
        recorded.assert_retries_match(1);
        assert_repaired(follower, intact);
        follower.read_log().contains("a request waits for the repair").then_some(())
    });
}

/// Forwards the connections to the returned address to `target`, until the runtime ends.
async fn start_relay(target: std::net::SocketAddr) -> std::net::SocketAddr {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut inbound, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut outbound = tokio::net::TcpStream::connect(target).await?;
                tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
            });
        }
    });
    address
}

#[test]
fn survives_a_flipped_bit_and_a_replaced_disk() {
    let builder = create_builder().ledger_toml("timing.checkpoint_interval_ms = 200");
    let mut recorded = RecordedCluster::start_with(builder);
    for (slot, is_restarted) in [(0, false), (1, true), (2, false), (0, true)] {
        let cluster = &recorded.fixture.cluster;
        let [damaged, replaced, intact] =
            [0, 1, 2].map(|step| cluster.get_ledger((slot + step) % 3));
        // Otherwise a replay of the log rewrites the record.
        damaged.wait_for_checkpoint();
        replaced.kill();
        replaced.wipe_data();
        if is_restarted {
            damaged.kill();
        }
        flip_binding_bit(damaged, "round-0-7");
        if is_restarted {
            damaged.start();
        }
        replaced.start();
        cluster.wait_until_ready();
        recorded.assert_retries_match(1);
        assert_repaired(damaged, intact);
        recorded.sign_round();
    }
    recorded.assert_retries_match(5);
}

/// Damages the binding of `round-0-7` on every replica, and waits until each reports that.
fn damage_all_copies(recorded: &RecordedCluster) {
    let ledgers = &recorded.fixture.cluster.ledgers;
    ledgers.iter().for_each(|node| _ = find_binding_offset(node, "round-0-7"));
    // The pause keeps each replica from repairing its copy before the next is damaged.
    ledgers.iter().for_each(|node| node.pause());
    ledgers.iter().for_each(|node| flip_binding_bit(node, "round-0-7"));
    ledgers.iter().for_each(|node| node.resume());
    for node in ledgers {
        wait_until("the damage is reported", || {
            (read_gauge(&recorded.fixture, node, "archive_damaged") == 1).then_some(())
        });
    }
}

#[test]
fn reports_a_record_that_no_replica_has_and_keeps_signing() {
    let mut recorded = RecordedCluster::start();
    damage_all_copies(&recorded);
    assert!(recorded.run_shell("leafsign cluster status 2>&1").contains("is damaged at offset"));
    recorded.sign_round();
    let output = recorded.run_shell("! leafsign audit export --output audit.jsonl 2>&1");
    assert!(output.contains("is damaged on every running replica"), "{output}");
}

#[test]
fn backup_passes_a_record_that_no_replica_has_and_adds_it_after_its_repair() {
    let mut recorded = RecordedCluster::start();
    damage_all_copies(&recorded);
    recorded.sign_round();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().display();
    wait_until("a restore point is saved", || {
        let output = recorded.run_shell(&format!("! leafsign cluster backup --output {path} 2>&1"));
        output.contains("is saved and can be restored, but lacks").then_some(())
    });
    let output =
        recorded.run_shell(&format!("! leafsign cluster verify-backup --backup {path} 2>&1"));
    assert!(output.contains("can be restored, but has 1 placeholders"), "{output}");

    let node = &recorded.fixture.cluster.ledgers[0];
    // `flip_binding_bit` has changed the first letter.
    flip_binding_bit(node, "sound-0-7");
    wait_until("a restore point has the record", || {
        let output =
            recorded.run_shell(&format!("leafsign cluster backup --output {path} 2>&1 || true"));
        output.contains("backed up to").then_some(())
    });
    let verification = recorded.fixture.run_json(&format!("cluster verify-backup --backup {path}"));
    assert_eq!(verification["binding_count"], 100);
}

#[test]
fn status_waits_for_the_filters_of_a_restarted_replica() {
    let builder = create_builder().ledger_toml("timing.checkpoint_interval_ms = 200");
    let fixture = Fixture::start_with_key(builder, "--params h10w4 --max-rate 1000");
    fixture.sign_batch_on(0, "request", 20);
    fill_chunk(&fixture);
    let node = fixture.cluster.get_ledger(2);
    node.wait_for_checkpoint();
    node.edit_config([("max_filter_read_rate", 1.into())]);
    node.restart();
    fixture.cluster.wait_until_ready();
    // The timeout outlasts a review of the filters, which runs every 5 s.
    fixture.assert_failure(
        "leafsign cluster status --wait --timeout 7",
        1,
        "yet: request filters are being built on ledger-2",
    );
    node.edit_config([("max_filter_read_rate", (1 << 30).into())]);
    node.restart();
    fixture.run_shell("leafsign cluster status --wait");
    assert!(read_gauge(&fixture, node, "archive_filter_bytes") > 0);
}

#[test]
fn exhausted_key_has_no_filter_and_answers_retries() {
    let builder = create_builder().ledger_toml("timing.checkpoint_interval_ms = 200");
    let fixture = Fixture::start_with_key(builder, "--params h5w8 --max-rate 1000");
    let signatures = fixture.sign_batch_on(0, "request", 31);
    fill_chunk(&fixture);
    // Until a restart, the offset cache answers the retries without any filter.
    for node in &fixture.cluster.ledgers {
        node.wait_for_checkpoint();
        node.restart();
        fixture.cluster.wait_until_ready();
    }
    let wait_for_filters = |is_loaded: bool| {
        wait_until("the filters are loaded or freed", || {
            let mut nodes = fixture.cluster.ledgers.iter();
            let has_filter =
                nodes.any(|node| read_gauge(&fixture, node, "archive_filter_bytes") > 0);
            (has_filter == is_loaded).then_some(())
        });
    };
    let assert_retries_match = || {
        for (retry, expected) in fixture.sign_batch_on(0, "request", 31).iter().zip(&signatures) {
            assert!(retry.replayed && retry.bytes == expected.bytes);
        }
    };
    assert_retries_match();
    wait_for_filters(true);
    fixture.sign_on(0, "last").unwrap();
    wait_for_filters(false);
    assert_retries_match();
    wait_for_filters(false);
}

#[test]
fn answers_concurrent_searches_of_indexed_and_recent_records() {
    let mut recorded = RecordedCluster::start();
    fill_chunk(&recorded.fixture);
    recorded.sign_round();
    let Fixture { client, runtime, .. } = &recorded.fixture;
    let search = async |index: usize| {
        let expected_id = format!("round-{}-{}", index / 50, index % 50);
        let query = AuditQuery { request_id: Some(expected_id.clone()), ..AuditQuery::default() };
        let page = client.search_audit(&query).await.unwrap();
        let [AuditRecord::Binding { request_id, leaf_index, digest, .. }] = &page.records[..]
        else {
            panic!("{expected_id} has the records {:?}", page.records);
        };
        assert_eq!((request_id.as_str(), page.next_cursor), (&*expected_id, None));
        let (key, leaf_index) = (Some("key".into()), Some(*leaf_index));
        for query in [
            AuditQuery { digest: Some(hex::encode(digest)), ..AuditQuery::default() },
            AuditQuery { key, leaf_index, ..AuditQuery::default() },
        ] {
            assert_eq!(client.search_audit(&query).await.unwrap().records, page.records);
        }
    };
    runtime.block_on(join_all((0..100).map(search)));
}

#[test]
fn limits_the_bytes_of_a_page_and_exports_large_events() {
    const UPDATE_COUNT: usize = 600;
    let fixture = Fixture::start("h5w8");
    let Fixture { client, runtime, .. } = &fixture;
    let names = Vec::from_iter((0..100).map(|index| format!("{index:064}")));
    let update = TeamUpdate { grant_keys: names.clone(), ..TeamUpdate::default() };
    runtime.block_on(async {
        for name in &names {
            let (name, params) = (name.clone(), Some("h5w1".into()));
            let body = CreateKeyBody { name, params, ..CreateKeyBody::default() };
            client.create_key(&body).await.unwrap();
        }
        client.create_team(&TeamSpec { name: "team".into(), ..TeamSpec::default() }).await.unwrap();
        for _ in 0..UPDATE_COUNT / 20 {
            try_join_all((0..20).map(|_| client.update_team("team", &update))).await.unwrap();
        }
    });

    let mut pages = client.list_audit_pages(AuditQuery::default());
    let (mut record_count, mut cursors) = (0, BTreeSet::new());
    while let Some(page) = runtime.block_on(pages.fetch_page()).unwrap() {
        assert!(serde_json::to_vec(&page).unwrap().len() < 3_300_000);
        record_count += page.records.len();
        cursors.insert(page.next_cursor);
    }
    assert!(record_count > UPDATE_COUNT && cursors.len() > 1, "{record_count} in {cursors:?}");
    fixture
        .run_shell("leafsign audit export --output audit.jsonl; leafsign audit verify audit.jsonl");
}
