//! The quorum rule that tolerates the rollback of one store, or of one region's stores (H10).
//!
//! Two majorities of an even count share two voters, so one of those may be unconfirmed.
//! See journal/even-voters.md.

use leafsign_protocol::{Slot, is_mutant};
use serde::{Deserialize, Serialize};

use super::Regions;
use crate::quorum::is_majority;
use crate::reservations::Head;

/// Whether a vote or an acknowledgement can come from a head that was rolled back.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub enum Confirmation {
    /// Its incarnation is unknown, so it counts only together with every other voter.
    #[default]
    Unreported,
    Confirmed,
    Unconfirmed {
        store_id: u64,
    },
    /// The candidate or the leader wrote the head (H11).
    Proxied {
        store_id: u64,
    },
    /// Unconfirmed, in the incarnation `nonce`. Only an even count of voters, and so only wire
    /// version 6, acknowledges with it.
    Identified {
        store_id: u64,
        nonce: u64,
    },
    /// Unconfirmed, but every message of the quorum is newer than its incarnation. It is never sent.
    Current {
        store_id: u64,
    },
}

impl Confirmation {
    pub fn from_proxied_head(head: &Head) -> Self {
        Self::Proxied { store_id: head.store_id }
    }

    /// Returns how it counts in a quorum whose messages are all newer than its incarnation.
    pub fn to_current(self) -> Self {
        match self {
            Self::Unconfirmed { store_id } | Self::Identified { store_id, .. } => {
                Self::Current { store_id }
            }
            confirmation => confirmation,
        }
    }

    /// Returns whether it comes from the voter's own process, and so from its disk too.
    pub(super) fn is_own(self) -> bool {
        !matches!(self, Self::Proxied { .. })
    }

    fn find_suspect_store(self) -> Option<u64> {
        match self {
            Self::Unreported | Self::Confirmed => None,
            Self::Unconfirmed { store_id }
            | Self::Proxied { store_id }
            | Self::Identified { store_id, .. }
            | Self::Current { store_id } => Some(store_id),
        }
    }
}

/// Returns whether the counted `voters` are a quorum. It lists every voter of one set.
pub fn is_confirmed_quorum(
    voters: impl Iterator<Item = (Slot, Option<Confirmation>)> + Clone,
    regions: &Regions,
) -> bool {
    let voter_count = voters.clone().count();
    let counted = voters.clone().filter_map(|(slot, confirmation)| Some((slot, confirmation?)));
    let own_count = counted.clone().filter(|(_, it)| it.is_own()).count();
    if !is_majority(own_count, voter_count) {
        return false;
    }
    // Without the regions, a tie could be broken for each of two stores that went back together.
    let has_ties = || {
        voter_count.is_multiple_of(2)
            && counted.clone().all(|(slot, _)| regions.find_region(slot).is_some())
    };
    let survives_rollback = |is_rolled_back: &dyn Fn(Slot, u64) -> bool| {
        let (mut remaining_count, mut has_current_voter) = (0, false);
        for (slot, confirmation) in counted.clone() {
            match confirmation.find_suspect_store() {
                Some(store_id) if is_rolled_back(slot, store_id) => {
                    has_current_voter |= matches!(confirmation, Confirmation::Current { .. })
                }
                _ => remaining_count += usize::from(confirmation != Confirmation::Unreported),
            }
        }
        is_majority(remaining_count + usize::from(has_current_voter && has_ties()), voter_count)
    };
    // No quorum survives the rollback of a region that has most voters.
    let is_region_protected = |slot: Slot| {
        let members = voters.clone().filter(|(other, _)| regions.are_colocated(slot, *other));
        !is_majority(members.count(), voter_count) && !is_mutant!(IgnoresRegions)
    };
    let mut suspects =
        counted.clone().filter_map(|(slot, it)| Some((slot, it.find_suspect_store()?)));
    own_count == voter_count
        || (survives_rollback(&|_, _| false)
            && suspects.all(|(slot, store_id)| {
                survives_rollback(&|_, other_id| other_id == store_id)
                    && (!is_region_protected(slot)
                        || survives_rollback(&|other, _| regions.are_colocated(slot, other)))
            }))
}

#[cfg(test)]
mod tests {
    use super::Confirmation::{Confirmed, Current, Proxied, Unconfirmed};
    use super::*;

    #[test]
    fn requires_a_majority_without_the_unconfirmed_voters_of_any_store() {
        let [first, second] = [0, 1].map(|store_id| Unconfirmed { store_id });
        let cases: [(&[Confirmation], u8, bool); 11] = [
            (&[Confirmed, Confirmed], 3, true),
            (&[Confirmed, first], 3, false),
            (&[first, first, first], 3, true),
            (&[first, second, Proxied { store_id: 2 }], 3, true),
            (&[Confirmed, first, Proxied { store_id: 0 }], 3, false),
            (&[Confirmed, Proxied { store_id: 0 }, Proxied { store_id: 1 }], 3, false),
            (&[Confirmed, Confirmation::default(), Proxied { store_id: 1 }], 3, false),
            (&[Confirmed, first, Proxied { store_id: 1 }], 3, true),
            (&[Confirmed, Confirmed, first, second], 5, true),
            (&[Confirmed, Confirmed, first, first], 5, false),
            (&[first], 1, true),
        ];
        for (counted, voter_count, expected) in cases {
            let voters =
                (0..voter_count).map(|slot| (Slot(slot), counted.get(usize::from(slot)).copied()));
            let is_quorum = is_confirmed_quorum(voters, &Regions::default());
            assert_eq!(is_quorum, expected, "{counted:?} of {voter_count}");
        }
    }

    /// Each slot has its own store, and one character in each argument. `?` is an unknown region.
    fn is_quorum(regions: &str, confirmations: &str) -> bool {
        let names = Vec::from_iter(regions.chars().map(|name| name.to_string().replace('?', "")));
        let voters = (0..).zip(confirmations.chars()).map(|(slot, code)| {
            let store_id = u64::from(slot);
            let confirmation = match code {
                'c' => Some(Confirmed),
                'u' => Some(Unconfirmed { store_id }),
                'n' => Some(Current { store_id }),
                'p' => Some(Proxied { store_id }),
                _ => None,
            };
            (Slot(slot), confirmation)
        });
        is_confirmed_quorum(voters, &Regions::from_names(&names))
    }

    #[test]
    fn breaks_a_tie_by_one_current_voter_of_a_region() {
        for (regions, confirmations, expected) in [
            ("aabbcc", "nccc--", true),
            ("aabbcc", "uccc--", false),
            ("aabbcc", "ncnc--", true),
            ("aabbcc", "nncc--", false),
            ("aabbcc", "nnccp-", true),
            ("aabbcc", "uuccc-", false),
            ("aabbcc", "-nnnnn", true),
            ("aabbcc", "nccp--", false),
            ("aab?cc", "nccc--", false),
            ("aaaaaa", "nncc--", true),
            ("aabbc", "ncc--", false),
            ("aabbc", "uucc-", false),
            ("abcde", "uucc-", true),
        ] {
            assert_eq!(is_quorum(regions, confirmations), expected, "{confirmations} in {regions}");
        }
    }
}
