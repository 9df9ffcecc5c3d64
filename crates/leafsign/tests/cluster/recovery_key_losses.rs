//! No recovery costs a key more than it must, or costs a whole key without naming it first.

use std::path::Path;

use leafsign_testkit::cluster::Node;
use leafsign_testkit::s3::StoreFault;

use crate::recovery_fixture::{RecordedCluster, format_generation_command, list_directory_stores};
use crate::recovery_stores::Stores;

const RESTORED: &str = "leafsign recover --restored --yes";
const REFILL: &str = "leafsign cluster refill-stores";

#[test]
fn refused_requests_raise_no_ceiling() {
    let recorded = RecordedCluster::start();
    recorded.run_shell(
        "leafsign key create small --params h10w4; leafsign team create ci --key small --leaf-quota 5
        leafsign token create ci > token; mkdir dist; for index in $(seq 1000); do echo $index > dist/$index; done",
    );
    recorded.assert_failure(
        "LEAFSIGN_TOKEN=$(cat token) leafsign sign --key small dist/*",
        "995 of 1000 files are unsigned",
    );
    let cluster = &recorded.fixture.cluster;
    cluster.ledgers[..2].iter().for_each(Node::kill);
    cluster.ledgers[..2].iter().for_each(Node::start);
    cluster.wait_until_ready();
    let key = recorded.fixture.run_json("key status small");
    assert_eq!((key["spent"].as_u64(), key["skipped"].as_u64()), (Some(5), Some(0)));

    // A restore skips up to the ceiling, which is at most 1/256 of the key above the spent leaves.
    cluster.list_nodes().for_each(Node::kill);
    cluster.list_nodes().for_each(Node::start);
    recorded.run_shell(&format!("{RESTORED} --stores-intact"));
    cluster.wait_until_ready();
    let key = recorded.fixture.run_json("key status small");
    assert!(key["skipped"].as_u64().unwrap() <= 1024 / 256, "{key}");
}

#[test]
fn restore_names_each_key_that_the_data_lacks() {
    let mut recorded = RecordedCluster::start();
    recorded.copy_all_data("old");
    recorded.run_shell(
        "leafsign key create used --params h10w4; echo a > a; leafsign sign --key used a
        leafsign key create unused --params h5w4",
    );
    recorded.restore_all_nodes("old");
    recorded.assert_rolled_back();
    let plan = recorded.run_shell("leafsign recover --restored --dry-run");
    assert!(plan.contains("Key unused can never") && plan.contains("Key used can never"), "{plan}");
    for options in ["", "--accept-key-loss used", "--accept-key-loss key,unused"] {
        recorded.assert_failure(&format!("{RESTORED} {options}"), "--accept-key-loss unused,used");
    }
    recorded.assert_failure("cat receipt-*.json", "No such file");
    recorded.run_shell(&format!("{RESTORED} --accept-key-loss used,unused"));
    recorded.assert_restored(1);

    // An accepted loss is not asked for again.
    recorded.copy_all_data("restored");
    recorded.sign_round();
    recorded.restore_all_nodes("restored");
    recorded.run_shell(RESTORED);
}

#[test]
fn generation_names_a_key_that_only_a_receipt_lists() {
    let directory = tempfile::tempdir().unwrap();
    let recorded = RecordedCluster::start_with_directories(directory.path());
    let lose_stores = || {
        recorded.fixture.cluster.list_nodes().for_each(Node::kill);
        recorded.run_shell(&format!("rm '{}'/*/*", directory.path().display()));
    };
    recorded.copy_all_data("old");
    recorded.run_shell("leafsign key create newer --params h10w4");
    lose_stores();
    recorded.fixture.cluster.list_nodes().for_each(Node::start);
    recorded.run_shell(&format_generation_command(1));
    lose_stores();
    recorded.restore_all_nodes("old");
    recorded.assert_failure(&format_generation_command(2), "--accept-key-loss newer");
    let output =
        recorded.run_shell(&format!("{} --accept-key-loss newer", format_generation_command(2)));
    assert!(output.contains("Key newer can never sign again"), "{output}");
}

/// Writes the files of one seed with the heights 5 and 10.
const WRITE_KEY_FILES: &str = r#"python3 -c '
import pyhsslms
for height in [5, 10]:
    lms_type = getattr(pyhsslms, f"lms_sha256_m32_h{height}")
    key = pyhsslms.LmsPrivateKey(lms_type, pyhsslms.lmots_sha256_n32_w2, bytes(range(32)), bytes(range(16)))
    with open(f"{height}.prv", "wb") as private, open(f"{height}.pub", "wb") as public:
        private.write(key.serialize())
        public.write(bytes([0, 0, 0, 1]) + key.publicKey().serialize())
