//! `leafsign cluster status`.

mod advice;
mod archive;
mod expiry;
pub(super) mod leaf_hashes;
mod placement;
mod sectors;
mod signers;
mod text;
mod tolerance;
mod waiting;
mod warnings;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::bail;
use leafsign_ledger::replica::UNREAD_STORE_ERROR;
use leafsign_protocol::Slot;
use leafsign_protocol::operator::{
    ReplicaStatus, SignerStatus, StoreState, StoreStatus, UnretiredStore,
};
use leafsign_transport::VERSION_MISMATCH;
use serde::Serialize;

use self::advice::{assess_cluster, list_voter_slots};
use self::signers::{SignerRow, merge_signers};
use self::tolerance::{FaultTolerance, assess_tolerance};
use self::waiting::{ProgressMonitor, describe_pending_work};
use self::warnings::list_warnings;
use crate::GlobalOptions;
use crate::operator::{Operator, OperatorOptions};
use crate::output::print_outcome;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// `--wait` says what it waits for after this time.
const NOTICE_DELAY: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// Wait until every replica is ready, votes and has its request filters and leaf hashes, every store is current, and a signer has a session. Without --timeout, wait for as long as the filters or the hashes advance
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
    /// One for each process.
    pub signers: Vec<SignerRow>,
    /// The reservation stores, each as the replica with the worst view of it reports it.
    pub stores: Vec<StoreStatus>,
    /// As the most advanced replica reports them.
    pub unretired_stores: Vec<UnretiredStore>,
    /// Keys of which two histories may have used a leaf.
    pub suspect_keys: Vec<String>,
    /// Findings that need attention, whatever the state is.
    pub warnings: Vec<String>,
    /// The replicas that answer, and that have every record which any of them has.
    pub full_copy_count: Option<usize>,
    /// The further faults that need no operator. `None` unless the ledger serves, and while its stores change.
    pub fault_tolerance: Option<FaultTolerance>,
    /// `None` until a replica holds a history.
    pub cluster_version: Option<u32>,
    /// That of the replicas' latest data.
    pub generation: Option<u8>,
    /// The highest that any node or store shows. `recover --stores-lost` needs a higher one.
    pub highest_generation: Option<u8>,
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
    /// This command refuses the replicas' expired certificates, while their established links may still work.
    Unknown,
}

#[derive(Serialize)]
pub struct ReplicaRow {
    pub slot: Slot,
    pub name: String,
    pub address: String,
    pub status: Option<ReplicaStatus>,
    pub error: Option<String>,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let operator = args.operator.connect().await?;
    let start_time = Instant::now();
    let mut status = match args.wait {
        true => wait_for_readiness(&operator, args.operator.timeout.is_none()).await,
        false => ClusterStatus::collect(&operator).await,
    };
    let elapsed = Duration::from_secs(start_time.elapsed().as_secs());
    let slots = status.replicas.iter().filter_map(|row| Some(row.status.as_ref()?.id.slot));
    status.warnings.extend(super::links::list_link_warnings(&operator, slots).await);
    if args.wait && status.state != State::Ready {
        bail!("the cluster is not ready after {elapsed:?}\n{status}");
    }
    if args.wait
        && let Some(cause) = describe_pending_work(&status.list_statuses())
    {
        bail!(
            "the cluster signs, but after {elapsed:?} it cannot carry a high load yet: {cause}\n{status}"
        );
    }
    let error =
        status.replicas.iter().all(|row| row.status.is_none()).then_some("no replica answers");
    print_outcome(options, &status, error, ClusterStatus::to_string)
}

