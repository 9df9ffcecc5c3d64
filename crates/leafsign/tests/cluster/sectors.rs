//! The commands around sectors and generations: their options, their output and their refusals.

use leafsign_testkit::cluster::Node;
use serde_json::{Value, json};

use crate::recovery_fixture::{RecordedCluster, list_directory_stores};
use crate::signing_fixture::{Fixture, create_builder};

const STORES_LOST: &str = "leafsign recover --restored --stores-lost";

fn get_counters(fixture: &Fixture, key: &str) -> Value {
    let status = fixture.run_json(&format!("key status {key}"));
    json!(["spent", "skipped", "leased", "remaining", "recovery_leaves"].map(|it| &status[it]))
}

/// Returns the leaf that signs a new message with `key`.
fn sign_message(fixture: &Fixture, key: &str, message: &str) -> u64 {
    fixture.write_file(message, message);
    fixture.run_shell(&format!(
        "leafsign sign --key {key} {message}; leafsign key public {key} --output {key}.pub"
    ));
    let report = fixture.run_json(&format!("verify --public-key {key}.pub {message}"));
    report["leaf_index"].as_u64().unwrap()
}

#[test]
fn key_create_sets_recovery_leaves_aside_and_never_signs_with_them() {
    let fixture = Fixture::start("h10w4");
    assert_eq!(get_counters(&fixture, "key"), json!([0, 0, 128, 896, 128]));
    for (index, (options, expected)) in [
        ("--params h5w4", 0),
        ("--params h10w4 --recovery-leaves 0", 0),
        ("--params h5w4/h5w4", 128),
        ("--params h5w4/h5w4 --recovery-leaves 33", 64),
    ]
    .into_iter()
    .enumerate()
    {
        let status = fixture.run_json(&format!("key create key-{index} {options}"));
        assert_eq!(status["recovery_leaves"], expected, "{options}");
    }
    fixture.assert_failure(
        "leafsign key create all --params h5w4 --recovery-leaves 32",
        1,
        "0 to 31",
    );

    fixture.run_json("key create small --params h5w4 --recovery-leaves 30");
    assert_eq!(["a", "b"].map(|message| sign_message(&fixture, "small", message)), [0, 1]);
    fixture.assert_failure("echo c > c; leafsign sign --key small c", 1, "(HTTP 410)");
    assert_eq!(get_counters(&fixture, "small"), json!([2, 0, 30, 0, 30]));
    let text = fixture.run_shell("leafsign key status small");
    assert!(text.contains("30 (93.7%) for later generations") && text.contains("rr]"), "{text}");
}

#[test]
fn each_generation_signs_in_its_own_sector_and_its_number_is_not_accepted_again() {
    let stores = tempfile::tempdir().unwrap();
    let builder = create_builder().reservation_stores(list_directory_stores(stores.path()));
    let recorded = RecordedCluster::start_with(builder);
    let (fixture, cluster) = (&recorded.fixture, &recorded.fixture.cluster);
    fixture.run_json("key create flat --params h10w4 --held-leaves 32");
    fixture.run_json("key create tiny --params h5w4");
    assert_eq!(sign_message(fixture, "flat", "first"), 0);
    recorded.copy_all_data("generation-0");
    let lose_stores = || {
        cluster.list_nodes().for_each(Node::kill);
        recorded.run_shell(&format!("rm '{}'/?/{{record,head-*}}", stores.path().display()));
        recorded.restore_all_nodes("generation-0");
        recorded.wait_for_status("sealed", "generation: 0");
    };
    let start_generation = |generation: u8| {
        let text = recorded.run_shell(&format!(
            "{STORES_LOST} --generation {generation} --accept-key-loss tiny --yes"
        ));
        cluster.wait_until_ready();
        fixture.run_shell("leafsign team resume --all");
        assert_eq!(cluster.get_cluster_status()["generation"], generation);
        text
    };

    lose_stores();
    let plan = fixture.run_json("recover --restored --stores-lost --generation 1 --dry-run");
    let loss = json!({ "name": "flat", "capacity": 1024, "skipped": 895, "remaining_after": 64 });
    assert_eq!((&plan["generation"], &plan["losses"][0]), (&json!(1), &loss));
    recorded
        .assert_failure(&format!("{STORES_LOST} --generation 1 --yes"), "--accept-key-loss tiny");
    start_generation(1);
    assert_eq!(sign_message(fixture, "flat", "second"), 896);
    assert_eq!(sign_message(fixture, "key", "third"), 7 << 17);
    recorded.assert_retries_match(1);
    assert_eq!(fixture.run_json("key create later --params h10w4")["remaining"], 896);
    let backup = fixture.run_json("cluster backup --output-directory backup");
    let verification = fixture.run_json("cluster verify-backup --backup backup");
    let receipt = fixture.run_json("cluster receipt");
    let generations = [
        &backup["recovery_generation"],
        &verification["recovery_generation"],
        &receipt["generation"],
    ];
    assert_eq!(generations, [1, 1, 1]);

    // Only the receipt on this machine still shows generation 1.
    lose_stores();
    recorded.assert_failure(
        &format!("{STORES_LOST} --generation 1 --dry-run"),
        "generation 1 has started",
    );
    let text = start_generation(2);
    assert!(text.contains("only after `leafsign key release`: flat"), "{text}");
    fixture.run_shell("leafsign key release flat");
    assert_eq!(sign_message(fixture, "flat", "fourth"), 960);
    assert_eq!(sign_message(fixture, "key", "fifth"), 15 << 16);
}

#[test]
fn each_removed_option_names_its_replacement() {
    let fixture = Fixture::new(create_builder().start());
    for arguments in [
        "recover --restored --stores-lost",
        "recover --restored --stores-lost --receipt receipt.json",
        "recover --restored --stores-lost --no-earlier-restore",
        "recover --restored --stores-lost --generation 1 --stopped-at 2027-01-31T14:00:00Z",
        "recover --restored --stores-lost --generation 1 --diverged-at 2027-01-31T14:00:00Z",
        "recover --restored --stores-lost --generation 1 --old-store file:///old",
        "recover --restored --stores-lost --generation 1 --abandon-store file:///old",
        "cluster refill-stores --stores-lost",
        "cluster move-stores spec.toml --stores-lost",
        "cluster retire-store file:///old --operator-config operator.toml",
    ] {
        fixture.assert_failure(&format!("leafsign {arguments}"), 2, "--generation N");
    }
    fixture.assert_failure("leafsign recover --restored --generation 1", 2, "needs --stores-lost");
    fixture.assert_failure(&format!("{STORES_LOST} --generation 0"), 2, "1..=31");
}
