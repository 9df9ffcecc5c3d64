//! The builds of new keys' first trees: one per request, however often signers submit it.
//! A build ends when no signer waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::admin::{AdminRequest, KeySpec};
use leafsign_protocol::operation::KEY_CREATION_HEDGE_TIME;
use leafsign_protocol::operator::KeyBuildStatus;
use leafsign_protocol::signer::SignerCommand;
use leafsign_protocol::{ConnectionId, TokenHash};

use super::messages::KeyCreation;
use crate::timing::NODE_TIMEOUT;
use crate::vault::GeneratedKey;
use crate::work::Waiter;

/// A link that is slow to recover must not cost minutes of work.
const RENEWAL_TIMEOUT: Duration = NODE_TIMEOUT.saturating_mul(2);
/// The caller of a frozen signer returns with a hedged attempt, or with the next, after twice that time.
const IDLE_TIMEOUT: Duration =
    KEY_CREATION_HEDGE_TIME.saturating_mul(3).saturating_add(RENEWAL_TIMEOUT);

/// By operation ID.
#[derive(Clone, Debug, Default)]
pub struct KeyBuilds(BTreeMap<u128, KeyBuild>);

#[derive(Clone, Debug)]
struct KeyBuild {
    /// The latest submission of the request, which gets the reply.
    waiter: Waiter,
    /// The earlier submissions. Each may belong to another attempt of the same call.
    other_waiters: Vec<Waiter>,
    token_hash: TokenHash,
    spec: KeySpec,
    percent_built: u8,
    /// When a signer last showed that its caller waits.
    renewed_at: Duration,
    /// The connections whose latest message showed a waiting caller.
    waiting_connections: BTreeSet<ConnectionId>,
    caller_state: CallerState,
    /// The finished key, unless a caller is waiting. Keys cannot be deleted, so it waits for a caller.
    withheld_key: Option<Arc<GeneratedKey>>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum CallerState {
    Waiting,
    /// No signer has renewed the build for [`RENEWAL_TIMEOUT`], or since another attempt ended.
    Unknown,
    /// Every signer has shown that its caller has left. A retry may follow.
    Disconnected,
}

impl KeyBuilds {
    pub fn contains(&self, operation_id: u128) -> bool {
        self.0.contains_key(&operation_id)
    }

    pub fn list_statuses(&self) -> Vec<KeyBuildStatus> {
        let describe = |build: &KeyBuild| KeyBuildStatus {
            name: build.spec.name.to_string(),
            percent_built: build.percent_built,
        };
        self.0.values().map(describe).collect()
    }

    /// Adds a build, or gives a running one its latest `waiter`.
    pub fn insert(
        &mut self,
        now: Duration,
        waiter: Waiter,
        operation_id: u128,
        token_hash: TokenHash,
        spec: KeySpec,
    ) {
        let new_build = KeyBuild {
            waiter,
            other_waiters: Vec::new(),
            token_hash,
            spec,
            percent_built: 0,
            renewed_at: now,
            waiting_connections: BTreeSet::new(),
            caller_state: CallerState::Waiting,
            withheld_key: None,
        };
        let build = self.0.entry(operation_id).or_insert(new_build);
        build.waiting_connections.insert(waiter.connection);
        build.other_waiters.push(build.waiter);
        build.other_waiters.retain(|other| {
            (other.connection, other.sequence) != (waiter.connection, waiter.sequence)
        });
        (build.waiter, build.renewed_at, build.caller_state) = (waiter, now, CallerState::Waiting);
    }

    /// Applies a heartbeat of `connection`, whose callers wait for `operation_ids`.
    pub fn renew_builds(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        operation_ids: &[u128],
    ) {
        for (operation_id, build) in &mut self.0 {
            if operation_ids.contains(operation_id) {
                build.waiting_connections.insert(connection);
                (build.renewed_at, build.caller_state) = (now, CallerState::Waiting);
            } else if build.waiting_connections.remove(&connection) {
                build.caller_state = match build.waiting_connections.is_empty() {
                    true => CallerState::Disconnected,
                    false => CallerState::Unknown,
                };
            }
        }
    }

    pub fn take_withheld_keys(&mut self) -> Vec<(u128, Arc<GeneratedKey>)> {
        let builds = self.0.iter_mut();
        builds.filter_map(|(id, build)| Some((*id, build.withheld_key.take()?))).collect()
    }

    /// Returns whether a caller may still wait for the build.
    pub fn record_progress(
        &mut self,
        now: Duration,
        operation_id: u128,
        percent_built: u8,
    ) -> bool {
        let Some(build) = self.0.get_mut(&operation_id) else { return false };
        build.percent_built = percent_built;
        if build.caller_state == CallerState::Waiting && now >= build.renewed_at + RENEWAL_TIMEOUT {
            build.caller_state = CallerState::Unknown;
        }
        let timeout = match build.caller_state {
            CallerState::Disconnected => RENEWAL_TIMEOUT,
            CallerState::Waiting | CallerState::Unknown => IDLE_TIMEOUT,
        };
        if now >= build.renewed_at + timeout {
            tracing::info!(key = %build.spec.name, "cancelled a key creation that no caller waits for");
            return false;
        }
        true
    }

    /// Withholds `key` unless a caller is waiting.
    pub fn create_proposal(
        &mut self,
        operation_id: u128,
        key: Arc<GeneratedKey>,
    ) -> Option<KeyCreation> {
        let KeyBuild { token_hash, spec, caller_state, withheld_key, .. } =
            self.0.get_mut(&operation_id)?;
        if *caller_state != CallerState::Waiting {
            *withheld_key = Some(key);
            return None;
        }
        Some(KeyCreation { operation_id, token_hash: *token_hash, spec: spec.clone(), key })
    }

