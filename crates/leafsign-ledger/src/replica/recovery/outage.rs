//! Why no group commits, and when that diagnosis is final enough to report the ledger as sealed.

use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::Slot;

use super::diagnosis::Diagnosis;
use crate::Timing;
use crate::replica::messages::PeerStatus;
use crate::replica::peers::Peer;
use crate::replica::seal_cause::SealCause;
use crate::reservations::{Content, Head, Objects, RecordSet, StoreRecord};
use crate::timing::HEAD_READ_INTERVAL;

#[derive(Clone, Debug, Default)]
pub struct OutageMonitor {
    /// `None` unless a majority answers and no group commits.
    diagnosis: Option<Diagnosis>,
    /// The counter of this replica's first status report since `diagnosis` has had its kind of cause.
    first_counter: u64,
    /// The cause in `diagnosis`, once it is final and this replica has the highest log.
    seal_cause: Option<SealCause>,
    /// Whether the replica with the highest log has a final cause, so that no campaign can win.
    is_sealed: bool,
    /// The other slots' heads as the last diagnosis read them, also those of absent replicas.
    stored_peer_heads: Vec<Head>,
    /// The latest read of the configured stores since a group has committed. It outlasts the cold
    /// start's phase, which ends until a majority of the replicas in these store records answers.
    configured_records: Vec<Arc<StoreRecord>>,
}

impl OutageMonitor {
    pub fn is_electable(&self) -> bool {
        self.diagnosis == Some(Diagnosis::Electable)
    }

    /// Returns the final cause, if this replica has the highest log.
    pub fn get_own_seal_cause(&self) -> Option<SealCause> {
        self.seal_cause
    }

    /// Returns whether [`Self::find_seal_cause`] had a result at the last [`Self::update_seal`].
    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    pub fn get_stored_peer_heads(&self) -> &[Head] {
        &self.stored_peer_heads
    }

    pub fn get_configured_records(&self) -> &[Arc<StoreRecord>] {
        &self.configured_records
    }

