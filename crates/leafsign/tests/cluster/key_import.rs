//! An imported key repeats no leaf of its former signer, which is pyhsslms itself or a file of hash-sigs.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use leafsign_bench::check::LeafChecker;
use leafsign_client::BatchRequest;
use leafsign_lms::{HssPublicKey, HssSignature};
use leafsign_protocol::key_import::ImportKeyBody;
use leafsign_testkit::cluster::{get_previous_binary, wait_until};

use crate::generations::fixture::{Site, get_current_binary};
use crate::signing_fixture::{Fixture, create_builder, verify_outside};

const MANUAL: &str = include_str!("../../../../docs/using/import.md");
const HASH_SIGS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/hash-sigs");
const RESTORED: &str = "leafsign recover --restored --stores-intact --yes";

/// Generates the key `argv[1]`, and prints its signatures of `message 1`, `message 2` and so on.
const SIGN_SCRIPT: &str = r#"
import sys, pyhsslms
name, levels, lms_type, ots_type, count = sys.argv[1:]
types = getattr(pyhsslms, "lms_" + lms_type), getattr(pyhsslms, "lmots_" + ots_type)
key = pyhsslms.HssLmsPrivateKey.genkey(name, int(levels), *types)
for number in range(1, int(count) + 1):
    print(key.sign(b"message %d" % number).hex())
"#;

/// A key's files, and every signature that it has made in either signer.
struct ImportedKey {
    /// The options of `key import`.
    options: String,
    public_key: Vec<u8>,
    checker: LeafChecker<String>,
    /// Two certificates of one lower tree can be equal, which `checker` accepts.
    former_top_leaves: BTreeSet<u32>,
    request_count: u64,
}

impl ImportedKey {
    fn new(format: &str, path: &Path) -> Self {
        let [private_path, public_path] = ["prv", "pub"].map(|it| path.with_extension(it));
        Self {
            options: format!(
                "--format {format} --private-key {private_path:?} --public-key {public_path:?} --max-rate 10000"
            ),
            public_key: std::fs::read(public_path).unwrap(),
            checker: LeafChecker::default(),
            former_top_leaves: BTreeSet::new(),
            request_count: 0,
        }
    }

    /// `arguments` are the level count, both types and the signature count.
    fn from_pyhsslms(fixture: &Fixture, name: &str, arguments: &str) -> Self {
        let output = fixture.run_shell(&format!("python3 -c '{SIGN_SCRIPT}' {name} {arguments}"));
        let mut key = Self::new("pyhsslms", &fixture.get_path(name));
        for (number, line) in (1..).zip(output.lines()) {
            key.add_former_signature(number, &hex::decode(line).unwrap());
        }
        key
    }

    fn from_hash_sigs(name: &str, signature_count: u64) -> Self {
        let path = Path::new(HASH_SIGS).join(name);
        let mut key = Self::new("hash-sigs", &path);
        key.add_former_signature(
            signature_count,
            &std::fs::read(path.with_extension("sig")).unwrap(),
        );
        key
    }

    fn add_former_signature(&mut self, number: u64, signature: &[u8]) {
        let (top_leaf, _) = self.check_signature(&format!("message {number}"), signature);
        self.former_top_leaves.extend(0..=top_leaf);
    }

    /// Returns the top leaf and the leaf within the whole key.
    #[track_caller]
    fn check_signature(&mut self, message: &str, signature: &[u8]) -> (u32, u64) {
        leafsign_lms::verify_hss(&self.public_key, message.as_bytes(), signature).unwrap();
        (self.checker)
            .observe_signature(&message.into(), &self.public_key, message.as_bytes(), signature)
            .unwrap();
        let public_key = HssPublicKey::parse(&self.public_key).unwrap();
        let parsed = HssSignature::parse(&public_key, signature).unwrap();
        (parsed.levels()[0].signature.leaf_index(), parsed.compute_key_leaf_index().unwrap())
    }

    fn format_import(&self, name: &str) -> String {
        format!("leafsign key import {name} {}", self.options)
    }

