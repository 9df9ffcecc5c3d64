//! Shares of the signer's memory, disk space and files, which return when they are dropped.

use std::sync::Arc;

use leafsign_protocol::http::Problem;
use parking_lot::Mutex;

use crate::core::{Client, FairBudget, create_unavailable_problem};

/// A [`FairBudget`] that threads share.
#[derive(Clone)]
pub(crate) struct SharedBudget(Arc<Mutex<FairBudget>>);

/// One client's part of a [`SharedBudget`].
pub(crate) struct Allocation {
    budget: SharedBudget,
    client: Client,
    amount: u64,
}

impl SharedBudget {
    pub fn new(capacity: u64) -> Self {
        Self(Arc::new(Mutex::new(FairBudget::new(capacity))))
    }

    /// Returns an empty allocation.
    pub fn create_allocation(&self, client: Client) -> Allocation {
        Allocation { budget: self.clone(), client, amount: 0 }
    }
}

impl Allocation {
    pub fn grow_to(&mut self, amount: u64) -> Result<(), Problem> {
        let increase = amount.saturating_sub(self.amount);
        if increase > 0 && !self.budget.0.lock().try_acquire(self.client, increase) {
            return Err(create_unavailable_problem(
                "this client's request bodies and unread replies fill its share of the signer's \
                 memory or disk",
            ));
        }
        self.amount += increase;
        Ok(())
    }

    pub fn shrink_to(&mut self, amount: u64) {
        let decrease = self.amount.saturating_sub(amount);
        self.budget.0.lock().release(self.client, decrease);
        self.amount -= decrease;
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
