use std::sync::Arc;

use leafsign_lms::KeyParams;

use super::*;
use crate::state::{BlobKind, Records};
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
        checkpoint_file: CheckpointFile { install_count: 0, checkpoint: None }.into(),
        computed_summaries: Default::default(),
        tree_searches: Default::default(),
        leaf_files: archive.get_leaf_files().clone(),
    };
    let tree = Tree { slice_offsets: [0].into(), built_index: 0, certificate_offset: None };
    (StoredTree::new(&key, 0, &tree, LeafLocations::INLINE), secret, archive, context)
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

/// Appends the slices and the certificate of `tree`, with one wrong leaf hash. Returns its material.
fn append_faulty_tree(
    tree: &StoredTree,
    archive: &mut Archive,
    context: &JobContext,
) -> TreeMaterial {
    let vault = &context.key_encryption_key;
    let secret = vault.derive_signing_tree(&tree.key, tree.tree_index).unwrap();
    let (layout, mut tree) = (SliceLayout(secret.params()), tree.clone());
    let append_slice = |slice_index| {
        let subtrees = layout.locate_subtrees(slice_index);
        let subtrees = subtrees.map(|index| Subtree::compute(&secret, index, Checkpoints::None));
        let mut leaf_hashes = Vec::from_iter(subtrees.flat_map(|it| it.leaf_hashes().to_vec()));
        leaf_hashes[0] ^= u8::from(slice_index == 3);
        let slice = layout.create_slice(secret.identifier(), slice_index, leaf_hashes.into());
        Some(layout.append_slice(&slice, &mut Records::Archive(archive)).unwrap())
    };
    tree.slice_offsets = (0..layout.get_slice_count()).map(append_slice).collect();
    archive.flush().unwrap();
    let nodes = tree.read_summary(context, &secret).unwrap();
    let top_nodes = vault.compute_top_nodes(&tree.key).unwrap();
    let certificate = vault.certify_tree(&tree.key, &top_nodes, tree.tree_index, &nodes).unwrap();
    tree.certificate_offset =
        Some(archive.append_blob(BlobKind::Certificate as u8, &certificate).unwrap());
    archive.flush().unwrap();
    tree.read_material(context).unwrap()
}

#[test]
fn finds_the_slices_of_a_faulty_tree_in_several_steps() {
    let (tree, _, mut archive, context) = create_tree("h5w1/h15w1");
    archive.set_history_hash(Some([1; 4]));
    // Another key's certificate of the same top leaf.
    archive.append_blob(BlobKind::Certificate as u8, &[0; 100]).unwrap();
    append_faulty_tree(&StoredTree { tree_index: 1, ..tree.clone() }, &mut archive, &context);
    // More than one step reads.
    (0..65)
        .for_each(|_| _ = archive.append_blob(BlobKind::Leaves as u8, &vec![0; 1 << 20]).unwrap());
    let expected = append_faulty_tree(&tree, &mut archive, &context);
    let offset = archive.append_blob(BlobKind::Trees as u8, &[]).unwrap();
    archive.flush().unwrap();
    let take_step = || {
        let identity = (tree.key.clone(), 0, HashLocation::default());
        StoredTree::recover_offsets(
            &context,
            identity,
            LeafLocations::INLINE,
            TreeBlock { offset, last_tree_index: 1 },
            None,
        )
        .unwrap()
    };
    assert!(take_step().is_none());
    let material = take_step().unwrap().read_material(&context).unwrap();
    assert!(
        material.certificate == expected.certificate
            && material.summary_nodes == expected.summary_nodes
    );
}
