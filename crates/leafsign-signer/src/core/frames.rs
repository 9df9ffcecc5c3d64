//! Frames from replicas.

use leafsign_protocol::signer::{
    HeartbeatReply, Readiness, ReplicaFrame, ReplicaMessage, ShortcutRole,
};
use leafsign_protocol::{Appended, Slot};

use super::continuity::{Discontinuity, LinkState};
use super::{Context, Core, Service};
use crate::jobs::SubtreeId;

impl Core {
    pub(super) fn handle_frame(
        &mut self,
        slot: Slot,
        frame: ReplicaFrame,
        context: &mut Context<'_>,
    ) {
        if !self.replicas.is_linked(slot) {
            return;
        }
        // A ledger whose clock is behind may have been resumed from a memory snapshot.
        let lag_ms = context.time.wall_ms.saturating_sub(frame.wall_time_ms);
        if u128::from(lag_ms) > self.config.max_clock_error.as_millis() {
            self.replicas.warn_of_clock_lag(slot, lag_ms, context);
            // The engine has enforced its revocations, and the majority may have no other replica.
            if let ReplicaMessage::Heartbeat(reply) = &frame.message {
                self.replicas.record_revocations(slot, reply.counter);
            }
            return self.handle_link_reset(slot, context);
        }
        let now = context.time.monotonic;
        if let Some(discontinuity) =
            self.continuity.check_replica_time(now, slot, frame.wall_time_ms)
        {
            self.refuse_stale_calls(discontinuity, context);
        }
        self.replicas.record_frame(context.time, slot, &frame);
        match frame.message {
            ReplicaMessage::Heartbeat(reply) => {
                self.handle_heartbeat_reply(slot, reply, frame.wall_time_ms, context)
            }
            _ if !self.replicas.has_current_revocations() => {}
            ReplicaMessage::Applied { sequence, mark, outcome, mark_tag } => {
                self.handle_applied(slot, sequence, mark, mark_tag.0, outcome, context);
            }
            ReplicaMessage::Declined { sequence, is_queue_full: Appended(true) } => {
                self.submissions.defer_copy(slot, sequence);
            }
            ReplicaMessage::Declined { sequence, is_queue_full: Appended(false) } => {
                if self.submissions.handle_declined(now, slot, sequence)
                    && self.replicas.is_ready(slot)
                {
                    self.set_readiness(slot, Readiness::NotReady);
                }
            }
            ReplicaMessage::PublicKey { sequence, key } => {
                self.handle_public_key(slot, sequence, key, context)
            }
            ReplicaMessage::Tree(material) => self.trees.handle_material(material, context),
            ReplicaMessage::Leaves { tree_id, first_subtree, leaf_hashes }
                if leaf_hashes.is_empty() =>
            {
                self.handle_deleted_leaves(tree_id, first_subtree)
            }
            ReplicaMessage::Leaves { tree_id, first_subtree, leaf_hashes } => {
                for (tree, subtree) in
                    self.trees.leaf_fetches.handle_leaves(tree_id, first_subtree, &leaf_hashes)
                {
                    self.handle_subtree(&tree, subtree.into(), context);
                }
            }
            ReplicaMessage::SubtreeVerdict { tree_id, subtree_index, is_ledger_correct } => {
                let subtree_id = SubtreeId { tree_id, subtree_index };
                self.handle_verdict(subtree_id, is_ledger_correct, context);
            }
        }
    }

    fn handle_heartbeat_reply(
        &mut self,
        slot: Slot,
        reply: HeartbeatReply,
        wall_time_ms: u64,
        context: &mut Context<'_>,
    ) {
        let now = context.time.monotonic;
        let Some(heartbeat) = self.replicas.record_reply(now, slot, &reply) else {
            return;
        };
        match self.continuity.record_reply(context.time, slot, heartbeat.sent_at, wall_time_ms) {
            LinkState::Continuous => {}
            LinkState::Unconfirmed => return,
            LinkState::Discontinuous => self.refuse_stale_calls(Discontinuity::LinksLost, context),
        }
        // Only another process can have opened the session.
        if reply.is_session_open && !self.session.is_requested {
            self.refuse_stale_calls(Discontinuity::TimeLost, context);
        }
        let removed_slots = reply.replicas.0.map(|replicas| self.replicas.adopt_replicas(replicas));
        self.set_readiness(slot, reply.readiness);
        removed_slots.into_iter().flatten().for_each(|slot| self.handle_link_reset(slot, context));
        if !self.replicas.has_current_revocations() {
            return;
        }
        self.replicas.record_start_time();
        self.submissions.record_backlog(slot, self.replicas.get_backlog_delay(slot));
        if let Some(mark) = reply.mark {
            let tag = reply.details.0.and_then(|details| details.mark_tag);
            self.evidence.raise_mark(context.time.wall_ms, mark, tag, heartbeat.mark);
        }
        self.evidence.saved.last_restore = self.evidence.saved.last_restore.max(reply.last_restore);
        if self.replicas.get_home() == Some(slot) {
            self.session.handle_hint(now, reply.is_session_open);
        }
        // Only a new leader ends the jobs of a silent one, since the silence may be short.
        let (is_leader, replicas) = (reply.role.0 == ShortcutRole::Leader, &self.replicas);
        let is_replaced = |issuer| is_leader && !replicas.is_ready(issuer);
        self.tree_jobs.end_jobs(now, slot, reply.unneeded_jobs.0, is_replaced);
        if self.service == Service::Serving {
            self.tree_jobs.accept_jobs(slot, reply.new_jobs);
        }
        self.tree_jobs.results.send_results(context);
    }
}
