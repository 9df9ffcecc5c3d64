//! Work that needs a master seed or a stored tree. It starts only from applied state (D3).

use std::ops::Range;
use std::sync::Arc;

use leafsign_protocol::request_id::quote_request_id;
use leafsign_protocol::signer::{ReplicaMessage, TreeAccess};
use leafsign_protocol::{ConnectionId, TreeId, TreeLeafIndex};

use super::applier::Applier;
use super::jobs::{Job, JobContext, JobOutput, JobQueueKind};
use super::stored_tree::StoredTree;
use super::tree_source::TreeSource;
use crate::ReplicaError;
use crate::storage::StorageError;
use crate::vault::{KeySource, PartialKey};

impl Job {
    /// Takes the first step in building a key.
    pub fn start_key(operation_id: u128, source: KeySource) -> Self {
        Self::new(JobQueueKind::Build, move |context| {
            let key = match source {
                KeySource::Random(origin) => PartialKey::new(&origin, &context.fill_random),
                KeySource::Imported(params, import) => PartialKey::from_import(params, &import),
            };
            Ok(advance_key(context, operation_id, key.into()))
        })
    }

    /// Takes the next step in building `key`.
    pub fn build_key(operation_id: u128, key: Box<PartialKey>) -> Self {
        Self::new(JobQueueKind::Build, move |context| Ok(advance_key(context, operation_id, key)))
    }
}

fn advance_key(context: &JobContext, operation_id: u128, mut key: Box<PartialKey>) -> JobOutput {
    if !key.build_leaves(context.is_parallel) {
        return JobOutput::KeyAdvanced { operation_id, key };
    }
    let key = Arc::new(context.key_encryption_key.finish_key(&key));
    JobOutput::KeyGenerated { operation_id, key }
}

impl Applier {
    /// Sends a tree's seed only for a lease or a binding in that tree.
    pub(super) fn read_tree(
        &self,
        to: ConnectionId,
        tree_id: TreeId,
        access: &TreeAccess,
    ) -> Result<Option<Job>, StorageError> {
        let job = self.create_tree_job(JobQueueKind::Tree, tree_id, move |tree, context| {
            let message = Box::new(ReplicaMessage::Tree(tree.read_material(context)?));
            Ok(JobOutput::TreeData { to, message })
        });
        let Some(job) = job else { return Ok(None) };
        let job = job.report_damage_as(JobOutput::TreeReadFailed(tree_id));
        Ok(self.is_access_valid(tree_id, access)?.then_some(job))
    }

    /// Finds whether this archive has lost the root of a tree that can be skipped, or the leaf hashes of a
    /// faulty subtree with an unspent leaf.
    pub(super) fn check_tree(&self, tree_id: TreeId) -> Option<Job> {
        let key_index = *self.state.key_ids.get(&tree_id.key_id)?;
        let (key, tree_index) = (self.state.get_key(key_index), tree_id.tree_index);
        // A partial archive cannot show that a record is lost.
        if !key.can_skip_tree(tree_index)
            || self.archive.create_reader().find_partial_copy().is_some()
        {
            return None;
        }
        let job = match key.trees.get(&tree_index) {
            Some(tree) if tree.certificate_offset.is_none() => {
                let tree = StoredTree::from_state(&self.state, key_index, tree_index)?;
                Job::new(JobQueueKind::TreeCheck, move |context| {
                    let vault = &context.key_encryption_key;
                    tree.read_summary(context, &vault.derive_signing_tree(&tree.key, tree_index)?)?;
                    Ok(JobOutput::None)
                })
            }
            _ => {
                let (leaves, first_leaf) =
                    (key.leaves.clone(), key.get_tree_leaves(tree_index).start);
                self.create_tree_job(JobQueueKind::TreeCheck, tree_id, move |tree, context| {
                    tree.read_material(context)?;
                    let params = tree.key.params.bottom();
                    let subtree_len = u64::from(params.subtree_leaf_count());
                    for index in 0..params.subtree_count() {
                        let start = first_leaf + u64::from(index) * subtree_len;
                        if leaves.has_unspent(start..start + subtree_len) {
                            tree.read_leaf_hashes(context, index..index + 1)?;
                        }
                    }
                    Ok(JobOutput::None)
                })?
            }
        };
        Some(job.report_damage_as(JobOutput::TreeLost(tree_id)).discard_output_if_busy())
    }

