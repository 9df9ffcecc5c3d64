//! What the replica remembers about each signer's connection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use leafsign_protocol::ConnectionId;
use leafsign_protocol::operator::{
    OperatorError, RevokedCertificates, SignerInstance, SignerStatus,
};

use super::messages::ObservedMarks;
use super::signer_evidence::CheckedEvidence;
use super::witnesses::{WitnessChallenge, WitnessResponse};
use crate::state::{Header, Sessions};
use crate::timing::NODE_TIMEOUT;

#[derive(Clone, Debug, Default)]
pub struct Signers {
    /// With the time of the last heartbeat.
    connections: BTreeMap<ConnectionId, (Duration, Connection)>,
    /// Outlives the connections: stopping a signer must not erase what it has shown.
    authentic: ObservedMarks,
    /// Like `authentic`, with the unauthenticated marks; see [`CheckedEvidence::reported`].
    reported: ObservedMarks,
}

#[derive(Clone, Debug)]
pub struct Connection {
    pub name: CompactString,
    pub instance: SignerInstance,
    /// The part of its evidence that counts on this replica.
    pub observed: ObservedMarks,
    /// Whether it speaks wire version 6 or later.
    pub has_details: bool,
    pub is_certificate_expired: bool,
    /// How far its clock is ahead of this replica's, if that exceeds the tolerance.
    pub clock_offset_ms: Option<i64>,
    pub tree_job_count: u32,
    /// Whether it runs or accepts tree jobs.
    pub is_tree_builder: bool,
    pub release: CompactString,
    /// False while its mark might hide a rollback, since it is then no witness (S7).
    pub has_continuous_uptime: bool,
    pub witness_response: WitnessResponse,
    pub sent_revocations: Arc<[RevokedCertificates]>,
}

impl Signers {
    pub fn list_connected(&self) -> impl Iterator<Item = &Connection> {
        self.connections.values().map(|(_, connection)| connection)
    }

    pub fn list_expired_names(&self) -> BTreeSet<String> {
        let expired = self.list_connected().filter(|connection| connection.is_certificate_expired);
        expired.map(|connection| connection.name.to_string()).collect()
    }

    pub fn get_authentic_marks(&self) -> ObservedMarks {
        self.authentic
    }

    pub fn get_reported_marks(&self) -> ObservedMarks {
        self.reported
    }

    /// Returns whether the signer on connection `id` is known to speak only wire version 5.
    pub fn has_wire_version_5(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|(_, connection)| !connection.has_details)
    }

    /// Returns whether the signer on connection `id` runs this release, and so decodes each of its replies.
    pub fn has_own_release(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|(_, it)| it.release == leafsign_protocol::RELEASE)
    }

    /// Lists each connected process, and each of `sessions` that has none, by name.
    pub fn list_statuses(&self, sessions: &Sessions) -> (Vec<SignerStatus>, Vec<SignerInstance>) {
        let create_status = |name: &str, session_id| SignerStatus {
            name: name.into(),
            has_session: sessions.find(session_id).is_some(),
            ..SignerStatus::default()
        };
        // A process that has reconnected has two connections, and clones of a machine share a session.
        let mut rows = BTreeMap::new();
        for connection in self.list_connected() {
            let SignerInstance { session_id, address, .. } = connection.instance;
            let status = SignerStatus {
                is_connected: true,
                tree_job_count: connection.tree_job_count,
                release: Some(connection.release.to_string()),
                clock_offset_ms: connection.clock_offset_ms,
                ..create_status(&connection.name, session_id)
            };
            rows.insert((session_id, address), (status, connection.instance));
        }
        let connected_ids = BTreeSet::from_iter(rows.keys().map(|(session_id, _)| *session_id));
        for session in sessions.open.values().filter(|it| !connected_ids.contains(&it.id)) {
            let instance =
                SignerInstance { session_id: session.id, address: None, has_missing_mark: false };
            rows.insert((session.id, None), (create_status(&session.name, session.id), instance));
        }
        let mut rows = Vec::from_iter(rows.into_values());
        rows.sort_by_cached_key(|(status, _)| (status.name.clone(), !status.is_connected));
        rows.into_iter().unzip()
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

    pub fn record_heartbeat(
        &mut self,
        now: Duration,
        id: ConnectionId,
        connection: Connection,
        evidence: &CheckedEvidence,
    ) {
        self.authentic.merge(&evidence.authentic);
        self.reported.merge(&evidence.reported);
        self.connections.insert(id, (now, connection));
    }

    /// Returns whether a signer has run without a clock gap, also after `challenge` was chosen (S7).
    pub fn has_witness(&self, challenge: WitnessChallenge) -> bool {
        self.list_connected().any(|signer| {
            signer.has_continuous_uptime
                && signer.clock_offset_ms.is_none()
                && challenge.accepts_response(signer.witness_response)
        })
    }

    /// A missing unauthenticated mark seals nothing, since it may be invented. It may also be the only
    /// evidence of a rollback, so the operator must stop its signer before asserting the opposite.
    pub fn check_no_missing_mark(&self) -> Result<(), OperatorError> {
        let mut signers = self.list_connected();
        let Some(signer) = signers.find(|signer| signer.instance.has_missing_mark) else {
            return Ok(());
        };
        Err(OperatorError::Refused(format!(
            "the ledger lacks the unauthenticated mark of {}, so it may have been rolled back: see \
             \"A signer has a missing mark\" in docs/operating/recovery.md",
            signer.name.escape_debug()
        )))
    }

    /// See [`ObservedMarks::remove_abandoned`].
    pub fn remove_abandoned_marks(&mut self, header: &Header) {
        let connected =
            self.connections.values_mut().map(|(_, connection)| &mut connection.observed);
        let marks = connected.chain([&mut self.authentic, &mut self.reported]);
        marks.for_each(|observed| observed.remove_abandoned(header));
    }

    pub fn remove_timed_out(&mut self, now: Duration) {
        self.connections.retain(|_, (heartbeat_time, _)| now < *heartbeat_time + NODE_TIMEOUT);
    }
}
