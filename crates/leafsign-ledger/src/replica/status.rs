//! What a replica reports about itself: to signers, peers, operators and metrics.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use leafsign_protocol::admin::KeyStatus;
use leafsign_protocol::operator::{ReplicaStatus, Role, SignerStatus};
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{ReplicaId, SessionId, Slot, is_mutant};

use super::Node;
use super::messages::PeerStatus;
use crate::disk::Damage;
use crate::recovery::{DiskReport, Evidence, Survey, describe_seal, is_majority};

/// A replica whose last entry is this much older than the leader's is not ready.
const MAX_READY_LAG_MS: u64 = 1000;

/// A replica's figures for monitoring.
#[derive(Clone, Debug)]
pub struct ReplicaMetrics {
    pub status: ReplicaStatus,
    /// Empty unless the replica is ready: it reports no figure that it cannot confirm (I6).
    pub keys: Vec<KeyStatus>,
}

impl Node {
    /// Returns whether a majority has committed an entry, and this replica applied it, recently.
    pub(super) fn is_committing(&self) -> bool {
        let now = self.host.get_monotonic_time();
        self.applied
            .lock()
            .applied_at
            .is_some_and(|at| now.saturating_sub(at) < self.config.timing.get_commit_timeout())
    }

    pub(super) fn is_applied_voter(&self, id: ReplicaId) -> bool {
        self.applied.lock().members.as_ref().is_some_and(|(_, members)| {
            members.voter_sets.iter().all(|voters| voters.contains(&id))
        })
    }

    /// A draining replica still accepts what its signers sent before they heard of it.
    pub(super) fn accepts_submissions(&self, id: ReplicaId) -> bool {
        self.is_committing() && self.is_applied_voter(id)
    }

    pub(super) fn get_readiness(&self, id: ReplicaId) -> Readiness {
        let (missing_mark, entry_time_ms) = {
            let applied = self.applied.lock();
            (applied.missing_mark, applied.entry_time_ms)
        };
        let leader_time_ms = self
            .peers
            .lock()
            .find_leader(self.host.get_monotonic_time())
            .map(|leader| leader.entry_time_ms);
        let is_serving = self.accepts_submissions(id) && missing_mark.is_none();
        let sealed_description = self.seal.lock().description.clone().filter(|_| !is_serving);
        // With another leader committing, this replica's own seal belongs to a replaced history.
        let own_seal =
            missing_mark.filter(|_| leader_time_ms.is_none() || self.is_applied_voter(id));
        if let Some(description) =
            sealed_description.or_else(|| own_seal.map(|mark| describe_seal(&mark)))
        {
            return Readiness::Sealed(description);
        }
        let is_ready = is_serving
            && self.disk.get_metadata().is_counted
            && !self.is_draining.load(Ordering::Relaxed)
            && leader_time_ms
                .is_none_or(|leader_time_ms| entry_time_ms + MAX_READY_LAG_MS >= leader_time_ms);
        if is_ready { Readiness::Ready } else { Readiness::NotReady }
    }

    /// Returns whether a majority of slots answer, yet no group among them can serve again.
    ///
    /// A partition alone never causes this: every ID that answers is then still a voter.
    pub(super) fn is_group_lost(&self) -> bool {
        if self.is_committing() {
            return false;
        }
        let mut statuses = self.list_peer_statuses();
        statuses.push(self.get_peer_status());
        let is_answering = |id: ReplicaId| statuses.iter().any(|status| status.id == id);
        let can_elect = |status: &PeerStatus| {
            status.disk.missing_mark.is_none()
                && status.members.is_voter(status.id)
                && status.members.has_quorum(is_answering)
        };
        is_majority(statuses.len(), self.config.replica_count)
            && !statuses.iter().any(|status| status.is_committing || can_elect(status))
    }

