//! What a replica reports to operators and in its metrics.

use leafsign_protocol::operator::{
    GenerationStatus, OperatorReply, ReplicaStatus, Role, StalledStage, StoreState, StoreStatus,
};
use leafsign_protocol::{Appended, Slot};

use super::evidence::find_later_owner;
use super::{Action, Replica};
use crate::work::{Metrics, Read, StatusRecipient};

/// Bounds a status, and the entry that accepts those ranges.
pub const MAX_LOST_RANGE_COUNT: usize = 4096;

impl Replica {
    pub fn list_step_durations(&self) -> Vec<leafsign_flow::StepDurations> {
        let mut steps = Vec::from_iter(self.entry_times.list_durations());
        steps.push(("head_write", self.stores.get_head_write_durations()));
        if let super::Phase::Leading(leader) = &self.phase {
            steps.push(("proposal_wait", self.proposal_queue.wait_durations.clone()));
            steps.push(("lookup", leader.get_lookup_durations()));
        }
        steps
    }

    pub(super) fn record_entry_times(&mut self) {
        let (raft, refusal_hash) = (&self.raft, self.summary.header.refusal_hash);
        let checked_index = self.replies.find_checked_index(raft.get_log(), refusal_hash);
        let step_counts = [
            raft.get_durable_count(),
            raft.get_markable_count().min(raft.get_durable_count()),
            raft.get_marked_count(),
            raft.get_commit_count(),
            self.summary.get_applied_count(),
            checked_index.map_or(0, |index| index + 1),
        ];
        let log_count = raft.get_log().get_next_index();
        self.entry_times.record_counts(self.now.monotonic, log_count, step_counts);
    }

    /// Returns the status without the figures that need the whole applied state.
    pub fn get_status(&self) -> ReplicaStatus {
        let (now, header, own) = (self.now.monotonic, &self.summary.header, self.get_peer_status());
        let voting_peers = self.peers.list_answering(now).filter(|peer| peer.is_voting());
        let mut voting_replicas = Vec::from_iter(voting_peers.map(|peer| peer.get_slot()));
        voting_replicas.extend((own.is_ready || self.is_standby()).then_some(self.config.slot));
        voting_replicas.sort_unstable();
        let heard =
            self.peers.list_known().filter(|peer| peer.has_recent_contact(now) && !peer.is_delayed);
        let acknowledged =
            own.find_owned_head().and_then(|head| head.mark).filter(|_| self.raft.is_confirmed());
        let mut head = self.stores.get_head_status();
        head.has_other_configuration &= !self.has_outdated_placement();
        let unretired_stores = self.stores.describe_unretired_stores(
            &self.summary.store_commands.unretired_urls,
            own.role == Role::Leader,
        );
        let (signers, signer_instances) = self.signers.list_statuses(&self.summary.sessions);
        ReplicaStatus {
            id: own.disk.id,
            role: own.role,
            readiness: self.get_readiness(),
            is_voter: self.is_voter(),
            wall_time_ms: self.now.wall_time_ms,
            leader: own.is_committing.then_some(own.vote.leader.slot),
            last_log: own.disk.last,
            applied: self.summary.mark,
            accepted: self.get_confirmed_mark().map_or(header.accepted.position, |it| it.position),
            missing_replicas: self.list_missing_replicas(),
            voting_replicas,
            signers,
            signer_instances: Appended(signer_instances),
            last_restore: self.merge_observed_marks().last_restore,
            last_backup_time_ms: header.last_backup.map(|(_, wall_time_ms)| wall_time_ms),
            audit_head: None,
            archive_len: self.summary.archive_len,
            damaged_archive_offset: self.scrub.get_damaged_offset(&self.summary.accepted_losses),
            disk_space: self.disk_monitor.get_disk_space(),
            key_builds: self.key_builds.list_statuses(),
            cluster_version: header.cluster_version,
            clock_offsets_ms: heard
                .filter_map(|peer| Some((peer.get_slot(), peer.clock_offset_ms?)))
                .collect(),
            stores: self.list_store_statuses(),
            is_diverged: self.checkpoints.is_diverged(),
            last_refused_index: header.last_refused_index,
            suspect_keys: Vec::new(),
            version: own.version,
            head: Appended(Some(head)),
            stall: Appended(self.stalls.find_stalled_stage()),
            acknowledged: Appended(Some(
                acknowledged.map(|mark| mark.position).unwrap_or_default(),
            )),
            ledger_time_ms: Appended(Some(self.summary.call_time_ms)),
            unindexed_archive_offset: Appended(
                self.scrub.get_unindexed_offset().filter(|_| !self.allows_unknown_placeholders()),
            ),
            lost_ranges: Appended(
                self.summary.unknown_ranges.iter().take(MAX_LOST_RANGE_COUNT).cloned().collect(),
            ),
            placeholder_ranges: Appended(self.list_unavailable_ranges(MAX_LOST_RANGE_COUNT)),
            accepted_loss_len: Appended(self.summary.accepted_losses.count_bytes()),
            catch_up: Appended(self.describe_catch_up()),
            full_copies: Appended(Some(self.list_full_copies())),
            unretired_stores: Appended(unretired_stores),
            generation: Appended(self.describe_generation()),
            regions: Appended(self.raft.get_regions().list_names()),
            store_min_latencies_us: Appended(self.stores.list_min_latencies_us()),
            key_encryption: Appended(Some(self.describe_key_encryption())),
            membership: Appended(Some(self.describe_membership())),
            expired_signers: Appended(self.signers.list_expired_names()),
            unfiltered_key_count: Appended(0),
            filter_read_count: Appended(0),
            leaf_hashes: Appended(self.describe_leaf_hashes()),
            pending_move: Appended(self.describe_pending_move()),
            archive_verification: Appended(self.describe_prefix_verification()),
        }
    }

