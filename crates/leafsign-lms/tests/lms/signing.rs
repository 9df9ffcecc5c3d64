//! Signing, streaming, subtrees and the fields of parsed signatures.

use leafsign_lms::*;

use crate::{Tree, TwoLevelKey};

#[test]
fn streamed_messages_give_the_same_signature_and_verify() {
    let message: Vec<u8> = (0..100_000u32).map(|index| (index % 251) as u8).collect();
    for family in HashFamily::ALL {
        let key = TwoLevelKey::new(family);
        let hash_message = |mut hasher: MessageHasher| {
            message.chunks(777).for_each(|chunk| hasher.update(chunk));
            hasher.finish()
        };
        let digest = hash_message(MessageHasher::new(&key.lower.secret, 4));
        let subtree = Subtree::compute(&key.lower.secret, 0, Checkpoints::None);
        let jobs = [4, 5].map(|leaf| key.lower.make_job(&subtree, leaf, Message::Digest(&digest)));
        let signature = key.lower.sign_message(4, &message);
        assert_eq!(
            sign_batch(&jobs),
            [Ok(signature.clone()), Err(SignError::DigestMismatch { leaf_index: 5 })]
        );

        let public_key = &key.lower.public_key;
        let digest =
            hash_message(MessageHasher::for_lms_signature(public_key, &signature).unwrap());
        let other_leaf = key.lower.sign_message(5, &message);
        let jobs = [&signature, &other_leaf].map(|signature| VerifyJob {
            public_key,
            message: Message::Digest(&digest),
            signature,
        });
        assert_eq!(verify_batch(&jobs), [Ok(()), Err(VerifyError::DigestMismatch)]);

        let signature = key.sign_message(4, &message);
        let mut verifier = HssVerifier::new(&key.public_key, &signature).unwrap();
        verifier.update(&message[..1]);
        assert_eq!(verifier.clone().finish(), Err(VerifyError::RootMismatch));
        verifier.update(&message[1..]);
        assert_eq!(verifier.finish(), Ok(()));
    }
}

#[test]
fn signs_identically_from_leaf_hashes_and_after_dropping_checkpoints() {
    let tree = Tree::new(HashFamily::Sha256, 10, 4);
    let (params, identifier) = (tree.secret.params(), tree.secret.identifier());
    let expected = [Ok(tree.sign_message(1023, b"image"))];
    let sign_last_leaf =
        |subtree: &Subtree| sign_batch(&[tree.make_job(subtree, 1023, b"image".into())]);
    let mut subtree = Subtree::compute(&tree.secret, 31, Checkpoints::recommend_for(params));
    assert!(subtree.has_checkpoints() && subtree.memory_len() > 100_000);
    assert_eq!(sign_last_leaf(&subtree), expected);
    assert_eq!(sign_last_leaf(&subtree.clone_without_checkpoints()), expected);
    subtree.drop_checkpoints();
    assert_eq!(subtree.memory_len(), 2048);
    assert_eq!(sign_last_leaf(&subtree), expected);
    let restored =
        Subtree::from_leaf_hashes(params, identifier, 31, subtree.leaf_hashes()).unwrap();
    assert_eq!(sign_last_leaf(&restored), expected);
}

#[test]
fn refuses_inconsistent_jobs_without_affecting_the_rest_of_the_batch() {
    let (tree, other) = (Tree::new(HashFamily::Sha256, 10, 2), Tree::new(HashFamily::Sha256, 5, 2));
    let (params, identifier) = (tree.secret.params(), tree.secret.identifier());
    let subtree = Subtree::compute(&tree.secret, 1, Checkpoints::None);
    let corrupt = Subtree::from_leaf_hashes(params, identifier, 1, &[0; 1024]).unwrap();
    assert!(tree.summary.matches(&subtree));
    assert!(!tree.summary.matches(&corrupt) && !other.summary.matches(&subtree));
    let message = b"image".into();
    let jobs = [
        tree.make_job(&subtree, 31, message),
        tree.make_job(&corrupt, 32, message),
        tree.make_job(&subtree, 32, message),
        other.make_job(&subtree, 32, message),
    ];
    let expected = [
        Err(SignError::LeafOutsideSubtree { leaf_index: 31, subtree_index: 1 }),
        Err(SignError::SubtreeMismatch { subtree_index: 1 }),
        Ok(tree.sign_message(32, b"image")),
        Err(SignError::TreeMismatch),
    ];
    assert_eq!(sign_batch(&jobs), expected);
    assert_eq!(
        sign_message(&tree.secret, &tree.summary, 1024, b""),
        Err(SignError::LeafOutOfRange { leaf_index: 1024, leaf_count: 1024 })
    );
}

#[test]
fn verification_detects_a_signature_from_the_wrong_seed() {
    let tree = Tree::new(HashFamily::Sha256, 5, 4);
    let subtree = Subtree::compute(&tree.secret, 0, Checkpoints::None);
    let secret = &TreeSecret::new(tree.secret.params(), tree.secret.identifier(), &[0; 32]);
    let job = SignJob { secret, ..tree.make_job(&subtree, 0, b"image".into()) };
    let signature = sign_batch(&[job]).remove(0).unwrap();
    assert_eq!(verify_lms(&tree.public_key, b"image", &signature), Err(VerifyError::RootMismatch));
}

#[test]
fn parser_exposes_each_level() {
    let key = TwoLevelKey::new(HashFamily::Shake256_192);
    let signature = key.sign_message(9, b"image");
    let params = KeyParams::parse("h5w4/h5w2", HashFamily::Shake256_192).unwrap();
    assert_eq!(signature.len(), params.signature_len());
    let parsed =
        HssSignature::parse(&HssPublicKey::parse(&key.public_key).unwrap(), &signature).unwrap();
    let [top, bottom] = parsed.levels() else { panic!("expected two levels") };
    assert_eq!((top.signature.leaf_index(), bottom.signature.leaf_index()), (3, 9));
    assert_eq!(parsed.compute_key_leaf_index(), Some(3 * 32 + 9));
    assert_eq!(bottom.public_key.identifier(), key.lower.secret.identifier());
    assert_eq!(bottom.signature.as_bytes(), &signature[key.prefix.len()..]);
}

#[test]
fn debug_output_omits_secrets() {
    let params = TreeParams::new(HashFamily::Sha256, 5, 1).unwrap();
    let [first, second] = [1, 2].map(|byte| TreeSecret::new(params, [0; 16], &[byte; 32]));
    assert_eq!(format!("{first:?}"), format!("{second:?}"));
    let subtree = Subtree::compute(&first, 0, Checkpoints::Every(1));
    assert_eq!(format!("{subtree:?}"), format!("{:?}", subtree.clone_without_checkpoints()));
}
