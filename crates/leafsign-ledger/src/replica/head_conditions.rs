//! When a head may be written, replaced, transferred or written by proxy.

use std::time::Duration;

use leafsign_protocol::{Ballot, Epoch, Slot, SlotSet};

use super::messages::PeerStatus;
use super::peers::Peers;
use crate::Timing;
use crate::consensus::Members;
use crate::reservations::{Head, StoreLayout, compute_store_id};
use crate::state::Header;

/// Returns false for a `vote` of a generation whose stores do not hold the head yet. That generation's
/// first entries can arrive before its placement is applied, while the head is in the stores that it has left.
pub fn may_write_vote(
    vote: Ballot,
    applied_epoch: Epoch,
    is_head_in_generation: impl Fn(u8) -> bool,
) -> bool {
    let generation = vote.term.epoch.get_generation();
    generation <= applied_epoch.get_generation() || is_head_in_generation(generation)
}

/// Returns whether the cold start that has claimed `head` has failed: an earlier epoch, from
/// `applied_epoch` on, has committed an entry well after the claim. The head then acknowledges nothing.
pub fn is_claim_obsolete<'a>(
    head: &Head,
    applied_epoch: Epoch,
    timing: &Timing,
    mut statuses: impl Iterator<Item = &'a PeerStatus>,
) -> bool {
    let epoch = head.vote.term.epoch;
    head.is_claimed()
        && statuses.any(|status| {
            status.is_committing
                && (applied_epoch..epoch).contains(&status.vote.term.epoch)
                && status.entry_time_ms > epoch.get_time_ms() + timing.get_answer_margin_ms()
        })
}

/// Returns whether `peer` is of the same cluster, and has logged a later epoch than `header` or has
/// applied a later move than `set_number`. The stores of that number may then be retired and offline.
pub fn has_later_stores(peer: &PeerStatus, header: &Header, set_number: u64) -> bool {
    peer.disk.origin == header.origin
        && (peer.disk.last.is_some_and(|last| last.term.epoch > header.epoch)
            || peer.head.0.is_some_and(|head| head.set_number > set_number))
}

/// Returns whether the answering `peers` can commit while this replica transfers its head. One or two
/// replicas never can, so they pause for the transfer.
pub fn can_spare_vote(now: Duration, voter_slots: SlotSet, peers: &Peers) -> bool {
    let voting_peers = peers.list_answering(now).filter(|peer| peer.is_voting());
    voter_slots.len() <= 2 || voter_slots.has_majority(voting_peers.map(|peer| peer.get_slot()))
}

/// Returns whether the sender of `status` votes with a head in the store that `layout` gives it.
/// `set_number` and `members` are those of this replica's applied state.
pub fn has_placed_head(
    status: &PeerStatus,
    layout: Option<&StoreLayout>,
    set_number: u64,
    members: &Members,
) -> bool {
    let url = layout.and_then(|layout| layout.find_head_url(status.disk.id.slot));
    let is_placed = status.head.0.is_some_and(|head| {
        // A replica that lags will still follow the placements in between.
        head.set_number == set_number
            && url.is_none_or(|url| compute_store_id(url) == head.store_id)
    });
    // A restart prefers a new head to the old one only if the replica's own log has the promotion.
    let is_promoted = (status.find_owned_head())
        .is_some_and(|head| members.is_promoted(head.id) && status.members.is_promoted(head.id));
    is_placed && is_promoted
}

