use std::sync::Arc;

use leafsign_lms::KeyParams;

use super::*;
use crate::state::BlobKind;
use crate::storage::{Archive, MemoryFileSystem};
use crate::vault::{KeyEncryptionKey, KeyOrigin, PartialKey};
use crate::work::jobs::CheckpointFile;
use leafsign_protocol::Mark;

/// Returns the first signing tree of a new key, whose only slice offset is the start of `archive`.
fn create_tree(params: &str) -> (StoredTree, TreeSecret, Archive, JobContext) {
    let params = KeyParams::parse(params, Default::default()).unwrap();
    let origin = KeyOrigin {
        name: "key".into(),
        params,
        mark: Mark { position: Default::default(), hash: [0; 16] },
    };
    let mut partial_key = PartialKey::new(&origin, &|bytes| bytes.fill(7));
    while !partial_key.build_leaves(false) {}
    let key_encryption_key = KeyEncryptionKey::new(&[0; 32]);
    let generated = key_encryption_key.finish_key(&partial_key);
    let key = KeyIdentity {
        id: generated.id,
        name: "key".into(),
        params,
        public_key: generated.public_key,
        wrapped_seed: generated.wrapped_seed,
        top_summary_offset: 0,
        operation_id: 0,
        created_at_ms: 0,
        created_index: 0,
    };
    let secret = key_encryption_key.derive_signing_tree(&key, 0).unwrap();
    let file_system = Arc::new(MemoryFileSystem::new());
    let archive = Archive::open(file_system.clone(), &Default::default(), 0).unwrap();
    let context = JobContext {
        file_system,
        key_encryption_key,
        is_parallel: false,
        fill_random: Box::new(|bytes| bytes.fill(7)),
        archive: archive.create_reader().into(),
        checkpoint_file: CheckpointFile { generation: 0, checkpoint: None }.into(),
        computed_summaries: Default::default(),
        tree_searches: Default::default(),
    };
    let tree = Tree { slice_offsets: [0].into(), built_index: 0, certificate_offset: None };
    (StoredTree::new(&key, 0, &tree), secret, archive, context)
}

/// Only trees above height 15 have this layout. Height 15 has 8 slices, and 32 times fewer leaves than 20.
#[test]
fn computes_every_slice_of_a_tree_that_has_one_record() {
    let (tree, secret, _archive, context) = create_tree("h15w1");
    let expected = secret.compute_subtree_roots(0..secret.params().subtree_count());
    assert!(tree.compute_summary(&context, &secret, None) == Some(expected));
}

#[test]
fn reports_no_faulty_leaves_in_a_subtree_whose_seed_gives_the_certified_root() {
    let (tree, secret, mut archive, context) = create_tree("h5w1");
    let roots = secret.compute_subtree_roots(0..secret.params().subtree_count());
    let wrong_hashes = vec![0; SliceLayout(secret.params()).get_subtree_leaves_len()];
    archive.set_history_hash(Some([1; 4]));
    archive.append_blob(BlobKind::Summary as u8, &roots).unwrap();
    archive.append_blob(BlobKind::Leaves as u8, &wrong_hashes).unwrap();
    archive.create_sync_job().unwrap().run().unwrap();
    assert!(tree.find_faulty_leaves(&context, 0).unwrap_err().is_damaged_record());
}

#[test]
fn reports_an_unanchored_blob_in_place_of_the_certificate_of_anchored_roots() {
    let (mut tree, secret, mut archive, context) = create_tree("h5w1/h5w1");
    let roots = secret.compute_subtree_roots(0..secret.params().subtree_count());
    archive.set_history_hash(Some([1; 4]));
    archive.append_blob(BlobKind::Summary as u8, &roots).unwrap();
    archive.set_history_hash(None);
    let offset = archive.append_blob(BlobKind::Certificate as u8, &[0; 100]).unwrap();
    archive.flush().unwrap();
    tree.certificate_offset = Some(offset);
    assert!(tree.read_material(&context).is_err_and(|error| error.is_damaged_record()));
    assert_eq!(context.get_archive().list_damage().unwrap(), [offset].into());
}