'"#;

#[test]
fn refuses_the_seed_of_a_key_that_only_a_receipt_lists() {
    let directory = tempfile::tempdir().unwrap();
    let recorded = RecordedCluster::start_with_directories(directory.path());
    let lose_stores = || {
        recorded.fixture.cluster.list_nodes().for_each(Node::kill);
        recorded.run_shell(&format!("rm '{}'/*/*", directory.path().display()));
    };
    let format_import = |height| {
        format!(
            "leafsign key import h{height} --format pyhsslms --private-key {height}.prv --public-key {height}.pub"
        )
    };
    let start_generation = |number| {
        recorded.run_shell(&format!("{} --accept-key-loss h5", format_generation_command(number)))
    };
    recorded.copy_all_data("old");
    recorded.run_shell(&format!("{WRITE_KEY_FILES}; {}", format_import(5)));
    lose_stores();
    recorded.fixture.cluster.list_nodes().for_each(Node::start);
    start_generation(1);
    lose_stores();
    recorded.restore_all_nodes("old");
    assert!(start_generation(2).contains("Key h5 can never sign again"));
    recorded.fixture.cluster.wait_until_ready();
    for height in [10, 5] {
        recorded.assert_failure(&format_import(height), "can be imported only once");
    }
}

#[test]
fn two_emptied_stores_cost_a_generation_and_no_binding() {
    let directory = tempfile::tempdir().unwrap();
    let mut recorded = RecordedCluster::start_with_directories(directory.path());
    recorded.run_shell("leafsign key create unused --params h10w4");
    for (generation, restarts_replicas) in [(1, false), (2, true)] {
        empty_two_stores(&recorded, directory.path());
        if restarts_replicas {
            recorded.fixture.cluster.ledgers.iter().for_each(Node::kill);
            recorded.fixture.cluster.ledgers.iter().for_each(Node::start);
            assert_generation_advised(&recorded, directory.path());
        }
        recorded.assert_failure(REFILL, "--stores-lost");
        assert_eq!(recorded.fixture.post_message(0, "key", "empty", b"empty").status, 503);
        recorded.start_generation(generation);
        assert_eq!(recorded.fixture.run_json("key status unused")["remaining"], 128 >> generation);
    }
}

#[test]
fn generation_replaces_unreachable_stores_and_loses_no_binding() {
    let (stores, directory) = (Stores::start(3), tempfile::tempdir().unwrap());
    let mut recorded = stores.start_cluster();
    stores.proxies[1..].iter().for_each(|proxy| proxy.set_fault(StoreFault::Unreachable));
    let cluster = &mut recorded.fixture.cluster;
    cluster.reservation_stores = list_directory_stores(directory.path());
    cluster.write_spec();
    cluster.run_command("cluster init spec.toml --output-directory .".split(' '));
    cluster.ledgers.iter().for_each(Node::restart);
    recorded.start_generation(1);
}

#[test]
fn generation_names_each_key_that_it_exhausts() {
    let directory = tempfile::tempdir().unwrap();
    let mut recorded = RecordedCluster::start_with_directories(directory.path());
    recorded.run_shell("leafsign key create unused --params h5w4");
    recorded.sign_round();
    empty_two_stores(&recorded, directory.path());
    recorded.fixture.cluster.list_nodes().for_each(Node::kill);
    recorded.fixture.cluster.list_nodes().for_each(Node::start);
    recorded.assert_failure(REFILL, "--stores-lost");

    let restore = format_generation_command(1);
    recorded.assert_failure(&restore, "Key unused can never sign again: it has no leaf left");
    recorded.assert_failure(&restore, "--accept-key-loss unused");
    recorded.run_shell(&format!("{restore} --accept-key-loss unused"));
    recorded.assert_generation_started(1, 2);
    assert_eq!(recorded.fixture.run_json("key status unused")["remaining"], 0);
}

/// Empties stores 1 and 2 in `parent`.
fn empty_two_stores(recorded: &RecordedCluster, parent: &Path) {
    recorded.run_shell(&format!("rm '{}'/[12]/{{record,head-*}}", parent.display()));
    assert_generation_advised(recorded, parent);
}

/// Asserts that the advice lists the cheaper check before a generation, and does not blame store 0 in `parent`.
#[track_caller]
fn assert_generation_advised(recorded: &RecordedCluster, parent: &Path) {
    let status = recorded.wait_for_status("sealed", "--stores-lost --generation N");
    let (advice, _) = status.split_once("\n\n").unwrap();
    let (cheaper_remedies, _) = advice.split_once("--generation").unwrap();
    assert!(cheaper_remedies.contains("leads to the right server"), "{status}");
    assert!(!advice.contains(&list_directory_stores(parent)[0]), "{status}");
}
