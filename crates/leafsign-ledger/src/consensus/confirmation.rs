//! The quorum rule that tolerates the rollback of one store (H10).

use serde::{Deserialize, Serialize};

use crate::quorum::is_majority;
use crate::reservations::Head;

/// Whether a vote or an acknowledgement can come from a head that was rolled back.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum Confirmation {
    /// The sender has not applied cluster version 4. Release 0.3.0 does not name its store.
    NotRequired {
        store_id: Option<u64>,
    },
    Confirmed,
    Unconfirmed {
        store_id: u64,
    },
    /// The candidate or the leader wrote the head (H11).
    Proxied {
        store_id: u64,
    },
}

impl Default for Confirmation {
    fn default() -> Self {
        Self::NotRequired { store_id: None }
    }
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
            Self::Confirmed => None,
            Self::Unconfirmed { store_id } | Self::Proxied { store_id } => Some(store_id),
            Self::NotRequired { store_id } => store_id,
        }
    }
}

/// Returns whether `counted` are a quorum of `voter_count` voters. Without `requires_confirmation`,
/// a majority suffices if none of them requires it either.
pub(super) fn is_confirmed_quorum(
    counted: impl Iterator<Item = Confirmation> + Clone,
    voter_count: usize,
    requires_confirmation: bool,
) -> bool {
    let mut own = counted.clone().filter(|it| it.is_own());
    let own_count = own.clone().count();
    if !is_majority(own_count, voter_count) {
        return false;
    }
    let is_exempt =
        !requires_confirmation && own.all(|it| matches!(it, Confirmation::NotRequired { .. }));
    let survives_rollback = |store_id: Option<u64>| {
        let remaining = counted.clone().filter(|it| {
            *it == Confirmation::Confirmed
                || it.find_suspect_store().is_some_and(|own_id| Some(own_id) != store_id)
        });
        is_majority(remaining.count(), voter_count)
    };
    is_exempt
        || own_count == voter_count
        || counted.clone().map(Confirmation::find_suspect_store).all(survives_rollback)
}

#[cfg(test)]
mod tests {
    use super::Confirmation::{Confirmed, NotRequired, Proxied, Unconfirmed};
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
            (&[Confirmed, NotRequired { store_id: Some(0) }, Proxied { store_id: 1 }], 3, true),
            (&[Confirmed, Confirmed, first, second], 5, true),
            (&[Confirmed, Confirmed, first, first], 5, false),
            (&[first], 1, true),
        ];
        for (counted, voter_count, expected) in cases {
            let is_quorum = is_confirmed_quorum(counted.iter().copied(), voter_count, true);
            assert_eq!(is_quorum, expected, "{counted:?} of {voter_count}");
        }
    }

    #[test]
    fn accepts_any_majority_only_while_no_participant_requires_confirmation() {
        let earlier = Confirmation::default();
        assert!(is_confirmed_quorum([earlier, earlier].into_iter(), 3, false));
        let proxied = Proxied { store_id: 0 };
        assert!(is_confirmed_quorum([earlier, earlier, proxied].into_iter(), 3, false));
        assert!(!is_confirmed_quorum([earlier, earlier].into_iter(), 3, true));
        assert!(!is_confirmed_quorum([earlier, Confirmed].into_iter(), 3, false));
    }
}
