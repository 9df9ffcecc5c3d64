//! Connections that are discarded together.
//!
//! A firewall that drops one connection silently has usually dropped all of them, and each would
//! cost a timeout to discover. So one request without a response discards every kept connection,
//! unless it is a transfer that has advanced.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::progress::Transfer;

/// Covers a TLS handshake between continents. Progress extends it for the record.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The current connection pool, of type `P`.
#[derive(Debug)]
pub(crate) struct PoolSlot<P>(Mutex<Option<Arc<P>>>);

/// Discards its pool when dropped, unless [`Self::keep_pool`] consumes it, or its transfer has advanced.
pub(crate) struct PoolGuard<'a, P> {
    slot: &'a PoolSlot<P>,
    pool: Option<Arc<P>>,
    transfer: Option<Transfer<'a>>,
}

impl<P> Default for PoolSlot<P> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<P> PoolSlot<P> {
    pub fn get_pool(&self, create_pool: impl FnOnce() -> P) -> Arc<P> {
        self.0.lock().get_or_insert_with(|| Arc::new(create_pool())).clone()
    }

    pub fn discard_pool(&self) {
        *self.0.lock() = None;
    }

    /// Call this before a request on `pool`. Requests in progress keep a discarded pool open.
    pub fn guard_pool<'a>(&'a self, pool: Arc<P>, transfer: Transfer<'a>) -> PoolGuard<'a, P> {
        PoolGuard { slot: self, pool: Some(pool), transfer: Some(transfer) }
    }
}

impl<P> PoolGuard<'_, P> {
    pub fn keep_pool(mut self) {
        self.pool = None;
        self.transfer.take().into_iter().for_each(Transfer::finish_transfer);
    }
}

impl<P> Drop for PoolGuard<'_, P> {
    fn drop(&mut self) {
        if let Some(pool) = &self.pool
            && !self.transfer.as_ref().is_some_and(Transfer::has_advanced)
        {
            // A late failure on an earlier pool says nothing about the current one.
            self.slot.0.lock().take_if(|current| Arc::ptr_eq(current, pool));
        }
    }
}
