//! Certificates, requests and CMS signatures, which OpenJDK 25 verifies.

use crate::signing_fixture::Fixture;

/// The commands of docs/using/certificates.md, with an intermediate authority.
const CREATE_CHAIN: &str = "
    leafsign certificate self-sign --key key --subject 'CN=Root, O=Größe\\, Inc., C=DE' --output root.pem
    leafsign certificate request --key middle --subject CN=Middle --output middle.csr
    leafsign certificate issue --key key --issuer root.pem --csr middle.csr --ca --output middle.pem
    leafsign certificate request --key leaf --subject CN=Firmware --format der --output leaf.csr
    leafsign certificate issue --key middle --issuer middle.pem --csr leaf.csr --not-after 2099-01-01 > leaf.pem";

fn start_with_chain() -> Fixture {
    let fixture = Fixture::start("h5w4/h5w4");
    fixture.run_shell(&format!(
        "leafsign key create middle --params h5w8; leafsign key create leaf --params h10w8/h5w8 --max-rate 1000
        {CREATE_CHAIN}"
    ));
    fixture
}

fn format_java_command(arguments: &str) -> String {
    let exports = ["pkcs", "pkcs10", "x509"]
        .map(|name| format!("--add-exports java.base/sun.security.{name}=ALL-UNNAMED"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/VerifyPkix.java");
    format!("java {} {source:?} {arguments}", exports.join(" "))
}

fn count_spent_leaves(fixture: &Fixture) -> [u64; 3] {
    ["key", "middle", "leaf"]
        .map(|key| fixture.run_json(&format!("key status {key}"))["spent"].as_u64().unwrap())
}

pub fn write_edited_copy(fixture: &Fixture, name: &str, old: &[u8], new: &[u8]) {
    let mut bytes = fixture.read_file(name);
    let offset = bytes.windows(old.len()).position(|window| window == old).unwrap();
    bytes[offset..][..new.len()].copy_from_slice(new);
    fixture.write_file(&format!("edited-{name}"), bytes);
}

#[test]
fn java_verifies_a_chain_and_a_retry_spends_no_leaf() {
    let fixture = start_with_chain();
    fixture.run_shell(&format_java_command("chain root.pem leaf.pem middle.pem"));
    assert_eq!(fixture.run_shell(&format_java_command("request leaf.csr")), "CN=Firmware\n");
    fixture.run_shell(&format!(
        "sha256sum *.pem *.csr > sums; sleep 1.1; {CREATE_CHAIN}; sha256sum --check sums"
    ));
    assert_eq!(count_spent_leaves(&fixture), [2, 2, 1]);
    let subject =
        fixture.run_shell("openssl x509 -in root.pem -noout -subject -nameopt RFC2253,-esc_msb");
    assert_eq!(subject, "subject=CN=Root,O=Größe\\, Inc.,C=DE\n");

    fixture.run_shell(
        "leafsign verify --public-key root.pem root.pem middle.pem
        sed 's/$/\\r/' leaf.pem > windows.pem; openssl x509 -in leaf.pem -outform der -out leaf.der
        leafsign verify --public-key middle.pem windows.pem leaf.der middle.csr",
    );
    fixture.assert_failure(
        "leafsign verify --public-key root.pem leaf.pem",
        1,
        "invalid signature",
    );
    write_edited_copy(&fixture, "leaf.der", b"Firmware", b"Malware!");
    fixture.assert_failure(
        "leafsign verify --public-key middle.pem edited-leaf.der",
        1,
        "invalid signature",
    );
    let command = format_java_command("chain root.pem edited-leaf.der middle.pem");
    fixture.assert_failure(&command, 1, "signature check failed");
}

#[test]
fn issues_certificates_for_classical_keys() {
    let fixture = start_with_chain();
    for key in ["ec -pkeyopt ec_paramgen_curve:P-384", "rsa:2048", "ed25519"] {
        fixture.run_shell(&format!(
            "openssl req -new -newkey {key} -nodes -keyout private.key -subj /CN=Classical -outform der -out other.csr
            leafsign certificate issue --key key --issuer root.pem --csr other.csr --output other.pem
            openssl x509 -in other.pem -noout -serial >> serials"
        ));
        write_edited_copy(&fixture, "other.csr", b"Classical", b"Malicious");
        let command =
            "leafsign certificate issue --key key --issuer root.pem --csr edited-other.csr";
        fixture.assert_failure(command, 1, "cannot verify its signature");
    }
    fixture.run_shell(&format_java_command("chain root.pem other.pem"));
    assert_eq!(fixture.run_shell("sort --unique serials | wc --lines"), "3\n");
}

#[test]
fn java_verifies_cms_signatures_and_a_retry_spends_no_leaf() {
    let fixture = start_with_chain();
    fixture.write_file("large", vec![7; 20 << 20]);
    let sign = "leafsign sign --key leaf --format cms --certificate chain.pem";
    fixture.run_shell(&format!(
        "cat leaf.pem middle.pem > chain.pem; echo a > a; touch empty; {sign} a empty large
        cat a | {sign} - | cmp - a.sig
        leafsign verify --public-key chain.pem a empty large
        openssl pkcs7 -inform der -in a.sig -out a.pem; leafsign verify --public-key leaf.pem --signature a.pem - < a"
    ));
    assert_eq!(count_spent_leaves(&fixture)[2], 4);
    for file in ["a", "large"] {
        assert_eq!(
            fixture.run_shell(&format_java_command(&format!("cms {file}.sig {file}"))),
            "CN=Firmware\n"
        );
    }
    fixture.assert_failure(&format_java_command("cms a.sig empty"), 1, "invalid CMS signature");
    fixture.assert_failure(
        "leafsign verify --public-key leaf.pem --signature a.sig empty",
        1,
        "another file's digest",
    );
    fixture.assert_failure("leafsign verify --public-key middle.pem a", 1, "invalid signature");
    for filter in ["--file a", "--file a --signature a.sig"] {
        let records = &fixture.run_json(&format!("audit search {filter}"))["records"];
        assert_eq!(records.as_array().unwrap().len(), 1, "{filter}");
    }
}

#[test]
fn bad_input_names_its_cause_and_spends_no_leaf() {
    let fixture = start_with_chain();
    write_edited_copy(&fixture, "leaf.csr", b"Firmware", b"Malware!");
    fixture.run_shell(
        "echo a > a; head -n 5 root.pem > cut.pem; leafsign key create shake --params h5w4 --hash shake256
        leafsign certificate self-sign --key shake --subject CN=Shake --output shake.pem
        openssl req -x509 -newkey ed25519 -nodes -keyout private.key -subj /CN=Classical -out classical.pem",
    );
    let issue = "certificate issue --key key --csr leaf.csr --issuer";
    let sign = "sign --key leaf a --format cms --certificate";
    for (arguments, status, expected) in [
        ("certificate request --key leaf --subject Firmware".into(), 2, "no distinguished name"),
        ("certificate request --key leaf --subject ''".into(), 2, "no distinguished name"),
        (format!("{issue} middle.pem"), 1, "public key differs"),
        (format!("{issue} leaf.pem"), 1, "is no certificate authority"),
        (format!("{issue} classical.pem"), 1, "is no HSS/LMS key"),
        (format!("{issue} cut.pem"), 1, "issuer cut.pem: invalid PEM"),
        (format!("{issue} leaf.csr"), 1, "not a valid certificate"),
        (format!("{issue} root.pem --output root.pem"), 2, "would overwrite"),
        (format!("{issue} root.pem --output absent/new.pem"), 1, "cannot write"),
        (format!("{issue} root.pem --not-after 90d"), 2, "expected a date"),
        (format!("{issue} root.pem --not-after 2001-01-01"), 1, "the validity ends at"),
        (format!("{issue} root.pem --not-before 2001-01-01"), 1, "within the issuer's"),
        (
            "certificate issue --key key --issuer root.pem --csr edited-leaf.csr".into(),
            1,
            "invalid signature",
        ),
        (
            "certificate issue --key key --issuer root.pem --csr root.pem".into(),
            1,
            "not a valid certificate request",
        ),
        (format!("{sign} middle.pem"), 1, "differs from middle.pem"),
        (format!("{sign} shake.pem"), 1, "not shake256"),
        (format!("{sign} leaf.pem --prehash sha384"), 2, "cannot be used with"),
        (format!("{sign} leaf.pem --output leaf.pem"), 2, "would overwrite"),
        ("sign --key leaf a --format CMS".into(), 2, "--certificate"),
        ("sign --key leaf a --certificate leaf.pem".into(), 2, "needs --format cms"),
        ("verify --public-key root.pem classical.pem".into(), 1, "not HSS/LMS"),
    ] {
        fixture.assert_failure(&format!("leafsign {arguments}"), status, expected);
    }
    assert_eq!(count_spent_leaves(&fixture), [2, 2, 1]);
}

#[test]
fn refuses_a_subject_that_its_string_type_cannot_hold() {
    let fixture = Fixture::start("h5w4");
    for kind in ["self-sign", "request"] {
        let command = format!("leafsign certificate {kind} --key key --output root.pem --subject");
        fixture.assert_failure(&format!("{command} CN=Root,C=Größe"), 2, "a country code");
    }
    assert_eq!(fixture.get_status().spent, 0);
}

#[test]
fn finds_the_audit_record_of_a_certificate() {
    let fixture = Fixture::start("h5w4");
    fixture.run_json("certificate self-sign --key key --subject CN=Root --output root.pem");
    let records = &fixture.run_json("audit search --key key --leaf 0")["records"];
    assert_eq!(records.as_array().unwrap().len(), 1);
    for options in
        ["--file root.pem", "--signature root.pem", "--file root.pem --signature root.pem"]
    {
        assert_eq!(&fixture.run_json(&format!("audit search {options}"))["records"], records);
    }
    fixture.run_shell("echo unsigned | cat root.pem - > quoted.pem");
    assert_eq!(
        fixture.run_json("audit search --file quoted.pem")["records"],
        serde_json::json!([])
    );
    fixture.write_file("bundle.bin", include_bytes!("../data/caliptra/bundle-1.bin"));
    for (name, advice) in [("quoted.pem", "save it by itself"), ("bundle.bin", "`caliptra header`")]
    {
        let output = fixture.run_shell(&format!("leafsign audit search --file {name} 2>&1"));
        assert!(output.contains(advice), "{output}");
    }
}
