//! Conditions that need attention, whatever the cluster's state is.

use std::collections::BTreeSet;

use leafsign_protocol::SlotSet;
use leafsign_protocol::operator::{DiskSpace, ReplicaStatus, SignerStatus};
use leafsign_protocol::signer::Readiness;
use leafsign_transport::VERSION_MISMATCH;

use super::ReplicaRow;
use super::advice::{find_serving_generation, is_voting, list_voter_slots};

/// The status warns of a disk that will be full within this time.
const FORECAST_SECONDS: u64 = 12 * 3600;

/// Returns the seconds until the disk is full, if that is soon.
fn forecast_full_disk(space: DiskSpace) -> Option<u64> {
    let seconds =
        space.free_bytes.checked_sub(space.min_free_bytes)?.checked_div(space.growth_rate)?;
    (seconds < FORECAST_SECONDS).then_some(seconds)
}

/// Returns whether the configuration of `status` differs from the stores of the serving ledger. The log on
/// a disk of another generation names that generation's stores, and shows nothing about the configuration.
fn has_other_stores(status: &ReplicaStatus, statuses: &[&ReplicaStatus]) -> bool {
    let find_generation = |status: &ReplicaStatus| Some(status.generation.0?.current);
    let is_current =
        find_generation(status).is_none_or(|own| match find_serving_generation(statuses) {
            Some(serving) => own == serving,
            // Nothing shows which of two generations is the ledger's.
            None => statuses.iter().filter_map(|it| find_generation(it)).all(|other| other == own),
        });
    is_current && status.head.0.as_ref().is_some_and(|head| head.has_other_configuration)
}

