//! `leafsign cluster status`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::bail;
use leafsign_protocol::Slot;
use leafsign_protocol::operator::{
    DiskSpace, ReplicaStatus, SignerStatus, StoreState, StoreStatus,
};
use leafsign_protocol::signer::Readiness;
use leafsign_transport::VERSION_MISMATCH;
use serde::Serialize;

use crate::GlobalOptions;
use crate::operator::{Operator, OperatorOptions};
use crate::output::print_result;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The status warns of a disk that will be full within this time.
const FORECAST_SECONDS: u64 = 12 * 3600;

#[derive(clap::Args)]
pub struct Args {
    /// Wait until every replica is ready and votes, every store is current, and a signer has a session
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    operator: OperatorOptions,
}

/// All replicas' views, combined.
#[derive(Serialize)]
pub struct ClusterStatus {
    pub state: State,
    /// Why the state is not `ready`, and what to do.
    pub advice: Option<String>,
    /// Replicas that do not answer, and signers that have a session but no connection.
    pub missing_nodes: Vec<String>,
    pub replicas: Vec<ReplicaRow>,
    pub signers: Vec<SignerStatus>,
    /// The reservation stores, each as the replica with the worst view of it reports it.
    pub stores: Vec<StoreStatus>,
    /// Keys of which two histories may have used a leaf.
    pub suspect_keys: Vec<String>,
    /// Findings that need attention, whatever the state is.
    pub warnings: Vec<String>,
    /// `None` until a replica holds a history.
    pub cluster_version: Option<u32>,
    pub last_backup_time_ms: Option<u64>,
}

#[derive(Clone, Copy, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Ready,
    /// The ledger serves, but a replica or a store is missing, a disk is full, or no signer has a session.
    Degraded,
    Sealed,
    Unavailable,
}

