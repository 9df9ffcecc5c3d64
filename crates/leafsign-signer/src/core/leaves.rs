//! Fetches of the leaf hashes that the ledger stores, which replace the computation of a subtree.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use leafsign_lms::Subtree;
use leafsign_protocol::TreeId;
use leafsign_protocol::signer::SignerMessage;

use super::replicas::{Replicas, Retry};
use super::{Context, LEDGER_TIMEOUT};
use crate::jobs::{SubtreeId, Tree};

/// A fetch stays within an aligned run of this many subtrees, and so within one stored slice.
const MAX_RUN_LEAF_COUNT: u32 = 16;

#[derive(Clone, Default)]
pub(super) struct LeafFetches {
    fetches: BTreeMap<SubtreeId, Fetch>,
}

#[derive(Clone)]
struct Fetch {
    tree: Arc<Tree>,
    retry: Retry,
    deadline: Duration,
    /// Whether the ledger has deleted the hashes, so that this signer computes the subtree.
    is_deleted: bool,
}

impl LeafFetches {
    pub fn contains(&self, id: SubtreeId) -> bool {
        self.fetches.contains_key(&id)
    }

    /// Fetches the first of `subtrees`, and those after it that fit in one message. Returns their count.
    pub fn fetch_subtrees(
        &mut self,
        tree: &Arc<Tree>,
        subtrees: Range<u32>,
        replicas: &Replicas,
        context: &mut Context<'_>,
    ) -> u32 {
        let subtrees = subtrees.start
            ..subtrees.end.min((subtrees.start + 1).next_multiple_of(MAX_RUN_LEAF_COUNT));
        let mut retry = Retry::default();
        let message = SignerMessage::FetchLeaves { tree_id: tree.id, subtrees: subtrees.clone() };
        retry.send_if_due(message, replicas, context);
        let deadline = context.time.monotonic + LEDGER_TIMEOUT;
        for subtree_index in subtrees.clone() {
            let fetch = Fetch { tree: tree.clone(), retry, deadline, is_deleted: false };
            self.fetches.insert(SubtreeId { tree_id: tree.id, subtree_index }, fetch);
        }
        subtrees.len() as u32
    }

    pub fn is_deleted(&self, id: SubtreeId) -> bool {
        self.fetches.get(&id).is_some_and(|fetch| fetch.is_deleted)
    }

    /// Handles a reply without hashes, and returns the subtrees that the signer must compute instead.
    pub fn record_deletion(&mut self, tree_id: TreeId, first_subtree: u32) -> Vec<SubtreeId> {
        let [first, last] = [first_subtree, first_subtree | (MAX_RUN_LEAF_COUNT - 1)]
            .map(|subtree_index| SubtreeId { tree_id, subtree_index });
        let mark_deleted = |(id, fetch): (&SubtreeId, &mut Fetch)| {
            fetch.is_deleted = true;
            *id
        };
        self.fetches.range_mut(first..=last).map(mark_deleted).collect()
    }

    /// Ends the fetch of `id` if the ledger has deleted its hashes, and returns whether it has.
    pub fn remove_deleted(&mut self, id: SubtreeId) -> bool {
        self.is_deleted(id) && self.fetches.remove(&id).is_some()
    }

    /// Returns the requested subtrees in a reply, not yet compared with the summary.
    pub fn handle_leaves(
        &mut self,
        tree_id: TreeId,
        first_subtree: u32,
        mut leaf_hashes: &[u8],
    ) -> Vec<(Arc<Tree>, Subtree)> {
        let mut subtrees = Vec::new();
        let first_id = SubtreeId { tree_id, subtree_index: first_subtree };
        let fetch = self.fetches.range(first_id..).next().filter(|(id, _)| id.tree_id == tree_id);
        let Some(tree) = fetch.map(|(_, fetch)| fetch.tree.clone()) else { return subtrees };
        let params = tree.secret.params();
        let hashes_len = params.subtree_leaf_count() as usize * params.hash().output_len();
        for subtree_index in first_subtree..params.subtree_count() {
            let Some(hashes) = leaf_hashes.split_off(..hashes_len) else { break };
            if self.fetches.remove(&SubtreeId { tree_id, subtree_index }).is_some() {
                let subtree = Subtree::from_leaf_hashes(
                    params,
                    tree.secret.identifier(),
                    subtree_index,
                    hashes,
                );
                subtrees
                    .push((tree.clone(), subtree.expect("the index and the length were checked")));
            }
        }
        subtrees
    }

    pub fn check_timeouts(&mut self, replicas: &Replicas, context: &mut Context<'_>) {
        self.fetches.retain(|_, fetch| context.time.monotonic < fetch.deadline);
        let pending = self.fetches.iter_mut().filter(|(_, fetch)| !fetch.is_deleted);
        for (&SubtreeId { tree_id, subtree_index }, fetch) in pending {
            let message =
                SignerMessage::FetchLeaves { tree_id, subtrees: subtree_index..subtree_index + 1 };
            fetch.retry.send_if_due(message, replicas, context);
        }
    }
}