/// Returns whether a quorum that has lacked `slot` for `blocked_duration` may write that slot's head
/// (H11). The write ends the incarnation of a running replica, so one that answers gets more time.
pub fn is_proxy_write_due(
    now: Duration,
    peers: &Peers,
    slot: Slot,
    blocked_duration: Duration,
    timing: &Timing,
) -> bool {
    let timeout = Duration::from_millis(timing.election_timeout_ms);
    // The replica finishes one write of its head before it starts the awaited one.
    let peer = peers.find_peer(slot).filter(|peer| peer.get_status().find_owned_head().is_some());
    let latency = peer.and_then(|peer| peer.find_head_latency()).unwrap_or_default();
    peers.get_idle_duration(now, slot) >= timeout || blocked_duration >= 2 * (timeout + latency)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixtures::*;
    use crate::replica::messages::HealthReport;

    fn create_peer_status() -> PeerStatus {
        create_voter_status(create_head(1, Some(create_logged_mark(0))))
    }

    #[test]
    fn writes_the_vote_of_a_new_generation_only_to_its_stores() {
        let epoch = Epoch::from_generation(1, 1000);
        let vote = create_ballot(epoch, 1);
        assert!(!may_write_vote(vote, ORIGIN, |generation| generation == 0));
        assert!(may_write_vote(vote, ORIGIN, |generation| generation == 1));
        assert!(may_write_vote(vote, epoch, |_| false));
    }

    #[test]
    fn claim_is_obsolete_once_the_earlier_epoch_has_committed_after_the_margin() {
        let (timing, epoch) = (Timing::default(), create_epoch(1000));
        let claimed = Head { vote: create_ballot(epoch, 0), ..create_head(0, None) };
        let entry_time_ms = 1001 + timing.get_answer_margin_ms();
        let status = PeerStatus { is_committing: true, entry_time_ms, ..create_peer_status() };
        let is_obsolete = |head, status| is_claim_obsolete(&head, ORIGIN, &timing, [status].iter());
        assert!(is_obsolete(claimed, status.clone()));
        assert!(!is_obsolete(Head { vote: create_ballot(epoch, 1), ..claimed }, status.clone()));
        for status in [
            PeerStatus { entry_time_ms: entry_time_ms - 1, ..status.clone() },
            PeerStatus { is_committing: false, ..status.clone() },
            PeerStatus { vote: create_ballot(epoch, 1), ..status.clone() },
            PeerStatus { vote: create_ballot(create_epoch(0), 1), ..status },
        ] {
            assert!(!is_obsolete(claimed, status.clone()), "{status:?}");
        }
    }

    #[test]
    fn only_a_later_epoch_or_move_of_the_same_cluster_shows_later_stores() {
        let (header, mut status) = (create_header(), create_peer_status());
        status.head.0.as_mut().unwrap().set_number = 3;
        assert_eq!([2, 3].map(|number| has_later_stores(&status, &header, number)), [true, false]);
        status.disk.last.as_mut().unwrap().term.epoch = create_epoch(2);
        assert!(has_later_stores(&status, &header, 3));
        status.disk.origin = Some(create_epoch(2));
        assert!(!has_later_stores(&status, &header, 2));
    }

    #[test]
    fn spares_a_vote_only_beside_a_ready_majority_or_with_at_most_two_voters() {
        let create_peer_report = |slot, is_ready| {
            create_report(&PeerStatus { is_ready, ..create_voter_status(create_head(slot, None)) })
        };
        let can_spare_beside = |voter_count, reports: [_; 2]| {
            can_spare_vote(Duration::ZERO, SlotSet::from_count(voter_count), &create_peers(reports))
        };
        let can_spare = |voter_count, [first, second]: [bool; 2]| {
            can_spare_beside(
                voter_count,
                [create_peer_report(1, first), create_peer_report(2, second)],
            )
        };
        let mut standby_report = create_peer_report(2, false);
        standby_report.details.0.is_standby = true;
        assert!(can_spare_beside(3, [create_peer_report(1, true), standby_report]));
        assert!(can_spare(3, [true, true]) && can_spare(2, [false, false]));
        assert!(!can_spare(3, [true, false]) && !can_spare(4, [true, true]));
    }

    #[test]
    fn head_is_placed_only_in_its_store_and_once_both_logs_have_its_promotion() {
        let (layout, members) = (create_config().get_store_layout(), create_members());
        let mut status = create_peer_status();
        assert!(!has_placed_head(&status, Some(&layout), 0, &members));
        status.head.0.as_mut().unwrap().store_id = compute_store_id("store-1");
        assert!(has_placed_head(&status, Some(&layout), 0, &members));
        assert!(!has_placed_head(&status, Some(&layout), 1, &members));
        assert!(!has_placed_head(&status, Some(&layout), 0, &Members::default()));
        status.members = Default::default();
        assert!(!has_placed_head(&status, Some(&layout), 0, &members));
    }

    #[test]
    fn writes_by_proxy_after_an_idle_timeout_or_two_timeouts_and_two_writes() {
        let mut report = create_report(&create_peer_status());
        report.health.0 = Some(HealthReport {
            is_blocking_peers: false,
            longest_stalls_ms: [0; 2],
            has_tree_builder: false,
            head_latency_ms: 30,
            can_lead: true,
        });
        let (peers, timing) = (create_peers([report]), Timing::default());
        let is_due = |times_ms: [u64; 2]| {
            let [idle_duration, blocked_duration] = times_ms.map(Duration::from_millis);
            is_proxy_write_due(idle_duration, &peers, Slot(1), blocked_duration, &timing)
        };
        assert_eq!([[319, 699], [320, 0], [0, 700]].map(is_due), [false, true, true]);
    }
}
