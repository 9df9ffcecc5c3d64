//! Work that needs a master seed: creating keys, certifying trees, and serving them to signers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use leafsign_lms::TreeSummary;
use leafsign_protocol::signer::{ReplicaMessage, TreeClaim, TreeMaterial};
use leafsign_protocol::{ConnectionId, ReplicaId, TreeId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Node;
use super::leader::DUTY_RETRY_INTERVAL;
use super::proposals::Waiter;
use crate::ReplicaError;
use crate::disk::Machine;
use crate::state::{Command, KeyOrder, LedgerState};
use crate::storage::ArchiveReader;
use crate::vault::WrappedKey;

/// Keys built at once, so that a tall tree does not hold up every other order.
const MAX_CONCURRENT_KEY_BUILD_COUNT: usize = 2;
const MAX_CERTIFICATION_COUNT: usize = 256;
/// A built key is proposed again for this long if the signer repeats its order.
const BUILT_KEY_RETENTION: Duration = Duration::from_secs(30);

pub struct TreeWork {
    key_builds: Mutex<BTreeMap<u128, KeyBuild>>,
    key_builders: Semaphore,
    /// Certifications by tree: `None` while running, then the time of the proposal.
    certifications: Mutex<BTreeMap<TreeId, Option<Duration>>>,
}

enum KeyBuild {
    /// The latest submission of the order, which gets the reply.
    Running(Waiter),
    Built(Command),
}

/// What a blocking job needs to read a certified tree.
struct StoredTree {
    tree_id: TreeId,
    key: WrappedKey,
    public_key: bytes::Bytes,
    summary_offset: u64,
    certificate_offset: Option<u64>,
    archive: ArchiveReader,
}

impl Default for TreeWork {
    fn default() -> Self {
        Self {
            key_builds: Mutex::default(),
            key_builders: Semaphore::new(MAX_CONCURRENT_KEY_BUILD_COUNT),
            certifications: Mutex::default(),
        }
    }
}

impl Node {
    /// Builds the key of an authorized order once, however often the signer submits it.
    pub(super) fn build_key(self: &Arc<Self>, order: KeyOrder, waiter: Waiter) {
        let operation_id = order.operation_id;
        let mut builds = self.tree_work.key_builds.lock();
        if let Some(KeyBuild::Built(command)) = builds.get(&operation_id) {
            self.propose(command, Some(waiter));
            return;
        }
        if builds.insert(operation_id, KeyBuild::Running(waiter)).is_some() {
            return;
        }
        let node = self.clone();
        self.runtime.spawn(async move {
            let permit = node.tree_work.key_builders.acquire().await;
            let is_parallel = node.config.storage.thread_count > 1;
            let build_summary =
                if is_parallel { TreeSummary::build_parallel } else { TreeSummary::build };
            let (key_encryption_key, host) =
                (node.config.key_encryption_key.clone(), node.host.clone());
            let new_key = node
                .host
                .run_blocking(move || key_encryption_key.generate_key(order, &*host, build_summary))
                .await;
            drop(permit);
            let command = Command::CreateKey(Box::new(new_key));
            let running = node
                .tree_work
                .key_builds
                .lock()
                .insert(operation_id, KeyBuild::Built(command.clone()));
            if let Some(KeyBuild::Running(waiter)) = running {
                node.propose(&command, Some(waiter));
            }
            tokio::time::sleep(BUILT_KEY_RETENTION).await;
            node.tree_work.key_builds.lock().remove(&operation_id);
        });
    }

    /// Starts certifying the trees whose summary and ceiling are committed in `state` (I5, R6).
    pub(super) fn certify_trees(self: &Arc<Self>, state: &LedgerState, now: Duration) {
        let mut certifications = self.tree_work.certifications.lock();
        certifications.retain(|_, proposed_at| {
            proposed_at
                .is_none_or(|proposed_at| now.saturating_sub(proposed_at) < 2 * DUTY_RETRY_INTERVAL)
        });
        let mut running_count =
            certifications.values().filter(|proposed_at| proposed_at.is_none()).count();
        for key in state.keys.values() {
            let mut trees = Vec::new();
            for (tree_index, tree) in key.list_certifiable_trees(state.now.elapsed_us) {
                let tree_id = TreeId { key_id: key.id, tree_index };
                if running_count < MAX_CERTIFICATION_COUNT && !certifications.contains_key(&tree_id)
                {
                    certifications.insert(tree_id, None);
                    running_count += 1;
                    trees.push((tree_id, tree.summary_offset));
                }
            }
            if !trees.is_empty() {
                let (node, wrapped_key, top_offset) =
                    (self.clone(), WrappedKey::from(key), key.top_summary_offset);
                // The caller holds the state's lock, which the job needs.
                self.runtime.spawn(async move {
                    node.spawn_blocking(move |node| {
                        node.unwrap_or_fail(node.propose_certificates(
                            &wrapped_key,
                            top_offset,
                            trees,
                        ));
                    });
                });
            }
        }
    }

    /// Sends a tree's seed only for a lease or a binding in that tree.
    pub(super) fn send_tree(
        self: &Arc<Self>,
        id: ReplicaId,
        to: ConnectionId,
        tree_id: TreeId,
        claim: &TreeClaim,
    ) {
        let machine = self.disk.machine.lock();
        let Some(key) = machine.state.keys.get(&tree_id.key_id) else { return };
        let is_claim_valid = match claim {
            TreeClaim::Lease(session_id) => {
                key.list_leased_ranges(*session_id).any(|range| range.tree_id == tree_id)
            }
            TreeClaim::Binding { team_id, request_id } => self
                .unwrap_or_fail(machine.archive.find_binding(team_id.0, key.id.0, request_id))
                .flatten()
                .filter(|binding| !key.is_voided(binding.leaf_index))
                .is_some_and(|binding| key.locate_leaf(binding.leaf_index).0 == tree_id),
        };
        let Some(tree) = StoredTree::find(&machine, tree_id).filter(|_| is_claim_valid) else {
            return;
        };
        drop(machine);
        self.spawn_blocking(move |node| {
            if let Some(material) = node.unwrap_or_fail(tree.read_material(node)) {
                node.send_to_signer(id, to, ReplicaMessage::Tree(material));
            }
        });
    }

    /// Recomputes a subtree that a signer disputes, and skips it if its summary is wrong.
    pub(super) fn check_subtree(
        self: &Arc<Self>,
        id: ReplicaId,
        to: ConnectionId,
        tree_id: TreeId,
        subtree_index: u32,
    ) {
        let Some(tree) = StoredTree::find(&self.disk.machine.lock(), tree_id) else { return };
        self.spawn_blocking(move |node| {
            let Some(material) = node.unwrap_or_fail(tree.read_material(node)) else { return };
            let node_len = tree.key.params.bottom().hash().output_len();
            let Some(stored_root) =
                material.summary_nodes.chunks(node_len).nth(subtree_index as usize)
            else {
                return;
            };
            let secret = leafsign_lms::TreeSecret::from(&material.seed);
            let is_summary_correct =
                secret.compute_subtree_roots(subtree_index..subtree_index + 1) == stored_root;
            tracing::error!(
                ?tree_id,
                subtree_index,
                is_summary_correct,
                "a signer computed a different subtree"
            );
            if !is_summary_correct {
                node.propose(&Command::SkipSubtree { tree_id, subtree_index }, None);
            }
            node.send_to_signer(
                id,
                to,
                ReplicaMessage::SubtreeVerdict { tree_id, subtree_index, is_summary_correct },
            );
        });
    }

    fn propose_certificates(
        &self,
        key: &WrappedKey,
        top_offset: u64,
        trees: Vec<(TreeId, u64)>,
    ) -> Result<(), ReplicaError> {
        let archive = self.disk.machine.lock().archive.create_reader();
        let top_nodes = archive.read_blob(top_offset)?;
        for (tree_id, summary_offset) in trees {
            let lower_nodes = archive.read_blob(summary_offset)?;
            let certificate = self.config.key_encryption_key.certify_tree(
                key,
                &top_nodes,
                tree_id.tree_index,
                &lower_nodes,
            )?;
            self.propose(&Command::StoreCertificate { tree_id, certificate }, None);
            self.tree_work
                .certifications
                .lock()
                .insert(tree_id, Some(self.host.get_monotonic_time()));
        }
        Ok(())
    }
}

impl StoredTree {
    fn find(machine: &Machine, tree_id: TreeId) -> Option<Self> {
        let key = machine.state.keys.get(&tree_id.key_id)?;
        let tree = key.get_tree(tree_id.tree_index)?;
        (tree.certificate_offset.is_some() || key.params.lower().is_none()).then(|| Self {
            tree_id,
            key: key.into(),
            public_key: key.public_key.clone(),
            summary_offset: tree.summary_offset,
            certificate_offset: tree.certificate_offset,
            archive: machine.archive.create_reader(),
        })
    }

    fn read_material(&self, node: &Node) -> Result<TreeMaterial, ReplicaError> {
        let secret = node
            .config
            .key_encryption_key
            .derive_signing_tree(&self.key, self.tree_id.tree_index)?;
        let certificate =
            self.certificate_offset.map(|offset| self.archive.read_blob(offset)).transpose()?;
        Ok(TreeMaterial {
            tree_id: self.tree_id,
            key_params: self.key.params,
            public_key: self.public_key.clone(),
            seed: (&secret).into(),
            summary_nodes: self.archive.read_blob(self.summary_offset)?.into(),
            certificate: certificate.map(Into::into),
        })
    }
}