    /// The applier adds `lacks_sectors_backup`, which needs the keys.
    fn describe_generation(&self) -> Option<GenerationStatus> {
        let header = &self.summary.header;
        let records = self.stores.list_valid_records().map(|(_, record)| record);
        let owners = records.chain(self.stores.list_superseded_records()).map(|it| it.owner);
        let owners = owners.chain(self.get_seal().map(|seal| seal.get_epoch()));
        let highest = owners.fold(self.merge_observed_marks().highest_epoch, Ord::max);
        Some(GenerationStatus {
            origin: header.origin?,
            current: header.epoch.get_generation(),
            highest: highest.max(header.epoch).get_generation(),
            lacks_sectors_backup: false,
        })
    }

    pub(super) fn describe_status(
        &mut self,
        recipient: StatusRecipient,
        actions: &mut Vec<Action>,
    ) {
        let status = Box::new(self.get_status());
        // The other figures would wait for the disk or the applier.
        let is_stalled = matches!(status.stall.0, Some(StalledStage::Log | StalledStage::Applier));
        match recipient {
            _ if !is_stalled => _ = self.start_read(Read::Status { recipient, status }, actions),
            StatusRecipient::Operator(caller) => {
                self.answer_caller(caller, Ok(OperatorReply::Status(status)), actions)
            }
            StatusRecipient::Metrics => {
                let (keys, omitted_key_count, filter_bytes, stages, steps) = Default::default();
                let metrics = Metrics {
                    status: *status,
                    keys,
                    omitted_key_count,
                    filter_bytes,
                    stages,
                    steps,
                };
                actions.push(Action::Metrics(Box::new(metrics)));
            }
        }
    }

    /// Returns the replicas that this one does not hear, or ignores for their clock.
    pub(super) fn list_missing_replicas(&self) -> Vec<Slot> {
        let is_answering = |slot: &Slot| {
            self.peers.list_answering(self.now.monotonic).any(|peer| peer.get_slot() == *slot)
        };
        self.list_peer_slots().filter(|slot| !is_answering(slot)).collect()
    }

    pub(super) fn describe_missing_replicas(&self) -> String {
        let [skewed_slots, delayed_slots] = [false, true]
            .map(|is_delayed| self.peers.list_ignored_slots(self.now.monotonic, is_delayed));
        let describe =
            |slot: &Slot| match (skewed_slots.contains(slot), delayed_slots.contains(slot)) {
                (true, _) => format!(
                    "{slot} (its clock differs by more than {} ms)",
                    self.config.timing.max_clock_error_ms
                ),
                (_, true) => {
                    format!("{slot} (its messages are delayed or lost; check the network)")
                }
                _ => slot.to_string(),
            };
        match self.list_missing_replicas().iter().map(describe).collect::<Vec<_>>().as_slice() {
            [] => String::new(),
            names => format!(" Missing replicas: {}.", names.join(", ")),
        }
    }

    fn list_store_statuses(&self) -> Vec<StoreStatus> {
        self.stores.list_statuses(|record| match find_later_owner(self.raft.get_log(), record) {
            Some(_) => StoreState::Ahead,
            None if self.summary.mark.is_some() => StoreState::Current,
            None => StoreState::Stale,
        })
    }
}
