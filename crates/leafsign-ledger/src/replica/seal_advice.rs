//! The advice for a sealed ledger: its cause, adapted to what this replica knows.
//!
//! Remedies come in the order of their cost. The last one, a new generation, gives up most leaves of
//! each key, so it is named only while every store answers. A store's client has then confirmed its
//! identity, by an object that names it or by an absence on a new connection.

use std::fmt;

use leafsign_protocol::operator::StoreState;
use leafsign_protocol::{Slot, SlotSet};

use super::Replica;
use super::messages::{AnsweredMark, HeadAccess};
use super::recovery::ClockGap;
use super::seal_cause::{NOTHING_LOST, RESTORED, SealCause};
use crate::reservations::Head;

/// Why the voter of [`SealCause::Unconfirmed`] gives no vote.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum VoterFault {
    Silent,
    StoreFails,
    HeadLost,
    /// Its head names an entry that its log lacks.
    EntryLost,
    /// It answers with a head, but follows another epoch or log, or a second process writes that head.
    Other,
}

struct SealAdvice {
    cause: SealCause,
    slot: Slot,
    /// What has ended this replica's uptime, unless that was its start.
    clock_gap: Option<ClockGap>,
    /// With the URL of that voter's head.
    voter_fault: Option<(VoterFault, String)>,
    /// The voters whose heads are lost, if a quorum of the stores still holds the record.
    slots_without_head: SlotSet,
    unavailable_store_urls: Vec<String>,
    /// A sentence with a leading space, or empty.
    missing_replicas: String,
    /// Before a migration, the signers whose mark the log lacks. Release 0.3.0 saved it without the
    /// cluster's identity.
    conflicting_signers: Vec<String>,
}

impl Replica {
    pub(super) fn describe_seal_cause(&self, cause: SealCause) -> String {
        let voter_fault = match cause {
            SealCause::Unconfirmed { absent_slot, .. } => {
                let address = self.stores.find_placed_head_address(absent_slot);
                address.map(|it| (self.find_voter_fault(absent_slot), it.url.to_string()))
            }
            _ => None,
        };
        let stores = self.stores.list_statuses(|_| StoreState::Current).into_iter();
        let unavailable = stores.filter(|store| store.state == StoreState::Unavailable);
        let has_records =
            self.stores.has_valid_quorum(self.stores.get_records().get_membership(), 0);
        let is_head_lost =
            |slot: &Slot| has_records && self.find_voter_fault(*slot) == VoterFault::HeadLost;
        let advice = SealAdvice {
            cause,
            slot: self.config.slot,
            clock_gap: self.gate.get_clock_gap(),
            voter_fault,
            slots_without_head: self.get_voter_slots().iter().filter(is_head_lost).collect(),
            unavailable_store_urls: unavailable.map(|store| store.url).collect(),
            missing_replicas: self.describe_missing_replicas(),
            conflicting_signers: self.list_conflicting_signers(),
        };
        advice.to_string()
    }

    fn list_conflicting_signers(&self) -> Vec<String> {
        let is_missing = |it: AnsweredMark| self.marks.is_missing(self.raft.get_log(), &it.mark);
        // An empty log has no version, and lacks every mark.
        let is_migration = self.needs_migration() && self.raft.get_log().get_next_index() > 0;
        let signers = self.signers.list_connected().filter(|_| is_migration);
        let signers = signers.filter(|signer| signer.observed.answered.is_some_and(is_missing));
        signers.map(|signer| signer.name.to_string()).collect()
    }

    fn find_voter_fault(&self, slot: Slot) -> VoterFault {
        let own = self.get_peer_status();
        let mut statuses = self.peers.list_statuses(self.now.monotonic).chain([&own]);
        let Some(status) = statuses.find(|status| status.disk.id.slot == slot) else {
            return VoterFault::Silent;
        };
        match status.head.0.map(|head| head.access) {
            Some(HeadAccess::Unavailable) => VoterFault::StoreFails,
            Some(HeadAccess::Missing) => VoterFault::HeadLost,
            Some(HeadAccess::Owned(Head { mark: Some(mark), .. }))
                if status.disk.last < Some(mark.position) =>
            {
                VoterFault::EntryLost
            }
            Some(HeadAccess::Owned(head))
                if !self.raft.get_log().get_members().is_promoted(head.id) =>
            {
                VoterFault::HeadLost
            }
            _ => VoterFault::Other,
        }
    }
}

impl SealAdvice {
    /// Returns whether the ceilings are intact, so that no generation is needed.
    fn lacks_only_heads(&self) -> bool {
        self.cause == SealCause::StoresEmpty && !self.slots_without_head.is_empty()
    }

