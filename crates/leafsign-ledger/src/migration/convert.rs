//! Converts a state of format version 1 into a provisional one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use leafsign_protocol::TeamId;
use leafsign_protocol::audit::AuditHead;

use super::version_1::{self, Clock};
use crate::state::{
    ADMIN_TEAM_ID, AcceptedMark, Header, History, Key, KeyIdentity, KeyPolicy, Leaves, LedgerClock,
    LedgerState, PROVISIONAL_VERSION, RangeSet, Seal, SectorState, Sessions, Suspension, Team,
    Token, Tree,
};

/// Replicas with the same last entry get the same state, except for `accepted.wall_time_ms`, which
/// the next epoch's first entry replaces. `named_teams` were suspended by their names.
///
/// No process outlives the upgrade, so the sessions end and their leases return.
pub fn convert_state(
    old: version_1::State,
    accepted: AcceptedMark,
    named_teams: &BTreeSet<String>,
) -> LedgerState {
    let Clock { elapsed_us, wall_time_ms, index } = old.clock;
    let operations = old.recent_operations.iter().rev();
    let mut state = LedgerState {
        header: Header {
            cluster_version: PROVISIONAL_VERSION,
            origin: old.origin,
            epoch: old.epoch,
            last_restore: old.receipt.as_ref().map(|receipt| receipt.epoch),
            key_fingerprint: old.key_fingerprint,
            clock: LedgerClock { elapsed_us, wall_time_ms, index },
            accepted,
            seal: old.missing_mark.map(Seal::MissingMark),
            last_backup: old.last_backup,
            ..Header::default()
        },
        history: History::from_hashes(old.history.get_mark(), old.history.recent_hashes),
        sessions: Arc::new(Sessions {
            last_counter: old.sessions.token_counter,
            ..Sessions::default()
        }),
        audit_head: AuditHead { record_count: old.audit_record_count, hash: old.audit_hash }.into(),
        receipt: old.receipt.map(Arc::new),
        recent_operations: Arc::new(
            operations
                .map(|operation| (operation.id, operation.token_hash.to_credential_id()))
                .collect(),
        ),
        ..LedgerState::default()
    };
    let mut keys = Vec::from_iter(old.keys.into_values());
    keys.sort_by_key(|key| key.created_index);
    keys.into_iter().for_each(|key| _ = state.add_key(convert_key(key, old.clock)));
    let unconfirmed = old
        .unconfirmed_leaves
        .into_iter()
        .map(|(_, key_id, leaves)| (state.key_ids[&key_id], leaves));
    state.unconfirmed_leaves = Arc::new(unconfirmed.collect());

    for (team_id, team) in (0..).map(TeamId).zip(old.teams.teams) {
        if team_id == ADMIN_TEAM_ID {
            state.teams.set_spent(team_id, team.spent);
            continue;
        }
        let granted_keys =
            BTreeMap::from_iter(team.keys.iter().map(|key_id| (state.key_ids[key_id], ())));
        let suspension = if named_teams.contains(team.name.as_str()) {
            Suspension::Named
        } else {
            Suspension::AllTeams
        };
        let converted = Team {
            name: team.name,
            granted_keys: Arc::new(granted_keys.into()),
            suspension: team.is_suspended.then_some(suspension),
            rate_limit: team.rate_limit.map(|bucket| bucket.rate),
            leaf_quota: team.leaf_quota,
        };
        state.teams.add_team(converted, team.spent);
    }
    // Version 1 kept only the hash of a revoked token.
    for token_hash in old.teams.revoked_tokens {
        let token = Token::new(&token_hash, ADMIN_TEAM_ID, 0, None);
        state.tokens.insert(token_hash, Token { is_revoked: true, ..token });
    }
    for (token_hash, token) in old.teams.tokens {
        state.tokens.insert(
            token_hash,
            Token::new(&token_hash, token.team_id, token.created_at_ms, token.expires_at_ms),
        );
    }
    state
}

fn convert_key(key: version_1::Key, clock: Clock) -> Key {
    // Its slices may be uncommitted, so a tree gets a certificate only after an accepted mark (S1).
    let trees = key.trees.into_iter().map(|(tree_index, (slice_offsets, certificate_offset))| {
        (
            tree_index,
            Tree {
                slice_offsets: slice_offsets.into(),
                built_index: clock.index,
                certificate_offset,
            },
        )
    });
    Key {
        sectors: SectorState::Unplaced,
        identity: KeyIdentity {
            id: key.id,
            name: key.name,
            params: key.params,
            public_key: key.public_key,
            wrapped_seed: key.wrapped_seed,
            top_summary_offset: key.top_summary_offset,
            operation_id: key.operation_id,
            created_at_ms: key.created_at_ms,
            created_index: key.created_index,
        },
        is_frozen: key.is_frozen,
        policy: KeyPolicy::default(),
        controls: None,
        grant_quotas: BTreeMap::new(),
        is_reuse_suspected: false,
        // Version 1 did not keep this time. The latest possible one hides no use of the key.
        last_spent_at_ms: if key.leaves.spent > 0 { clock.wall_time_ms } else { 0 },
        demand: Arc::default(),
        tree_wait_count: key.tree_wait_count,
        trees: trees.collect(),
        first_uncertified: key.first_uncertified,
        partial_trees: Arc::new(key.partial_trees),
        faulty_leaves: convert_ranges(key.faulty_leaves),
        voided_leaves: convert_ranges(key.voided_leaves),
        leaves: Leaves {
            spent: key.leaves.spent,
            skipped_by_restore: key.leaves.skipped_by_restore,
            skipped_by_faulty_tree: key.leaves.skipped_by_faulty_tree,
            frontier: key.leaves.frontier,
            ceiling: key.leaves.frontier,
            returned: key.leaves.collect_unspent(),
            ..Leaves::new(key.leaves.capacity, key.leaves.pacing)
        },
    }
}

fn convert_ranges(ends_by_start: BTreeMap<u64, u64>) -> Arc<RangeSet> {
    let mut ranges = RangeSet::default();
    ends_by_start.into_iter().for_each(|(start, end)| ranges.insert(start..end));
    Arc::new(ranges)
}
