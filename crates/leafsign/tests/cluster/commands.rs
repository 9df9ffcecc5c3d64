//! The commands of build teams: `sign`, `verify`, `key public` and the device profiles.

use sha2::{Digest, Sha256, Sha384};

use crate::signing_fixture::{Fixture, verify_outside};

#[test]
fn signs_many_files_and_spends_nothing_on_rerun() {
    let fixture = Fixture::start("h5w4/h5w4");
    let mut files: Vec<(String, Vec<u8>)> = (0..600)
        .map(|index| (format!("dist/{index}.bin"), format!("image {index}").into()))
        .collect();
    files.extend([
        ("dist/empty".into(), vec![]),
        ("dist/größe 1;$x.txt".into(), b"\xef\xbb\xbfline\r\n".into()),
        ("dist/largest-batched".into(), vec![1; 262_144]),
        ("dist/smallest-streamed".into(), vec![2; 262_145]),
        ("dist/whole-chunks".into(), vec![3; 1 << 20]),
        ("dist/same-as-0".into(), b"image 0".into()),
    ]);
    files.iter().for_each(|(name, bytes)| fixture.write_file(name, bytes));
    let read_signatures = || {
        files.iter().map(|(name, _)| fixture.read_file(&format!("{name}.sig"))).collect::<Vec<_>>()
    };

    assert_eq!(
        fixture.run_json("sign --key key dist/*")["results"].as_array().unwrap().len(),
        files.len()
    );
    let (signatures, public_key) = (read_signatures(), fixture.get_public_key("key"));
    for ((name, bytes), signature) in files.iter().zip(&signatures) {
        assert_eq!(leafsign_lms::verify_hss(&public_key, bytes, signature), Ok(()), "{name}");
    }

    // The pattern now matches the signatures too, and the first endpoint is down.
    fixture.cluster.get_signer(0).kill();
    let rerun = fixture.run_json("sign --key key dist/*");
    assert!(rerun["results"].as_array().unwrap().iter().all(|result| result["replayed"] == true));
    assert_eq!(read_signatures(), signatures);
    assert_eq!(fixture.get_status().spent, files.len() as u64 - 1);
    assert_eq!(std::fs::read_dir(fixture.get_path("dist")).unwrap().count(), 2 * files.len());
}

#[test]
fn prehash_signs_digest_of_file_or_pipe() {
    let fixture = Fixture::start("h5w4");
    let (public_key, large) = (fixture.get_public_key("key"), vec![7; 700_000]);
    fixture.write_file("large", &large);
    fixture.run_shell("leafsign key public key > key.pub; printf 1 > one; printf 2 > two");
    fixture.run_shell("leafsign sign --key key --prehash sha384 large one two");
    verify_outside(&public_key, &Sha384::digest(&large), &fixture.read_file("large.sig"));
    verify_outside(&public_key, &Sha384::digest("2"), &fixture.read_file("two.sig"));
    fixture.run_shell(
        "leafsign verify --public-key key.pub --prehash sha384 --signature large.sig <(cat large)",
    );
    fixture.assert_failure("leafsign verify --public-key key.pub large", 1, "invalid signature");

    fixture.run_shell("cat large | leafsign sign --key key --prehash SHA256 --output /dev/stdout /dev/stdin | cat > piped");
    verify_outside(&public_key, &Sha256::digest(&large), &fixture.read_file("piped"));
}

#[test]
fn refuses_mistakes_before_spending_any_leaf() {
    let fixture = Fixture::start("h5w4/h5w4");
    fixture.run_shell("leafsign key create other --params h5w4; leafsign key public other --format pem > other.pem");
    fixture.run_shell("echo a > a; echo b > b; mkdir directory");
    for (arguments, code, text) in [
        ("sign --key key a missing", 1, "missing: No such file"),
        ("sign --key key a directory", 1, "is a directory"),
        ("sign --key key --public-key other.pem a", 1, "differs from other.pem"),
        ("sign --key key --public-key other.pem a b", 1, "differs from other.pem"),
        ("sign --key key --public-key a a", 1, "public key a: the file is text"),
        ("sign --key key --format lms a", 1, "one level"),
        ("sign --key absent a", 1, "HTTP 404"),
        ("sign --key ../teams a", 1, "key name"),
        ("sign --key key --output ./a a", 2, "overwrite the input"),
        ("sign --key key --output out a b", 2, "exactly one FILE"),
        ("sign --key key --request-id 'two words' a", 2, "visible ASCII"),
        ("key public key --format lms", 1, "one level"),
        ("key create key --params h5w4", 1, "HTTP 409"),
        ("key create new --params h7w8", 2, "height 7"),
        ("key create new --profile wolfboot --params h20w8/h10w8", 2, "equal levels"),
        ("key create new --profile caliptra --hash sha256", 2, "sha256-192"),
        ("key create new --profile nxp-ahab --hash shake256", 2, "sha256 or sha256-192"),
        ("key create new --profile nxp-ahab --params h5w8/h5w8", 2, "one level"),
        ("--config absent.toml key list", 1, "absent.toml"),
    ] {
        fixture.assert_failure(&format!("leafsign {arguments}"), code, text);
    }
    fixture.assert_failure("env -u LEAFSIGN_CONFIG leafsign key list", 2, "--config FILE");
    assert_eq!(fixture.run_shell("ls -A"), "a\nb\ndirectory\nother.pem\n");
    assert_eq!(fixture.get_status().spent, 0);
}

