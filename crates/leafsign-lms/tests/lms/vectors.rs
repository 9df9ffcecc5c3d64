//! Known-answer tests, on every back end. `LEAFSIGN_VECTORS` names their directory.

use std::path::Path;

use leafsign_lms::*;
use rayon::prelude::*;
use serde_json::Value;

use crate::Tree;

#[test]
#[ignore = "needs the published test vectors: set LEAFSIGN_VECTORS, and run scripts/test"]
fn reproduces_public_keys() {
    load_cases("lms_keygen.json").par_iter().for_each(|case| {
        let tree = Tree::build(read_secret(case));
        assert_eq!(tree.public_key, read_bytes(case, "public_key"), "{}", case["id"]);
    });
}

#[test]
#[ignore = "needs the published test vectors: set LEAFSIGN_VECTORS, and run scripts/test"]
fn reproduces_lms_signatures() {
    load_cases("lms_siggen.json").par_iter().for_each(|case| {
        let (message, expected) = (read_bytes(case, "message"), read_bytes(case, "signature"));
        assert_eq!(sign_level(case, &message, &expected), expected, "{}", case["id"]);
        verify_lms(&read_bytes(case, "public_key"), &message, &expected).unwrap();
    });
}

#[test]
#[ignore = "needs the published test vectors: set LEAFSIGN_VECTORS, and run scripts/test"]
fn reproduces_hss_signatures() {
    for case in load_cases("hss_siggen.json") {
        let [public_key, message, signature] = read_signed_message(&case);
        verify_hss(&public_key, &message, &signature).unwrap();
        let parsed =
            HssSignature::parse(&HssPublicKey::parse(&public_key).unwrap(), &signature).unwrap();
        let inputs = case["levels"].as_array().unwrap();
        assert_eq!(inputs.len(), parsed.levels().len());
        for (index, level) in parsed.levels().iter().enumerate() {
            let lower_key = parsed.levels().get(index + 1).map(|lower| lower.public_key.as_bytes());
            let expected = level.signature.as_bytes();
            let actual = sign_level(&inputs[index], lower_key.unwrap_or(&message), expected);
            assert_eq!(actual, expected, "{} level {index}", case["id"]);
        }
        if case["id"] == "rfc8554-2" {
            let expected = read_secret(&inputs[1]);
            let child = read_secret(&inputs[0]).derive_child(3, expected.params());
            assert_eq!(
                (child.seed(), child.identifier()),
                (expected.seed(), expected.identifier())
            );
        }
    }
}

#[test]
#[ignore = "needs the published test vectors: set LEAFSIGN_VECTORS, and run scripts/test"]
fn verifies_lms_signatures() {
    check_verification("lms_sigver.json", Backend::verify_batch);
}

#[test]
#[ignore = "needs the published test vectors: set LEAFSIGN_VECTORS, and run scripts/test"]
fn verifies_hss_signatures() {
    check_verification("hss_sigver.json", Backend::verify_hss_batch);
    check_verification("containers.json", Backend::verify_hss_batch);
}

/// Checks each case alone, and all cases as one batch. A case without the field `valid` is valid.
fn check_verification(
    file_name: &str,
    verify: impl Fn(Backend, &[VerifyJob]) -> Vec<Result<(), VerifyError>>,
) {
    let cases = load_cases(file_name);
    let inputs: Vec<_> = cases.iter().map(read_signed_message).collect();
    let jobs: Vec<_> = (inputs.iter())
        .map(|[public_key, message, signature]| VerifyJob {
            public_key,
            message: message.into(),
            signature,
        })
        .collect();
    for backend in Backend::list_supported() {
        let results = verify(backend, &jobs);
        for (index, case) in cases.iter().enumerate() {
            assert_eq!(
                results[index].is_ok(),
                case["valid"] != false,
                "{} on {backend}",
                case["id"]
            );
            assert_eq!(verify(backend, &jobs[index..=index]), [results[index]], "{}", case["id"]);
        }
    }
}

/// Signs with the tree and leaf of `level`. Above H10 only the leaf's subtree is computed, and the
/// path above it is taken from `expected`.
fn sign_level(level: &Value, message: &[u8], expected: &[u8]) -> Vec<u8> {
    let (secret, leaf_index) = (read_secret(level), level["leaf_index"].as_u64().unwrap() as u32);
    let params = secret.params();
    if params.height() <= 10 {
        return Tree::build(secret).sign_message(leaf_index, message);
    }
    let subtree =
        &Subtree::compute(&secret, leaf_index >> params.subtree_height(), Checkpoints::Every(64));
    let nodes = subtree.root().repeat(params.subtree_count() as usize);
    let summary = &TreeSummary::from_nodes(params, secret.identifier(), &nodes).unwrap();
    let job = SignJob { secret: &secret, summary, subtree, leaf_index, message: message.into() };
    let mut signature = sign_batch(&[job]).remove(0).unwrap();
    let upper_path_len =
        usize::from(params.height() - params.subtree_height()) * params.hash().output_len();
    let upper_path = signature.len() - upper_path_len..;
    signature[upper_path.clone()].copy_from_slice(&expected[upper_path]);
    signature
}

fn load_cases(file_name: &str) -> Vec<Value> {
    let directory = std::env::var_os("LEAFSIGN_VECTORS").expect("LEAFSIGN_VECTORS is not set");
    let path = Path::new(&directory).join(file_name);
    let text = std::fs::read(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
    let cases =
        serde_json::from_slice::<Value>(&text).unwrap()["cases"].as_array().unwrap().clone();
    assert!(!cases.is_empty(), "{file_name} has no cases");
    cases
}

fn read_bytes(case: &Value, field: &str) -> Vec<u8> {
    hex::decode(case[field].as_str().unwrap()).unwrap()
}

fn read_signed_message(case: &Value) -> [Vec<u8>; 3] {
    ["public_key", "message", "signature"].map(|field| read_bytes(case, field))
}

fn read_secret(case: &Value) -> TreeSecret {
    let (family, height) = case["lms_type"].as_str().unwrap().rsplit_once("_H").unwrap();
    let (_, w) = case["lmots_type"].as_str().unwrap().rsplit_once("_W").unwrap();
    let family = match family {
        "LMS_SHA256_M32" => HashFamily::Sha256,
        "LMS_SHA256_M24" => HashFamily::Sha256_192,
        "LMS_SHAKE_M32" => HashFamily::Shake256,
        "LMS_SHAKE_M24" => HashFamily::Shake256_192,
        other => panic!("lms_type {other} is unknown"),
    };
    let params = TreeParams::new(family, height.parse().unwrap(), w.parse().unwrap()).unwrap();
    let mut seed = read_bytes(case, "seed");
    seed.resize(32, 0xaa);
    TreeSecret::new(
        params,
        read_bytes(case, "identifier").try_into().unwrap(),
        &seed.try_into().unwrap(),
    )
}