    /// Imports and unfreezes the key, and returns its first leaf.
    #[track_caller]
    fn import_key(&self, fixture: &Fixture, name: &str) -> u64 {
        let status = fixture.run_json(&format!("key import {name} {}", self.options));
        let get_count = |field: &str| status[field].as_u64().unwrap();
        assert_eq!((status["state"].as_str(), get_count("spent")), (Some("frozen"), 0));
        assert_eq!(get_count("skipped"), get_count("skipped_by_import"));
        let total = ["skipped", "leased", "remaining"].map(get_count).iter().sum::<u64>();
        assert_eq!(total, get_count("capacity"));
        assert_eq!(fixture.post_message(0, name, "frozen", b"frozen").get_error().1, "key_frozen");
        fixture.run_json(&format!("key unfreeze {name}"));
        get_count("skipped")
    }

    /// Signs `count` new messages, and returns the range of their leaves. pyhsslms verifies the last.
    #[track_caller]
    fn sign_messages(&mut self, fixture: &Fixture, name: &str, count: u64) -> Range<u64> {
        let numbers = self.request_count..self.request_count + count;
        self.request_count = numbers.end;
        let messages = Vec::from_iter(numbers.map(|number| format!("new {number}")));
        let create_request =
            |message: &String| BatchRequest { request_id: None, message: message.clone().into() };
        let requests = Vec::from_iter(messages.iter().map(create_request));
        let results = fixture.runtime.block_on(fixture.client.sign_batch(name, &requests)).unwrap();
        let mut leaves = BTreeSet::new();
        for (message, result) in messages.iter().zip(results) {
            let signature = result.unwrap().bytes;
            let (top_leaf, leaf) = self.check_signature(message, &signature);
            assert!(!self.former_top_leaves.contains(&top_leaf), "top leaf {top_leaf} is reused");
            leaves.insert(leaf);
            if leaves.len() as u64 == count {
                verify_outside(&self.public_key, message.as_bytes(), &signature);
            }
        }
        *leaves.first().unwrap()..leaves.last().unwrap() + 1
    }
}

fn start_fixture() -> Fixture {
    Fixture::new(create_builder().signer_count(1).start())
}

#[test]
fn commands_of_the_manual_import_a_key_and_write_its_seed_nowhere() {
    let fixture = start_fixture();
    let cluster = &fixture.cluster;
    for node in cluster.list_nodes() {
        node.kill();
        node.spawn(node.create_command().env("LEAFSIGN_LOG", "trace"));
        cluster.wait_until_ready();
    }
    fixture.run_shell(
        "hsslms genkey old -l 2 -s 5 -w 2; echo a > newest; hsslms sign old newest; echo b > boot.bin",
    );
    let seed = fixture.read_file("old.prv")[20..52].to_vec();
    let blocks = MANUAL.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let output = fixture
        .run_shell(&format!("export LEAFSIGN_LOG=trace\n{{\n{}}} 2>&1", String::from_iter(blocks)));
    for expected in ["32 by the import", "starts at leaf 32", "Signature in boot.bin.sig is valid"]
    {
        assert!(output.contains(expected), "{output}");
    }
    fixture.write_file("output", output);
    fixture
        .run_shell("leafsign audit export --output audit.jsonl; leafsign audit verify audit.jsonl");
    let audit_log = String::from_utf8(fixture.read_file("audit.jsonl")).unwrap();
    let public_key = fixture.read_file("old.pub");
    let details = format!("h5w2/h5w2, public key {}, first leaf 32", hex::encode(&public_key));
    assert!(audit_log.contains(&format!("import key firmware ({details})")), "{audit_log}");

    cluster.list_nodes().for_each(|node| node.kill());
    let directories = format!("{:?} {:?} .", cluster.directory(), cluster.get_store_directory());
    let mut command = fixture.create_shell(&format!("find {directories} -type f -exec cat {{}} +"));
    let all_bytes = command.output().unwrap().stdout;
    let is_written = |bytes: &[u8]| all_bytes.windows(bytes.len()).any(|window| window == bytes);
    assert!(is_written(&public_key) && is_written(b"TRACE"));
    let decimal = format!("{seed:?}");
    for encoding in
        [&seed, hex::encode(&seed).as_bytes(), decimal.trim_matches(['[', ']']).as_bytes()]
    {
        assert!(!is_written(&encoding[..24]), "a file has the seed");
    }
}

