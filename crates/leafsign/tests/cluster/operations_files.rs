//! `cluster init`, and mistakes in the files that it reads and writes. No node runs.

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use leafsign_client::ClientConfig;
use leafsign_testkit::cluster::{copy_directory, expect_failure, expect_success};

use crate::signing_fixture::create_builder;

const MANUAL: &str = include_str!("../../../../docs/operating/deployment.md");

#[test]
fn writes_the_manual_s_cluster_with_secrets_only_where_needed() {
    let directory = tempfile::tempdir().unwrap();
    expect_success(&mut create_init(directory.path(), get_manual_spec()));
    let output = directory.path().join("cluster");
    let files = read_files(&output);
    let key_encryption_key = &files[Path::new("authority/key-encryption.key")];
    let mut holders = Vec::new();
    for (path, contents) in &files {
        if contents == key_encryption_key {
            holders.push(path.parent().unwrap().to_str().unwrap());
        }
        if contents == key_encryption_key || contents.contains("PRIVATE KEY") {
            let mode = output.join(path).metadata().unwrap().permissions().mode() & 0o777;
            assert_eq!(mode, 0o600, "{}", path.display());
        }
    }
    assert_eq!(holders, ["authority", "ledger-0", "ledger-1", "ledger-2"]);

    let endpoints = ClientConfig::load(output.join("client-eu.toml")).unwrap().endpoints;
    let networks: Vec<_> = endpoints.iter().map(|url| url.split('.').nth(1).unwrap()).collect();
    assert_eq!(networks, ["3", "3", "2", "2", "1", "1"]);
}

#[test]
fn node_with_a_dns_name_listens_on_both_address_families() {
    let directory = tempfile::tempdir().unwrap();
    let spec = get_manual_spec()
        .replace("10.1.0.1\"", "ledger.invalid\"")
        .replace("10.1.0.11", "a.invalid");
    expect_success(&mut create_init(directory.path(), &spec));
    let files = read_files(&directory.path().join("cluster"));
    for (node, expected) in
        [("ledger-0", "[::]:7100"), ("signer-a.invalid", "[::]:7101"), ("ledger-1", "0.0.0.0:7100")]
    {
        let config = &files[&Path::new(node).join("config.toml")];
        assert!(config.contains(&format!("listen = {expected:?}")), "{config}");
    }
}

#[test]
fn refuses_the_key_encryption_key_of_another_authority() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [original, output] = directories.each_ref().map(|directory| {
        expect_success(&mut create_init(directory.path(), get_manual_spec()));
        directory.path().join("cluster")
    });
    copy_directory(&original.join("authority"), &output.join("authority"));
    let before = read_files(&output);
    let error = expect_failure(&mut create_init(directories[1].path(), get_manual_spec()), 1);
    assert!(error.contains("differs from the key-encryption key"), "{error}");
    assert!(read_files(&output) == before, "the refused command changed a file");
}

#[test]
fn rerun_keeps_secrets_and_certificates() {
    let directory = tempfile::tempdir().unwrap();
    expect_success(&mut create_init(directory.path(), get_manual_spec()));
    let output = directory.path().join("cluster");
    let before = read_files(&output);
    let windows_spec = format!("\u{feff}{}", get_manual_spec().replace('\n', "\r\n"));
    expect_success(&mut create_init(directory.path(), &windows_spec));
    for (path, contents) in read_files(&output) {
        // The revocation list is signed anew.
        assert!(contents == before[&path] || contents.contains("X509 CRL"), "{}", path.display());
    }

    std::fs::remove_dir_all(output.join("authority")).unwrap();
    let error = expect_failure(&mut create_init(directory.path(), get_manual_spec()), 1);
    assert!(error.contains("no authority directory"), "{error}");
}

