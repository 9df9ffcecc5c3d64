//! Whether the rollback of a single store, or of one region's stores, explains heads that lack a
//! committed entry.
//!
//! A quorum survives that rollback (H10), so the ledger can continue after it. If more stores went
//! back, the heads may have lost a commit, and only a recovery is safe.

use std::collections::BTreeSet;

use leafsign_protocol::{LogPosition, Slot};

use crate::consensus::{Members, Regions};
use crate::reservations::Head;

/// Returns whether one rollback covers all `heads` that may have lost `commit`, and another head holds
/// it. The head of a confirmed incarnation has lost nothing; it only lags.
pub fn is_one_domain_behind(
    members: &Members,
    regions: &Regions,
    heads: &[Head],
    commit: Option<LogPosition>,
    is_confirmed: impl Fn(&Head) -> bool,
) -> bool {
    let (current, behind): (Vec<&Head>, Vec<_>) =
        heads.iter().partition(|head| has_reached(head, commit));
    let suspects = behind.into_iter().filter(|head| !is_confirmed(head));
    let suspect_slots = BTreeSet::from_iter(suspects.map(|head| head.id.slot));
    !suspect_slots.is_empty()
        && list_domains(members, regions, heads).any(|slots| {
            slots.is_superset(&suspect_slots)
                && current.iter().any(|head| !slots.contains(&head.id.slot))
        })
}

/// Returns whether some rollback covers a minority of `members`, which would complete a majority with
/// `commit` if they had not gone back.
pub fn can_one_domain_explain_commit(
    members: &Members,
    regions: &Regions,
    heads: &[Head],
    commit: Option<LogPosition>,
) -> bool {
    let has_majority = |is_counted: &dyn Fn(&Head) -> bool| {
        members.has_quorum(|id| heads.iter().any(|head| head.id == id && is_counted(head)))
    };
    list_domains(members, regions, heads).any(|slots| {
        !has_majority(&|head| slots.contains(&head.id.slot))
            && has_majority(&|head| slots.contains(&head.id.slot) || has_reached(head, commit))
    })
}

/// Returns the slots of each store, and of each region with a minority of `members`.
fn list_domains(
    members: &Members,
    regions: &Regions,
    heads: &[Head],
) -> impl Iterator<Item = BTreeSet<Slot>> {
    heads.iter().flat_map(move |head| {
        let in_store = heads.iter().filter(|other| other.store_id == head.store_id);
        let is_in_region = |slot: &Slot| regions.are_colocated(head.id.slot, *slot);
        let region = members.get_slots().iter().filter(is_in_region).collect();
        let is_minority = !members.has_quorum(|id| is_in_region(&id.slot));
        [in_store.map(|other| other.id.slot).collect()]
            .into_iter()
            .chain(is_minority.then_some(region))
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

    fn create_members(heads: &[Head]) -> Members {
        Members::new(heads.iter().map(|head| head.id).collect())
    }

    #[test]
    fn tolerates_the_stores_of_one_region_with_a_minority() {
        let heads = create_heads(&[(0, 5), (1, 5), (2, 4), (3, 4), (4, 4), (5, 4)]);
        let (members, commit) = (create_members(&heads), Some(create_position(COMMIT_INDEX)));
        for (names, expected) in [("aabbcc", true), ("abcdef", false), ("aabbbb", false)] {
            let regions = Regions::from_names(&Vec::from_iter(names.chars().map(String::from)));
            let is_confirmed = |head: &Head| head.id.slot.0 >= 4;
            assert_eq!(
                is_one_domain_behind(&members, &regions, &heads, commit, is_confirmed),
                expected
            );
            assert_eq!(can_one_domain_explain_commit(&members, &regions, &heads, commit), expected);
        }
    }

    #[test]
    fn tolerates_unconfirmed_heads_behind_the_commit_in_one_store_only() {
        let is_tolerated = |slots: &[(u64, u64)], confirmed_slots: &[u8]| {
            let is_confirmed = |head: &Head| confirmed_slots.contains(&head.id.slot.0);
            let heads = create_heads(slots);
            is_one_domain_behind(
                &create_members(&heads),
                &Regions::default(),
                &heads,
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
            can_one_domain_explain_commit(
                &create_members(&heads),
                &Regions::default(),
                &heads,
                Some(create_position(COMMIT_INDEX)),
            )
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