#[test]
fn continues_each_kind_of_key_at_its_first_unused_top_leaf() {
    let fixture = start_fixture();
    let pyhsslms_keys = [
        ("1 sha256_m32_h5 sha256_n32_w4 0", 0),
        ("1 shake_m24_h5 shake_n24_w2 7", 7),
        // Its generation has certified a lower tree.
        ("2 sha256_m24_h5 sha256_n24_w1 0", 32),
        ("2 sha256_m32_h5 sha256_n32_w2 32", 32),
        ("2 shake_m32_h5 shake_n32_w1 33", 64),
    ];
    let pyhsslms_keys = (0..).zip(pyhsslms_keys).map(|(index, (arguments, expected))| {
        (ImportedKey::from_pyhsslms(&fixture, &format!("old-{index}"), arguments), expected)
    });
    let hash_sigs_keys = [
        (ImportedKey::from_hash_sigs("one-level", 5), 5),
        (ImportedKey::from_hash_sigs("two-levels", 40), 64),
    ];
    for (index, (mut key, expected)) in pyhsslms_keys.chain(hash_sigs_keys).enumerate() {
        // The route of an import must not hide a key with this name.
        let name = if index == 0 { "import".into() } else { format!("key-{index}") };
        assert_eq!(key.import_key(&fixture, &name), expected, "{name}");
        assert_eq!(fixture.get_public_key(&name), key.public_key);
        let count = if expected < 32 { 20 } else { 40 };
        assert!(key.sign_messages(&fixture, &name, count).start >= expected);
        fixture.assert_failure(
            &key.format_import("other"),
            1,
            &format!("once, and key \"{name}\""),
        );
    }
}

#[test]
fn accepts_one_of_two_concurrent_imports_although_the_leader_and_the_signer_restart() {
    let site = Site::start();
    let mut key = ImportedKey::from_pyhsslms(&site, "old", "2 sha256_m32_h5 sha256_n32_w4 40");
    let nodes =
        [site.cluster.get_ledger(site.cluster.wait_for_leader()), site.cluster.get_signer(0)];
    let (names, fixture) = (["first", "second"], &site.fixture);
    let errors = std::thread::scope(|scope| {
        let commands = names.map(|name| key.format_import(name));
        let imports = commands.map(|command| scope.spawn(move || fixture.find_error(&command)));
        nodes.iter().for_each(|node| node.restart());
        imports.map(|import| import.join().unwrap())
    });
    let (name, error) = match &errors {
        [None, Some(error)] => (names[0], error),
        [Some(error), None] => (names[1], error),
        _ => panic!("expected exactly one import to succeed: {errors:?}"),
    };
    assert!(error.contains(&format!("once, and key \"{name}\"")), "{error}");
    site.run_json(&format!("key unfreeze {name}"));
    assert!(key.sign_messages(&site, name, 3).start >= 64);
}

#[test]
fn restore_continues_past_both_signers_or_refuses_a_second_import() {
    let site = Site::start();
    let mut key = ImportedKey::from_pyhsslms(&site, "old", "2 sha256_m32_h5 sha256_n32_w1 40");
    let earlier_backup = site.take_backup("earlier");
    assert_eq!(key.import_key(&site, "key"), 64);
    let backup = site.take_backup("backup");
    let first_leaves = key.sign_messages(&site, "key", 40);

    site.restart_from_backup(&backup);
    site.recover_restored();
    assert_eq!(site.get_status().skipped_by_import, 64);
    let second_leaves = key.sign_messages(&site, "key", 10);
    assert!(second_leaves.start >= first_leaves.end.next_multiple_of(32), "{second_leaves:?}");

    site.restart_from_backup(&earlier_backup);
    site.assert_failure(RESTORED, 1, "--accept-key-loss key");
    site.run_shell(&format!("{RESTORED} --accept-key-loss key"));
    site.cluster.wait_until_ready();
    for name in ["key", "other"] {
        site.assert_failure(&key.format_import(name), 1, "a restore has lost this one");
    }

    // The remedy of the manual.
    site.restart_from_backup(&backup);
    site.recover_restored();
    let third_leaves = key.sign_messages(&site, "key", 10);
    assert!(third_leaves.start >= second_leaves.end.next_multiple_of(32), "{third_leaves:?}");
}

