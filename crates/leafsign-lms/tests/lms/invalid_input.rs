//! Malformed parameters, keys and signatures give an error, never a panic.

use std::sync::LazyLock;

use leafsign_lms::*;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::TwoLevelKey;

const MESSAGE: &[u8] = b"image";

/// A public key and a valid signature of `MESSAGE` for each hash family.
static SAMPLES: LazyLock<[[Vec<u8>; 2]; 4]> = LazyLock::new(|| {
    HashFamily::ALL
        .map(TwoLevelKey::new)
        .map(|key| [key.public_key.clone(), key.sign_message(1, MESSAGE)])
});

#[test]
fn parses_and_prints_parameters() {
    let params = KeyParams::parse(" H20W4 / h10w8\r\n", " SHA256-192".parse().unwrap()).unwrap();
    assert_eq!(format!("{params} {}", params.hash()), "h20w4/h10w8 sha256-192");
    assert_eq!((params.capacity(), params.bottom().height()), (1 << 30, 10));
    let parse_error = |text| KeyParams::parse(text, HashFamily::Sha256).unwrap_err();
    assert_eq!(parse_error("h12w8"), ParamsError::UnsupportedHeight(12));
    assert_eq!(parse_error("h5w8/h5w3"), ParamsError::UnsupportedWidth(3));
    assert_eq!(parse_error("h5w8/h5w8/h5w8"), ParamsError::UnsupportedLevelCount(3));
    for text in ["", "h5", "5w8", "h+5w8", "h5w8/", "h5w8x"] {
        assert!(matches!(parse_error(text), ParamsError::MalformedLevel(_)), "{text:?}");
    }
    assert_eq!("md5".parse::<HashFamily>(), Err(ParamsError::UnknownHash("md5".into())));
}

#[cfg(feature = "serde")]
#[test]
fn validates_deserialized_parameters() {
    let params = KeyParams::parse("h15w8/h10w4", HashFamily::Shake256).unwrap();
    let json = serde_json::to_string(&params).unwrap();
    assert_eq!(serde_json::from_str::<KeyParams>(&json).unwrap(), params);
    for invalid in [json.replace("15", "16"), json.replacen("shake256", "sha256", 1)] {
        assert!(serde_json::from_str::<KeyParams>(&invalid).is_err(), "{invalid}");
    }
}

#[test]
fn rejects_nodes_that_do_not_fit_the_tree() {
    let params = TreeParams::new(HashFamily::Sha256, 10, 8).unwrap();
    let wrong_length = TreeError::WrongLength { expected: 1024, actual: 992 };
    assert_eq!(TreeSummary::from_nodes(params, [0; 16], &[0; 992]), Err(wrong_length));
    assert_eq!(Subtree::from_leaf_hashes(params, [0; 16], 0, &[0; 992]).unwrap_err(), wrong_length);
    assert_eq!(
        Subtree::from_leaf_hashes(params, [0; 16], 32, &[0; 1024]).unwrap_err(),
        TreeError::SubtreeOutOfRange { subtree_index: 32, subtree_count: 32 }
    );
}

/// The valid signature shares each batch, so a corrupt upper level must not be deduplicated with it.
#[test]
fn rejects_a_change_to_any_byte() {
    for sample in SAMPLES.iter() {
        for part in 0..2 {
            for offset in 0..sample[part].len() {
                let mut corrupt = sample.clone();
                corrupt[part][offset] ^= 1 << (offset % 8);
                let jobs = [sample, &corrupt, sample].map(|[public_key, signature]| VerifyJob {
                    public_key,
                    message: MESSAGE.into(),
                    signature,
                });
                let results = verify_hss_batch(&jobs);
                assert!(
                    matches!(results[..], [Ok(()), Err(_), Ok(())]),
                    "part {part}, offset {offset}"
                );
            }
        }
    }
}

