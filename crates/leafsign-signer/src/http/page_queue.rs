//! A fair queue of list requests in front of a window.
//!
//! A page of a thousand keys costs the ledger, its link and the signer as much as several
//! signatures, and their queues are first-in, first-out. The window keeps those queues short.

use std::sync::Arc;
use std::time::{Duration, Instant};

use leafsign_flow::{DelayWindow, Permit, RoundTripEstimator, Stage};
use leafsign_protocol::http::Problem;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::core::{Client, LEDGER_TIMEOUT, create_overload_problem};

const MAX_PAGE_COUNT: usize = 32;
/// The window's target, relative to the delay of a lone page.
const TARGET_DELAY_RATIO: f64 = 1.125;

#[derive(Clone)]
pub(super) struct PageQueue(Arc<Mutex<State>>);

struct State {
    /// Its unit is pages.
    stage: Stage<Client, oneshot::Sender<PagePermit>>,
    lone_delay: RoundTripEstimator,
    started_at: Instant,
}

/// The right to fetch one page. Dropping it ends that without a measurement.
pub(super) struct PagePermit {
    queue: PageQueue,
    /// `None` once the window no longer counts it.
    permit: Option<Permit>,
    is_alone: bool,
}

impl PageQueue {
    pub fn new() -> Self {
        let stage = Stage::new(DelayWindow::new(LEDGER_TIMEOUT, 1..=MAX_PAGE_COUNT));
        let state = State { stage, lone_delay: Default::default(), started_at: Instant::now() };
        Self(Arc::new(state.into()))
    }

    pub async fn acquire_permit(&self, client: Client) -> Result<PagePermit, Problem> {
        let (sender, receiver) = oneshot::channel();
        {
            let state = &mut *self.0.lock();
            state.stage.push_group(client, Duration::MAX, 1, [sender]);
            self.grant_permits(state);
        }
        let result = tokio::time::timeout(LEDGER_TIMEOUT, receiver).await;
        result.ok().and_then(Result::ok).ok_or_else(create_overload_problem)
    }

    fn grant_permits(&self, state: &mut State) {
        let now = state.started_at.elapsed();
        while let Some(sender) = state.stage.pop_item(now) {
            let window = &mut state.stage.window;
            let is_alone = window.get_in_flight() == 0;
            let permit = Some(window.acquire(now, 1));
            if let Err(mut unused) =
                sender.send(PagePermit { queue: self.clone(), permit, is_alone })
            {
                window.cancel(unused.permit.take().expect("the permit is new"));
            }
        }
    }
}

impl PagePermit {
    /// Records that the page is ready.
    pub fn complete(mut self) {
        let permit = self.permit.take().expect("a granted permit is counted");
        let state = &mut *self.queue.0.lock();
        let now = state.started_at.elapsed();
        let delay = now - permit.get_sent_at();
        // A page that queued behind others must not raise the target, or the queue would only grow.
        if self.is_alone || state.lone_delay.get_base().is_none_or(|base| delay < base) {
            state.lone_delay.record_sample(delay);
        }
        let base_delay = state.lone_delay.get_base().unwrap_or(delay);
        state.stage.window.set_target_delay(base_delay.mul_f64(TARGET_DELAY_RATIO));
        state.stage.window.complete(now, permit);
        self.queue.grant_permits(state);
    }
}

impl Drop for PagePermit {
    fn drop(&mut self) {
        if let Some(permit) = self.permit.take() {
            let state = &mut *self.queue.0.lock();
            state.stage.window.cancel(permit);
            self.queue.grant_permits(state);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn light_client_passes_a_backlog_and_cancelled_waiters_hold_no_permit() {
        let queue = PageQueue::new();
        let start_waiter = |client_id| {
            let mut waiter = Box::pin(queue.acquire_permit(Client::Connection(client_id)));
            let permit = waiter.as_mut().now_or_never().map(Result::unwrap);
            (permit, waiter)
        };
        let mut permits: Vec<_> = (0..MAX_PAGE_COUNT).map(|_| start_waiter(1).0.unwrap()).collect();
        let backlog: Vec<_> = (0..100).map(|_| start_waiter(1)).collect();
        let (permit, light_waiter) = start_waiter(2);
        assert!(permit.is_none() && backlog.iter().all(|(permit, _)| permit.is_none()));

        permits.truncate(MAX_PAGE_COUNT - 2);
        light_waiter.now_or_never().unwrap().unwrap().complete();
        drop((backlog, permits));
        let stage = &queue.0.lock().stage;
        assert_eq!((stage.queue.len(), stage.window.get_in_flight()), (0, 0));
    }
}
