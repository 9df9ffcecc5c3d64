//! Whether the rollback of a single store explains heads that lack a committed entry.
//!
//! A quorum survives that rollback (H10), so the ledger can continue after it. If two stores went
//! back, the heads may have lost a commit, and only a recovery is safe.

use std::collections::BTreeSet;

use leafsign_protocol::LogPosition;

use crate::consensus::Members;
use crate::reservations::Head;

/// Returns whether all `heads` that may have lost `commit` are in one store, and a head in another
/// store holds it. The head of a confirmed incarnation has lost nothing; it only lags.
pub fn is_one_store_behind(
    heads: &[Head],
    commit: Option<LogPosition>,
    is_confirmed: impl Fn(&Head) -> bool,
) -> bool {
    let (current, behind): (Vec<&Head>, Vec<_>) =
        heads.iter().partition(|head| has_reached(head, commit));
    let suspects = behind.into_iter().filter(|head| !is_confirmed(head));
    let store_ids = BTreeSet::from_iter(suspects.map(|head| head.store_id));
    store_ids.len() == 1 && current.iter().any(|head| !store_ids.contains(&head.store_id))
}

/// Returns whether the heads in some store are a minority of `members`, and would complete a majority
/// with `commit` if that store had not gone back.
pub fn can_one_store_explain_commit(
    members: &Members,
    heads: &[Head],
    commit: Option<LogPosition>,
) -> bool {
    let has_majority = |is_counted: &dyn Fn(&Head) -> bool| {
        members.has_quorum(|id| heads.iter().any(|head| head.id == id && is_counted(head)))
    };
    heads.iter().map(|head| head.store_id).any(|store_id| {
        !has_majority(&|head| head.store_id == store_id)
            && has_majority(&|head| head.store_id == store_id || has_reached(head, commit))
    })
}

fn has_reached(head: &Head, commit: Option<LogPosition>) -> bool {
    head.mark.map(|mark| mark.position) >= commit
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::{Mark, ReplicaId, Slot};

    use super::*;

    const COMMIT_INDEX: u64 = 5;

    fn create_position(index: u64) -> LogPosition {
        LogPosition { index, ..LogPosition::default() }
    }

    /// Takes the store ID and the marked index of each slot.
    fn create_heads(slots: &[(u64, u64)]) -> Vec<Head> {
        let create_head = |(slot, &(store_id, index))| Head {
            id: ReplicaId { slot: Slot(slot), nonce: 1 },
            store_id,
            mark: Some(Mark { position: create_position(index), ..Mark::default() }),
            ..Head::default()
        };
        (0..).zip(slots).map(create_head).collect()
    }

    #[test]
    fn tolerates_unconfirmed_heads_behind_the_commit_in_one_store_only() {
        let is_tolerated = |slots: &[(u64, u64)], confirmed_slots: &[u8]| {
            let is_confirmed = |head: &Head| confirmed_slots.contains(&head.id.slot.0);
            is_one_store_behind(
                &create_heads(slots),
                Some(create_position(COMMIT_INDEX)),
                is_confirmed,
            )
        };
        assert!(is_tolerated(&[(0, 5), (1, 4)], &[]));
        assert!(is_tolerated(&[(0, 6), (1, 4), (1, 3)], &[]));
        assert!(is_tolerated(&[(0, 5), (1, 4), (2, 4)], &[2]));
        assert!(!is_tolerated(&[(0, 5), (1, 4), (2, 4)], &[]), "two stores are behind");
        assert!(!is_tolerated(&[(0, 5), (0, 4)], &[]), "only the suspect store has the commit");
        assert!(!is_tolerated(&[(0, 4), (1, 4)], &[0]), "no head has the commit");
        assert!(!is_tolerated(&[(0, 5), (1, 4)], &[1]), "no store is suspect");
    }

    #[test]
    fn explains_a_commit_only_by_a_store_with_a_minority_of_the_heads() {
        let is_explained = |slots: &[(u64, u64)]| {
            let heads = create_heads(slots);
            let members = Members::new(heads.iter().map(|head| head.id).collect());
            can_one_store_explain_commit(&members, &heads, Some(create_position(COMMIT_INDEX)))
        };
        assert!(is_explained(&[(0, 5), (1, 4), (2, 4)]));
        assert!(is_explained(&[(0, 5), (1, 4), (1, 4), (2, 4), (2, 4)]));
        assert!(!is_explained(&[(0, 4), (1, 4), (2, 4)]), "a majority needs two stores");
        assert!(!is_explained(&[(0, 5), (1, 4), (1, 4)]), "store 1 has most heads");
        assert!(
            !is_explained(&[(0, 5), (1, 4), (2, 4), (3, 4), (4, 4)]),
            "a majority needs two stores"
        );
    }
}
