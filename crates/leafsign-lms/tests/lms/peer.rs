//! Comparisons with purecrypto, an independent implementation of the SHA-256 parameter sets.

use leafsign_lms::*;
use purecrypto::lms::{self as peer, LmotsType, LmsType};

use crate::{Tree, TwoLevelKey};

/// Makes the peer use a given randomizer.
struct FixedRng<'a>(&'a [u8]);

impl purecrypto::rng::RngCore for FixedRng<'_> {
    fn fill_bytes(&mut self, output: &mut [u8]) {
        output.copy_from_slice(self.0);
    }
}

#[test]
fn produces_the_keys_and_signatures_of_the_peer() {
    for (height, w, lms_type, ots_type) in [
        (5, 1, LmsType::Sha256M32H5, LmotsType::Sha256N32W1),
        (10, 2, LmsType::Sha256M32H10, LmotsType::Sha256N32W2),
        (10, 4, LmsType::Sha256M32H10, LmotsType::Sha256N32W4),
        (5, 8, LmsType::Sha256M32H5, LmotsType::Sha256N32W8),
    ] {
        let tree = Tree::new(HashFamily::Sha256, height, w);
        let mut peer_key = peer::LmsPrivateKey::from_seed(
            lms_type,
            ots_type,
            &tree.secret.identifier(),
            tree.secret.seed(),
        );
        assert_eq!(peer_key.public_key().to_bytes(), tree.public_key);
        for leaf_index in 0..tree.secret.params().leaf_count().min(70) as u32 {
            let message = vec![leaf_index as u8; 3 * leaf_index as usize];
            let signature = tree.sign_message(leaf_index, &message);
            let randomizer = LmsSignature::parse(&signature).unwrap().randomizer();
            assert_eq!(peer_key.sign(&mut FixedRng(randomizer), &message).unwrap(), signature);
        }
    }
}

#[test]
fn peer_verifies_a_two_level_signature() {
    let key = TwoLevelKey::new(HashFamily::Sha256);
    let signature = key.sign_message(9, b"image");
    assert!(peer::verify_hss(&key.public_key, b"image", &signature));
    assert!(!peer::verify_hss(&key.public_key, b"other", &signature));
}

#[test]
fn verifies_peer_signatures_of_one_to_eight_levels() {
    for level_count in 1..=8 {
        let make_level =
            |level| (LmsType::Sha256M32H5, LmotsType::Sha256N32W2, [level; 16], [level; 32]);
        let levels: Vec<_> = (0..level_count).map(make_level).collect();
        let mut key = peer::HssPrivateKey::from_levels(&levels).unwrap();
        let signature = key.sign(&mut FixedRng(&[5; 32]), b"image").unwrap();
        let public_key = key.public_key().to_bytes().to_vec();
        assert_eq!(verify_hss(&public_key, b"image", &signature), Ok(()));
        assert_eq!(verify_hss(&public_key, b"other", &signature), Err(VerifyError::RootMismatch));
    }
}