    /// Returns whether voters whose heartbeats may only be delayed would complete a quorum.
    ///
    /// A slot that does not answer counts as delayed until it has been silent for `max_pause_ms`,
    /// the longest freeze that a Raft ID survives, unless its clock is proven to be skewed. A slot
    /// that was never heard has been silent for `uptime`.
    pub(super) fn may_quorum_be_delayed(&self, uptime: Duration) -> bool {
        let now = self.host.get_monotonic_time();
        let max_pause = Duration::from_millis(self.config.timing.max_pause_ms);
        let own_status = self.get_peer_status();
        // A member reports no membership while Raft is stopped for a catch-up.
        let applied_members = self.applied.lock().members.clone().map(|(_, members)| members);
        let peers = self.peers.lock();
        let is_delayed = |slot: &Slot| match peers
            .list_known()
            .find(|peer| peer.heartbeat.status.id.slot == *slot)
        {
            Some(peer) if peer.is_heard(now) => peer.is_delayed,
            Some(peer) => peer.get_silence(now) < max_pause,
            None => uptime < max_pause,
        };
        let delayed_slots: Vec<_> = self.config.list_peer_slots().filter(is_delayed).collect();
        let may_vote = |id: ReplicaId| {
            id == own_status.id
                || delayed_slots.contains(&id.slot)
                || peers.list_answering(now).any(|peer| peer.heartbeat.status.id == id)
        };
        let statuses = peers.list_known().map(|peer| &peer.heartbeat.status).chain([&own_status]);
        let mut memberships = statuses.map(|status| &status.members).chain(&applied_members);
        !delayed_slots.is_empty()
            && own_status.disk.missing_mark.is_none()
            && memberships.any(|members| members.has_quorum(may_vote))
    }

    pub(super) fn get_disk_report(&self) -> DiskReport {
        let metadata = self.disk.get_metadata();
        let last_log = self.disk.log.lock().get_last();
        let mut evidence = self.signers.lock().evidence;
        let applied = self.applied.lock();
        evidence.merge(&Evidence {
            mark: None,
            last_restore: applied.last_restore.max(metadata.last_restore),
            activity_time_ms: applied.entry_time_ms,
            highest_epoch: metadata
                .vote
                .map(|vote| vote.term.epoch)
                .unwrap_or_default()
                .max(applied.epoch),
        });
        DiskReport {
            slot: self.config.slot,
            // Raft can apply a committed entry before it is in the local log's files.
            last_log: last_log.max(applied.mark.map(|mark| mark.position)),
            applied: applied.mark,
            is_counted: metadata.is_counted || is_mutant!(CountsEmptiedDisk),
            is_quarantined: metadata.damage != Damage::None,
            missing_mark: applied.missing_mark,
            evidence,
        }
    }

    pub(super) fn get_peer_status(&self) -> PeerStatus {
        let (id, _) = self.check_clocks();
        let view = self.get_group().filter(|group| group.id == id).map(|group| group.get_view());
        let now = self.host.get_monotonic_time();
        let round_trips: Vec<_> = self
            .peers
            .lock()
            .list_answering(now)
            .filter_map(|peer| peer.get_round_trip_us())
            .collect();
        let (origin, entry_time_ms) = {
            let applied = self.applied.lock();
            (applied.origin, applied.entry_time_ms)
        };
        let seal_cause = {
            let seal = self.seal.lock();
            seal.description.clone().filter(|_| seal.is_founder)
        };
        PeerStatus {
            id,
            role: view.as_ref().map_or(Role::Detached, |view| view.role),
            term: view.as_ref().map(|view| view.vote.term).unwrap_or_default(),
            misses_leader: view.as_ref().is_some_and(|view| self.misses_leader(view)),
            members: view.map(|view| view.members).unwrap_or_default(),
            is_committing: self.is_committing(),
            is_ready: self.get_readiness(id) == Readiness::Ready,
            is_lagging: self.is_lagging(),
            origin,
            entry_time_ms,
            disk: self.get_disk_report(),
            heard_count: round_trips.len() as u8,
            round_trip_sum_us: round_trips.iter().sum(),
            seal_cause,
        }
    }

