//! Reads a built tree, and replaces its damaged records with what the seed gives.
//!
//! No computed value is used unless the certificate, its hash or the public key confirms it.

use std::ops::Range;

use bytes::Bytes;
use leafsign_lms::{Checkpoints, Subtree, TreeSecret, TreeSummary, verify_lms};
use leafsign_protocol::signer::TreeMaterial;
use leafsign_protocol::{TreeId, TreeLeafIndex, is_mutant};

use super::jobs::JobContext;
use super::slice_reader::SliceReader;
use super::tree_search::{FoundRecords, TreeSearch};
use crate::ReplicaError;
use crate::state::{
    HashLocation, KeyIdentity, KeyIndex, LeafLocations, LedgerState, SliceLayout, Tree, TreeBlock,
};
use crate::storage::StorageError;

/// What a job needs to read a built tree.
#[derive(Clone)]
pub(super) struct StoredTree {
    pub tree_index: u32,
    pub key: KeyIdentity,
    pub hash_location: HashLocation,
    leaf_locations: LeafLocations,
    /// `None` for a slice whose offset is lost.
    slice_offsets: Vec<Option<u64>>,
    certificate_offset: Option<u64>,
    /// The lost record that had this tree's offsets.
    lost_block_offset: Option<u64>,
}

impl StoredTree {
    pub fn new(
        key: &KeyIdentity,
        tree_index: u32,
        tree: &Tree,
        leaf_locations: LeafLocations,
    ) -> Self {
        Self {
            tree_index,
            key: key.clone(),
            hash_location: HashLocation::default(),
            leaf_locations,
            slice_offsets: tree.slice_offsets.iter().copied().map(Some).collect(),
            certificate_offset: tree.certificate_offset,
            lost_block_offset: None,
        }
    }

    /// Returns a tree that the state has, and that may be unfinished.
    pub fn from_state(state: &LedgerState, key_index: KeyIndex, tree_index: u32) -> Option<Self> {
        let (key, locations) =
            (state.get_key(key_index), state.locate_leaf_hashes(key_index, tree_index));
        if let Some(tree) = key.trees.get(&tree_index) {
            return Some(Self::new(&key.identity, tree_index, tree, locations));
        }
        let offsets = key.partial_trees.get(&tree_index)?;
        let slice_indexes = 0..key.get_layout().get_slice_count();
        let tree = Tree { slice_offsets: [].into(), built_index: 0, certificate_offset: None };
        Some(Self {
            slice_offsets: slice_indexes.map(|index| offsets.get(&index).copied()).collect(),
            ..Self::new(&key.identity, tree_index, &tree, locations)
        })
    }

    pub fn has_slice(&self, slice_index: u32) -> bool {
        self.slice_offsets.get(slice_index as usize).is_some_and(Option::is_some)
    }

