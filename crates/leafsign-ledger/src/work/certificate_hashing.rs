//! Verifies and hashes the certificates from before cluster version 5. It signs nothing.

use super::applier::Applier;
use super::jobs::{Job, JobContext, JobOutput, JobQueueKind, TreeCursor};
use super::stored_tree::StoredTree;
use crate::ReplicaError;
use crate::state::{CertificateHash, HashedTrees, KeyIndex, LedgerState, TreeHashes};

/// Certificates per job. Each costs the verification of one signature, and one tree's summary.
const MAX_JOB_TREE_COUNT: usize = 64;

impl Applier {
    /// Hashes the next certificates that lack a hash, from `cursor` on.
    pub(super) fn hash_certificates(&self, cursor: TreeCursor) -> Job {
        let state = self.state.clone();
        Job::new(JobQueueKind::Hash, move |context| {
            let (mut hashed_trees, mut cursor, mut budget) =
                (Vec::new(), cursor, MAX_JOB_TREE_COUNT);
            while budget > 0 {
                let Some((key_index, missing)) = state.certificate_hashes.find_missing(cursor)
                else {
                    return Ok(JobOutput::CertificatesHashed { hashed_trees, next_cursor: None });
                };
                let (hashes, end, next_index) =
                    hash_trees(&state, context, key_index, missing.clone(), budget)?;
                (cursor, budget) = ((key_index, next_index), budget - hashes.len().max(1));
                if missing.start < end {
                    hashed_trees.push(HashedTrees {
                        key_index,
                        tree_indexes: missing.start..end,
                        hashes,
                    });
                }
            }
            Ok(JobOutput::CertificatesHashed { hashed_trees, next_cursor: Some(cursor) })
        })
    }
}

/// Hashes at most `max_count` of the first certificates of `tree_indexes`, up to a damaged record.
/// Returns the hashes, the end of the trees that they cover, and the next tree that may be intact.
fn hash_trees(
    state: &LedgerState,
    context: &JobContext,
    key_index: KeyIndex,
    tree_indexes: std::ops::Range<u32>,
    max_count: usize,
) -> Result<(TreeHashes, u32, u32), ReplicaError> {
    let (key, archive) = (state.get_key(key_index), context.get_archive());
    let (trees, end) = match state.tree_blocks.list_from(key_index, tree_indexes.start).next() {
        Some(block) => {
            let end = tree_indexes.end.min(block.last_tree_index + 1);
            match block.read(&archive).map_err(ReplicaError::from) {
                Err(error) if error.is_unavailable_record() => {
                    return Ok((Vec::new(), tree_indexes.start, end));
                }
                content => (content?.trees, end),
            }
        }
        None => {
            let trees = key.trees.range(tree_indexes.clone());
            (trees.map(|(index, tree)| (*index, tree.clone())).collect(), tree_indexes.end)
        }
    };
    let mut hashes = TreeHashes::new();
    for (index, tree) in trees {
        if !(tree_indexes.start..end).contains(&index) || tree.certificate_offset.is_none() {
            continue;
        }
        if hashes.len() == max_count {
            return Ok((hashes, index, index));
        }
        let locations = state.locate_leaf_hashes(key_index, index);
        match StoredTree::new(&key.identity, index, &tree, locations)
            .read_verified_certificate(context)
        {
            Ok(certificate) => {
                hashes.push((index, CertificateHash::from_certificate(&certificate)))
            }
            Err(error) if error.is_unavailable_record() => return Ok((hashes, index, index + 1)),
            Err(error) => return Err(error),
        }
    }
    Ok((hashes, end, end))
}
