//! `verify` uses the signature inside a file only if that signature covers the whole file.

use crate::signing_fixture::Fixture;

const VERIFY: &str = "leafsign verify --public-key root.pem";

fn start_with_root() -> (Fixture, String) {
    let fixture = Fixture::start("h5w4/h5w4");
    fixture
        .run_shell("leafsign certificate self-sign --key key --subject CN=Root --output root.pem");
    let certificate = String::from_utf8(fixture.read_file("root.pem")).unwrap();
    (fixture, certificate)
}

fn encode_utf16(text: &str) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[test]
fn refuses_an_unsigned_file_that_quotes_a_certificate() {
    let (fixture, certificate) = start_with_root();
    let base64 = String::from_iter(certificate.lines().filter(|line| !line.starts_with('-')));
    let texts = [
        format!("server: other.example\nanchor: |\n{certificate}"),
        format!("{certificate}echo unsigned\n"),
        format!(r#"{{"server": "other.example", "certificate": "{base64}"}}"#),
        format!("{certificate}-----BEGIN DATA-----\nAAAA\n-----END DATA-----\n"),
        certificate.replacen('\n', "\nServer: other.example\n\n", 1),
        certificate.replace("CERTIFICATE", "; echo unsigned #"),
    ];
    let half_unit = [encode_utf16(&certificate), b"x".into()].concat();
    for content in texts.map(String::into_bytes).into_iter().chain([half_unit]) {
        fixture.write_file("unsigned", content);
        fixture.assert_failure(&format!("{VERIFY} unsigned"), 1, "unsigned.sig");
    }
    fixture.run_shell("cp root.pem linked.pem; ln -s missing linked.pem.sig");
    fixture.assert_failure(&format!("{VERIFY} linked.pem"), 1, "linked.pem.sig");
}

#[test]
fn names_a_document_that_is_the_whole_file() {
    let (fixture, certificate) = start_with_root();
    let windows_text = format!("\r\n{}\r\n", certificate.replace('\n', "\r\n"));
    for content in [format!("\u{feff}{windows_text}").into_bytes(), encode_utf16(&windows_text)] {
        fixture.write_file("saved.pem", content);
        let output = fixture.run_shell(&format!("{VERIFY} saved.pem"));
        assert_eq!(output, "saved.pem: valid signature inside this certificate\n");
    }
    fixture.run_shell(
        "leafsign certificate request --key key --subject CN=A --format der --output a.csr",
    );
    let report = fixture.run_shell(&format!("{VERIFY} a.csr --json"));
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["document"], "certificate request");
}

#[test]
fn refuses_a_public_key_beside_the_certificate_of_another_key() {
    let (fixture, _) = start_with_root();
    fixture.run_shell(
        "leafsign key create other --params h5w4; echo image > image; leafsign sign --key other image
        for key in key other; do leafsign key public $key --format pem | cat root.pem - > $key.pem; done
        leafsign verify --public-key key.pem root.pem",
    );
    let error = "a certificate of another key";
    fixture.assert_failure("leafsign verify --public-key other.pem image", 1, error);
    fixture.assert_failure(&format!("{VERIFY} other.pem"), 1, "other.pem.sig");
    let [certificate, public_key] = ["cat root.pem", "leafsign key public other --format pem"]
        .map(|command| fixture.run_shell(command));
    let document = serde_json::json!({ "certificate": certificate, "public_key": public_key });
    fixture.write_file("other.json", document.to_string());
    fixture.assert_failure("leafsign verify --public-key other.json image", 1, error);
}