#[test]
fn each_generation_gets_other_leaves_from_a_backup_or_a_second_import() {
    let site = Site::start();
    let mut key = ImportedKey::from_pyhsslms(&site, "old", "2 sha256_m32_h5 sha256_n32_w1 40");
    let small_key = ImportedKey::from_pyhsslms(&site, "small", "1 sha256_m32_h5 sha256_n32_w1 1");
    let earlier_backup = site.take_backup("earlier");
    key.import_key(&site, "key");
    let backup = site.take_backup("backup");

    let other = site.start_generation_elsewhere(&earlier_backup, 1);
    assert_eq!(key.import_key(&other, "renamed"), 896);
    assert_eq!(key.sign_messages(&other, "renamed", 64), 896..960);
    other.assert_failure(&small_key.format_import("small"), 1, "has no leaf in generation 1");
    assert_eq!(other.post_message(0, "renamed", "last", b"last").status, 410);
    drop(other);
    assert_eq!(key.sign_messages(&site, "key", 832), 64..896);
    assert_eq!(site.post_message(0, "key", "last", b"last").status, 410);

    site.lose_stores();
    site.restart_from_backup(&backup);
    site.start_generation(2, "");
    assert_eq!(key.sign_messages(&site, "key", 32), 960..992);
}

#[test]
fn restore_reuses_no_top_leaf_of_an_import_with_another_lower_height() {
    let site = Site::start();
    let mut key = ImportedKey::from_pyhsslms(&site, "old", "2 sha256_m32_h5 sha256_n32_w1 1");
    let earlier_backup = site.take_backup("earlier");
    // The file has lower trees of height 5, but its public key allows any.
    let body = ImportKeyBody {
        params: "h5w1/h10w1".into(),
        seed: hex::encode(&site.read_file("old.prv")[20..52]).into(),
        public_key: hex::encode(&key.public_key),
        first_leaf: 1024,
        max_rate: None,
        profile: None,
        held_leaves: Some(0),
    };
    site.runtime.block_on(site.client.import_key("key", &body)).unwrap();
    site.run_json("key unfreeze key");
    let first_backup = site.take_backup("first");

    site.lose_stores();
    site.restart_from_backup(&earlier_backup);
    site.start_generation(1, "");
    key.import_key(&site, "key");
    assert_eq!(key.sign_messages(&site, "key", 1), 896..897);
    let second_backup = site.take_backup("second");

    for backup in [first_backup, second_backup] {
        site.restart_from_backup(&backup);
        site.assert_failure(RESTORED, 1, "--accept-key-loss key");
        site.run_shell(&format!("{RESTORED} --accept-key-loss key"));
        site.cluster.wait_until_ready();
        assert_eq!(site.post_message(0, "key", "last", b"last").status, 410);
    }
}

