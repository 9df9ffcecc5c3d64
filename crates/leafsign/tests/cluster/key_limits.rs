//! What protects a small key: quotas per grant, held leaves, the warning and the profile's defaults.

use serde_json::json;
use sha2::{Digest, Sha384};

use crate::signing_fixture::{Fixture, create_builder, verify_outside};

fn write_files(fixture: &Fixture, directory: &str, count: usize) {
    for index in 0..count {
        let name = format!("{directory}/{index}");
        fixture.write_file(&name, &name);
    }
}

#[test]
fn a_grant_quota_limits_one_team_on_one_key() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "leafsign key create other --params h5w4
        leafsign team create red --key key,other --grant-quota key=3; leafsign team create blue --key key",
    );
    let [red, blue] = ["red", "blue"].map(|team| {
        format!(
            "LEAFSIGN_TOKEN={} leafsign",
            fixture.run_json(&format!("token create {team}"))["token"]
        )
    });
    write_files(&fixture, "dist", 8);
    let sign = format!("{red} sign --key key dist/?");
    fixture.assert_failure(&sign, 1, "quota of 3 leaves of this key is spent (HTTP 429)");
    fixture.run_shell(&format!("{red} sign --key other dist/?; {blue} sign --key key dist/?"));

    // Neither a restart nor a new grant resets the count, and retries need no quota.
    fixture
        .run_shell("leafsign team update red --revoke key; leafsign team update red --grant key");
    fixture.restart_all_nodes();
    fixture.assert_failure(&sign, 1, "5 of 8 files are unsigned");
    fixture.run_shell("leafsign team update red --grant-quota key=5");
    fixture.assert_failure(&sign, 1, "3 of 8 files are unsigned");
    let quotas = json!({ "key": { "leaf_quota": 5, "spent": 5 } });
    assert_eq!(fixture.run_json("team status red")["grant_quotas"], quotas);
    assert!(fixture.run_shell("leafsign team list").contains("key(5/5),other"));

    fixture.assert_failure("leafsign team update blue --grant-quota other=1", 1, "no grant");
    fixture.assert_failure("leafsign team update blue --grant-quota key", 2, "KEY=N");
    fixture.run_shell(&format!("leafsign team update red --no-grant-quota key; {sign}"));
}

#[test]
fn a_small_profile_holds_leaves_back_until_an_admin_releases_them() {
    let fixture = Fixture::start_with_key(create_builder(), "--profile mbedtls");
    assert!(!fixture.run_shell("echo a > a; leafsign sign --key key a 2>&1").contains("warning"));
    write_files(&fixture, "dist", 1100);
    fixture.assert_failure("leafsign sign --key key dist/*", 1, "last 64 leaves are held back");
    let status = fixture.get_status();
    let unspent = status.leased - status.recovery_leaves + status.remaining;
    assert_eq!((status.spent, unspent, status.held_leaves), (832, 64, 64));

    write_files(&fixture, "update", 5);
    fixture.run_shell("leafsign team create ci --key key; leafsign token create ci > token");
    fixture.assert_failure("LEAFSIGN_TOKEN=$(cat token) leafsign key release key", 1, "HTTP 403");
    fixture.run_shell("leafsign key release key --keep 60");
    fixture.assert_failure("leafsign sign --key key update/*", 1, "1 of 5 files are unsigned");
    let output =
        fixture.run_shell("leafsign key release key; leafsign sign --key key update/* 2>&1");
    assert!(output.contains("warning: key key has 59 of 1,024 leaves left"), "{output}");

    fixture.assert_failure("leafsign key update key --held-leaves 1024", 1, "less than 896");
    for (arguments, expected) in [
        ("a --profile mbedtls --held-leaves 0", 0),
        ("b --params h5w4", 0),
        ("c --profile wolfboot --params h5w4", 2),
    ] {
        let status = fixture.run_json(&format!("key create {arguments}"));
        assert_eq!(status["held_leaves"], expected);
    }
}

#[test]
fn warns_of_a_low_key_with_two_levels_and_a_pinned_public_key() {
    let fixture = Fixture::start("h5w4/h5w4");
    fixture.run_shell("leafsign key public key > key.pub");
    for (directory, count, is_warning_expected) in [("a", 672, false), ("b", 30, true)] {
        write_files(&fixture, directory, count);
        let script = format!("leafsign sign --key key --public-key key.pub {directory}/* 2>&1");
        assert_eq!(fixture.run_shell(&script).contains("warning"), is_warning_expected);
    }
}

