//! The leader's periodic decisions: silent sessions, idle leases, expired tokens, old trees, checkpoints and
//! the cluster's version.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::SessionId;

use super::{Context, Leader};
use crate::state::{Answer, Decision, KeyIndex, Origin, StateDigest};

/// Each check looks at this fraction of the keys' leases.
const SWEEP_CHECK_COUNT: u32 = 20;
/// An expired token is listed, and its secret refused for a new token, for this long.
const EXPIRED_TOKEN_RETENTION_MS: u64 = 3_600_000;
/// Blocks of trees per key and sweep: 4,096 trees a second.
const MAX_SWEPT_BLOCK_COUNT: usize = 4;
const MAX_REMOVED_TOKEN_COUNT: usize = 256;
/// Closing a session visits every key, and a lost region silences hundreds at once.
const MAX_EXPIRED_SESSION_COUNT: usize = 16;

#[derive(Clone, Debug)]
pub(super) struct Maintenance {
    /// When each session was last heard, or first seen by this leader.
    heard_times: BTreeMap<SessionId, Duration>,
    check_count: u32,
    /// When this leader last decided a checkpoint, and the count of entries up to that one.
    checkpoint_at: Duration,
    checkpoint_count: u64,
    is_checkpoint_requested: bool,
}

impl Maintenance {
    pub fn new(now: Duration) -> Self {
        Self {
            heard_times: BTreeMap::new(),
            check_count: 0,
            checkpoint_at: now,
            checkpoint_count: 0,
            is_checkpoint_requested: false,
        }
    }
}

impl Leader {
    pub fn hear_session(&mut self, session_id: SessionId) {
        self.maintenance.heard_times.insert(session_id, self.now.monotonic);
    }

    pub(super) fn request_checkpoint(&mut self, origin: Origin) {
        self.maintenance.is_checkpoint_requested = true;
        self.answer(origin, Answer::Operator(Ok(())));
    }

    pub fn log_digest(&mut self, digest: StateDigest) {
        if !self.is_sealing() {
            self.decide(Decision::CheckDigest(digest));
        }
    }

    /// `last_refused_index` is the highest of any replica. `common_version` is the highest cluster
    /// version that every slot supports, if all answer.
    pub fn run_maintenance(
        &mut self,
        context: &Context<'_>,
        last_refused_index: Option<u64>,
        common_version: Option<u32>,
    ) {
        if self.is_sealing() {
            return;
        }
        self.plan_tree_jobs(context.summary);
        self.expire_sessions(context.config.timing.get_session_timeout());
        self.maintenance.check_count = (self.maintenance.check_count + 1) % SWEEP_CHECK_COUNT;
        for key_index in (self.maintenance.check_count..self.state.keys.len() as u32)
            .step_by(SWEEP_CHECK_COUNT as usize)
        {
            self.shrink_idle_leases(KeyIndex(key_index));
            self.archive_old_trees(KeyIndex(key_index));
        }
        let expired = self
            .state
            .tokens
            .list_expired(self.now.wall_time_ms.saturating_sub(EXPIRED_TOKEN_RETENTION_MS));
        let token_hashes: Vec<_> = expired.take(MAX_REMOVED_TOKEN_COUNT).collect();
        if !token_hashes.is_empty() {
            self.decide(Decision::RemoveTokens { token_hashes });
        }
        self.schedule_checkpoint(context, last_refused_index);
        let header = self.state.header;
        // The switch to heads raises the version itself, after a write to the stores.
        if let Some(cluster_version) =
            common_version.filter(|version| header.has_heads() && *version > header.cluster_version)
        {
            tracing::info!(cluster_version, "raising the cluster's version");
            self.decide(Decision::RaiseVersion { cluster_version });
        }
    }

    fn archive_old_trees(&mut self, key_index: KeyIndex) {
        let slice_count = self.state.get_key(key_index).get_layout().get_slice_count();
        let tree_count = self.policy.block_slice_count.div_ceil(slice_count);
        for _ in 0..MAX_SWEPT_BLOCK_COUNT {
            let (key, min_count) = (self.state.get_key(key_index), 2 * tree_count as usize);
            let is_due = self.state.header.has_heads()
                && key.trees.size() >= min_count
                && key.list_finished_trees().take(min_count).count() == min_count;
            if !is_due {
                return;
            }
            self.decide(Decision::ArchiveTrees { key_index, tree_count });
        }
    }

    fn schedule_checkpoint(&mut self, context: &Context<'_>, last_refused_index: Option<u64>) {
        let (maintenance, summary) = (&mut self.maintenance, context.summary);
        let interval = Duration::from_millis(context.config.timing.checkpoint_interval_ms);
        let is_last_applied = summary.get_applied_count() >= maintenance.checkpoint_count;
        let is_due = self.now.monotonic >= maintenance.checkpoint_at + interval
            || (is_last_applied && summary.unsaved_bytes >= self.policy.max_unsaved_bytes)
            // After a refusal, the digests show at once which replica is wrong.
            || last_refused_index >= Some(maintenance.checkpoint_count);
        if std::mem::take(&mut maintenance.is_checkpoint_requested) || is_due {
            maintenance.checkpoint_at = self.now.monotonic;
            maintenance.checkpoint_count = context.raft.get_log().get_next_index() + 1;
            self.decide(Decision::Checkpoint);
        }
    }

    fn expire_sessions(&mut self, timeout: Duration) {
        let (earlier_times, now) =
            (std::mem::take(&mut self.maintenance.heard_times), self.now.monotonic);
        let sessions = self.state.sessions.clone();
        let mut expired_count = 0;
        for session in sessions.open.values() {
            let heard_at = earlier_times.get(&session.id).copied().unwrap_or(now);
            if now <= heard_at + timeout || expired_count == MAX_EXPIRED_SESSION_COUNT {
                self.maintenance.heard_times.insert(session.id, heard_at);
                continue;
            }
            expired_count += 1;
            tracing::info!(signer = %session.name, "expiring a silent session");
            self.decide(Decision::CloseSession { session_id: session.id });
        }
        if self.maintenance.check_count == 0 {
            let sessions = &self.state.sessions.open;
            self.lease_usage.retain(|(_, session), _| sessions.contains_key(session));
        }
    }
}