    /// Ends every build, and returns who waits for each.
    pub fn remove_all(&mut self) -> Vec<Waiter> {
        let builds = std::mem::take(&mut self.0).into_values();
        builds.flat_map(|build| build.other_waiters.into_iter().chain([build.waiter])).collect()
    }

    /// Returns the submissions that [`Self::remove`] does not return.
    pub fn list_other_waiters(&self, operation_id: u128) -> &[Waiter] {
        self.0.get(&operation_id).map_or(&[], |build| &build.other_waiters)
    }

    /// Ends a build, and returns its latest submission.
    pub fn remove(&mut self, operation_id: u128) -> Option<(Waiter, Arc<SignerCommand>)> {
        let KeyBuild { waiter, token_hash, spec, .. } = self.0.remove(&operation_id)?;
        let request = AdminRequest::CreateKey(spec);
        Some((waiter, Arc::new(SignerCommand::Admin { operation_id, token_hash, request })))
    }
}

#[cfg(test)]
mod tests {
    use leafsign_lms::{HashFamily, KeyParams};
    use leafsign_protocol::KeyId;

    use super::*;

    fn create_key() -> Arc<GeneratedKey> {
        let [public_key, wrapped_seed, upload] = Default::default();
        Arc::new(GeneratedKey { id: KeyId(1), public_key, wrapped_seed, upload })
    }

    fn submit_request(builds: &mut KeyBuilds, now: Duration, sequence: u64) {
        let waiter = Waiter { connection: ConnectionId::default(), sequence };
        let spec = KeySpec {
            name: "key".into(),
            params: KeyParams::parse("h5w1", HashFamily::Sha256).unwrap(),
            max_rate: None,
            profile: None,
            held_leaves: None,
            recovery_leaves: None,
            prebuilt_leaves: None,
            import: None,
        };
        builds.insert(now, waiter, 7, TokenHash::from_token("token"), spec);
    }

    #[test]
    fn keeps_the_progress_and_answers_the_latest_submission() {
        let mut builds = KeyBuilds::default();
        submit_request(&mut builds, Duration::ZERO, 1);
        builds.record_progress(Duration::ZERO, 7, 40);
        submit_request(&mut builds, Duration::ZERO, 2);
        assert!(matches!(builds.list_statuses()[..], [KeyBuildStatus { percent_built: 40, .. }]));
        assert!(matches!(builds.list_other_waiters(7), [Waiter { sequence: 1, .. }]));
        assert_eq!(builds.remove(7).unwrap().0.sequence, 2);
    }

    #[test]
    fn withholds_a_finished_key_until_a_caller_waits_for_it() {
        let (mut builds, now) = (KeyBuilds::default(), Duration::ZERO);
        let key = create_key();
        submit_request(&mut builds, now, 1);
        builds.renew_builds(now, ConnectionId::default(), &[]);
        assert!(builds.create_proposal(7, key).is_none());
        submit_request(&mut builds, now, 2);
        let (operation_id, key) = builds.take_withheld_keys().remove(0);
        assert!(builds.create_proposal(operation_id, key).is_some());
    }

    #[test]
    fn keeps_the_build_of_a_frozen_signer_for_the_hedged_attempt() {
        let (mut builds, now) = (KeyBuilds::default(), KEY_CREATION_HEDGE_TIME + NODE_TIMEOUT);
        submit_request(&mut builds, Duration::ZERO, 1);
        assert!(builds.record_progress(now, 7, 100));
        assert!(builds.create_proposal(7, create_key()).is_none());
        submit_request(&mut builds, now, 2);
        let (operation_id, key) = builds.take_withheld_keys().remove(0);
        assert!(builds.create_proposal(operation_id, key).is_some());
    }

    #[test]
    fn keeps_the_build_of_a_frozen_signer_after_an_earlier_attempt_has_ended() {
        let (mut builds, now) = (KeyBuilds::default(), KEY_CREATION_HEDGE_TIME);
        let (first_connection, frozen_connection) = (ConnectionId::default(), ConnectionId(1));
        submit_request(&mut builds, Duration::ZERO, 1);
        builds.renew_builds(Duration::ZERO, frozen_connection, &[7]);
        for heartbeat_time in [NODE_TIMEOUT, now] {
            builds.renew_builds(heartbeat_time, first_connection, &[]);
            assert!(builds.record_progress(heartbeat_time, 7, 100));
            assert!(builds.create_proposal(7, create_key()).is_none());
        }
        builds.renew_builds(now, frozen_connection, &[]);
        assert!(!builds.record_progress(now, 7, 100));
    }

    #[test]
    fn continues_only_while_a_signer_renews_the_build() {
        let mut builds = KeyBuilds::default();
        submit_request(&mut builds, Duration::ZERO, 1);
        builds.renew_builds(NODE_TIMEOUT, ConnectionId::default(), &[7]);
        assert!(builds.record_progress(RENEWAL_TIMEOUT, 7, 10));
        assert!(!builds.clone().record_progress(NODE_TIMEOUT + IDLE_TIMEOUT, 7, 20));
        builds.renew_builds(RENEWAL_TIMEOUT, ConnectionId::default(), &[]);
        assert!(!builds.record_progress(2 * RENEWAL_TIMEOUT, 7, 20));
    }
}