#[derive(Serialize)]
pub struct ReplicaRow {
    pub name: String,
    pub address: String,
    pub status: Option<ReplicaStatus>,
    pub error: Option<String>,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let operator = args.operator.connect().await?;
    let is_expected = |status: &ClusterStatus| !args.wait || status.state == State::Ready;
    let mut status = ClusterStatus::wait_until(&operator, operator.timeout, is_expected).await;
    let slots = status.replicas.iter().filter_map(|row| Some(row.status.as_ref()?.id.slot));
    status.warnings.extend(super::links::list_link_warnings(&operator, slots).await);
    if !is_expected(&status) {
        bail!("the cluster is not ready after {:?}\n{status}", operator.timeout);
    }
    print_result(options, &status, |_| status.to_string())?;
    if status.replicas.iter().all(|row| row.status.is_none()) {
        eprintln!("error: no replica answers");
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}

impl ClusterStatus {
    /// Returns the first status that `is_expected`, or the last one after `timeout`.
    pub async fn wait_until(
        operator: &Operator,
        timeout: Duration,
        is_expected: impl Fn(&Self) -> bool,
    ) -> Self {
        let start_time = Instant::now();
        loop {
            let status = Self::collect(operator).await;
            if is_expected(&status) || start_time.elapsed() >= timeout {
                return status;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn collect(operator: &Operator) -> Self {
        let results = (0..).map(Slot).zip(&operator.addresses).zip(operator.get_statuses().await);
        let replicas: Vec<_> = results
            .map(|((slot, address), result)| ReplicaRow {
                name: slot.to_string(),
                address: address.clone(),
                error: result.as_ref().err().map(ToString::to_string),
                status: result.ok(),
            })
            .collect();
        let mut status = Self::combine(replicas);
        status.advice = status.advice.map(|advice| operator.insert_config_path(&advice));
        status
    }

    fn combine(replicas: Vec<ReplicaRow>) -> Self {
        let mut statuses: Vec<_> = replicas.iter().filter_map(|row| row.status.as_ref()).collect();
        // The most advanced replica comes first.
        statuses
            .sort_by_key(|status| Reverse((status.leader == Some(status.id.slot), status.applied)));
        let (signers, stores) = (merge_signers(&statuses), merge_stores(&statuses));
        let silent_replicas = replicas.iter().filter(|row| row.status.is_none());
        let absent_signers = signers.iter().filter(|signer| !signer.is_connected);
        let missing_nodes = silent_replicas
            .map(|row| row.name.clone())
            .chain(absent_signers.map(|signer| signer.name.clone()))
            .collect();
        let (state, advice) = assess_cluster(&replicas, &statuses, &signers, &stores);
        let suspect_keys: BTreeSet<_> =
            statuses.iter().flat_map(|status| &status.suspect_keys).collect();
        let suspect_keys: Vec<_> = suspect_keys.into_iter().cloned().collect();
        Self {
            state,
            advice,
            missing_nodes,
            warnings: list_warnings(&replicas, &statuses, &signers, &suspect_keys),
            cluster_version: statuses
                .iter()
                .map(|status| status.cluster_version)
                .max()
                .filter(|version| *version > 0),
            last_backup_time_ms: statuses
                .iter()
                .filter_map(|status| status.last_backup_time_ms)
                .max(),
            suspect_keys,
            stores,
            signers,
            replicas,
        }
    }
}

/// Takes each store's state from the first replica, since one that lags misjudges the record. A
/// replica that cannot use the store overrides that.
fn merge_stores(statuses: &[&ReplicaStatus]) -> Vec<StoreStatus> {
    let merge_store = |store: &StoreStatus| {
        let failures = statuses.iter().filter_map(|status| {
            let view = status.stores.iter().find(|view| view.url == store.url)?;
            Some((status.id.slot.to_string(), view.error.as_ref()?))
        });
        let (mut names, errors): (Vec<_>, Vec<_>) = failures.unzip();
        names.sort_unstable();
        match errors.first() {
            Some(error) => StoreStatus {
                state: StoreState::Unavailable,
                error: Some(format!("from {}: {error}", names.join(", "))),
                ..store.clone()
            },
            None => store.clone(),
        }
    };
    statuses.iter().take(1).flat_map(|status| &status.stores).map(merge_store).collect()
}

/// Takes each signer's figures from the most advanced replica that hears it, or else that lists it.
fn merge_signers(statuses: &[&ReplicaStatus]) -> Vec<SignerStatus> {
    let mut signers = BTreeMap::<&str, SignerStatus>::new();
    // A restarted signer is listed twice until its old session expires; the running process counts.
    let mut entries: Vec<_> = statuses.iter().flat_map(|status| &status.signers).collect();
    entries.sort_by_key(|signer| !signer.is_connected);
    for signer in entries {
        signers.entry(&signer.name).or_insert_with(|| signer.clone());
    }
    signers.into_values().collect()
}

fn assess_cluster(
    replicas: &[ReplicaRow],
    statuses: &[&ReplicaStatus],
    signers: &[SignerStatus],
    stores: &[StoreStatus],
) -> (State, Option<String>) {
    let is_voting = |slot: &Slot| {
        let mut ready = statuses.iter().filter(|status| status.readiness == Readiness::Ready);
        ready.clone().any(|status| status.id.slot == *slot)
            && ready.all(|status| status.voting_replicas.contains(slot))
    };
    let slots = (0..replicas.len() as u8).map(Slot);
    let idle: Vec<_> = slots.filter(|slot| !is_voting(slot)).map(|slot| slot.to_string()).collect();
    if statuses.iter().any(|status| status.readiness == Readiness::Ready) {
        if let Some(advice) = describe_store_fault(stores).or(describe_head_fault(statuses)) {
            return (State::Degraded, Some(advice));
        }
        if !idle.is_empty() {
            let advice = format!(
                "not voting: {}. A replica that is started rejoins by itself; for a lost machine, \
                 run `leafsign cluster replace`.",
                idle.join(", ")
            );
            return (State::Degraded, Some(advice));
        }
        if let Some(advice) = describe_full_disks(statuses).or(describe_move(statuses)) {
            return (State::Degraded, Some(advice));
        }
        if !signers.iter().any(|signer| signer.is_connected && signer.has_session) {
            return (State::Degraded, Some("no signer has a session; start a signer.".into()));
        }
        return (State::Ready, None);
    }
    // The replica with the highest log would found the next epoch, so it knows the most.
    let seals = statuses.iter().filter_map(|status| match &status.readiness {
        Readiness::Sealed(cause) => Some((status.last_log, Reverse(status.id), cause)),
        _ => None,
    });
    if let Some((_, _, cause)) = seals.max() {
        return (State::Sealed, Some(cause.clone()));
    }
    let fault = describe_store_fault(stores).or(describe_head_fault(statuses));
    let has_history = statuses.iter().any(|status| status.last_log.is_some());
    let advice = match fault.filter(|_| has_history && 2 * statuses.len() > replicas.len()) {
        Some(advice) => format!("signing needs a majority of the reservation stores; {advice}"),
        None if 2 * statuses.len() > replicas.len() => {
            "the replicas are starting, electing a leader, or cannot reach each other; check again.".into()
        }
        None if replicas.iter().any(has_version_mismatch) => {
            "replicas have another wire version than this command; use the `leafsign` of their release.".into()
        }
        None => "no majority of the replicas answers; start the missing ones, or repair the network.".into(),
    };
    (State::Unavailable, Some(advice))
}

fn describe_head_fault(statuses: &[&ReplicaStatus]) -> Option<String> {
    statuses.iter().find_map(|status| {
        let head = status.head.0.as_ref()?;
        // The error can quote the store's response.
        let error = head.error.as_ref()?.replace(char::is_control, " ");
        Some(format!("{} cannot vote with its head in {}: {error}.", status.id.slot, head.url))
    })
}

fn describe_move(statuses: &[&ReplicaStatus]) -> Option<String> {
    let urls = statuses.first()?.head.0.as_ref()?.destination_urls.as_ref()?;
    Some(format!("the ledger is moving to the stores {}; it needs every replica.", urls.join(", ")))
}

/// Returns what to do about the store with the gravest fault.
fn describe_store_fault(stores: &[StoreStatus]) -> Option<String> {
    let empty_count = stores.iter().filter(|store| store.state == StoreState::Empty).count();
    if 2 * empty_count > stores.len() {
        let empty = stores.iter().filter(|store| store.state == StoreState::Empty);
        return Some(format!(
            "these stores have no record: {}. Do not restart any node. If they were emptied, and no \
             other copy of this ledger has run since, run `leafsign cluster refill-stores \
             --operator-config operator.toml --stores-lost`, which skips no leaf.",
            Vec::from_iter(empty.map(|store| store.url.as_str())).join(", ")
        ));
    }
    // A record gets old when the others fail, so it is named last.
    let (stale, others): (Vec<_>, Vec<_>) =
        stores.iter().partition(|store| store.state == StoreState::Stale);
    others.into_iter().chain(stale).find_map(|store| {
        let fault = match store.state {
            StoreState::Current => return None,
            StoreState::Stale => "holds an old record; check that it accepts writes",
            StoreState::Ahead => "shows a history that this ledger lacks, so the ledger will seal itself",
            StoreState::Empty => "has no record; run `leafsign cluster refill-stores --operator-config operator.toml`",
            StoreState::Moved => "is retired by a move; unless that is in progress, correct `reservation_stores`",
            StoreState::Unavailable => "is unavailable; repair it",
        };
        Some(format!("store {} {fault}.", store.url))
    })
}

fn describe_full_disks(statuses: &[&ReplicaStatus]) -> Option<String> {
    let describe_disk = |status: &&ReplicaStatus| {
        let space = status.disk_space.filter(|space| space.free_bytes < space.min_free_bytes)?;
        Some(format!("{} ({} MiB free)", status.id.slot, space.free_bytes >> 20))
    };
    let mut disks: Vec<_> = statuses.iter().filter_map(describe_disk).collect();
    disks.sort_unstable();
    (!disks.is_empty()).then(|| {
        format!(
            "below `min_free_bytes`: {}. Enlarge these disks; new requests are refused unless a \
             majority of the replicas has room.",
            disks.join(", ")
        )
    })
}

/// Returns the seconds until the disk is full, if that is soon.
fn forecast_full_disk(space: DiskSpace) -> Option<u64> {
    let seconds =
        space.free_bytes.checked_sub(space.min_free_bytes)?.checked_div(space.growth_rate)?;
    (seconds < FORECAST_SECONDS).then_some(seconds)
}

fn has_version_mismatch(row: &ReplicaRow) -> bool {
    row.error.as_ref().is_some_and(|error| error.contains(VERSION_MISMATCH))
}

fn list_warnings(
    replicas: &[ReplicaRow],
    statuses: &[&ReplicaStatus],
    signers: &[SignerStatus],
    suspect_keys: &[String],
) -> Vec<String> {
    let mut warnings = Vec::new();
    if !suspect_keys.is_empty() {
        warnings.push(format!(
            "two histories of the ledger may have used one leaf of these keys, so it froze them: {}. \
             See \"A key is suspect\" in docs/recovery.md.",
            suspect_keys.join(", ")
        ));
    }
    for status in statuses {
        let slot = status.id.slot;
        if let Some(offset) = status.damaged_archive_offset {
            warnings.push(format!(
                "the archive of {slot} is damaged at offset {offset}, and no peer has supplied that record yet."
            ));
        }
        if let Some(seconds) = status.disk_space.and_then(forecast_full_disk) {
            warnings.push(format!(
                "at the last minute's rate, the disk of {slot} is full in {} minutes; enlarge it.",
                seconds / 60
            ));
        }
        if status.head.0.as_ref().is_some_and(|head| head.has_other_configuration) {
            warnings.push(format!(
                "the configuration of {slot} names other stores than the ledger uses, which a restore would \
                 rely on. Run `leafsign cluster move-stores`, or restart it with the current config.toml."
            ));
        }
        if status.is_diverged {
            warnings.push(format!(
                "the state of {slot} differs from another replica's, so it does not answer."
            ));
        }
    }
    if let Some(index) = statuses.iter().filter_map(|status| status.last_refused_index).max() {
        warnings.push(format!("a decision in log entry {index} failed its checks and was refused; see the replicas' logs."));
    }
    warnings.extend(list_clock_warnings(statuses));
    for row in replicas.iter().filter(|row| has_version_mismatch(row)) {
        warnings.push(format!("{VERSION_MISMATCH} between this command and {}.", row.name));
    }
    let releases = statuses.iter().map(|status| &status.version.release);
    let releases: BTreeSet<_> =
        releases.chain(signers.iter().flat_map(|signer| &signer.release)).collect();
    if releases.len() > 1 {
        warnings.push(format!("release mismatch: the nodes run {releases:?}; finish the upgrade."));
    }
    let list_urls = |status: &&ReplicaStatus| {
        status.stores.iter().map(|store| store.url.clone()).collect::<BTreeSet<_>>()
    };
    if statuses.iter().map(list_urls).collect::<BTreeSet<_>>().len() > 1 {
        warnings.push("the replicas differ in `reservation_stores`.".into());
    }
    warnings
}

/// Both ends of a link report an offset, so only the replica with the median clock is believed.
fn list_clock_warnings(statuses: &[&ReplicaStatus]) -> Vec<String> {
    let mut statuses = statuses.to_vec();
    statuses.sort_by_key(|status| status.wall_time_ms);
    let Some(reference) = statuses.get(statuses.len() / 2) else { return Vec::new() };
    let replicas =
        reference.clock_offsets_ms.iter().map(|(slot, offset_ms)| (slot.to_string(), *offset_ms));
    let signers = reference.signers.iter().filter_map(|signer| {
        Some((signer.name.escape_debug().to_string(), signer.clock_offset_ms?))
    });
    let describe_offset = |(name, offset_ms): (String, i64)| {
        let (seconds, direction) = (
            offset_ms.unsigned_abs() as f64 / 1000.0,
            if offset_ms > 0 { "ahead of" } else { "behind" },
        );
        format!(
            "the clock of {name} is {seconds:.1} s {direction} that of {}; correct it.",
            reference.id.slot
        )
    };
    replicas.chain(signers).map(describe_offset).collect()
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::ReplicaId;
    use leafsign_protocol::operator::{NodeVersion, Role};

    use super::*;

    fn create_row(slot: u8, edit: impl FnOnce(&mut ReplicaStatus)) -> ReplicaRow {
        let mut status = ReplicaStatus {
            id: ReplicaId { slot: Slot(slot), nonce: 0 },
            role: Role::Follower,
            readiness: Readiness::Ready,
            is_voter: true,
            wall_time_ms: 0,
            leader: Some(Slot(0)),
            last_log: None,
            applied: None,
            accepted: Default::default(),
            missing_replicas: Vec::new(),
            voting_replicas: vec![Slot(0), Slot(1), Slot(2)],
            signers: Vec::new(),
            last_restore: None,
            last_backup_time_ms: None,
            audit_head: None,
            archive_len: 0,
            damaged_archive_offset: None,
            disk_space: None,
            key_builds: Vec::new(),
            version: NodeVersion { release: "1".into(), max_cluster_version: 2 },
            cluster_version: 2,
            clock_offsets_ms: Vec::new(),
            stores: Vec::new(),
            is_diverged: false,
            last_refused_index: None,
            suspect_keys: Vec::new(),
            head: Default::default(),
        };
        edit(&mut status);
        ReplicaRow {
            name: Slot(slot).to_string(),
            address: String::new(),
            status: Some(status),
            error: None,
        }
    }

    #[test]
    fn warns_of_each_finding_of_one_replica() {
        type Edit = fn(&mut ReplicaStatus);
        let cases: [(Edit, &str); 4] = [
            (|status| status.is_diverged = true, "the state of ledger-2 differs"),
            (|status| status.last_refused_index = Some(7), "log entry 7"),
            (|status| status.version.release = "2".into(), "release mismatch"),
            (
                |status| {
                    status
                        .signers
                        .push(SignerStatus { release: Some("2".into()), ..SignerStatus::default() })
                },
                "release mismatch",
            ),
        ];
        for (edit, expected) in cases {
            let rows = vec![create_row(0, |_| {}), create_row(1, |_| {}), create_row(2, edit)];
            let warnings = ClusterStatus::combine(rows).warnings;
            assert!(warnings.len() == 1 && warnings[0].contains(expected), "{warnings:?}");
        }
    }

    #[test]
    fn names_a_wire_version_mismatch_from_link_errors() {
        let error = Some(format!("{VERSION_MISMATCH}: this process supports [3] and the peer [2]"));
        let rows = (0..3).map(|slot| ReplicaRow {
            status: None,
            error: error.clone(),
            ..create_row(slot, |_| {})
        });
        let text = ClusterStatus::combine(rows.collect()).to_string();
        assert!(text.starts_with("unavailable: replicas have another wire version"), "{text}");
    }

    #[test]
    fn forecasts_only_a_disk_that_fills_soon() {
        let forecast = |free_bytes, growth_rate| {
            forecast_full_disk(DiskSpace { free_bytes, min_free_bytes: 1000, growth_rate })
        };
        assert_eq!(forecast(7000, 100), Some(60));
        assert_eq!([forecast(7000, 0), forecast(1 << 40, 100), forecast(999, 100)], [None; 3]);
    }
}
