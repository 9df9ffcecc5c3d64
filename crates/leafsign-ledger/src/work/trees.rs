//! Work that needs a master seed or a stored tree. It starts only from applied state (D3).

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_lms::{Checkpoints, Subtree, TreeSecret, TreeSummary, verify_lms};
use leafsign_protocol::request_id::quote_request_id;
use leafsign_protocol::signer::{ReplicaMessage, TreeClaim, TreeMaterial};
use leafsign_protocol::{ConnectionId, TreeId, TreeLeafIndex, is_mutant};

use super::applier::Applier;
use super::jobs::{Job, JobContext, JobOutput, JobQueueKind};
use super::slice_reader::SliceReader;
use crate::ReplicaError;
use crate::state::{KeyIdentity, SliceLayout, Tree};
use crate::storage::StorageError;
use crate::vault::{KeyOrigin, PartialKey};

/// What a job needs to read a built tree.
struct StoredTree {
    tree_index: u32,
    key: KeyIdentity,
    tree: Tree,
}

impl Job {
    /// Takes the first step in building a key.
    pub fn start_key(operation_id: u128, origin: KeyOrigin) -> Self {
        Self::new(JobQueueKind::Build, move |context| {
            let key = PartialKey::new(&origin, &context.fill_random);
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
        claim: &TreeClaim,
    ) -> Result<Option<Job>, StorageError> {
        let job = self.create_tree_job(JobQueueKind::Tree, tree_id, move |tree, context| {
            let message = Box::new(ReplicaMessage::Tree(tree.read_material(context)?));
            Ok(JobOutput::TreeData { to, message })
        });
        let Some(job) = job else { return Ok(None) };
        let job = job.report_damage_as(JobOutput::TreeReadFailed(tree_id));
        Ok(self.is_claim_valid(tree_id, claim)?.then_some(job))
    }

    /// Finds whether this archive has lost the root of a tree that can be skipped.
    pub(super) fn check_tree(&self, tree_id: TreeId) -> Option<Job> {
        let (key, tree_index) = (self.state.find_key_by_id(tree_id.key_id)?, tree_id.tree_index);
        if !key.can_skip_tree(tree_index) {
            return None;
        }
        let job = match key.trees.get(&tree_index) {
            Some(tree) if tree.certificate_offset.is_none() => {
                let tree = StoredTree { tree_index, key: key.identity.clone(), tree: tree.clone() };
                Job::new(JobQueueKind::Tree, move |context| {
                    let vault = &context.key_encryption_key;
                    tree.read_summary(context, &vault.derive_signing_tree(&tree.key, tree_index)?)?;
                    Ok(JobOutput::None)
                })
            }
            _ => self.create_tree_job(JobQueueKind::Tree, tree_id, |tree, context| {
                tree.read_material(context).map(|_| JobOutput::None)
            })?,
        };
        Some(job.report_damage_as(JobOutput::TreeLost(tree_id)).discard_output_if_busy())
    }

    pub(super) fn read_leaves(
        &self,
        to: ConnectionId,
        tree_id: TreeId,
        subtrees: Range<u32>,
    ) -> Option<Job> {
        self.create_tree_job(JobQueueKind::Tree, tree_id, move |tree, context| {
            let first_subtree = subtrees.start;
            let secret =
                context.key_encryption_key.derive_signing_tree(&tree.key, tree.tree_index)?;
            let leaf_hashes =
                match tree.create_reader(context, &secret).read_leaf_hashes(subtrees.clone()) {
                    Err(error @ StorageError::DamagedRecord { .. }) => {
                        tree.compute_leaf_hashes(context, subtrees)?.ok_or(error)?
                    }
                    result => result?,
                };
            let leaf_hashes = leaf_hashes.into();
            let message = Box::new(ReplicaMessage::Leaves { tree_id, first_subtree, leaf_hashes });
            Ok(JobOutput::TreeData { to, message })
        })
    }

    /// Recomputes the subtree of a leaf that a signer disputes.
    pub(super) fn check_leaf(
        &self,
        to: ConnectionId,
        tree_id: TreeId,
        leaf_index: TreeLeafIndex,
    ) -> Option<Job> {
        self.create_tree_job(JobQueueKind::Hash, tree_id, move |tree, context| {
            let params = tree.key.params.bottom();
            if u64::from(leaf_index) >= params.leaf_count() {
                return Ok(JobOutput::None);
            }
            let faulty_leaves = tree.find_faulty_leaves(context, leaf_index)?;
            tracing::error!(?tree_id, leaf_index, ?faulty_leaves, "a signer disputes a leaf");
            let subtree_index = leaf_index >> params.subtree_height();
            Ok(JobOutput::LeafChecked { to, tree_id, subtree_index, faulty_leaves })
        })
    }

    /// Signs the roots of those trees whose slices and ceiling the stores have accepted (I5, S1).
    pub(super) fn certify_trees(&self, tree_ids: Vec<TreeId>) -> Job {
        let accepted_index = self.state.header.get_accepted_index();
        let find_tree = |TreeId { key_id, tree_index }| {
            let key = self.state.find_key_by_id(key_id)?;
            key.is_certifiable(tree_index, accepted_index).then(|| StoredTree {
                tree_index,
                key: key.identity.clone(),
                tree: key.trees[&tree_index].clone(),
            })
        };
        let trees: Vec<_> =
            tree_ids.into_iter().map(|tree_id| (tree_id, find_tree(tree_id))).collect();
        Job::new(JobQueueKind::Hash, move |context| {
            let certify = |tree: StoredTree| tree.compute_certificate(context);
            let certificates = trees.into_iter().map(|(tree_id, tree)| match tree.map(certify) {
                // The leader asks again, and the scrub repairs the record meanwhile.
                Some(Err(error)) if error.is_damaged_record() => Ok((tree_id, None)),
                certificate => Ok((tree_id, certificate.transpose()?)),
            });
            Ok(JobOutput::Certified(certificates.collect::<Result<_, ReplicaError>>()?))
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
        let location = self.state.locate_certified_tree(key_index, tree_index)?;
        let key = self.state.get_key(key_index).identity.clone();
        Some(Job::new(queue_kind, move |context| {
            let archive = context.get_archive();
            let Some(tree) = location.read_tree(&archive)? else { return Ok(JobOutput::None) };
            run(StoredTree { tree_index, key, tree }, context).inspect_err(|error| {
                if error.is_damaged_record() {
                    location.suspect_block(&archive);
                }
            })
        }))
    }

    fn is_claim_valid(&self, tree_id: TreeId, claim: &TreeClaim) -> Result<bool, StorageError> {
        let key = self.state.find_key_by_id(tree_id.key_id).expect("a stored tree has a key");
        match claim {
            TreeClaim::Lease(session_id) => {
                Ok(self.state.sessions.find(*session_id).is_some_and(|session| {
                    key.list_leased_ranges(session.fencing_token.counter)
                        .any(|range| range.tree_id == tree_id)
                }))
            }
            TreeClaim::Binding { team_id, request_id } => {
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

impl StoredTree {
    /// Returns a slice's roots from the seed, or `None` while another job computes roots.
    fn compute_roots(
        &self,
        context: &JobContext,
        secret: &TreeSecret,
        slice_index: u32,
    ) -> Option<Vec<u8>> {
        let id = (self.key.public_key.clone(), Some((self.tree_index, slice_index)));
        let subtrees = match self.tree.slice_offsets.len() {
            // A key's first tree without stored leaves has all its roots in one record.
            1 => 0..secret.params().subtree_count(),
            _ => SliceLayout(secret.params()).locate_subtrees(slice_index),
        };
        context
            .computed_summaries
            .get_or_compute(id, || Some(secret.compute_subtree_roots(subtrees)))
    }

    /// Signs the committed root, for the log's only certificate of this tree.
    ///
    /// A lost certificate is never signed again (I5). Neither the stored roots nor the seed prove
    /// which root it had, after a misplaced write or a faulty build.
    fn compute_certificate(&self, context: &JobContext) -> Result<Bytes, ReplicaError> {
        let (key, vault) = (&self.key, &context.key_encryption_key);
        let nodes =
            self.read_summary(context, &vault.derive_signing_tree(key, self.tree_index)?)?;
        let (archive, offset) = (context.get_archive(), key.top_summary_offset);
        let stored_nodes = archive.read_blob(offset).and_then(|nodes| {
            match archive.is_unanchored(offset) && !vault.matches_public_key(key, Some(&nodes)) {
                true => Err(archive.report_misplaced(offset)),
                false => Ok(nodes),
            }
        });
        let top_nodes = match stored_nodes {
            Err(error @ StorageError::DamagedRecord { .. }) => (context.computed_summaries)
                .get_or_compute((key.public_key.clone(), None), || vault.compute_top_nodes(key))
                .ok_or(error)?,
            result => result?,
        };
        vault.certify_tree(key, &top_nodes, self.tree_index, &nodes)
    }

    fn read_summary(
        &self,
        context: &JobContext,
        secret: &TreeSecret,
    ) -> Result<Vec<u8>, StorageError> {
        let slice_indexes = 0..self.tree.slice_offsets.len() as u32;
        let reader = self.create_reader(context, secret);
        let roots = slice_indexes.map(|index| reader.read_roots(index));
        Ok(roots.collect::<Result<Vec<_>, _>>()?.concat())
    }

    fn create_reader<'a>(
        &'a self,
        context: &JobContext,
        secret: &'a TreeSecret,
    ) -> SliceReader<'a> {
        SliceReader {
            archive: context.get_archive(),
            secret,
            slice_offsets: &self.tree.slice_offsets,
        }
    }

    /// Computes the damaged slices from the seed. Returns `None` unless the summary's root is the one
    /// that `certificate`, or a one-level key's public key, has.
    fn compute_summary(
        &self,
        context: &JobContext,
        secret: &TreeSecret,
        certificate: Option<&[u8]>,
    ) -> Option<Vec<u8>> {
        let mut nodes = Vec::new();
        for index in 0..self.tree.slice_offsets.len() as u32 {
            let roots = self.create_reader(context, secret).read_roots(index).ok();
            nodes.extend(roots.or_else(|| self.compute_roots(context, secret, index))?);
        }
        self.verify_summary(secret, certificate, nodes)
    }

    /// Returns `nodes` if `certificate`, or a one-level key's public key, has their root.
    fn verify_summary(
        &self,
        secret: &TreeSecret,
        certificate: Option<&[u8]>,
        nodes: Vec<u8>,
    ) -> Option<Vec<u8>> {
        let summary = TreeSummary::from_nodes(secret.params(), secret.identifier(), &nodes).ok()?;
        // An HSS public key starts with its count of levels.
        let top_public_key = &self.key.public_key[size_of::<u32>()..];
        let is_valid = match certificate {
            Some(certificate) => {
                verify_lms(top_public_key, &summary.public_key(), certificate).is_ok()
            }
            None => summary.public_key() == top_public_key,
        };
        is_valid.then_some(nodes)
    }

    /// Returns what [`SliceReader::read_leaf_hashes`] would, or `None` if a builder was faulty. The signer
    /// would dispute those hashes.
    fn compute_leaf_hashes(
        &self,
        context: &JobContext,
        subtrees: Range<u32>,
    ) -> Result<Option<Vec<u8>>, ReplicaError> {
        let secret = context.key_encryption_key.derive_signing_tree(&self.key, self.tree_index)?;
        let summary_nodes = match self.read_material(context) {
            // The signer still has the summary, and this replica cannot judge a dispute without it.
            Err(error) if error.is_damaged_record() => Bytes::new(),
            result => result?.summary_nodes,
        };
        let node_len = secret.params().hash().output_len();
        let mut roots = summary_nodes.chunks(node_len).skip(subtrees.start as usize);
        let slice_len = SliceLayout(secret.params()).get_subtrees_per_slice();
        let end = subtrees.end.min((subtrees.start / slice_len + 1) * slice_len);
        let mut leaf_hashes = Vec::new();
        for index in subtrees.start..end {
            let subtree = Subtree::compute(&secret, index, Checkpoints::None);
            if roots.next().is_some_and(|root| subtree.root() != root) {
                return Ok(None);
            }
            leaf_hashes.extend(subtree.leaf_hashes());
        }
        Ok(Some(leaf_hashes))
    }

    fn read_certified_summary(
        &self,
        context: &JobContext,
        secret: &TreeSecret,
        certificate: Option<&[u8]>,
    ) -> Result<Vec<u8>, StorageError> {
        let (archive, offsets) = (context.get_archive(), &self.tree.slice_offsets);
        // `read_summary` verifies the later slices of an anchored one.
        let may_be_misplaced = (offsets.first().into_iter().chain(&self.tree.certificate_offset))
            .any(|offset| archive.is_unanchored(*offset));
        // One verification costs less than a comparison of each slice with the seed.
        if may_be_misplaced
            && let Ok(roots) = offsets
                .iter()
                .map(|offset| archive.read_blob(*offset))
                .collect::<Result<Vec<_>, _>>()
            && let Some(nodes) = self.verify_summary(secret, certificate, roots.concat())
        {
            return Ok(nodes);
        }
        match (self.read_summary(context, secret), self.tree.certificate_offset) {
            (Err(error @ StorageError::DamagedRecord { .. }), _) => {
                self.compute_summary(context, secret, certificate).ok_or(error)
            }
            // These roots are the tree's own, so only the certificate can be wrong.
            (Ok(nodes), Some(offset)) if may_be_misplaced => self
                .verify_summary(secret, certificate, nodes)
                .ok_or_else(|| archive.report_misplaced(offset)),
            (result, _) => result,
        }
    }

    fn read_material(&self, context: &JobContext) -> Result<TreeMaterial, ReplicaError> {
        let secret = context.key_encryption_key.derive_signing_tree(&self.key, self.tree_index)?;
        let read_blob = |offset| context.get_archive().read_blob(offset).map(Bytes::from);
        let certificate = self.tree.certificate_offset.map(read_blob).transpose()?;
        let summary_nodes =
            self.read_certified_summary(context, &secret, certificate.as_deref())?;
        Ok(TreeMaterial {
            tree_id: TreeId { key_id: self.key.id, tree_index: self.tree_index },
            key_params: self.key.params,
            public_key: self.key.public_key.clone(),
            seed: (&secret).into(),
            summary_nodes: summary_nodes.into(),
            certificate,
        })
    }

    /// Returns the leaves from which no valid signature can have come, if `leaf_index` is one.
    /// The range is empty if only other leaves of its subtree are wrong: a correct signer disputes that
    /// subtree if it gets the hashes of [`Self::compute_leaf_hashes`].
    ///
    /// Stored hashes that give the certified root let each correct leaf sign, whatever its
    /// neighbors are. Those leaves must keep their bindings, so only the disputed leaf is judged.
    fn find_faulty_leaves(
        &self,
        context: &JobContext,
        leaf_index: TreeLeafIndex,
    ) -> Result<Option<Range<u32>>, ReplicaError> {
        let material = self.read_material(context)?;
        let secret = TreeSecret::from(&material.seed);
        let (params, node_len) = (secret.params(), secret.params().hash().output_len());
        let subtree_index = leaf_index >> params.subtree_height();
        let first_leaf = subtree_index << params.subtree_height();
        let root = material.summary_nodes.chunks(node_len).nth(subtree_index as usize);
        let computed = Subtree::compute(&secret, subtree_index, Checkpoints::None);
        let stored_hashes = self
            .create_reader(context, &secret)
            .read_leaf_hashes(subtree_index..subtree_index + 1)?;
        let stored =
            Subtree::from_leaf_hashes(params, secret.identifier(), subtree_index, &stored_hashes);
        let is_wrong = Some(computed.root()) != root;
        if stored.is_ok_and(|stored| Some(stored.root()) == root)
            && !is_mutant!(SkipsNeighborsOfFaultyLeaf)
        {
            let start = (leaf_index - first_leaf) as usize * node_len;
            let is_leaf_wrong =
                stored_hashes[start..][..node_len] != computed.leaf_hashes()[start..][..node_len];
            return Ok(is_wrong.then_some(leaf_index..leaf_index + u32::from(is_leaf_wrong)));
        }
        // The roots derive from the committed hashes, so other replicas may have correct ones.
        if !is_wrong && !stored_hashes.is_empty() {
            let slice_index = subtree_index / SliceLayout(params).get_subtrees_per_slice();
            let offset = self.tree.slice_offsets[slice_index as usize];
            let detail = format!("contradicts the leaf hashes of subtree {subtree_index}");
            return Err(StorageError::DamagedRecord { offset, detail }.into());
        }
        Ok(is_wrong.then(|| first_leaf..first_leaf + params.subtree_leaf_count()))
    }
}

#[cfg(test)]
mod tests;
