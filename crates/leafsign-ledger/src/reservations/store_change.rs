//! The steps from one set of stores to another, as the log holds them (S12).
//!
//! A move and a refill differ only in their destination. A leader writes each step's membership once it
//! is applied, and logs the next step once a quorum holds it. So any later leader finishes the change.

use leafsign_protocol::{Epoch, is_mutant};

use super::membership::{MembershipRevision, StoreMember, StoreMembership, list_member_urls};
use super::placement::{StoreChange, StoreLayout, StorePlacement};
use super::store_id::compute_store_id;

impl StorePlacement {
    /// Returns the placement of a cold start, whose `membership` has the stores of `layout` as its destination.
    pub fn from_membership(layout: StoreLayout, membership: &StoreMembership) -> Self {
        let previous_stores = membership.previous_stores.clone();
        Self {
            layout,
            set_number: membership.revision.set_number,
            pending_move: None,
            nonces: membership.stores.iter().map(|it| (it.store_id, it.nonce)).collect(),
            change: membership
                .is_joint()
                .then_some(StoreChange::Joint { previous_stores, is_revocable: false }),
        }
    }

    /// `epoch` is that of the history which has this placement.
    pub fn get_membership(&self, epoch: Epoch) -> StoreMembership {
        let create_member = |url: &String| {
            StoreMember::new(url, self.nonces.get(&compute_store_id(url)).copied().unwrap_or(0))
        };
        StoreMembership {
            revision: MembershipRevision { epoch, set_number: self.set_number },
            stores: self.layout.record_urls.iter().map(create_member).collect(),
            previous_stores: match &self.change {
                Some(StoreChange::Joint { previous_stores, .. }) => previous_stores.clone(),
                _ => Vec::new(),
            },
        }
    }

    /// Returns the members of which the next change needs a quorum.
    pub fn get_source_membership(&self, epoch: Epoch) -> StoreMembership {
        let mut membership = self.get_membership(epoch);
        if self.is_revocable() {
            membership.stores = std::mem::take(&mut membership.previous_stores);
        }
        membership
    }

    /// `is_accepted` says that a quorum holds this placement's membership, under this epoch.
    pub fn can_start_change(&self, is_accepted: bool) -> bool {
        self.is_revocable() || (self.change.is_none() && is_accepted)
    }

    /// Returns the joint step of a change to `stores`. It needs [`Self::can_start_change`].
    pub fn start_change(&self, stores: &[StoreMember]) -> Self {
        let source = self.get_source_membership(Epoch::default());
        assert!(!source.is_joint(), "{:?} is unfinished", self.change);
        let change = match is_mutant!(SkipsJointMembership) {
            true => StoreChange::Final,
            false => StoreChange::Joint { previous_stores: source.stores, is_revocable: true },
        };
        Self {
            layout: StoreLayout { record_urls: list_member_urls(stores), ..self.layout.clone() },
            set_number: self.set_number + 1,
            pending_move: self.pending_move.clone(),
            nonces: stores.iter().map(|member| (member.store_id, member.nonce)).collect(),
            change: Some(change),
        }
    }

    /// Returns the step that follows the acceptance of this one, unless no change is in progress.
    pub fn find_next_step(&self) -> Option<Self> {
        let (change, set_number) = match self.change.as_ref()? {
            StoreChange::Joint { .. } => (Some(StoreChange::Final), self.set_number + 1),
            StoreChange::Final => (None, self.set_number),
        };
        Some(Self { change, set_number, ..self.clone() })
    }

    fn is_revocable(&self) -> bool {
        matches!(self.change, Some(StoreChange::Joint { is_revocable: true, .. }))
    }
}