    /// Returns what this replica, the first participant, knows of all nodes.
    pub(super) fn take_survey(&self) -> Survey {
        let now = self.host.get_monotonic_time();
        let participants = vec![self.get_disk_report()];
        let signers = self
            .signers
            .lock()
            .list_connected(now)
            .map(|(_, connection)| connection.signer.clone())
            .collect();
        let (id, wall_time_ms) = self.check_clocks();
        let mut survey = Survey {
            replica_count: self.config.replica_count,
            timing: self.config.timing,
            wall_time_ms,
            participants,
            non_participants: Vec::new(),
            answering_replicas: vec![self.config.slot],
            skewed_replicas: Vec::new(),
            delayed_replicas: Vec::new(),
            signers,
            report_times: BTreeMap::from([(self.config.slot, now)]),
            conflict_time: None,
        };
        for peer in self.peers.lock().list_known() {
            let report = peer.heartbeat.status.disk.clone();
            // The echo excludes the time in transit, unlike the heartbeat's arrival.
            if let Some(echo) = peer.heartbeat.echo.filter(|echo| echo.id == id) {
                survey
                    .report_times
                    .insert(report.slot, Duration::from_micros(echo.delayed_sent_us));
            }
            if peer.is_answering(now) {
                survey.answering_replicas.push(report.slot);
                survey.participants.push(report);
            } else {
                let ignored_replicas = match peer.is_delayed {
                    true => &mut survey.delayed_replicas,
                    false => &mut survey.skewed_replicas,
                };
                ignored_replicas.extend(peer.is_heard(now).then_some(report.slot));
                survey.non_participants.push(report);
            }
        }
        survey
    }

    pub(super) fn get_status(&self) -> ReplicaStatus {
        let own = self.get_peer_status();
        let survey = self.take_survey();
        let statuses = [self.list_peer_statuses(), vec![own.clone()]].concat();
        let mut voting_replicas: Vec<_> =
            statuses.iter().filter(|status| status.is_ready).map(|status| status.id.slot).collect();
        voting_replicas.sort_unstable();
        let readiness = self.get_readiness(own.id);
        let leader = self
            .get_group()
            .and_then(|group| group.get_view().leader)
            .filter(|_| own.is_committing);
        let signers = self.list_signer_statuses(own.is_ready);
        let machine = self.disk.machine.lock();
        ReplicaStatus {
            id: own.id,
            role: own.role,
            readiness,
            wall_time_ms: survey.wall_time_ms,
            leader: leader.map(|leader| leader.id.slot),
            last_log: own.disk.last_log,
            applied: own.disk.applied,
            missing_replicas: survey.list_missing_replicas(),
            voting_replicas,
            signers,
            last_restore: survey.merge_evidence().last_restore,
            last_backup_time_ms: machine.state.last_backup.map(|(_, wall_time_ms)| wall_time_ms),
            audit_head: own.is_ready.then_some(machine.state.audit_head),
            archive_len: machine.archive.len(),
        }
    }

    pub(super) fn get_metrics(&self) -> ReplicaMetrics {
        let status = self.get_status();
        let state = &self.disk.machine.lock().state;
        let keys = state.keys.values().filter(|_| status.readiness == Readiness::Ready);
        let max_clock_error_ms = self.config.timing.max_clock_error_ms;
        let keys = keys.map(|key| state.get_key_status(key, max_clock_error_ms)).collect();
        ReplicaMetrics { status, keys }
    }

    fn list_signer_statuses(&self, is_ready: bool) -> Vec<SignerStatus> {
        let create_status = |name: &str| SignerStatus {
            name: name.into(),
            is_connected: false,
            has_session: false,
            leased: 0,
            tree_job_count: 0,
        };
        let mut statuses = BTreeMap::<SessionId, SignerStatus>::new();
        for (_, connection) in self.signers.lock().list_connected(self.host.get_monotonic_time()) {
            let evidence = &connection.signer.evidence;
            let status = SignerStatus {
                is_connected: true,
                tree_job_count: connection.tree_job_count,
                ..create_status(&evidence.name)
            };
            statuses.insert(evidence.session_id, status);
        }
        let state = &self.disk.machine.lock().state;
        for (session_id, session) in state.sessions.iter() {
            statuses
                .entry(session_id)
                .or_insert_with(|| create_status(&session.name))
                .has_session = true;
        }
        for (session_id, leaf_count) in
            state.keys.values().filter(|_| is_ready).flat_map(|key| key.leaves.list_lease_lens())
        {
            statuses.get_mut(&session_id).expect("a lease belongs to an open session").leased +=
                leaf_count;
        }
        let mut statuses: Vec<_> = statuses.into_values().collect();
        statuses.sort_by(|first, second| first.name.cmp(&second.name));
        statuses
    }
}