#[test]
fn refuses_an_unsupported_key_with_its_cause_and_changes_nothing() {
    let fixture = start_fixture();
    for (name, arguments) in [("three", "3 {} 0"), ("used", "1 {} 32"), ("old", "2 {} 3")] {
        let arguments = arguments.replace("{}", "sha256_m32_h5 sha256_n32_w1");
        ImportedKey::from_pyhsslms(&fixture, name, &arguments);
    }
    fixture.run_shell(&format!(
        "cp {HASH_SIGS:?}/*.p?? .; head -c 200 old.prv > short.prv; head -c 48 one-level.prv > derived.prv
        {{ head -c 20 old.prv; head -c 32 /dev/zero; tail -c +53 old.prv; }} > damaged.prv
        {{ head -c 28 old.pub; tail -c 32 used.pub; }} > other-root.pub
        {{ printf '\\0\\0\\0\\1'; tail -c +5 old.pub; }} > one-of-two.pub
        cp {HASH_SIGS:?}/*.sig .; {{ printf '\\0\\0\\0\\0\\0\\0\\0\\4'; tail -c +9 one-level.prv; }} > outdated.prv
        tail -c +5 one-level.sig > bare.sig; hsslms genkey other -l 2 -s 5 -w 1; echo a > other; hsslms sign other other
        for name in first second; do hsslms genkey $name -l 1 -s 5 -w 1; echo a > $name; hsslms sign $name $name; done
        leafsign team create boot; leafsign token create boot > token"
    ));
    let audit_head = fixture.run_json("audit head");
    let format_import = |arguments: &str| {
        let [format, private_key, rest] = Vec::from_iter(arguments.splitn(3, ' '))[..] else {
            panic!("{arguments} lacks a format or a file");
        };
        format!(
            "leafsign key import key --format {format} --private-key {private_key} --public-key {rest}"
        )
    };
    for (arguments, expected) in [
        ("pyhsslms three.prv three.pub", "has 3 levels"),
        ("hash-sigs three-levels.prv old.pub", "has 3 levels"),
        ("pyhsslms used.prv used.pub", "the key is exhausted"),
        ("hash-sigs exhausted.prv old.pub", "the key is exhausted"),
        ("pyhsslms short.prv old.pub", "short.prv: the file is truncated"),
        ("hash-sigs derived.prv one-level.pub", "SECRET_METHOD 0 or 1"),
        ("hash-sigs old.prv old.pub", "has another format"),
        ("pyhsslms one-level.prv one-level.pub", "has another format"),
        ("pyhsslms old.prv old.prv", "not an HSS/LMS public key"),
        ("pyhsslms old.prv used.pub", "identifiers or parameters differ"),
        ("pyhsslms old.prv one-of-two.pub", "it has level count 1"),
        ("pyhsslms old.prv other-root.pub", "the seed yields another root"),
        ("pyhsslms damaged.prv old.pub", "the seed yields another root"),
        ("hash-sigs outdated.prv one-level.pub --last-signature one-level.sig", "has used leaf 4"),
        ("hash-sigs outdated.prv one-level.pub --last-signature bare.sig", "has used leaf 4"),
        ("pyhsslms old.prv old.pub --last-signature other.sig", "is from another key"),
        ("pyhsslms first.prv first.pub --last-signature second.sig", "its path does not match"),
        ("hash-sigs one-level.prv one-level.pub --last-signature two-levels.sig", "has 2 levels"),
        ("pyhsslms old.prv old.pub --first-leaf 31", "first unused leaf is 32"),
        ("pyhsslms old.prv old.pub --first-leaf 865", "from 896 on are set aside"),
        ("pyhsslms old.prv old.pub --first-leaf 1024", "the key is exhausted"),
        ("pyhsslms old.prv old.pub --profile caliptra", "caliptra"),
        ("pyhsslms old.prv old.pub --max-rate 0", "max_rate 0 is invalid"),
    ] {
        fixture.assert_failure(&format_import(arguments), 1, expected);
    }
    let import = format_import("pyhsslms - old.pub --first-leaf 33 < old.prv");
    fixture.assert_failure(&format!("LEAFSIGN_TOKEN=$(cat token) {import}"), 1, "HTTP 403");
    assert_eq!(fixture.run_json("audit head"), audit_head);
    assert_eq!(fixture.run_json("key list")["keys"], serde_json::json!([]));
    assert!(fixture.run_shell(&import).contains("starts at leaf 64"));
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn import_waits_for_the_last_replica_of_the_previous_release() {
    let mut site = Site::start_with_binary(&get_previous_binary());
    site.fixture.cluster.set_binary(get_current_binary());
    let (cluster, mut key) = (&site.cluster, ImportedKey::from_hash_sigs("two-levels", 40));
    for node in cluster.signers.iter().chain(&cluster.ledgers[..2]) {
        node.restart();
        cluster.wait_until_ready();
    }
    site.assert_failure(&key.format_import("key"), 1, "needs cluster version 5");
    cluster.get_ledger(2).restart();
    cluster.wait_until_ready();
    wait_until("the import succeeds", || {
        site.is_successful(&key.format_import("key")).then_some(())
    });
    site.run_json("key unfreeze key");
    assert!(key.sign_messages(&site, "key", 3).start >= 64);
}
