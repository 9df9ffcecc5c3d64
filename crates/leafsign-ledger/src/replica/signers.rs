//! What the replica remembers about each signer's connection.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use leafsign_protocol::ConnectionId;
use leafsign_protocol::operator::RevokedCertificates;
use leafsign_protocol::signer::SignerEvidence;

use super::messages::{AnsweredMark, ObservedMarks};
use crate::timing::NODE_TIMEOUT;

#[derive(Clone, Debug, Default)]
pub struct Signers {
    /// With the time of the last heartbeat.
    connections: BTreeMap<ConnectionId, (Duration, Connection)>,
    /// Outlives the connections: stopping a signer must not erase what it has shown.
    observed: ObservedMarks,
}

#[derive(Clone, Debug)]
pub struct Connection {
    pub evidence: SignerEvidence,
    /// How far its clock is ahead of this replica's, if that exceeds the tolerance.
    pub clock_offset_ms: Option<i64>,
    pub tree_job_count: u32,
    /// Whether it runs or accepts tree jobs.
    pub is_tree_builder: bool,
    pub release: CompactString,
    pub has_continuous_uptime: bool,
    pub sent_revocations: Arc<[RevokedCertificates]>,
}

impl Signers {
    pub fn list_connected(&self) -> impl Iterator<Item = &Connection> {
        self.connections.values().map(|(_, connection)| connection)
    }

    pub fn get_observed_marks(&self) -> ObservedMarks {
        self.observed
    }

    /// Returns whether `revocations` were sent on the connection `id`.
    pub fn has_revocations(
        &self,
        id: ConnectionId,
        revocations: &Arc<[RevokedCertificates]>,
    ) -> bool {
        let connection = self.connections.get(&id);
        connection.is_some_and(|(_, it)| Arc::ptr_eq(&it.sent_revocations, revocations))
    }

    pub fn record_heartbeat(&mut self, now: Duration, id: ConnectionId, connection: Connection) {
        self.observed.merge(&connection.get_observed_marks());
        self.connections.insert(id, (now, connection));
    }

    pub fn remove_timed_out(&mut self, now: Duration) {
        self.connections.retain(|_, (heartbeat_time, _)| now < *heartbeat_time + NODE_TIMEOUT);
    }
}

impl Connection {
    pub fn get_observed_marks(&self) -> ObservedMarks {
        let SignerEvidence { mark, last_restore, mark_time_ms, .. } = self.evidence;
        let wall_time_ms = if self.clock_offset_ms.is_none() {
            mark_time_ms.min(self.evidence.wall_time_ms)
        } else {
            0
        };
        ObservedMarks {
            answered: mark.map(|mark| AnsweredMark { mark, wall_time_ms }),
            last_restore,
            activity_time_ms: wall_time_ms,
            highest_epoch: mark.map(|mark| mark.epoch()).unwrap_or_default(),
        }
    }
}
