//! The rows of the signers: one for each running process, since several can share a name.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use leafsign_protocol::SessionId;
use leafsign_protocol::operator::{ReplicaStatus, SignerStatus};
use serde::Serialize;

#[derive(Clone, Serialize)]
pub struct SignerRow {
    #[serde(flatten)]
    pub status: SignerStatus,
    /// Of its HTTPS API. `None` if it is not connected, or if release 0.4.0 is involved.
    pub address: Option<SocketAddr>,
    /// Whether the ledger lacks its unauthenticated mark, and therefore refuses it.
    pub has_missing_mark: bool,
    /// `None` from a replica of release 0.4.0.
    #[serde(skip)]
    session_id: Option<SessionId>,
}

impl std::ops::Deref for SignerRow {
    type Target = SignerStatus;

    fn deref(&self) -> &SignerStatus {
        &self.status
    }
}

impl SignerRow {
    pub fn describe_missing_mark(&self) -> Option<String> {
        let address = self.address.map(|address| format!(" at {address}")).unwrap_or_default();
        self.has_missing_mark.then(|| {
            format!(
                "{}{address} is refused, because the ledger lacks its unauthenticated mark. If the \
                 stores were rolled back, leaves may be reused: see \"A signer has a missing mark\" \
                 in docs/operating/recovery.md.",
                self.status.name.escape_debug()
            )
        })
    }
}

/// `statuses` start with the most advanced replica, whose figures count.
pub fn merge_signers(statuses: &[&ReplicaStatus]) -> Vec<SignerRow> {
    let mut views = BTreeMap::<&str, Vec<Vec<SignerRow>>>::new();
    for (replica_index, replica) in statuses.iter().enumerate() {
        for (index, status) in replica.signers.iter().enumerate() {
            let instance = replica.signer_instances.0.get(index);
            let view =
                views.entry(&status.name).or_insert_with(|| vec![Vec::new(); statuses.len()]);
            view[replica_index].push(SignerRow {
                status: status.clone(),
                address: instance.and_then(|it| it.address),
                has_missing_mark: instance.is_some_and(|it| it.has_missing_mark),
                session_id: instance.map(|it| it.session_id),
            });
        }
    }
    views.values().flat_map(|views| merge_instances(views)).collect()
}

/// Merges each replica's rows for one name. The session of a stopped process stays open for a while,
/// and gets a row only if no process with that name runs.
fn merge_instances(views: &[Vec<SignerRow>]) -> Vec<SignerRow> {
    let is_connected = |row: &&SignerRow| row.status.is_connected;
    let count_connected = |view: &&Vec<SignerRow>| view.iter().filter(is_connected).count();
    let fullest = views.iter().filter(|view| !view.is_empty()).rev().max_by_key(count_connected);
    let fullest = fullest.expect("a replica lists the name");
    let mut rows = Vec::from_iter(fullest.iter().filter(is_connected).cloned());
    // Without session IDs, another replica's rows cannot be told from these.
    if let Some(mut ids) = rows.iter().map(|row| row.session_id).collect::<Option<BTreeSet<_>>>() {
        let others = views.iter().flatten().filter(is_connected);
        rows.extend(others.filter(|row| row.session_id.is_some_and(|id| ids.insert(id))).cloned());
    }
    if rows.is_empty() {
        rows.push(fullest[0].clone());
    }
    // A real mark of this history is in the logs of a majority, and one replica may only lag.
    for row in &mut rows {
        let same_rows =
            views.iter().flatten().filter(|it| it.session_id == row.session_id && it.is_connected);
        let flags = Vec::from_iter(same_rows.map(|it| it.has_missing_mark));
        row.has_missing_mark = 2 * flags.len() > views.len() && !flags.contains(&false);
    }
    // The first row also gets the leaves of the sessions without one.
    let count_leased = |rows: &[SignerRow]| rows.iter().map(|row| row.status.leased).sum::<u64>();
    rows[0].status.leased += count_leased(fullest).saturating_sub(count_leased(&rows));
    rows.sort_by_key(|row| row.address);
    rows
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::operator::SignerInstance;

    use super::super::tests::create_row;
    use super::*;

    /// Each view lists the sessions of one name, by their ID and whether they are connected. A session
    /// has leased as many leaves as its ID. Returns each row's `leased` and `is_connected`.
    fn merge_views(views: &[&[(u16, bool)]], has_instances: bool) -> Vec<(u64, bool)> {
        let create_status = |view: &&[(u16, bool)]| {
            let mut status = create_row(0, |_| {}).status.unwrap();
            for &(id, is_connected) in *view {
                status.signers.push(SignerStatus {
                    is_connected,
                    leased: id.into(),
                    ..Default::default()
                });
                status.signer_instances.0.extend(has_instances.then_some(SignerInstance {
                    session_id: SessionId(id.into()),
                    address: Some(([127, 0, 0, 1], id).into()),
                    has_missing_mark: false,
                }));
            }
            status
        };
        let statuses = Vec::from_iter(views.iter().map(create_status));
        let rows = merge_signers(&Vec::from_iter(&statuses));
        rows.iter().map(|row| (row.status.leased, row.status.is_connected)).collect()
    }

    #[test]
    fn lists_each_process_once() {
        for has_instances in [true, false] {
            let rows = merge_views(&[&[(1, true)], &[(1, true), (2, true)]], has_instances);
            assert_eq!(rows, [(1, true), (2, true)]);
        }
    }

    #[test]
    fn lists_processes_that_reach_different_replicas() {
        let rows = merge_views(&[&[(1, true), (2, false)], &[(2, true), (1, false)]], true);
        assert_eq!(rows, [(1, true), (2, true)]);
    }

    #[test]
    fn lists_a_restarted_or_stopped_signer_once() {
        assert_eq!(merge_views(&[&[(1, true), (2, false)]], true), [(3, true)]);
        assert_eq!(merge_views(&[&[], &[(1, false), (2, false)]], true), [(3, false)]);
    }
}