    /// Replies without hashes if this replica lacks them, and the signer `can_compute` them. The signers
    /// have the cores for that, whereas every key's reads share the threads of this queue.
    pub(super) fn read_leaves(
        &self,
        to: ConnectionId,
        tree_id: TreeId,
        subtrees: Range<u32>,
        can_compute: bool,
    ) -> Option<Job> {
        let job = self.create_tree_job(JobQueueKind::Tree, tree_id, move |tree, context| {
            let first_subtree = subtrees.start;
            let leaf_hashes = match can_compute {
                true => tree.read_stored_leaf_hashes(context, subtrees)?.unwrap_or_default().into(),
                false => match tree.read_leaf_hashes(context, subtrees)? {
                    hashes if hashes.is_empty() => {
                        tree.compute_subtree(context, first_subtree)?.into()
                    }
                    hashes => hashes.into(),
                },
            };
            let message = Box::new(ReplicaMessage::Leaves { tree_id, first_subtree, leaf_hashes });
            Ok(JobOutput::TreeData { to, message })
        });
        Some(job?.report_damage_as(JobOutput::TreeReadFailed(tree_id)))
    }

    /// Recomputes the subtree of a leaf that a signer disputes.
    pub(super) fn check_leaf(
        &self,
        to: ConnectionId,
        tree_id: TreeId,
        leaf_index: TreeLeafIndex,
    ) -> Option<Job> {
        let job = self.create_tree_job(JobQueueKind::Hash, tree_id, move |tree, context| {
            let params = tree.key.params.bottom();
            if u64::from(leaf_index) >= params.leaf_count() {
                return Ok(JobOutput::None);
            }
            let faulty_leaves = tree.find_faulty_leaves(context, leaf_index)?;
            tracing::error!(?tree_id, leaf_index, ?faulty_leaves, "a signer disputes a leaf");
            let subtree_index = leaf_index >> params.subtree_height();
            Ok(JobOutput::LeafChecked { to, tree_id, subtree_index, faulty_leaves })
        });
        Some(job?.report_damage_as(JobOutput::TreeReadFailed(tree_id)))
    }

    /// Signs the roots of those trees whose slices and ceiling the stores have accepted (I5, S1).
    pub(super) fn certify_trees(&self, tree_ids: Vec<TreeId>) -> Job {
        let accepted_index = self.state.header.get_accepted_index();
        let find_tree = |TreeId { key_id, tree_index }| {
            let key_index = *self.state.key_ids.get(&key_id)?;
            StoredTree::from_state(&self.state, key_index, tree_index).filter(|_| {
                self.state.get_key(key_index).is_certifiable(tree_index, accepted_index)
            })
        };
        let trees: Vec<_> =
            tree_ids.into_iter().map(|tree_id| (tree_id, find_tree(tree_id))).collect();
        Job::new(JobQueueKind::Hash, move |context| {
            let certify = |tree: StoredTree| tree.compute_certificate(context);
            let mut unreadable_tree_id = None;
            let certificates = trees.into_iter().map(|(tree_id, tree)| match tree.map(certify) {
                // The leader asks again, and the scrub repairs the record meanwhile.
                Some(Err(error)) if error.is_unavailable_record() => {
                    unreadable_tree_id.get_or_insert(tree_id);
                    Ok((tree_id, None))
                }
                certificate => Ok((tree_id, certificate.transpose()?)),
            });
            let certificates = certificates.collect::<Result<_, ReplicaError>>()?;
            Ok(JobOutput::Certified { certificates, unreadable_tree_id })
        })
    }

    /// Calls `run` only for a tree that can sign.
    fn create_tree_job(
        &self,
        queue_kind: JobQueueKind,
        TreeId { key_id, tree_index }: TreeId,
        run: impl FnOnce(StoredTree, &JobContext) -> Result<JobOutput, ReplicaError> + Send + 'static,
    ) -> Option<Job> {
        let key_index = *self.state.key_ids.get(&key_id)?;
        let source = TreeSource::from_certified(&self.state, key_index, tree_index)?;
        Some(Job::new(queue_kind, move |context| {
            let Some(tree) = source.open_tree(context)? else { return Ok(JobOutput::None) };
            run(tree, context).inspect_err(|error| {
                if error.is_damaged_record() {
                    source.location.suspect_block(&context.get_archive());
                }
            })
        }))
    }

    fn is_access_valid(&self, tree_id: TreeId, access: &TreeAccess) -> Result<bool, StorageError> {
        let key = self.state.find_key_by_id(tree_id.key_id).expect("a stored tree has a key");
        match access {
            TreeAccess::Lease(session_id) => {
                Ok(self.state.sessions.find(*session_id).is_some_and(|session| {
                    key.list_leased_ranges(session.fencing_token.counter)
                        .any(|range| range.tree_id == tree_id)
                }))
            }
            TreeAccess::Binding { team_id, request_id } => {
                for stored_id in [request_id.as_str(), &quote_request_id(request_id)] {
                    let binding =
                        self.archive.find_binding(team_id.0, tree_id.key_id.0, stored_id)?;
                    let leaf = binding.map(|binding| binding.leaf_index);
                    if leaf.is_some_and(|leaf| {
                        !key.voided_leaves.contains(leaf) && key.locate_leaf(leaf).0 == tree_id
                    }) {
                        return Ok(true);
                    }
                }
                Ok(false)
            }
        }
    }
}
