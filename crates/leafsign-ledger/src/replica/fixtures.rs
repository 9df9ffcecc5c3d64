//! Logs, reports and peers for the unit tests of the replica's components. The cluster has three replicas.

use std::time::Duration;

use leafsign_protocol::operator::{NodeVersion, Role};
use leafsign_protocol::{
    Appended, Ballot, Epoch, LogPosition, Mark, ReplicaId, Slot, SlotSet, Term,
};

use super::io::Now;
use super::messages::{
    DiskReport, Echo, HeadAccess, HeadReport, IncarnationReport, ObservedMarks, PeerStatus,
    StatusReport,
};
use super::peers::Peers;
use super::recovery::NodeReport;
use crate::consensus::{Entry, Log, Members, Raft};
use crate::reservations::{Head, StoredHead};
use crate::state::{CLUSTER_VERSION, Header};
use crate::{KeyEncryptionKey, ReplicaConfig, Timing};

/// The epoch of the bootstrap.
pub const ORIGIN: Epoch = create_epoch(1);

pub const fn create_epoch(number: u64) -> Epoch {
    Epoch { number, nonce: 0 }
}

pub fn create_id(slot: u8) -> ReplicaId {
    ReplicaId { slot: Slot(slot), nonce: 0 }
}

pub fn create_members() -> Members {
    Members::new((0..3).map(create_id).collect())
}

/// Returns a ballot of slot 0.
pub fn create_ballot(epoch: Epoch, number: u64) -> Ballot {
    Ballot { term: Term { epoch, number }, leader: create_id(0) }
}

/// Returns the settings of slot 0. Each slot has its own store.
pub fn create_config() -> ReplicaConfig {
    let mut config = ReplicaConfig::new(Slot(0), 3, KeyEncryptionKey::new(&[0; 32]));
    config.reservation_stores = (0..3).map(|index| format!("store-{index}")).collect();
    config
}

pub fn create_header() -> Header {
    let (cluster_version, origin) = (CLUSTER_VERSION, Some(ORIGIN));
    Header { cluster_version, origin, epoch: ORIGIN, ..Header::default() }
}

/// Returns a log of `entry_count` entries in term 1 of [`ORIGIN`]. It shows no commit.
pub fn create_log(entry_count: u64) -> Log {
    let mut log = Log::new(None, create_members());
    for _ in 0..entry_count {
        log.append(Entry::new(log.get_last(), create_ballot(ORIGIN, 1), 0, None, &[]));
    }
    log
}

/// Returns the mark of entry `index` of [`create_log`].
pub fn create_logged_mark(index: u64) -> Mark {
    create_log(index + 1).get_last().unwrap()
}

/// Returns a mark that no log of [`create_log`] contains.
pub fn create_foreign_mark(Ballot { term, leader }: Ballot, index: u64) -> Mark {
    Mark { position: LogPosition { term, leader, index }, hash: [0xee; 16] }
}

/// Returns the follower of slot 0, without a head.
pub fn create_raft(log: Log) -> Raft {
    Raft::new(create_config().get_consensus_config(), create_id(0), log, Duration::ZERO)
}

/// Returns a head in the store whose ID is `slot`, with the vote of [`create_log`].
pub fn create_head(slot: u8, mark: Option<Mark>) -> Head {
    let (id, store_id, vote) = (create_id(slot), slot.into(), create_ballot(ORIGIN, 1));
    Head { origin: ORIGIN, id, store_id, vote, mark, ..Head::default() }
}

/// Returns a process that has just adopted `head`, so that its incarnation is unconfirmed.
pub fn create_restarted_raft(log: Log, head: Head) -> Raft {
    let mut raft = create_raft(log);
    raft.adopt_head(Duration::ZERO, StoredHead::assume_stored(head), 0);
    raft
}

pub fn create_disk_report(slot: u8) -> DiskReport {
    DiskReport {
        id: create_id(slot),
        origin: None,
        last: None,
        kept: None,
        is_provisional: false,
        is_quorum_eligible: true,
        is_quarantined: false,
        has_continuous_uptime: false,
        seal: None,
        observed: ObservedMarks::default(),
    }
}

pub fn create_node_report(wall_time_ms: u64) -> NodeReport {
    NodeReport {
        slots: SlotSet::from_count(3),
        timing: Timing::default(),
        slot: Slot(0),
        wall_time_ms,
        participants: (0..3).map(create_disk_report).collect(),
        higher_replica: None,
        forked_replicas: Vec::new(),
        observed: ObservedMarks::default(),
        has_continuous_uptime: false,
        loss: None,
        commit_count: 0,
        highest_commit: None,
        highest_mark_epoch: None,
        voters: None,
        lost_marks: Vec::new(),
        common_version: CLUSTER_VERSION,
    }
}

pub fn create_status(disk: &DiskReport, access: HeadAccess) -> PeerStatus {
    let head = HeadReport {
        access,
        store_id: 0,
        set_number: 0,
        vote_floor: None,
        can_write_records: true,
        is_electable: false,
        is_confirmed: false,
    };
    PeerStatus {
        version: NodeVersion { release: "1".into(), max_cluster_version: CLUSTER_VERSION },
        role: Role::Follower,
        vote: Ballot::default(),
        members: Default::default(),
        is_committing: false,
        is_ready: false,
        is_lagging: false,
        is_disk_full: false,
        applied: None,
        entry_time_ms: 0,
        last_refused_index: None,
        refusal_hash: 0,
        digest: None,
        heard_count: 0,
        round_trip_sum_us: 0,
        seal_cause: None,
        disk: disk.clone(),
        head: Appended(Some(head)),
    }
}

/// Returns the status of a replica that owns `head`, and whose log ends at that head's mark.
pub fn create_voter_status(head: Head) -> PeerStatus {
    let last = head.mark.map(|mark| mark.position);
    let disk = DiskReport { origin: Some(ORIGIN), last, ..create_disk_report(head.id.slot.0) };
    let (vote, members) = (head.vote, create_members().into());
    PeerStatus { vote, members, ..create_status(&disk, HeadAccess::Owned(head)) }
}

/// Returns a report that echoes the first report of slot 0. Its sender has just adopted its head.
pub fn create_report(status: &PeerStatus) -> StatusReport {
    let mut sender = Peers::new(Now::default(), 0);
    let receivers = [(Slot(0), 0)].into_iter();
    let (_, mut report) = sender.create_reports(Duration::ZERO, receivers, status).remove(0);
    report.echo = Some(Echo { id: create_id(0), counter: 1, delayed_sent_us: 0 });
    report.incarnation.0 = status.find_head().map(|head| IncarnationReport {
        incarnation: create_restarted_raft(create_log(0), head).get_incarnation(),
        has_version_4: true,
        min_entry_index: None,
        confirmed_receiver: None,
    });
    report
}

/// Returns the peers of slot 0, which has sent one report and received `reports` at time zero.
pub fn create_peers(reports: impl IntoIterator<Item = StatusReport>) -> Peers {
    let mut peers = Peers::new(Now::default(), Timing::default().max_clock_error_ms);
    let own_status = create_voter_status(create_head(0, None));
    peers.create_reports(Duration::ZERO, std::iter::empty(), &own_status);
    for report in reports {
        peers.record_report(Duration::ZERO, create_id(0), report, None);
    }
    peers
}