#[test]
fn failed_file_keeps_old_signature_and_others_are_signed() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "echo 1 > a; leafsign sign --key key --request-id build a; cp a.sig old.sig; echo 2 > a",
    );
    fixture.assert_failure("leafsign sign --key key --request-id build a", 1, "HTTP 422");
    assert_eq!(fixture.read_file("a.sig"), fixture.read_file("old.sig"));

    fixture
        .run_shell("mkdir dist; for index in $(seq 40); do echo image $index > dist/$index; done");
    fixture.assert_failure(
        "leafsign --json sign --key key dist/* > report.json",
        1,
        "9 of 40 files are unsigned",
    );
    let report: serde_json::Value =
        serde_json::from_slice(&fixture.read_file("report.json")).unwrap();
    for result in report["results"].as_array().unwrap() {
        let has_signature =
            fixture.get_path(&format!("{}.sig", result["file"].as_str().unwrap())).exists();
        assert_eq!(has_signature, result["error"].is_null(), "{result}");
    }
}

#[test]
fn verify_rejects_changed_inputs() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell(
        "echo image > a; leafsign sign --key key a; leafsign key public key --output key.pub",
    );
    let wrapped_prefix = hex::decode("3050300d060b2a864886f70d0109100311033f00043c").unwrap();
    fixture.write_file("wrapped.der", [wrapped_prefix, fixture.read_file("key.pub")].concat());
    fixture.run_shell(
        "env -u LEAFSIGN_CONFIG leafsign verify --public-key wrapped.der --signature a.sig a",
    );
    for (arguments, text) in [
        ("--signature a.sig <(echo other)", "does not match"),
        ("--signature <(head -c -1 a.sig) a", "truncated"),
        ("--signature <(cat a.sig; echo) a", "trailing"),
        ("--signature /dev/zero a", "longer than"),
        ("--format lms a", "invalid signature"),
        ("--format hss --signature <(tail -c +5 a.sig) a", "invalid signature"),
    ] {
        fixture.assert_failure(
            &format!("leafsign verify --public-key key.pub {arguments}"),
            1,
            text,
        );
    }
}

#[test]
fn profiles_give_what_devices_accept() {
    let fixture = Fixture::start("h5w4");
    fixture.write_file("image", "image");
    let status = fixture.run_json("key create boot --profile wolfboot --params h5w8/h5w8");
    assert_eq!([&status["params"], &status["hash"]], ["h5w8/h5w8", "sha256"]);
    for (profile, type_codes, key_len, signature_len, prehash, message) in [
        (
            "caliptra",
            "0000000c00000007",
            48,
            1620,
            "--prehash sha384",
            &Sha384::digest("image")[..],
        ),
        ("mbedtls", "0000000600000004", 56, 1452, "", b"image"),
        ("nxp-ahab", "0000000700000004", 56, 1612, "", &Sha256::digest("image")[..]),
    ] {
        fixture.run_shell(&format!(
            "leafsign key create {profile}-1 --profile {profile}
            leafsign key public {profile}-1 --format lms --output key.lms
            leafsign key public {profile}-1 --format c-lms --output key.h
            leafsign sign --key {profile}-1 --format lms {prehash} image
            echo 'int main(void) {{ fwrite(KEY, sizeof KEY, 1, stdout); }}' |
                cc -include stdio.h -include key.h -DKEY=$(tr - _ <<< leafsign_{profile}_1_public_key) -x c - -o print-key
            ./print-key | cmp - key.lms"
        ));
        let (public_key, signature) =
            (fixture.read_file("key.lms"), fixture.read_file("image.sig"));
        assert_eq!(
            (&*hex::encode(&public_key[..8]), public_key.len(), signature.len()),
            (type_codes, key_len, signature_len)
        );
        verify_outside(
            &[&[0, 0, 0, 1], &public_key[..]].concat(),
            message,
            &[&[0; 4], &signature[..]].concat(),
        );
    }
}

#[test]
fn shows_progress_only_on_terminal() {
    let fixture = Fixture::start("h5w4");
    fixture.write_file("image", vec![1; 1 << 20]);
    let on_terminal = fixture
        .run_shell("TERM=xterm script -qec 'leafsign sign --key key image' /dev/null < /dev/null");
    assert!(on_terminal.contains("signing") && on_terminal.contains('%'), "{on_terminal:?}");
    assert_eq!(
        fixture.run_shell("leafsign sign --key key image 2>&1"),
        "wrote image.sig (leaf 0, replayed)\n"
    );
}