    /// Returns a lower tree whose offsets were in the lost `block`. The seed and the certificate's hash
    /// replace them. Otherwise it takes one step of a search, and returns `None` until that has finished.
    pub fn recover_offsets(
        context: &JobContext,
        (key, tree_index, hash_location): (KeyIdentity, u32, HashLocation),
        leaf_locations: LeafLocations,
        block: TreeBlock,
        previous_block: Option<TreeBlock>,
    ) -> Result<Option<Self>, ReplicaError> {
        let slice_count = SliceLayout(key.params.bottom()).get_slice_count() as usize;
        let search_id = (TreeId { key_id: key.id, tree_index }, block.offset);
        let tree = Self {
            tree_index,
            key,
            hash_location,
            leaf_locations,
            slice_offsets: vec![None; slice_count],
            certificate_offset: None,
            lost_block_offset: Some(block.offset),
        };
        if let Some(found) = context.tree_searches.find_result(search_id.0, block.offset) {
            return Ok(Some(tree.with_records(&found)));
        }
        if tree.read_material(context).is_ok() {
            return Ok(Some(tree));
        }
        let archive = context.get_archive();
        let secret = context.key_encryption_key.derive_signing_tree(&tree.key, tree_index)?;
        let create_search = || {
            let content = previous_block.and_then(|block| block.read(&archive).ok());
            let earlier_trees = content.into_iter().flat_map(|content| content.trees);
            let likely_start =
                earlier_trees.filter_map(|(_, it)| it.slice_offsets.first().copied()).min();
            let range = tree.key.top_summary_offset..block.offset;
            TreeSearch::new(&secret, tree_index, range, likely_start.unwrap_or(0))
        };
        let select_records = |found: &FoundRecords| {
            let nodes = tree.with_records(found).read_or_compute_roots(context, &secret)?;
            let verifies = |offset: &u64| {
                let certificate = archive.read_blob(*offset).unwrap_or_default();
                tree.verify_summary(&secret, Some(&certificate), nodes.clone()).is_some()
            };
            let certificate_offset = found.certificate_offsets.iter().copied().find(verifies);
            let certificate_offsets = Vec::from_iter(certificate_offset);
            let found = FoundRecords { certificate_offsets, ..found.clone() };
            tree.with_records(&found).read_material(context).is_ok().then_some(found)
        };
        let searches = &context.tree_searches;
        let found = searches.advance_search(&archive, search_id, create_search, select_records)?;
        Ok(found.map(|found| tree.with_records(&found)))
    }

    fn with_records(&self, found: &FoundRecords) -> Self {
        Self {
            slice_offsets: found.slice_offsets.clone(),
            certificate_offset: found.certificate_offsets.first().copied(),
            ..self.clone()
        }
    }

    /// Returns a slice's roots from the seed, or `None` while another job computes roots.
    fn compute_roots(
        &self,
        context: &JobContext,
        secret: &TreeSecret,
        slice_index: u32,
    ) -> Option<Vec<u8>> {
        let subtrees = match self.slice_offsets.len() {
            // A key's first tree without stored leaves has all its roots in one record.
            1 => 0..secret.params().subtree_count(),
            _ => SliceLayout(secret.params()).locate_subtrees(slice_index),
        };
        let id =
            (self.key.public_key.clone(), Some((self.tree_index, [subtrees.start, subtrees.end])));
        context
            .computed_summaries
            .get_or_compute(id, || Some(secret.compute_subtree_roots(subtrees)))
    }

    /// Signs the committed root, for the log's only certificate of this tree.
    pub fn compute_certificate(&self, context: &JobContext) -> Result<Bytes, ReplicaError> {
        let (key, vault) = (&self.key, &context.key_encryption_key);
        let nodes =
            self.read_summary(context, &vault.derive_signing_tree(key, self.tree_index)?)?;
        vault.certify_tree(key, &self.read_top_nodes(context)?, self.tree_index, &nodes)
    }

    /// Returns the certificate and the summary, if the stored roots, or else the seed's, give a certificate
    /// with the logged hash (I5). After a faulty build the two differ, and only the hash shows which was signed.
    fn recompute_certificate(
        &self,
        context: &JobContext,
        secret: &TreeSecret,
    ) -> Result<Option<(Bytes, Vec<u8>)>, ReplicaError> {
        let Some(hash) = self.hash_location.read_hash(&context.get_archive())? else {
            return Ok(None);
        };
        let Some(nodes) = self.read_or_compute_roots(context, secret) else { return Ok(None) };
        let (vault, top_nodes) = (&context.key_encryption_key, self.read_top_nodes(context)?);
        let certificate =
            vault.recompute_certificate(&self.key, &top_nodes, self.tree_index, &nodes, hash);
        Ok(certificate.map(|certificate| (certificate, nodes)))
    }

