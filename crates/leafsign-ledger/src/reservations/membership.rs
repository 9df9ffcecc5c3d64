//! Which stores must hold a write of the record, and the identity of each (S9, S11).

use std::collections::BTreeSet;

use leafsign_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::store_id::compute_store_id;
use crate::quorum::is_majority;

/// Orders the memberships of all histories.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct MembershipRevision {
    /// Of the history that has logged it. The default if no leader has written it in format 3.
    pub epoch: Epoch,
    /// Rises with each step of a change, and with each generation.
    pub set_number: u64,
}

/// One enrolment of a store. An emptied store has lost its nonce, and a copy has another URL.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct StoreMember {
    pub url: String,
    /// Follows from `url`.
    pub store_id: u64,
    /// 0 for a store of the bootstrap, or of an earlier release. No later enrolment draws that.
    pub nonce: u64,
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct StoreMembership {
    pub revision: MembershipRevision,
    pub stores: Vec<StoreMember>,
    /// The other set of a *joint* membership, and otherwise empty.
    pub previous_stores: Vec<StoreMember>,
}

impl StoreMember {
    pub fn new(url: &str, nonce: u64) -> Self {
        Self { url: url.to_owned(), store_id: compute_store_id(url), nonce }
    }
}

impl StoreMembership {
    /// Returns a single set whose stores all have `nonce`.
    pub fn new(revision: MembershipRevision, urls: &[String], nonce: u64) -> Self {
        let stores = urls.iter().map(|url| StoreMember::new(url, nonce)).collect();
        Self { revision, stores, previous_stores: Vec::new() }
    }

    /// Returns the membership of a bootstrap, or of an earlier release's set.
    pub fn from_set_number(set_number: u64, urls: &[String]) -> Self {
        Self::new(MembershipRevision { set_number, ..MembershipRevision::default() }, urls, 0)
    }

    pub fn is_joint(&self) -> bool {
        !self.previous_stores.is_empty()
    }

    pub fn list_sets(&self) -> impl Iterator<Item = &[StoreMember]> + Clone {
        [&self.stores[..], &self.previous_stores].into_iter().filter(|set| !set.is_empty())
    }

    /// A store that is in both sets appears twice.
    pub fn list_members(&self) -> impl Iterator<Item = &StoreMember> + Clone {
        self.list_sets().flatten()
    }

    pub fn contains(&self, store_id: u64, nonce: u64) -> bool {
        self.list_members().any(|member| (member.store_id, member.nonce) == (store_id, nonce))
    }

    /// Returns whether `is_counted` holds for a majority of each set.
    pub fn has_quorum(&self, is_counted: impl Fn(&StoreMember) -> bool) -> bool {
        !self.stores.is_empty() && self.list_sets().all(|set| has_majority(set, &is_counted))
    }

    /// Returns whether one of its sets has exactly the stores of `set`, under any nonces.
    pub fn has_set(&self, set: &[StoreMember]) -> bool {
        self.list_sets().any(|own| has_same_stores(own, set))
    }

    /// Returns this membership with the stores of `set` as its destination, if it has that set. A
    /// quorum needs both sets of a joint membership, so a change can end in either.
    pub fn choose_destination(&self, set: &[StoreMember]) -> Option<Self> {
        let mut membership = self.clone();
        if !has_same_stores(&self.stores, set) {
            std::mem::swap(&mut membership.stores, &mut membership.previous_stores);
        }
        has_same_stores(&membership.stores, set).then_some(membership)
    }
}

pub fn has_majority(set: &[StoreMember], is_counted: impl Fn(&StoreMember) -> bool) -> bool {
    is_majority(set.iter().filter(|member| is_counted(member)).count(), set.len())
}

pub fn list_member_urls(set: &[StoreMember]) -> Vec<String> {
    set.iter().map(|member| member.url.clone()).collect()
}

pub(super) fn list_store_ids(set: &[StoreMember]) -> BTreeSet<u64> {
    set.iter().map(|member| member.store_id).collect()
}

fn has_same_stores(first: &[StoreMember], second: &[StoreMember]) -> bool {
    let is_in_second =
        |member: &StoreMember| second.iter().any(|it| it.store_id == member.store_id);
    first.len() == second.len() && first.iter().all(is_in_second)
}