#[test]
fn names_the_field_and_the_fix_of_a_mistake_in_the_spec() {
    let directory = tempfile::tempdir().unwrap();
    for (original, mistake, expected) in [
        ("signers =", "signer =", "unknown field `signer`, expected one of"),
        (
            "ledgers = [\"10.3.0.1\"]",
            "ledgers = [\"a\", \"b\", \"c\", \"d\", \"e\", \"f\"]",
            "`regions.ledgers`: the regions list 8 ledgers; list 1 to 7",
        ),
        (
            "\"10.2.0.11\"",
            "\"https://x\"",
            "`regions[1].signers[0]`: \"https://x\" is not a host; write",
        ),
        ("\"10.2.0.11\"", "\"10.1.0.11\"", "two nodes have the address 10.1.0.11:7101; give one"),
        ("near = [\"us-east\"]", "near = [\"asia\"]", "`near` lists \"asia\"; use the `name` of"),
        ("[signer]", "[signer]\nthread = 2", "unknown field `thread`, expected one of"),
        ("[signer]", "[signer]\nport = 70000", "`port`"),
        ("[ledger]", "[ledger]\ntiming.max_pause_ms = \"1s\"", "`timing.max_pause_ms`"),
        ("[ledger]", "[ledger]\nslot = 1", "two ledgers have `slot = 1`"),
        ("[ledger]", "[ledger]\nreservation_stores = []", "move it to the first line of the spec"),
        (
            "reservation_stores = [",
            "reservation_stores = [\"\", \"\", \"\", \"\", \"\",",
            "`reservation_stores`: it has 8 URLs; list 1 to 7",
        ),
        ("leafsign@store.eu", "other@STORE.us-east", "appears twice; list each store once"),
        (
            "postgres://",
            "https://",
            "`reservation_stores`: invalid store URL: the scheme \"https\"",
        ),
        (
            "\"postgres://leafsign@store.eu",
            "\"file:///store\" #",
            "file:///store is a directory on one machine, but the ledgers are on 10.1.0.1, 10.2.0.1",
        ),
    ] {
        let spec = get_manual_spec().replacen(original, mistake, 1);
        let error = expect_failure(&mut create_init(directory.path(), &spec), 1);
        assert!(error.contains("spec.toml") && error.contains(expected), "{mistake}: {error}");
        assert!(!directory.path().join("cluster").exists(), "{mistake} left files behind");
    }
}

#[test]
fn head_stores_follow_the_regions_unless_the_spec_lists_them() {
    let five_ledgers = get_manual_spec()
        .replace("[\"10.1.0.1\"]", "[\"10.1.0.1\", \"10.1.0.2\"]")
        .replace("[\"10.2.0.1\"]", "[\"10.2.0.1\", \"10.2.0.2\"]");
    let four_regions = format!("{five_ledgers}[[regions]]\nname = \"asia\"\n");
    for (spec, expected) in [
        // Without the field, slot N has store N modulo the store count.
        (get_manual_spec().to_owned(), None),
        (four_regions, None),
        (five_ledgers, Some(vec![0, 0, 1, 1, 2])),
        (format!("head_stores = [2, 0, 1]\n{}", get_manual_spec()), Some(vec![2, 0, 1])),
    ] {
        let directory = tempfile::tempdir().unwrap();
        expect_success(&mut create_init(directory.path(), &spec));
        let files = read_files(&directory.path().join("cluster"));
        for node in ["ledger-0", "ledger-1", "ledger-2"] {
            let config: toml::Table = files[&Path::new(node).join("config.toml")].parse().unwrap();
            assert_eq!(config.get("head_stores").cloned(), expected.clone().map(Into::into));
        }
    }
}

#[test]
fn store_with_most_heads_is_refused_for_a_new_cluster_and_reported_for_an_existing_one() {
    let directory = tempfile::tempdir().unwrap();
    let create_command = |indexes| {
        create_init(directory.path(), &format!("head_stores = {indexes}\n{}", get_manual_spec()))
    };
    let error = expect_failure(&mut create_command("[1, 0, 1]"), 1);
    assert!(error.contains("holds most heads") && error.contains("`head_stores`"), "{error}");
    assert!(!directory.path().join("cluster").exists());
    for (indexes, expects_warning) in [("[2, 0, 1]", false), ("[1, 0, 1]", true)] {
        let output = create_command(indexes).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{stderr}");
        assert_eq!(stderr.contains("holds most heads"), expects_warning, "{stderr}");
    }
}

#[test]
fn refuses_head_stores_that_cannot_hold_every_head() {
    let directory = tempfile::tempdir().unwrap();
    let (_, regions) = get_manual_spec().split_once("\n\n").unwrap();
    let create_spec = |field: &str| {
        format!("reservation_stores = ['s3://a/p', 's3://b/p', 'gs://c/p']\n{field}\n{regions}")
    };
    let expected_count = "list one index below 3 for each of the 3 replicas";
    for (field, expected) in [
        ("head_stores = [0, 1]", expected_count),
        ("head_stores = [0, 1, 3]", expected_count),
        ("head_stores = [0, 1, -1]", "invalid value"),
        ("head_stores = [0, 2, 1]", "gs://c/p"),
        ("", "gs://c/p"),
    ] {
        let error = expect_failure(&mut create_init(directory.path(), &create_spec(field)), 1);
        assert!(error.contains("head_stores") && error.contains(expected), "{field}: {error}");
    }
    // Only an existing cluster may have most heads in one store.
    expect_success(&mut create_init(directory.path(), get_manual_spec()));
    expect_success(&mut create_init(directory.path(), &create_spec("head_stores = [0, 1, 1]")));

    let path = directory.path().join("cluster/ledger-0/config.toml");
    let config = std::fs::read_to_string(&path).unwrap().replace("[0, 1, 1]", "[0, 1, 2]");
    std::fs::write(&path, config).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_leafsign"));
    let error = expect_failure(command.args(["ledger", "--config"]).arg(path), 1);
    assert!(error.contains("`head_stores`") && error.contains("gs://c/p"), "{error}");
}