    /// Returns the stored certificate, if it verifies for the tree's roots. It signs nothing.
    pub fn read_verified_certificate(&self, context: &JobContext) -> Result<Bytes, ReplicaError> {
        let secret = context.key_encryption_key.derive_signing_tree(&self.key, self.tree_index)?;
        let offset = self.certificate_offset.expect("the caller has a certified tree");
        let certificate = Bytes::from(context.get_archive().read_blob(offset)?);
        let nodes = self.read_certified_summary(context, &secret, Some(&certificate))?;
        let detail = "does not verify for its tree's roots".into();
        let summary = self.verify_summary(&secret, Some(&certificate), nodes);
        Ok(summary.map(|_| certificate).ok_or(StorageError::DamagedRecord { offset, detail })?)
    }

    fn read_top_nodes(&self, context: &JobContext) -> Result<Vec<u8>, StorageError> {
        let (key, vault) = (&self.key, &context.key_encryption_key);
        let (archive, offset) = (context.get_archive(), key.top_summary_offset);
        let stored_nodes = archive.read_blob(offset).and_then(|nodes| {
            match archive.is_unanchored(offset) && !vault.matches_public_key(key, Some(&nodes)) {
                true => Err(archive.report_misplaced(offset)),
                false => Ok(nodes),
            }
        });
        match stored_nodes {
            Err(error @ StorageError::DamagedRecord { .. }) => (context.computed_summaries)
                .get_or_compute((key.public_key.clone(), None), || vault.compute_top_nodes(key))
                .ok_or(error),
            result => result,
        }
    }

    pub fn read_summary(
        &self,
        context: &JobContext,
        secret: &TreeSecret,
    ) -> Result<Vec<u8>, StorageError> {
        let slice_indexes = 0..self.slice_offsets.len() as u32;
        let reader = self.create_reader(context, secret);
        let roots = slice_indexes.map(|index| reader.read_roots(index));
        Ok(roots.collect::<Result<Vec<_>, _>>()?.concat())
    }