    /// Returns the cause, and every remedy but a new generation.
    fn describe_remedies(&self) -> String {
        match (self.cause, self.clock_gap, &self.voter_fault) {
            (SealCause::NoSurvivor, Some(gap), _) => format!(
                "no node has run without a step of its clock or a pause: {}. A resumed snapshot looks the same, \
                 so nothing shows that the reservation stores were not restored together with the nodes. Check \
                 the clocks. If nothing was restored, run {NOTHING_LOST}, which skips no leaf.",
                gap.describe(self.slot)
            ),
            (SealCause::Unconfirmed { restarted_slot, absent_slot }, _, Some((fault, url))) => {
                format!(
                    "{restarted_slot} has restarted or paused, or its clock has stepped, and without the vote of \
                 {absent_slot} nothing shows that its store was not rolled back. {} If no store was rolled back, \
                 {NOTHING_LOST} resumes at once, and skips no leaf. If one was, run {RESTORED}.",
                    fault.describe_remedy(absent_slot, url)
                )
            }
            _ if self.lacks_only_heads() => format!(
                "the heads of {} are lost, so no quorum can vote. Most reservation stores still hold the record. First \
                 check that each URL leads to the right server, and that each server runs on its own disk. If the heads \
                 return, signing resumes by itself. Otherwise, if no store was rolled back, run {RESTORED} with \
                 --stores-intact, which skips each key's reserve, and then `leafsign cluster refill-stores`.",
                self.slots_without_head
            ),
            (SealCause::RolledBack(loss), ..) if !self.missing_replicas.is_empty() => {
                format!("the ledger was rolled back: {loss}.")
            }
            (cause, ..) => cause.describe_remedies(),
        }
    }
}

impl fmt::Display for SealAdvice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.describe_remedies(), self.missing_replicas)?;
        if !self.conflicting_signers.is_empty() {
            write!(
                formatter,
                " This log lacks the saved mark of {}. Only if that data_dir is from another cluster, delete its \
                 `signer.state`, and restart every node.",
                self.conflicting_signers.join(", ")
            )?;
        }
        let first_step = " Start or reconnect them first, since they may hold the lost entries.";
        match self.cause {
            _ if self.missing_replicas.is_empty() => {}
            SealCause::RolledBack(_) => write!(
                formatter,
                "{first_step} Only if their data is lost permanently, run {RESTORED} with --abandon-replica."
            )?,
            SealCause::NoHistory | SealCause::StoresRolledBack => {
                formatter.write_str(first_step)?
            }
            _ => {}
        }
        let generation = self.cause.describe_generation().filter(|_| !self.lacks_only_heads());
        match (generation, &self.unavailable_store_urls[..]) {
            (None, _) => Ok(()),
            (Some(remedy), []) => write!(formatter, " {remedy}"),
            (Some(_), urls) => write!(
                formatter,
                " These stores are unavailable: {}. An unreachable or wrong server is not lost: repair it, and \
                 check the status again. Only for destroyed stores, see docs/operating/recovery.md.",
                urls.join(", ")
            ),
        }
    }
}

impl VoterFault {
    fn describe_remedy(self, slot: Slot, url: &str) -> String {
        match self {
            Self::Silent => format!(
                "Start or reconnect {slot} on its own disk, and check the store of its head, {url}; signing then \
                 resumes by itself, unless that head was lost."
            ),
            Self::StoreFails => format!(
                "{slot} runs, but cannot use its head in {url}. Repair that store; signing then resumes by itself."
            ),
            Self::HeadLost => format!(
                "{slot} runs, but its head in {url} was lost. Check that this URL leads to the right server. If the \
                 store was emptied, only `recover` ends the wait, and `leafsign cluster refill-stores` follows it."
            ),
            Self::EntryLost => format!(
                "{slot} runs, but has lost an entry that its head in {url} names. Unless a missing replica has that \
                 entry, only `recover` ends the wait."
            ),
            Self::Other => format!(
                "{slot} runs, but cannot vote with its head in {url}. Stop any copy of that replica, and check its log."
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_advice(cause: SealCause) -> SealAdvice {
        SealAdvice {
            cause,
            slot: Slot(0),
            clock_gap: None,
            voter_fault: None,
            slots_without_head: SlotSet::default(),
            unavailable_store_urls: Vec::new(),
            missing_replicas: String::new(),
            conflicting_signers: Vec::new(),
        }
    }

    #[test]
    fn names_a_generation_last_and_only_while_every_store_answers() {
        for (cause, cheaper_remedy) in [
            (SealCause::StoresEmpty, "right server"),
            (SealCause::StoresMoved, "Put their URLs"),
            (SealCause::StoresRolledBack, "old copy"),
            (SealCause::NoSurvivor, "--nothing-lost"),
            (SealCause::HeadsBehind, "--nothing-lost"),
        ] {
            let mut advice = create_advice(cause);
            advice.missing_replicas = " Missing replicas: ledger-2.".into();
            let text = advice.to_string();
            let offsets = [cheaper_remedy, "ledger-2", "--generation"].map(|it| text.find(it));
            assert!(offsets[0].is_some() && offsets.is_sorted(), "{text}");
            advice.unavailable_store_urls = vec!["s3://west".into()];
            let text = advice.to_string();
            assert!(text.contains(cheaper_remedy) && text.contains("s3://west"), "{text}");
            assert!(!text.contains("--stores-lost") && !text.contains("generation"), "{text}");
        }
    }
}