#[test]
fn a_profile_sets_the_defaults_of_sign_and_key_public() {
    let fixture = Fixture::start_with_key(create_builder(), "--params h15w4 --hash sha256-192");
    fixture.write_file("header", "header");
    fixture.assert_failure("leafsign key update key --profile mbedtls", 1, "accepts only sha256");
    fixture.run_shell("leafsign key update key --profile caliptra");
    assert_eq!(fixture.run_json("key status key")["profile"], "caliptra");
    assert!(fixture.run_shell("leafsign key status key").contains("caliptra"));
    fixture.run_shell("leafsign key public key --output key.pub");
    assert_eq!(fixture.read_file("key.pub").len(), 48);

    let (public_key, digest) = (fixture.get_public_key("key"), Sha384::digest("header"));
    for (options, message, prefix) in [
        ("", &digest[..], &[0; 4][..]),
        ("--public-key key.pub", &digest, &[0; 4]),
        ("--prehash none", b"header", &[0; 4]),
        ("--format hss", &digest, &[]),
    ] {
        fixture.run_shell(&format!("rm -f header.sig; leafsign sign --key key {options} header"));
        verify_outside(&public_key, message, &[prefix, &fixture.read_file("header.sig")].concat());
    }
    fixture.write_file("digest", digest);
    let advice = "pass --prehash none if it is the digest";
    fixture.assert_failure("leafsign sign --key key digest", 2, advice);
    fixture.assert_failure("leafsign sign --key key - < digest > digest.sig", 1, advice);
    fixture.run_shell("leafsign sign --key key --prehash none digest");
    assert_eq!(fixture.get_status().spent, 2);
}

#[test]
fn a_key_that_has_signed_refuses_a_profile_that_changes_what_sign_writes() {
    for (options, profile) in
        [("--params h15w4 --hash sha256-192", "caliptra"), ("--params h10w8", "mbedtls")]
    {
        let fixture = Fixture::start_with_key(create_builder(), options);
        fixture.run_shell("echo a > a; leafsign sign --key key a; mv a.sig first.sig");
        let update = format!("leafsign key update key --profile {profile}");
        fixture.assert_failure(&update, 1, "--format lms` to those that need it");
        fixture.run_shell("leafsign sign --key key a; cmp a.sig first.sig");
    }
}

#[test]
fn an_admin_changes_the_rate_of_a_key() {
    let fixture = Fixture::start_with_key(create_builder(), "--params h15w2 --max-rate 1");
    // The burst is 1,024 leaves, so these would take 16 minutes at the first rate.
    write_files(&fixture, "dist", 2000);
    let status = fixture.run_json("key update key --max-rate 2000 --held-leaves 5");
    assert_eq!([&status["max_rate"], &status["burst"], &status["held_leaves"]], [2000, 20_000, 5]);
    fixture.run_shell("leafsign sign --key key dist/*");

    fixture.assert_failure(
        "leafsign key update key --max-rate 0 --held-leaves 6",
        1,
        "max_rate 0 is invalid",
    );
    fixture.run_shell("leafsign team create ci --key key; leafsign token create ci > token");
    fixture.assert_failure(
        "LEAFSIGN_TOKEN=$(cat token) leafsign key update key --max-rate 9",
        1,
        "HTTP 403",
    );
    fixture.run_shell("leafsign key update key --max-rate 3");
    fixture.restart_all_nodes();
    let status = fixture.get_status();
    assert_eq!(
        (status.max_rate, status.burst, status.held_leaves, status.spent),
        (3, 1024, 5, 2000)
    );
}

#[test]
fn refuses_held_leaves_that_leave_no_usable_leaf() {
    let fixture = crate::signing_fixture::Fixture::start("h5w4");
    let create = "leafsign key create usable --params h10w4 --recovery-leaves 128 --held-leaves";
    let assert_refused = |script: &str| {
        let error = fixture.find_error(script).expect("the held leaves cover the whole key");
        assert!(error.contains("less than 896"), "{error}");
    };
    assert_refused(&format!("{create} 896"));
    fixture.run_shell(&format!("{create} 895; echo a > a; leafsign sign --key usable a"));
    assert_refused("leafsign key update usable --held-leaves 896");
}