    pub fn create_reader<'a>(
        &'a self,
        context: &JobContext,
        secret: &'a TreeSecret,
    ) -> SliceReader<'a> {
        let tree_id = TreeId { key_id: self.key.id, tree_index: self.tree_index };
        SliceReader {
            archive: context.get_archive(),
            secret,
            slice_offsets: &self.slice_offsets,
            block_offset: self.lost_block_offset.unwrap_or_default(),
            leaf_locations: &self.leaf_locations,
            leaf_files: Some((context.leaf_files.clone(), tree_id)),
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
        self.verify_summary(secret, certificate, self.read_or_compute_roots(context, secret)?)
    }

    /// Returns unverified roots, or `None` while another job computes roots.
    fn read_or_compute_roots(&self, context: &JobContext, secret: &TreeSecret) -> Option<Vec<u8>> {
        let mut nodes = Vec::new();
        for index in 0..self.slice_offsets.len() as u32 {
            let roots = self.create_reader(context, secret).read_roots(index).ok();
            nodes.extend(roots.or_else(|| self.compute_roots(context, secret, index))?);
        }
        Some(nodes)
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

    /// Returns `None` if the hashes of `subtrees` are missing or damaged, and computes nothing.
    pub fn read_stored_leaf_hashes(
        &self,
        context: &JobContext,
        subtrees: Range<u32>,
    ) -> Result<Option<Vec<u8>>, ReplicaError> {
        let secret = context.key_encryption_key.derive_signing_tree(&self.key, self.tree_index)?;
        match self.create_reader(context, &secret).read_leaf_hashes(subtrees) {
            Err(StorageError::DamagedRecord { .. }) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Returns the stored leaf hashes of `subtrees`, or else the seed's. Fails with `DamagedRecord` if
    /// those of a faulty builder are lost. Returns none if they are released and deleted.
    pub fn read_leaf_hashes(
        &self,
        context: &JobContext,
        subtrees: Range<u32>,
    ) -> Result<Vec<u8>, ReplicaError> {
        let secret = context.key_encryption_key.derive_signing_tree(&self.key, self.tree_index)?;
        Ok(match self.create_reader(context, &secret).read_leaf_hashes(subtrees.clone()) {
            Err(error @ StorageError::DamagedRecord { .. }) => {
                self.compute_leaf_hashes(context, subtrees)?.ok_or(error)?
            }
            result => result?,
        })
    }

    /// Returns the seed's leaf hashes of one subtree, for a signer that cannot compute them instead.
    pub fn compute_subtree(
        &self,
        context: &JobContext,
        index: u32,
    ) -> Result<Vec<u8>, ReplicaError> {
        let secret = context.key_encryption_key.derive_signing_tree(&self.key, self.tree_index)?;
        let subtree = (index < secret.params().subtree_count())
            .then(|| Subtree::compute(&secret, index, Checkpoints::None));
        Ok(subtree.map(|it| it.leaf_hashes().to_vec()).unwrap_or_default())
    }

    /// Returns what [`SliceReader::read_leaf_hashes`] would, or `None` if a builder was faulty. The signer
    /// would dispute those hashes.
    pub fn compute_leaf_hashes(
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
        let (archive, offsets) = (context.get_archive(), &self.slice_offsets);
        // `read_summary` verifies the later slices of an anchored one.
        let may_be_misplaced = (offsets.iter().take(1).flatten().chain(&self.certificate_offset))
            .any(|offset| archive.is_unanchored(*offset));
        // One verification costs less than a comparison of each slice with the seed.
        if may_be_misplaced
            && let Some(roots) = offsets
                .iter()
                .map(|offset| archive.read_blob((*offset)?).ok())
                .collect::<Option<Vec<_>>>()
            && let Some(nodes) = self.verify_summary(secret, certificate, roots.concat())
        {
            return Ok(nodes);
        }
        match (self.read_summary(context, secret), self.certificate_offset) {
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

    fn read_certificate_and_summary(
        &self,
        context: &JobContext,
        secret: &TreeSecret,
    ) -> Result<(Option<Bytes>, Vec<u8>), StorageError> {
        let archive = context.get_archive();
        let certificate = match (self.certificate_offset, self.lost_block_offset) {
            (Some(offset), _) => Some(Bytes::from(archive.read_blob(offset)?)),
            (None, Some(block_offset)) => return Err(archive.report_placeholder(block_offset)),
            (None, None) => None,
        };
        let nodes = self.read_certified_summary(context, secret, certificate.as_deref())?;
        Ok((certificate, nodes))
    }

    pub fn read_material(&self, context: &JobContext) -> Result<TreeMaterial, ReplicaError> {
        let secret = context.key_encryption_key.derive_signing_tree(&self.key, self.tree_index)?;
        let (certificate, summary_nodes) = match self.read_certificate_and_summary(context, &secret)
        {
            // Only a lost certificate is computed, since that can mean signing another root in memory.
            Err(error @ StorageError::DamagedRecord { offset, .. })
                if self.certificate_offset.or(self.lost_block_offset) == Some(offset) =>
            {
                let (certificate, nodes) =
                    self.recompute_certificate(context, &secret)?.ok_or(error)?;
                (Some(certificate), nodes)
            }
            result => result?,
        };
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
    /// subtree if it has computed the hashes itself.
    ///
    /// Stored hashes that give the certified root let each correct leaf sign, whatever its
    /// neighbors are. Those leaves must keep their bindings, so only the disputed leaf is judged.
    pub fn find_faulty_leaves(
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
        let reader = self.create_reader(context, &secret);
        let stored_hashes = reader.read_leaf_hashes(subtree_index..subtree_index + 1)?;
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
            let offset = reader.get_slice_offset(slice_index)?;
            let detail = format!("contradicts the leaf hashes of subtree {subtree_index}");
            return Err(StorageError::DamagedRecord { offset, detail }.into());
        }
        Ok(is_wrong.then(|| first_leaf..first_leaf + params.subtree_leaf_count()))
    }
}

#[cfg(test)]
mod tests;
