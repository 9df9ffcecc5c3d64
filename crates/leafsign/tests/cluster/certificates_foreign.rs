//! Requests and CMS signatures in the forms that other programs write.

use crate::certificates::write_edited_copy;
use crate::signing_fixture::Fixture;

const ISSUE: &str = "leafsign certificate issue --key key --issuer root.pem --csr";
const PSS: &str = "-sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen";

fn start_with_root() -> Fixture {
    let fixture = Fixture::start("h5w4/h5w4");
    fixture
        .run_shell("leafsign certificate self-sign --key key --subject CN=Root --output root.pem");
    fixture
}

fn create_request(fixture: &Fixture, options: &str) {
    fixture.run_shell(&format!(
        "openssl req -new -nodes -keyout new.key -subj /CN=Classical -outform der -out other.csr {options}"
    ));
}

fn format_ecdsa_options(curve: &str, hash: &str) -> String {
    format!("-newkey ec -pkeyopt ec_paramgen_curve:{curve} -{hash}")
}

#[test]
fn verifies_the_requests_of_every_listed_algorithm_and_names_any_other() {
    let fixture = start_with_root();
    fixture.run_shell("openssl genrsa -out rsa.key 2048");
    let mut supported = vec![
        format_ecdsa_options("secp256k1", "sha256"),
        "-key rsa.key -sha1".into(),
        "-newkey rsa-pss".into(),
        format!("-key rsa.key {PSS}:digest"),
        format!("-key rsa.key {PSS}:0"),
        format!("-key rsa.key {PSS}:20"),
    ];
    for hash in ["sha256", "sha384", "sha512"] {
        supported.extend(["P-256", "P-384", "P-521"].map(|it| format_ecdsa_options(it, hash)));
        supported
            .extend([format!("-key rsa.key -{hash}"), format!("-key rsa.key -{hash} {PSS}:max")]);
    }
    for options in supported {
        create_request(&fixture, &options);
        assert_eq!(fixture.find_error(&format!("{ISSUE} other.csr")), None, "{options}");
        write_edited_copy(&fixture, "other.csr", b"Classical", b"Malicious");
        fixture.assert_failure(&format!("{ISSUE} edited-other.csr"), 1, "the signature is invalid");
    }
    for (options, expected) in [
        (format_ecdsa_options("brainpoolP256r1", "sha256"), "1.3.36.3.3.2.8.1.1.7"),
        (format_ecdsa_options("P-256", "sha224"), "ecdsa-with-SHA224"),
        ("-newkey rsa:1024".into(), "its RSA key has 1024 bits"),
        (format!("-newkey rsa:1024 {PSS}:digest"), "its RSA key has 1024 bits"),
        (format!("-key rsa.key {PSS}:digest -sigopt rsa_mgf1_md:sha1"), "the mask hash id-sha1"),
    ] {
        create_request(&fixture, &options);
        fixture.assert_failure(&format!("{ISSUE} other.csr"), 1, expected);
    }
}

/// Gives every constructed value of `der` above `depth` an indefinite length.
fn encode_indefinite_lengths(mut der: &[u8], depth: usize) -> Vec<u8> {
    let mut ber = Vec::new();
    while let [tag, len_byte, rest @ ..] = der {
        let len_bytes = &rest[..usize::from(len_byte.saturating_sub(0x80))];
        let len = match len_bytes {
            [] => usize::from(*len_byte),
            _ => len_bytes.iter().fold(0, |len, byte| len << 8 | usize::from(*byte)),
        };
        let header_len = 2 + len_bytes.len();
        let value = der.split_off(..header_len + len).unwrap();
        if depth > 0 && tag & 0x20 != 0 {
            let content = encode_indefinite_lengths(&value[header_len..], depth - 1);
            ber.extend([&[*tag, 0x80], &content[..], &[0, 0]].concat());
        } else {
            ber.extend(value);
        }
    }
    ber
}

/// A streaming encoder goes down to the fields of `SignedData`, at depth 4.
#[test]
fn verifies_a_cms_signature_with_indefinite_lengths() {
    let fixture = start_with_root();
    fixture.run_shell(
        "echo image > image; echo other > other
        leafsign sign --key key --format cms --certificate root.pem image",
    );
    for depth in 1..=4 {
        fixture.write_file(
            "ber.sig",
            encode_indefinite_lengths(&fixture.read_file("image.sig"), depth),
        );
        let verify = "leafsign verify --public-key root.pem --signature";
        assert_eq!(fixture.find_error(&format!("{verify} ber.sig image")), None, "depth {depth}");
        fixture.assert_failure(&format!("{verify} ber.sig other"), 1, "another file's digest");
    }
}