#[test]
fn rejects_every_truncation_and_trailing_bytes() {
    let [public_key, signature] = &SAMPLES[0];
    for len in 0..signature.len() {
        let error = VerifyError::Truncated { input: "signature" };
        assert_eq!(verify_hss(public_key, MESSAGE, &signature[..len]), Err(error));
    }
    for len in 0..public_key.len() {
        let error = VerifyError::Truncated { input: "public key" };
        assert_eq!(verify_hss(&public_key[..len], MESSAGE, signature), Err(error));
    }
    let error = VerifyError::TrailingBytes { input: "signature", byte_count: 1 };
    assert_eq!(verify_hss(public_key, MESSAGE, &[signature, &[0][..]].concat()), Err(error));
    let error = VerifyError::TrailingBytes { input: "public key", byte_count: 1 };
    assert_eq!(verify_hss(&[public_key, &[0][..]].concat(), MESSAGE, signature), Err(error));
}

/// Small numbers are valid counts and type codes, so they reach deep into the parsers.
fn generate_word() -> impl Strategy<Value = u32> {
    prop_oneof![8 => 0..26u32, 1 => Just(u32::MAX), 1 => any::<u32>()]
}

fn generate_bytes(max_word_count: usize) -> impl Strategy<Value = Vec<u8>> {
    let words = prop::collection::vec(generate_word(), 0..max_word_count);
    words.prop_map(|words| words.into_iter().flat_map(u32::to_be_bytes).collect())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..Default::default() })]

    #[test]
    fn rejects_random_bytes(public_key in generate_bytes(17), signature in generate_bytes(700)) {
        prop_assert!(verify_hss(&public_key, MESSAGE, &signature).is_err());
        prop_assert!(verify_lms(&public_key, MESSAGE, &signature).is_err());
        prop_assert!(verify_hss(&SAMPLES[1][0], MESSAGE, &signature).is_err());
    }

    #[test]
    fn rejects_replaced_words(
        family in 0..4usize,
        edits in prop::collection::vec((0..2usize, any::<bool>(), any::<Index>(), generate_word()), 1..4),
    ) {
        let mut sample = SAMPLES[family].clone();
        for (part, is_in_header, index, word) in edits {
            let offset = 4 * index.index(if is_in_header { 3 } else { sample[part].len() / 4 });
            sample[part][offset..offset + 4].copy_from_slice(&word.to_be_bytes());
        }
        prop_assert_eq!(verify_hss(&sample[0], MESSAGE, &sample[1]).is_ok(), sample == SAMPLES[family]);
    }

    #[test]
    fn rejects_well_formed_filler_of_any_parameter_set(
        family in prop::sample::select(&HashFamily::ALL[..]),
        (height, w_bits, leaf_index, filler) in (1..=5u8, 0..4u8, any::<u32>(), any::<u8>()),
    ) {
        let params = TreeParams::new(family, 5 * height, 1 << w_bits).unwrap();
        let (lms_type, ots_type) = (params.lms_type().to_be_bytes(), params.ots_type().to_be_bytes());
        let make_nodes = |count: usize| vec![filler; count * family.output_len()];
        let public_key = [&lms_type[..], &ots_type, &[filler; 16], &make_nodes(1)].concat();
        let leaf_index = (leaf_index >> (32 - params.height())).to_be_bytes();
        let (chains, path) = (make_nodes(1 + params.chain_count()), make_nodes(params.height().into()));
        let signature = [&leaf_index[..], &ots_type, &chains, &lms_type, &path].concat();
        prop_assert_eq!(verify_lms(&public_key, MESSAGE, &signature), Err(VerifyError::RootMismatch));
    }

    #[test]
    fn accepted_parameter_text_round_trips(text in "([hH][12]?[05][wW][0-9]/?){1,3}|\\PC*") {
        if let Ok(params) = KeyParams::parse(&text, HashFamily::Sha256) {
            prop_assert_eq!(KeyParams::parse(&params.to_string(), HashFamily::Sha256), Ok(params));
        }
    }
}
