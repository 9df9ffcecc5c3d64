//! The responses that a store retransmits to a replica which resumes from a memory snapshot.

use std::collections::BTreeMap;

use leafsign_ledger::reservations::{ObjectName, StoreOperation, StoreResult};
use leafsign_protocol::is_mutant;
use leafsign_store::compute_content_etag;

use super::network::NodeId;

type Response = Result<StoreResult, String>;

/// A replica has one connection for each object.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub struct StoreConnection {
    pub caller: NodeId,
    pub name: ObjectName,
}

#[derive(Clone, Default)]
pub struct ResponseLog {
    /// Each connection's first response after each snapshot.
    first_responses: BTreeMap<StoreConnection, Vec<Response>>,
    retransmissions: BTreeMap<StoreConnection, Response>,
}

impl ResponseLog {
    pub fn record_response(
        &mut self,
        connection: StoreConnection,
        snapshot_count: usize,
        response: &Response,
    ) {
        let responses = self.first_responses.entry(connection).or_default();
        responses.resize_with(snapshot_count, || response.clone());
    }

    pub fn start_replay(&mut self, caller: NodeId, snapshot_index: usize) {
        for (connection, responses) in &self.first_responses {
            if connection.caller == caller
                && let Some(response) = responses.get(snapshot_index)
            {
                self.retransmissions.insert(*connection, response.clone());
            }
        }
    }

    /// Returns what a bucket's client makes of the retransmitted response, if there is one.
    /// `operation` then never reaches the store.
    pub fn replay_response(
        &mut self,
        connection: StoreConnection,
        operation: &StoreOperation,
    ) -> Option<Response> {
        let result = self.retransmissions.remove(&connection)?.ok()?;
        let is_accepted = match (operation, &result) {
            (StoreOperation::Write { object, .. }, StoreResult::Written { version }) => {
                *version == compute_content_etag(object.get_bytes())
                    || is_mutant!(AcceptsAnyWriteResponse)
            }
            (StoreOperation::Write { .. }, StoreResult::Conflict)
            | (StoreOperation::Read, StoreResult::Read(_)) => true,
            _ => false,
        };
        Some(if is_accepted {
            Ok(result)
        } else {
            Err("the response belongs to another request".into())
        })
    }
}