/// Returns the first status that is ready and has no pending work, or the last one after the timeout.
/// With `awaits_progress`, the timeout starts again whenever that work advances in a ready cluster.
async fn wait_for_readiness(operator: &Operator, awaits_progress: bool) -> ClusterStatus {
    let (start_time, mut monitor) = (Instant::now(), ProgressMonitor::default());
    let (mut advanced_at, mut is_reported) = (start_time, false);
    loop {
        let status = ClusterStatus::collect(operator).await;
        if status.state == State::Ready {
            let statuses = status.list_statuses();
            let Some(cause) = describe_pending_work(&statuses) else { return status };
            if awaits_progress && monitor.record_statuses(&statuses) {
                advanced_at = Instant::now();
                if start_time.elapsed() >= NOTICE_DELAY
                    && !std::mem::replace(&mut is_reported, true)
                {
                    eprintln!("waiting: {cause}");
                }
            }
        }
        if advanced_at.elapsed() >= operator.timeout {
            return status;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl ReplicaRow {
    fn has_version_mismatch(&self) -> bool {
        self.error.as_ref().is_some_and(|error| error.contains(VERSION_MISMATCH))
    }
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
        let results = operator.get_slot_statuses().await.into_iter();
        let replicas: Vec<_> = results
            .map(|(slot, result)| ReplicaRow {
                slot,
                name: slot.to_string(),
                address: operator.find_address(slot).unwrap_or_default(),
                error: result.as_ref().err().map(ToString::to_string),
                status: result.ok(),
            })
            .collect();
        let mut status = Self::combine(replicas);
        status.advice = status.advice.map(|advice| operator.insert_config_path(&advice));
        status
    }

    /// Returns advice if a restore by `coordinator`, or else by any possible one, would destroy the
    /// highest log that answers.
    pub fn describe_isolated_log(&self, coordinator: Option<Slot>) -> Option<String> {
        let statuses = Vec::from_iter(self.replicas.iter().filter_map(|row| row.status.as_ref()));
        let Some(slot) = coordinator else {
            return advice::describe_isolated_log(&statuses, self.replicas.len());
        };
        let own = statuses.iter().find(|status| status.id.slot == slot);
        advice::describe_higher_log(&statuses, slot, own.and_then(|status| status.last_log))
    }

    fn list_statuses(&self) -> Vec<&ReplicaStatus> {
        self.replicas.iter().filter_map(|row| row.status.as_ref()).collect()
    }

    fn combine(replicas: Vec<ReplicaRow>) -> Self {
        let mut statuses: Vec<_> = replicas.iter().filter_map(|row| row.status.as_ref()).collect();
        // The most advanced replica comes first.
        statuses
            .sort_by_key(|status| Reverse((status.leader == Some(status.id.slot), status.applied)));
        let (signer_rows, stores) = (merge_signers(&statuses), merge_stores(&statuses));
        let signers: Vec<SignerStatus> = signer_rows.iter().map(|row| row.status.clone()).collect();
        let silent_replicas = replicas.iter().filter(|row| row.status.is_none());
        let absent_signers = signers.iter().filter(|signer| !signer.is_connected);
        let missing_nodes = silent_replicas
            .map(|row| row.name.clone())
            .chain(absent_signers.map(|signer| signer.name.clone()))
            .collect();
        let (state, advice) = match assess_cluster(&replicas, &statuses, &signers, &stores) {
            // The mark may be the only sign that the other signers reuse leaves.
            (State::Ready, _)
                if let Some(row) = signer_rows.iter().find(|it| it.has_missing_mark) =>
            {
                (State::Degraded, row.describe_missing_mark())
            }
            assessment => assessment,
        };
        let suspect_keys: BTreeSet<_> =
            statuses.iter().flat_map(|status| &status.suspect_keys).collect();
        let suspect_keys: Vec<_> = suspect_keys.into_iter().cloned().collect();
        let mut warnings =
            Vec::from_iter(signer_rows.iter().filter_map(SignerRow::describe_missing_mark));
        warnings.extend(list_warnings(&replicas, &statuses, &signers, &suspect_keys));
        let is_moving = statuses.first().is_some_and(|it| {
            it.head.0.as_ref().is_some_and(|head| head.destination_urls.is_some())
        });
        Self {
            state,
            advice,
            missing_nodes,
            warnings,
            full_copy_count: archive::list_full_copies(&statuses).map(|slots| slots.len()),
            fault_tolerance: (matches!(state, State::Ready | State::Degraded) && !is_moving).then(
                || assess_tolerance(list_voter_slots(&replicas, &statuses), &statuses, &stores),
            ),
            cluster_version: statuses
                .iter()
                .map(|status| status.cluster_version)
                .max()
                .filter(|version| *version > 0),
            generation: advice::find_serving_generation(&statuses)
                .or(statuses.iter().filter_map(|it| Some(it.generation.0?.current)).max()),
            highest_generation: statuses
                .iter()
                .filter_map(|it| Some(it.generation.0?.highest))
                .max(),
            last_backup_time_ms: statuses
                .iter()
                .filter_map(|status| status.last_backup_time_ms)
                .max(),
            unretired_stores: statuses
                .first()
                .map(|it| it.unretired_stores.0.clone())
                .unwrap_or_default(),
            suspect_keys,
            stores,
            signers: signer_rows,
            replicas,
        }
    }
}

/// Takes each store's state from the first replica, since one that lags misjudges the record. A
/// replica that cannot use the store overrides that. A store that is empty only for some gets an error.
fn merge_stores(statuses: &[&ReplicaStatus]) -> Vec<StoreStatus> {
    let merge_store = |store: &StoreStatus| {
        let failures = statuses.iter().filter_map(|status| {
            let view = status.stores.iter().find(|view| view.url == store.url)?;
            Some((status.id.slot.to_string(), view.error.as_ref()?))
        });
        // A real error tells more than a read that has not ended.
        let has_failed = failures.clone().any(|(_, error)| error != UNREAD_STORE_ERROR);
        let failures = failures.filter(|(_, error)| !has_failed || *error != UNREAD_STORE_ERROR);
        let (mut names, errors): (Vec<_>, Vec<_>) = failures.unzip();
        names.sort_unstable();
        match errors.first() {
            Some(error) => StoreStatus {
                state: StoreState::Unavailable,
                error: Some(format!("from {}: {error}", names.join(", "))),
                ..store.clone()
            },
            None if store.state == StoreState::Empty => {
                let has_record =
                    |view: &StoreStatus| view.url == store.url && view.state != store.state;
                let finder = statuses.iter().find(|status| status.stores.iter().any(has_record));
                let error = finder
                    .map(|status| format!("for some replicas, but not for {}", status.id.slot));
                StoreStatus { error, ..store.clone() }
            }
            None => store.clone(),
        }
    };
    statuses.iter().take(1).flat_map(|status| &status.stores).map(merge_store).collect()
}

#[cfg(test)]
pub(super) mod tests {
    use leafsign_protocol::ReplicaId;
    use leafsign_protocol::operator::{NodeVersion, Role, StalledStage};
    use leafsign_protocol::signer::Readiness;

    use super::*;

    pub fn create_row(slot: u8, edit: impl FnOnce(&mut ReplicaStatus)) -> ReplicaRow {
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
            signer_instances: Default::default(),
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
            stall: Default::default(),
            acknowledged: Default::default(),
            ledger_time_ms: Default::default(),
            unindexed_archive_offset: Default::default(),
            archive_verification: Default::default(),
            lost_ranges: Default::default(),
            catch_up: Default::default(),
            full_copies: Default::default(),
            placeholder_ranges: Default::default(),
            accepted_loss_len: Default::default(),
            unretired_stores: Default::default(),
            generation: Default::default(),
            membership: Default::default(),
            key_encryption: Default::default(),
            pending_move: Default::default(),
            expired_signers: Default::default(),
            unfiltered_key_count: Default::default(),
            filter_read_count: Default::default(),
            leaf_hashes: Default::default(),
            regions: Default::default(),
            store_min_latencies_us: Default::default(),
        };
        edit(&mut status);
        ReplicaRow {
            slot: Slot(slot),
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
    fn names_the_remedy_for_a_record_that_is_lost_with_its_index() {
        let sealed = Readiness::Sealed("the ledger was rolled back".into());
        for (damaged_count, readiness, expected) in [
            (1, Readiness::Ready, "degraded"),
            (3, Readiness::Ready, "unavailable"),
            (1, Readiness::NotReady, "unavailable"),
            (1, sealed, "sealed"),
        ] {
            let rows = (0..3).map(|slot| {
                create_row(slot, |status| {
                    status.readiness = readiness.clone();
                    status.unindexed_archive_offset.0 = (slot < damaged_count).then_some(64);
                })
            });
            let text = ClusterStatus::combine(rows.collect()).to_string();
            let text = Vec::from_iter(text.split_whitespace()).join(" ");
            assert!(text.starts_with(&format!("{expected}: a record and its index")), "{text}");
            assert!(text.contains("ledger-0 (offset 64)"), "{text}");
            assert!(text.contains("`leafsign cluster restore`"), "{text}");
        }
    }

    #[test]
    fn counts_no_replica_without_a_vote_toward_the_survived_faults() {
        for (voter_count, expected) in [(3, false), (4, true)] {
            let rows = (0..4).map(|slot| {
                create_row(slot, |status| {
                    let voter_slots = leafsign_protocol::SlotSet::from_count(voter_count);
                    status.membership.0.get_or_insert_default().voter_slots = voter_slots;
                    status.head.0.get_or_insert_default().url = format!("s3://store-{slot}");
                })
            });
            let tolerance = ClusterStatus::combine(rows.collect()).fault_tolerance;
            let survived = serde_json::json!(tolerance)["survived"].to_string();
            assert_eq!(survived.contains("memory_revert"), expected, "{survived}");
        }
    }

    #[test]
    fn warns_of_a_retired_key_only_if_a_replica_has_a_history() {
        for last_log in [None, Some(Default::default())] {
            let row = create_row(0, |status| {
                status.last_log = last_log;
                status.key_encryption.0 = Some(leafsign_protocol::operator::KeyEncryptionStatus {
                    key_count: 2,
                    fingerprint: Default::default(),
                    wrapping_key_number: Some(1),
                    is_disk_erased: true,
                    has_quarantined_files: false,
                });
            });
            let warnings = ClusterStatus::combine(vec![row]).warnings.join("\n");
            assert_eq!(warnings.contains("retired key-encryption key"), last_log.is_some());
        }
    }

    #[test]
    fn names_a_stalled_replica() {
        for (ready_count, expected) in [(2, "degraded"), (0, "unavailable")] {
            let rows = (0..3).map(|slot| {
                create_row(slot, |status| {
                    status.stall.0 = (slot == 2).then_some(StalledStage::Log);
                    if slot >= ready_count {
                        status.readiness = Readiness::NotReady;
                    }
                })
            });
            let text = ClusterStatus::combine(rows.collect()).to_string();
            let expected = format!("{expected}: the writes to the log of ledger-2 do not finish");
            assert!(text.starts_with(&expected), "{text}");
        }
    }

    #[test]
    fn is_ready_only_if_a_signer_reaches_the_leader() {
        for (is_connected, expected) in [(true, "ready"), (false, "degraded: no signer reaches")] {
            let rows = (0..3).map(|slot| {
                let is_connected = is_connected || slot > 0;
                let signer = SignerStatus { is_connected, has_session: true, ..Default::default() };
                create_row(slot, |status| status.signers.push(signer))
            });
            let text = ClusterStatus::combine(rows.collect()).to_string();
            assert!(text.starts_with(expected), "{text}");
        }
    }

    #[test]
    fn finds_a_higher_log_only_on_an_isolated_replica() {
        let describe_logs = |missing_slots: &[u8], indexes: [u64; 3]| {
            let rows = (0..).zip(indexes).map(|(slot, index)| {
                create_row(slot, |status| {
                    status.last_log.get_or_insert_default().index = index;
                    let missing_slots = if slot == 0 { missing_slots } else { &[0] };
                    status.missing_replicas = missing_slots.iter().copied().map(Slot).collect();
                })
            });
            ClusterStatus::combine(rows.collect()).describe_isolated_log(None)
        };
        assert!(describe_logs(&[1, 2], [9, 5, 6]).unwrap().starts_with("ledger-0 answers"));
        assert_eq!(describe_logs(&[1, 2], [6, 5, 6]), None);
        // The others do not hear it, so one of them can take itself for the coordinator.
        assert!(describe_logs(&[], [9, 5, 6]).unwrap().starts_with("ledger-0 answers"));
    }

    #[test]
    fn finds_a_higher_log_behind_one_broken_link() {
        let create_status = |missing_slots: [&[u8]; 3]| {
            let rows = (0..).zip([5, 5, 9]).zip(missing_slots).map(|((slot, index), missing)| {
                create_row(slot, |status| {
                    status.last_log.get_or_insert_default().index = index;
                    status.missing_replicas = missing.iter().copied().map(Slot).collect();
                })
            });
            ClusterStatus::combine(rows.collect())
        };
        let advice = create_status([&[2], &[], &[0]]).describe_isolated_log(None);
        assert!(advice.unwrap().starts_with("ledger-2 answers"));
        // The link can be down only while the restore is prepared.
        let connected = create_status([&[]; 3]);
        let is_refused = |slot: Option<Slot>| connected.describe_isolated_log(slot).is_some();
        assert_eq!([None, Some(Slot(0)), Some(Slot(2))].map(is_refused), [false, true, false]);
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
    fn calls_no_store_in_use_old() {
        use leafsign_protocol::operator::{StoreState, StoreStatus};

        let row = create_row(0, |status| {
            status.stores = vec![StoreStatus {
                url: "s3://used".into(),
                state: StoreState::Unavailable,
                error: None,
                written_at_ms: None,
                latency_us: None,
            }];
            let create_store = |url: &str| UnretiredStore {
                url: url.into(),
                error: None,
                is_denied: true,
                is_empty: false,
            };
            status.unretired_stores.0 = ["s3://used", "s3://left"].map(create_store).into();
        });
        let warnings = list_warnings(&[], &[row.status.as_ref().unwrap()], &[], &[]).join("\n");
        assert!(warnings.contains("former store s3://left"), "{warnings}");
        assert!(!warnings.contains("former store s3://used"), "{warnings}");
    }
}