pub fn list_warnings(
    replicas: &[ReplicaRow],
    statuses: &[&ReplicaStatus],
    signers: &[SignerStatus],
    suspect_keys: &[String],
) -> Vec<String> {
    let mut warnings = Vec::new();
    if !suspect_keys.is_empty() {
        warnings.push(format!(
            "two histories of the ledger may have used one leaf of these keys, so it froze them: {}. \
             See \"A key is suspect\" in docs/operating/recovery.md.",
            suspect_keys.join(", ")
        ));
    }
    warnings.extend(super::archive::describe_unanchored_archive(statuses));
    warnings.extend(super::archive::describe_missing_filters(statuses));
    warnings.extend(super::sectors::list_warnings(statuses));
    warnings.extend(crate::commands::cluster::lost_records::describe_placeholders(statuses));
    warnings.extend(crate::commands::cluster::key_rotation::list_warnings(statuses));
    for status in statuses {
        let slot = status.id.slot;
        if let Some(offset) = status.damaged_archive_offset {
            warnings.push(format!(
                "the archive of {slot} is damaged at offset {offset}, and no peer has supplied that record yet. \
                 See docs/operating/damaged-archive.md."
            ));
        }
        if let Some(seconds) = status.disk_space.and_then(forecast_full_disk) {
            warnings.push(format!(
                "at the last minute's rate, the disk of {slot} is full in {} minutes; enlarge it.",
                seconds / 60
            ));
        }
        if has_other_stores(status, statuses) {
            warnings.push(format!(
                "the configuration of {slot} names other stores than the ledger uses, which a restore would \
                 rely on. Run `leafsign cluster move-stores`, or copy its whole directory from the latest \
                 `leafsign cluster init`, and restart it."
            ));
        }
        if let Some(fetch) = super::leaf_hashes::describe_fetch(status, statuses) {
            warnings
                .push(format!("{fetch}. Replace no other replica's disk until it has finished."));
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
    let voter_slots = SlotSet::from_iter(list_voter_slots(replicas, statuses));
    let voters = statuses.iter().copied().filter(|status| voter_slots.contains(status.id.slot));
    warnings
        .extend(super::placement::describe_placement(&Vec::from_iter(voters), voter_slots.len()));
    warnings.extend(super::placement::describe_remote_heads(statuses));
    for row in replicas.iter().filter(|row| row.has_version_mismatch()) {
        warnings.push(format!("{VERSION_MISMATCH} between this command and {}.", row.name));
    }
    let releases = statuses.iter().map(|status| &status.version.release);
    let releases: BTreeSet<_> =
        releases.chain(signers.iter().flat_map(|signer| &signer.release)).collect();
    if releases.len() > 1 {
        let advice = describe_blocked_upgrade(statuses, replicas.len());
        let advice = advice.as_deref().unwrap_or("finish the upgrade.");
        warnings.push(format!("release mismatch: the nodes run {releases:?}; {advice}"));
    }
    let list_urls = |status: &&ReplicaStatus| {
        status.stores.iter().map(|store| store.url.clone()).collect::<BTreeSet<_>>()
    };
    // A replica with a history reports its log's stores, and one without reports the configured ones.
    let has_history = statuses.iter().any(|status| status.applied.is_some());
    let comparable = statuses.iter().filter(|status| status.applied.is_some() == has_history);
    if comparable.map(list_urls).collect::<BTreeSet<_>>().len() > 1 {
        warnings.push("the replicas differ in `reservation_stores`.".into());
    }
    warnings
}

/// Returns advice if the replicas' releases differ, and the majority of `replica_count` needs every
/// replica that votes. A restarted one must be promoted or confirmed by a majority of the others.
fn describe_blocked_upgrade(statuses: &[&ReplicaStatus], replica_count: usize) -> Option<String> {
    let has_head_error =
        |status: &ReplicaStatus| status.head.0.as_ref().is_some_and(|head| head.error.is_some());
    let voters =
        statuses.iter().filter(|it| is_voting(statuses, it.id.slot) && !has_head_error(it));
    let releases = BTreeSet::from_iter(statuses.iter().map(|status| &status.version.release));
    let is_sealed = statuses.iter().all(|status| status.readiness != Readiness::Ready)
        && statuses.iter().any(|status| matches!(status.readiness, Readiness::Sealed(_)));
    if releases.len() == 1 || voters.count() > replica_count / 2 + 1 || is_sealed {
        return None;
    }
    let mut advice =
        "restart no replica that votes until another one does, or the ledger can seal.".to_owned();
    let failing = statuses.iter().filter(|status| has_head_error(status));
    let names = Vec::from_iter(failing.map(|status| status.id.slot.to_string()));
    // Release 0.2.0 reports no head, and blocks `move-stores`.
    if !names.is_empty() && statuses.iter().any(|status| status.head.0.is_none()) {
        advice += &format!(
            " If a store cannot be repaired, return {} to release 0.2.0, which votes without a head, and \
             upgrade the other replicas first.",
            names.join(", ")
        );
    }
    Some(advice)
}

/// Both ends of a link report an offset, so only the report of the replica whose clock is nearest to
/// this machine's is used. Most replicas can be wrong together, after a snapshot.
fn list_clock_warnings(statuses: &[&ReplicaStatus]) -> Vec<String> {
    let now_ms = leafsign_process::SystemClock.get_wall_time_ms();
    let reference = statuses.iter().min_by_key(|status| status.wall_time_ms.abs_diff(now_ms));
    let Some(reference) = reference else { return Vec::new() };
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
    use leafsign_protocol::operator::{GenerationStatus, HeadStatus};

    use super::super::ClusterStatus;
    use super::super::tests::create_row;
    use super::*;

    #[test]
    fn advises_no_move_of_the_stores_for_a_disk_of_another_generation() {
        let results =
            [(0, true), (1, true), (0, false), (1, false)].map(|(generation, is_serving)| {
                let rows = [generation, 0, 0].into_iter().zip(0..).map(|(current, slot)| {
                    create_row(slot, |status| {
                        let (origin, highest, lacks_sectors_backup) =
                            (Default::default(), current, false);
                        status.generation.0 = Some(GenerationStatus {
                            origin,
                            current,
                            highest,
                            lacks_sectors_backup,
                        });
                        if slot == 0 || !is_serving {
                            status.readiness = Readiness::NotReady;
                        }
                        if slot == 0 {
                            status.head.0 = Some(HeadStatus {
                                has_other_configuration: true,
                                ..Default::default()
                            });
                        }
                    })
                });
                let warnings = ClusterStatus::combine(rows.collect()).warnings;
                warnings.iter().any(|warning| warning.contains("names other stores"))
            });
        assert_eq!(results, [true, false, true, false]);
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
