//! What a replica reports about itself: to its leader, signers, peers, operators and metrics.

use leafsign_protocol::operator::{
    GenerationStatus, NodeVersion, OperatorReply, ReplicaStatus, Role, StalledStage, StoreState,
    StoreStatus,
};
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{Appended, Mark, Slot};

use super::leader::ClusterView;
use super::messages::{AnsweredMark, DiskReport, HeadReport, ObservedMarks, PeerStatus};
use super::seal_cause::SealCause;
use super::store_routing::find_later_owner;
use super::{Action, Replica};
use crate::reservations::Head;
use crate::state::Seal;
use crate::timing::HEAD_IDLE_TIMEOUT;
use crate::work::{Metrics, Read, StatusRecipient};

/// Bounds a status, and the entry that accepts those ranges.
const MAX_LOST_RANGE_COUNT: usize = 4096;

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
            placeholder_ranges: Appended(
                self.summary
                    .placeholder_ranges
                    .iter()
                    .take(MAX_LOST_RANGE_COUNT)
                    .cloned()
                    .collect(),
            ),
            accepted_loss_len: Appended(self.summary.accepted_losses.count_bytes()),
            catch_up: Appended(self.describe_catch_up()),
            full_copies: Appended(Some(self.list_full_copies())),
            unretired_stores: Appended(unretired_stores),
            generation: Appended(self.describe_generation()),
            regions: Appended(self.raft.get_regions().list_names()),
            store_min_latencies_us: Appended(self.stores.list_min_latencies_us()),
            key_encryption: Appended(Some(self.describe_key_encryption())),
            membership: Appended(Some(self.describe_membership())),
            archive_verification: Appended(self.describe_prefix_verification()),
        }
    }

    /// The applier adds `lacks_sectors_backup`, which needs the keys.
    fn describe_generation(&self) -> Option<GenerationStatus> {
        let header = &self.summary.header;
        let records = self.stores.list_valid_records().map(|(_, record)| record);
        let owners = records.chain(self.stores.list_superseded_records()).map(|it| it.owner);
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

    /// Returns the applied state's seal, unless the log holds the restore that ends it.
    pub(super) fn get_seal(&self) -> Option<Seal> {
        let header = &self.summary.header;
        header.seal.filter(|_| self.raft.get_log().get_last_ballot().term.epoch <= header.epoch)
    }

    /// Returns whether a majority has recently committed an entry of a ledger that is not sealed.
    pub(super) fn is_committing(&self) -> bool {
        let timeout = self.config.timing.get_commit_timeout();
        self.committed_at.is_some_and(|at| self.now.monotonic < at + timeout)
            && self.get_seal().is_none()
    }

    pub(super) fn is_lagging(&self) -> bool {
        self.peers.is_lagging(
            self.now.monotonic,
            self.summary.mark,
            self.raft.get_vote().leader.slot,
        )
    }

    fn is_voter(&self) -> bool {
        self.is_replicating()
            && self.is_committing()
            && self.raft.is_intact()
            && self.summary.members.is_promoted(self.raft.get_id())
    }

    /// Returns whether a submission would be answered.
    pub(super) fn is_serving(&self) -> bool {
        self.is_voter() && self.summary.header.has_version_4() && !self.checkpoints.is_diverged()
    }

    pub(super) fn get_readiness(&self) -> Readiness {
        if let Some(cause) = self.get_seal_cause() {
            return Readiness::Sealed(self.describe_seal_cause(cause));
        }
        if self.is_ready() && !self.is_blocked_by_peers() {
            Readiness::Ready
        } else {
            Readiness::NotReady
        }
    }

    pub(super) fn get_observed_marks(&self) -> ObservedMarks {
        let mut observed = self.get_authentic_marks();
        if self.trusts_unauthenticated_marks() {
            observed.merge(&self.signers.get_reported_marks());
        }
        observed
    }

    /// Returns the part of [`Self::get_observed_marks`] that the peers may rely on.
    fn get_authentic_marks(&self) -> ObservedMarks {
        let (header, mut observed) = (&self.summary.header, self.signers.get_authentic_marks());
        let wall_time_ms = header.clock.wall_time_ms;
        observed.merge(&ObservedMarks {
            answered: self.get_confirmed_mark().map(|mark| AnsweredMark { mark, wall_time_ms }),
            last_restore: header.last_restore,
            activity_time_ms: wall_time_ms,
            highest_epoch: self.raft.get_vote().term.epoch,
        });
        observed
    }

    /// Returns what this replica and every peer that it has heard know.
    pub(super) fn merge_observed_marks(&self) -> ObservedMarks {
        let mut observed = self.get_observed_marks();
        self.peers.list_known().for_each(|peer| observed.merge(&peer.get_status().disk.observed));
        observed
    }

    pub(super) fn create_cluster_view(&self) -> ClusterView {
        let statuses = self.peers.list_statuses(self.now.monotonic);
        let refusals =
            statuses.filter(|status| status.is_committing).map(|status| status.last_refused_index);
        ClusterView {
            is_ledger_full: self.is_ledger_full(),
            has_spare_disk_space: self.disk_monitor.has_spare_space() && !self.is_ledger_full(),
            last_refused_index: refusals.fold(self.summary.header.last_refused_index, Option::max),
            common_version: self.find_common_version(),
            settled_slots: self.list_voters_with_placed_head(),
            ready_slots: self.list_ready_full_copies(),
        }
    }

    /// A recovery starts from the highest log, so the end of a dead fork must not count (H12).
    pub(super) fn find_last_viable_entry(&self) -> Option<Mark> {
        let statuses = self.peers.list_known().map(|peer| peer.get_status());
        let answered = self.merge_observed_marks().answered.map(|answered| answered.mark);
        let commits = statuses.filter_map(|status| status.disk.kept).chain(answered);
        self.raft.find_last_viable_entry(
            commits,
            self.list_current_heads(),
            self.summary.header.has_version_4(),
        )
    }

    /// Omits a silent peer's last status, since that peer may have acknowledged more entries.
    pub(super) fn list_current_heads(&self) -> impl Iterator<Item = Head> {
        let own_head = self.stores.get_head_access().find_head();
        let heads = self.peers.list_statuses(self.now.monotonic).filter_map(PeerStatus::find_head);
        heads.chain(own_head).chain(self.outage.get_stored_peer_heads().iter().copied())
    }

    pub(super) fn get_disk_report(&self) -> DiskReport {
        DiskReport {
            id: self.raft.get_id(),
            origin: self.summary.header.origin,
            last: self.find_last_viable_entry().map(|mark| mark.position),
            kept: self.raft.get_commit_mark(),
            is_provisional: self.summary.header.is_provisional()
                && self.raft.get_commit_count() == self.summary.get_applied_count(),
            is_quorum_eligible: self.eligibility.is_eligible(),
            is_quarantined: self.eligibility.is_quarantined(),
            has_continuous_uptime: self.gate.has_continuous_uptime(),
            seal: self.get_seal(),
            observed: self.get_authentic_marks(),
        }
    }

    pub(super) fn get_peer_status(&self) -> PeerStatus {
        let round_trips =
            self.peers.list_answering(self.now.monotonic).filter_map(|peer| peer.round_trip_us);
        let header = &self.summary.header;
        let role = match self.raft.is_voter() {
            _ if !self.is_replicating() => Role::Detached,
            _ if self.raft.is_leader() => Role::Leader,
            true => Role::Follower,
            false if self.raft.get_leader(self.now.monotonic).is_some() => Role::Learner,
            false => Role::Detached,
        };
        PeerStatus {
            version: NodeVersion {
                release: leafsign_protocol::RELEASE.into(),
                max_cluster_version: self.config.max_cluster_version,
            },
            role,
            vote: self.raft.get_vote(),
            members: self.raft.get_log().get_members().clone(),
            is_committing: self.is_committing(),
            is_ready: self.is_ready(),
            is_lagging: self.is_lagging(),
            is_disk_full: self.disk_monitor.is_full(),
            applied: self.summary.mark,
            entry_time_ms: header.clock.wall_time_ms,
            refusal_hash: header.refusal_hash,
            last_refused_index: header.last_refused_index,
            digest: self.checkpoints.get_own_digest(),
            heard_count: round_trips.clone().count() as u8,
            round_trip_sum_us: round_trips.sum(),
            seal_cause: self.outage.get_own_seal_cause(),
            disk: self.get_disk_report(),
            head: Appended(Some(HeadReport {
                access: self.stores.get_head_access(),
                store_id: self.stores.get_head_store_id(),
                set_number: self.stores.get_set_number(),
                vote_floor: self.raft.get_vote_floor().map(|mark| mark.position),
                can_write_records: self.stores.can_write_records(),
                is_electable: self.outage.is_electable(),
                is_confirmed: self.gate.is_confirmed(),
            })),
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

    pub(super) fn is_ready(&self) -> bool {
        self.can_serve() && !self.yields_to_full_copy()
    }

    /// Returns whether this replica votes, and leaves the signers to a full copy.
    pub(super) fn is_standby(&self) -> bool {
        self.yields_to_full_copy() && self.can_serve()
    }

    fn can_serve(&self) -> bool {
        let max_time_ms =
            self.summary.header.clock.wall_time_ms + HEAD_IDLE_TIMEOUT.as_millis() as u64;
        self.is_serving()
            && self.stalls.find_stalled_stage().is_none()
            && self.raft.has_head()
            && self.raft.is_confirmed()
            && self.eligibility.is_eligible()
            && self.draining_since.is_none()
            && !self.is_leaving()
            && !self.yields_to_verified_peer()
            && self
                .peers
                .find_leader(self.now.monotonic)
                .is_none_or(|leader| leader.entry_time_ms <= max_time_ms)
    }

    fn get_seal_cause(&self) -> Option<SealCause> {
        // With another leader committing, this replica's own seal belongs to a replaced history.
        let seal = self.get_seal().filter(|_| self.peers.find_leader(self.now.monotonic).is_none());
        let has_heads = self.summary.header.has_heads();
        self.find_seal_cause().or(seal.map(|seal| SealCause::from_seal(seal, has_heads)))
    }

    fn list_store_statuses(&self) -> Vec<StoreStatus> {
        self.stores.list_statuses(|record| match find_later_owner(self.raft.get_log(), record) {
            Some(_) => StoreState::Ahead,
            None if self.summary.mark.is_some() => StoreState::Current,
            None => StoreState::Stale,
        })
    }
}