    /// Returns why the ledger is sealed, as the replica with the highest log sees it.
    pub fn find_seal_cause<'a>(
        &self,
        mut statuses: impl Iterator<Item = &'a PeerStatus>,
        choose_coordinator: impl FnOnce() -> Slot,
    ) -> Option<SealCause> {
        self.seal_cause.or_else(|| {
            let coordinator = self.diagnosis.map(|_| choose_coordinator())?;
            statuses.find(|status| status.disk.id.slot == coordinator)?.seal_cause
        })
    }

    /// Call it while a group commits, or Raft is paused.
    pub fn end_outage(&mut self) {
        self.discard_diagnosis();
        self.configured_records.clear();
        self.is_sealed = false;
    }

    /// Call it after a clock gap, so that an operator's confirmation from before the gap is refused.
    pub fn discard_diagnosis(&mut self) {
        (self.diagnosis, self.seal_cause) = (None, None);
    }

    pub fn set_stored_peer_heads(&mut self, heads: Vec<Head>) {
        self.stored_peer_heads = heads;
    }

    pub fn set_configured_records(&mut self, records: &[Arc<StoreRecord>]) {
        records.clone_into(&mut self.configured_records);
    }

    /// Reads the store of each configured record again. Call it while no cold start reads them. A record
    /// is replaced by the present one of its enrolment, and removed if its store has none, or is not among
    /// `configured_urls`. It stays while its store fails.
    pub fn refresh_configured_records(
        &mut self,
        now: Duration,
        objects: &mut Objects,
        configured_urls: &[String],
    ) {
        let configured = RecordSet::from_urls(configured_urls);
        let get_enrolment = |record: &StoreRecord| (record.origin, record.store_id, record.nonce);
        self.configured_records.retain_mut(|record| {
            let Some((_, address)) = configured.list_stores().find(|it| it.0 == record.store_id)
            else {
                return false;
            };
            match objects.refresh_object(now, address, 0, HEAD_READ_INTERVAL).get_content() {
                Some(Content::Record(stored)) if get_enrolment(stored) == get_enrolment(record) => {
                    record.clone_from(stored);
                    true
                }
                _ => false,
            }
        });
    }

    /// `next_counter` is that of this replica's next status report. Only the kind of a cause counts
    /// as a change, since its position can differ with every status.
    pub fn record_diagnosis(&mut self, diagnosis: Option<Diagnosis>, next_counter: u64) {
        let find_kind = |monitor: &Self| monitor.find_diagnosed_cause().map(|it| discriminant(&it));
        let earlier_kind = find_kind(self);
        self.diagnosis = diagnosis;
        if find_kind(self) != earlier_kind {
            self.first_counter = next_counter;
        }
    }

    /// Makes the diagnosed cause final, if this replica is the `coordinator` and nothing but an
    /// operator can end the outage. Returns the final cause if it is new.
    ///
    /// A peer's status can be older than a commit or a vote that this replica knows of, so a seal rests
    /// only on statuses that `answering_peers` sent after its cause was first diagnosed.
    pub fn update_seal<'a>(
        &mut self,
        (own_slot, coordinator): (Slot, Slot),
        answering_peers: impl Iterator<Item = &'a Peer> + Clone,
        outage_duration: Option<Duration>,
        timing: &Timing,
    ) -> Option<SealCause> {
        let may_change = answering_peers.clone().any(|peer| {
            peer.is_delayed
                || !peer.has_echoed(self.first_counter)
                || peer.get_status().head.0.is_some_and(|head| head.is_electable)
        });
        let final_cause = self.find_diagnosed_cause().filter(|cause| {
            outage_duration >= Some(get_min_outage_duration(*cause, timing))
                && !may_change
                && coordinator == own_slot
        });
        let earlier_cause = std::mem::replace(&mut self.seal_cause, final_cause);
        let statuses = answering_peers.map(Peer::get_status);
        self.is_sealed = self.find_seal_cause(statuses, || coordinator).is_some();
        final_cause.filter(|_| final_cause != earlier_cause)
    }

    fn find_diagnosed_cause(&self) -> Option<SealCause> {
        let Diagnosis::Sealed(cause) = self.diagnosis? else { return None };
        Some(cause)
    }
}

