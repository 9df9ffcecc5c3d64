//! The leader replaces each slot's old Raft ID: learner first, then one joint change.

use std::time::Duration;

use leafsign_protocol::operator::Role;

use super::Node;
use super::messages::PeerStatus;
use crate::raft::Group;
use crate::state::Members;

const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A learner is promoted once its last applied entry is at most this much older than the leader's.
const MAX_PROMOTION_LAG_MS: u64 = 600;

pub async fn replace_members(node: &Node, group: &Group) {
    loop {
        let view = group.get_view();
        if view.is_members_committed
            && let Some(members) = choose_next_members(node, &view.members)
        {
            match group.change_members(&members, view.members_position).await {
                Ok(()) => tracing::info!(?members, "changed the membership"),
                Err(error) => tracing::debug!(%error, "cannot change the membership yet"),
            }
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

fn choose_next_members(node: &Node, members: &Members) -> Option<Members> {
    if let Some(finished) = members.finish_joint_change() {
        return Some(finished);
    }
    let mut joiners = node.list_peer_statuses();
    joiners.retain(|peer| peer.role == Role::Learner && !members.is_voter(peer.id));
    if joiners.is_empty() || !node.is_committing() {
        return None;
    }
    let state = &node.disk.machine.lock().state;
    // An earlier leader may have confirmed the joiner's history before a restore replaced it.
    let is_new = |peer: &&PeerStatus| {
        !members.contains(peer.id)
            && peer.disk.applied.is_none_or(|mark| state.history.contains(&mark))
    };
    let is_caught_up = |peer: &&PeerStatus| {
        members.contains(peer.id)
            && peer.is_committing
            && peer.entry_time_ms + MAX_PROMOTION_LAG_MS >= state.now.wall_time_ms
    };
    let promotion = joiners.iter().find(is_caught_up).map(|peer| members.with_promotion(peer.id));
    promotion.or_else(|| joiners.iter().find(is_new).map(|peer| members.with_learner(peer.id)))
}