#[test]
fn spec_without_stores_gets_the_upgrade_step() {
    let directory = tempfile::tempdir().unwrap();
    let (_, spec) = get_manual_spec().split_once("\n\n").unwrap();
    let error = expect_failure(&mut create_init(directory.path(), spec), 1);
    assert!(error.contains("`reservation_stores`: it is missing; add"), "{error}");
    assert!(error.contains("recover --nothing-lost"), "{error}");
}

#[test]
fn names_the_field_and_the_fix_of_a_mistake_in_a_node_s_file() {
    let cluster = create_builder().create_files();
    for (role, original, mistake, expected) in [
        ("ledger", "slot = 0", "slot = 3", "`slot`: it is 3, but `ledgers` lists only ledger-0,"),
        ("ledger", "slot = 0", "slot = \"0\"", "line 2: field `slot`: invalid type"),
        ("ledger", "slot = 0", "", "missing field `slot`"),
        ("ledger", "\nlisten", "\nlisen", "unknown field `lisen`, expected one of"),
        ("ledger", "[tls]", "timing.max_pause_ms = 1\n[tls]", "timing.max_pause_ms is 1: use 500"),
        ("ledger", "\"key-encryption.key\"", "\"ca.pem\"", "must hold 64 hexadecimal digits"),
        ("ledger", "\"private.key\"", "\"../ledger-1/private.key\"", "`tls.key_file`"),
        ("ledger", "\nreservation_stores", "\n#", "`reservation_stores`: it is missing; add"),
        ("ledger", "/reservation-store", "/data/ledger-0/store", "is inside the data directory"),
        ("signer", "\"ca.pem\"", "\"absent.pem\"", "`tls.ca_file`"),
        (
            "signer",
            "ledgers = [",
            "ledgers = [\"a:1\", \"b:1\", \"c:1\", \"d:1\", \"e:1\", ",
            "`ledgers`: it has 8 addresses; list 1 to 7",
        ),
        ("signer", "\"../data/", "\"ca.pem/", "`data_dir`: cannot create"),
        ("signer", "[tls]", "threads = 0\n[tls]", "field `threads`"),
    ] {
        let node_directory = cluster.directory().join(format!("{role}-0"));
        let config = std::fs::read_to_string(node_directory.join("config.toml")).unwrap();
        assert!(config.contains(original), "{original} is not in {config}");
        std::fs::write(node_directory.join("edited.toml"), config.replacen(original, mistake, 1))
            .unwrap();
        let path = format!("{role}-0/edited.toml");
        let error = expect_failure(&mut cluster.create_command([role, "--config", &path]), 1);
        assert!(error.contains(&path) && error.contains(expected), "{mistake}: {error}");
    }
}

#[test]
fn recover_needs_exactly_one_complete_assertion() {
    for args in [
        "",
        "--nothing-lost --restored",
        "--nothing-lost --receipt-output r",
        "--nothing-lost --stores-lost",
        "--restored --stores-lost",
        "--restored --stores-lost --stores-intact --generation 1",
        "--restored --generation 1",
        "--restored --stores-lost --generation 0",
        "--restored --stores-lost --generation 32",
        "--nothing-lost --generation 1",
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_leafsign"));
        command.args(["recover", "--operator-config", "absent.toml"]).args(args.split_whitespace());
        expect_failure(&mut command, 2);
    }
}

fn get_manual_spec() -> &'static str {
    MANUAL.split_once("```toml\n").unwrap().1.split_once("```").unwrap().0
}

fn create_init(directory: &Path, spec: &str) -> Command {
    std::fs::write(directory.join("spec.toml"), spec).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_leafsign"));
    command.args(["cluster", "init", "spec.toml", "--output-directory", "cluster"]);
    command.current_dir(directory);
    command
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, String> {
    let listing =
        expect_success(Command::new("find").args([".", "-type", "f"]).current_dir(directory));
    let read_file =
        |name: &str| (name[2..].into(), std::fs::read_to_string(directory.join(name)).unwrap());
    listing.lines().map(read_file).collect()
}
