//! The quorum rule that tolerates the rollback of one store (H10).

use serde::{Deserialize, Serialize};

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
}

impl Confirmation {
    pub fn from_proxied_head(head: &Head) -> Self {
        Self::Proxied { store_id: head.store_id }
    }

    /// Returns whether it comes from the voter's own process, and so from its disk too.
    pub(super) fn is_own(self) -> bool {
        !matches!(self, Self::Proxied { .. })
    }

    fn find_suspect_store(self) -> Option<u64> {
        match self {
            Self::Unreported | Self::Confirmed => None,
            Self::Unconfirmed { store_id } | Self::Proxied { store_id } => Some(store_id),
        }
    }
}

/// Returns whether `counted` are a quorum of `voter_count` voters.
pub(super) fn is_confirmed_quorum(
    counted: impl Iterator<Item = Confirmation> + Clone,
    voter_count: usize,
) -> bool {
    let own_count = counted.clone().filter(|it| it.is_own()).count();
    if !is_majority(own_count, voter_count) {
        return false;
    }
    let survives_rollback = |store_id: Option<u64>| {
        let remaining = counted.clone().filter(|it| {
            *it == Confirmation::Confirmed
                || it.find_suspect_store().is_some_and(|own_id| Some(own_id) != store_id)
        });
        is_majority(remaining.count(), voter_count)
    };
    own_count == voter_count
        || counted.clone().map(Confirmation::find_suspect_store).all(survives_rollback)
}

#[cfg(test)]
mod tests {
    use super::Confirmation::{Confirmed, Proxied, Unconfirmed};
    use super::*;

    #[test]
    fn requires_a_majority_without_the_unconfirmed_voters_of_any_store() {
        let [first, second] = [0, 1].map(|store_id| Unconfirmed { store_id });
        let cases: [(&[Confirmation], usize, bool); 11] = [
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
            let is_quorum = is_confirmed_quorum(counted.iter().copied(), voter_count);
            assert_eq!(is_quorum, expected, "{counted:?} of {voter_count}");
        }
    }
}