fn get_min_outage_duration(cause: SealCause, timing: &Timing) -> Duration {
    match cause {
        // A replica or a store that is absent for less time ends the wait without an operator.
        SealCause::Unconfirmed { .. } => {
            timing.get_commit_timeout().max(Duration::from_millis(timing.max_pause_ms))
        }
        _ => timing.get_commit_timeout(),
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::LogPosition;

    use super::*;
    use crate::replica::fixtures::*;
    use crate::replica::messages::StatusReport;
    use crate::replica::seal_cause::Loss;

    const CAUSE: SealCause = SealCause::NoSurvivor;

    fn create_monitor(cause: SealCause) -> OutageMonitor {
        let mut monitor = OutageMonitor::default();
        monitor.record_diagnosis(Some(Diagnosis::Sealed(cause)), 1);
        monitor
    }

    fn create_peer_report() -> StatusReport {
        create_report(&create_voter_status(create_head(1, None)))
    }

    /// The default commit timeout is 1.6 s, and the default `max_pause_ms` 10 s.
    fn update_seal(
        monitor: &mut OutageMonitor,
        coordinator: u8,
        report: StatusReport,
        outage_seconds: u64,
    ) -> Option<SealCause> {
        let (peers, duration) = (create_peers([report]), Duration::from_secs(outage_seconds));
        let (slots, answering) =
            ((Slot(0), Slot(coordinator)), peers.list_answering(Duration::ZERO));
        monitor.update_seal(slots, answering, Some(duration), &Timing::default())
    }

    #[test]
    fn seals_after_the_commit_timeout_and_reports_the_cause_once() {
        let mut monitor = create_monitor(CAUSE);
        let causes =
            [1, 2, 3].map(|seconds| update_seal(&mut monitor, 0, create_peer_report(), seconds));
        assert_eq!(causes, [None, Some(CAUSE), None]);
        assert_eq!((monitor.get_own_seal_cause(), monitor.is_sealed()), (Some(CAUSE), true));
        monitor.end_outage();
        assert_eq!((monitor.get_own_seal_cause(), monitor.is_sealed()), (None, false));
    }

    #[test]
    fn waits_for_the_maximum_pause_if_only_a_confirmation_is_missing() {
        let cause = SealCause::Unconfirmed { restarted_slot: Slot(0), absent_slot: Slot(2) };
        let mut monitor = create_monitor(cause);
        let causes =
            [9, 10].map(|seconds| update_seal(&mut monitor, 0, create_peer_report(), seconds));
        assert_eq!(causes, [None, Some(cause)]);
    }

    #[test]
    fn does_not_seal_while_a_peer_is_electable() {
        let mut report = create_peer_report();
        report.status.head.0.as_mut().unwrap().is_electable = true;
        assert_eq!(update_seal(&mut create_monitor(CAUSE), 0, report, 2), None);
    }

    /// At the end of a store's outage, a commit can arrive before the statuses of the heads that hold it.
    #[test]
    fn reports_no_lost_heads_after_a_store_outage() {
        let unconfirmed =
            |slot| SealCause::Unconfirmed { restarted_slot: Slot(0), absent_slot: Slot(slot) };
        let mut monitor = OutageMonitor::default();
        for (next_counter, cause, expected_counter) in [
            (1, Some(unconfirmed(1)), Some(1)),
            (2, Some(unconfirmed(2)), Some(1)),
            (3, Some(SealCause::StoresEmpty), Some(3)),
            (4, Some(SealCause::StoresEmpty), Some(3)),
            (5, None, None),
            (6, Some(SealCause::StoresEmpty), Some(6)),
        ] {
            let diagnosis = cause.map_or(Diagnosis::Unavailable, Diagnosis::Sealed);
            monitor.record_diagnosis(Some(diagnosis), next_counter);
            let actual = monitor.find_diagnosed_cause().map(|it| (it, monitor.first_counter));
            assert_eq!(actual, cause.zip(expected_counter));
        }
    }

    /// The peer has echoed only report 1.
    #[test]
    fn needs_newer_statuses_only_for_another_kind_of_cause() {
        let create_cause = |index| {
            SealCause::RolledBack(Loss::MissingEntry(LogPosition {
                index,
                ..LogPosition::default()
            }))
        };
        let same_kind = Diagnosis::Sealed(create_cause(2));
        for (interruption, expected) in [
            (Some(same_kind), Some(create_cause(2))),
            (Some(Diagnosis::Sealed(CAUSE)), None),
            (Some(Diagnosis::Electable), None),
            (Some(Diagnosis::Unavailable), None),
            (None, None),
        ] {
            let mut monitor = create_monitor(create_cause(1));
            monitor.record_diagnosis(interruption, 2);
            monitor.record_diagnosis(Some(same_kind), 3);
            assert_eq!(update_seal(&mut monitor, 0, create_peer_report(), 2), expected);
        }
    }

    #[test]
    fn takes_the_cause_from_the_coordinator_if_that_is_a_peer() {
        let (mut monitor, mut report) = (create_monitor(CAUSE), create_peer_report());
        update_seal(&mut monitor, 1, report.clone(), 2);
        assert!(!monitor.is_sealed());
        report.status.seal_cause = Some(SealCause::StoresEmpty);
        update_seal(&mut monitor, 1, report.clone(), 2);
        assert_eq!((monitor.get_own_seal_cause(), monitor.is_sealed()), (None, true));
        let find_cause = |monitor: &OutageMonitor| {
            monitor.find_seal_cause([&report.status].into_iter(), || Slot(1))
        };
        assert_eq!(find_cause(&monitor), Some(SealCause::StoresEmpty));
        monitor.discard_diagnosis();
        assert_eq!(find_cause(&monitor), None);
    }
}
