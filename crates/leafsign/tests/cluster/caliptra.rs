//! `leafsign caliptra`, on bundles that Caliptra's own verifier has accepted.

use sha2::{Digest, Sha384};

use crate::signing_fixture::{Fixture, create_builder, verify_outside};

const BUNDLES: [&[u8]; 2] = [
    include_bytes!("../data/caliptra/bundle-1.bin"),
    include_bytes!("../data/caliptra/bundle-2.bin"),
];
const OLD_KEYS: [(&str, &[u8]); 2] = [
    ("vendor", include_bytes!("../data/caliptra/vendor-lms.pub")),
    ("owner", include_bytes!("../data/caliptra/owner-lms.pub")),
];
/// By bundle: the header's offset, and the offset and the signed length of each role's LMS signature.
const OFFSETS: [(usize, [(usize, usize); 2]); 2] =
    [(5520, [(2032, 116), (3892, 156)]), (16588, [(4540, 120), (11952, 160)])];
const LMS_SIGNATURE_LEN: usize = 1620;
const SCALAR_LEN: usize = 48;

fn start_with_keys() -> Fixture {
    let fixture = Fixture::new(create_builder().signer_count(1).start());
    fixture.run_shell(
        "for role in vendor owner; do
            leafsign key create $role --profile caliptra
            leafsign key public $role --output $role.pub
        done",
    );
    fixture
}

/// No signature covers the keys, so the ECDSA signatures stay valid.
fn replace_lms_keys(fixture: &Fixture, bundle: &[u8]) -> Vec<u8> {
    let mut bundle = bundle.to_vec();
    for (role, old_key) in OLD_KEYS {
        let offset = bundle.windows(old_key.len()).position(|window| window == old_key).unwrap();
        bundle[offset..][..old_key.len()]
            .copy_from_slice(&fixture.read_file(&format!("{role}.pub")));
    }
    bundle
}

fn swap_words(bytes: &[u8]) -> Vec<u8> {
    bytes.chunks(4).flat_map(|word| word.iter().rev().copied()).collect()
}

#[test]
fn vendor_signs_the_header_without_the_owner_data() {
    let fixture = start_with_keys();
    for (bundle, (header_offset, signatures)) in BUNDLES.into_iter().zip(OFFSETS) {
        fixture.write_file("bundle", bundle);
        fixture.run_shell("leafsign caliptra verify bundle");
        fixture.write_file("bundle", replace_lms_keys(&fixture, bundle));
        fixture.assert_failure(
            "leafsign caliptra verify bundle",
            1,
            "vendor's LMS signature is invalid",
        );

        for ((role, _), (offset, signed_len)) in OLD_KEYS.into_iter().zip(signatures) {
            fixture.run_shell(&format!(
                "leafsign caliptra header --role {role} --output header bundle
                leafsign caliptra sign --role {role} --key {role} --output bundle bundle
                leafsign caliptra verify --role {role} --public-key {role}.pub bundle"
            ));
            let header = &bundle[header_offset..][..signed_len];
            assert_eq!(fixture.read_file("header"), header);
            verify_outside(
                &[&[0, 0, 0, 1], &fixture.read_file(&format!("{role}.pub"))[..]].concat(),
                &Sha384::digest(header),
                &[&[0; 4], &fixture.read_file("bundle")[offset..][..LMS_SIGNATURE_LEN]].concat(),
            );
        }
        fixture.run_shell(
            "leafsign caliptra verify bundle
            leafsign caliptra sign --role vendor --key vendor --output - - < bundle | cmp - bundle",
        );
    }
    assert_eq!(fixture.run_json("key status vendor")["spent"], 2);
}

#[test]
fn adds_an_ecdsa_signature_from_openssl() {
    const ECDSA_KEY_OFFSET: usize = 1752;
    let fixture = start_with_keys();
    fixture.run_shell(
        "openssl ecparam -name secp384r1 -genkey -out ecdsa.key
        openssl ec -in ecdsa.key -pubout -outform der | tail -c 96 > point",
    );
    let mut bundle = replace_lms_keys(&fixture, BUNDLES[1]);
    bundle[ECDSA_KEY_OFFSET..][..2 * SCALAR_LEN]
        .copy_from_slice(&swap_words(&fixture.read_file("point")));
    fixture.write_file("bundle", bundle);
    fixture.run_shell(
        "for role in vendor owner; do
            leafsign caliptra header --role $role --output - bundle |
                openssl dgst -sha384 -sign ecdsa.key -out $role.der
        done
        base64 vendor.der > vendor.txt",
    );
    let sign = "leafsign caliptra sign --role vendor --key vendor --output signed bundle";
    fixture.assert_failure(sign, 1, "pass --ecdsa-signature");
    fixture.assert_failure(
        &format!("{sign} --ecdsa-signature owner.der"),
        1,
        "ECDSA signature is invalid",
    );
    fixture.assert_failure(
        &format!("{sign} --ecdsa-signature vendor.pub"),
        1,
        "no ECDSA P-384 signature",
    );
    assert_eq!(fixture.run_json("key status vendor")["spent"], 0);
    for file in ["vendor.der", "vendor.txt"] {
        fixture.run_shell(&format!(
            "{sign} --ecdsa-signature {file}; leafsign caliptra verify --role vendor signed"
        ));
    }
    let scalars = swap_words(
        &fixture.read_file("signed")[OFFSETS[1].1[0].0 - 2 * SCALAR_LEN..][..2 * SCALAR_LEN],
    );
    fixture.write_file("scalars", scalars);
    fixture.run_shell(&format!(
        "mv signed expected; {sign} --ecdsa-signature scalars; cmp signed expected"
    ));
}

#[test]
fn spends_no_leaf_on_a_bundle_that_the_rom_would_reject() {
    let fixture = start_with_keys();
    let bundle = replace_lms_keys(&fixture, BUNDLES[1]);
    let edit_byte = |offset: usize| {
        let mut bundle = bundle.clone();
        bundle[offset] ^= 2;
        bundle
    };
    let header_offset = OFFSETS[1].0;
    for (bytes, key, expected) in [
        (bundle.clone(), "owner", "selects another LMS key than \"owner\" for the vendor"),
        (bundle[header_offset..][..160].into(), "vendor", "not a Caliptra firmware bundle"),
        (bundle[..9000].into(), "vendor", "has 9000 bytes"),
        (bundle[..6].into(), "vendor", "ends in its manifest"),
        (edit_byte(4), "vendor", "revision is not supported"),
        (edit_byte(8), "vendor", "--pqc-key-type 3"),
        (edit_byte(header_offset), "vendor", "ECDSA signature is invalid"),
        (edit_byte(header_offset + 170), "vendor", "table of contents differs"),
        (edit_byte(16956), "vendor", "FMC image differs"),
    ] {
        fixture.write_file("bundle", bytes);
        let command =
            format!("leafsign caliptra sign --role vendor --key {key} --output signed bundle");
        fixture.assert_failure(&command, 1, expected);
    }
    for key in ["vendor", "owner"] {
        assert_eq!(fixture.run_json(&format!("key status {key}"))["spent"], 0);
    }
    fixture.write_file("bundle", BUNDLES[1]);
    let verify = "leafsign caliptra verify --role vendor --public-key vendor.pub bundle";
    fixture.assert_failure(verify, 1, "differs from vendor.pub");
}
