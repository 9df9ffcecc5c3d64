//! The requests that the filter has shed, until their refusals are written.

use std::collections::VecDeque;

use tokio::time::Instant;

use super::super::linger::LINGER_TIMEOUT;
use super::super::problem::REFUSAL_DELAY;

/// A client at its limit of streams would wait, so refusals beyond this many are sent at once.
/// At twice as many, the client does not read, and `h2` applies its limits.
const MAX_DELAYED_COUNT: usize = 2048;
/// As many as a connection can have open.
const MAX_UNFINISHED_COUNT: usize = 4096;

/// `delayed` and `receiving` are in order of their stream IDs, and so of their times.
#[derive(Default)]
pub struct PendingRefusals {
    delayed: VecDeque<Refusal>,
    /// Due refusals whose request's body has not ended. A response would have to be followed by a
    /// reset, after which Node 20 never closes a stream whose body still waits for the window.
    receiving: VecDeque<Refusal>,
    /// The latest streams that were refused before the end of their request, whose rest may be in flight.
    unfinished_ids: VecDeque<u32>,
}

pub struct Refusal {
    pub stream_id: u32,
    pub state: StreamState,
    due_at: Instant,
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub enum StreamState {
    Receiving,
    Received,
    Reset,
}

impl PendingRefusals {
    pub fn is_empty(&self) -> bool {
        self.delayed.is_empty() && self.receiving.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.delayed.len() + self.receiving.len() >= 2 * MAX_DELAYED_COUNT
    }

    /// Returns when the first refusal needs a poll, and when the last one does.
    pub fn get_due_times(&self) -> Option<(Instant, Instant)> {
        let first = self.receiving.front().or(self.delayed.front())?;
        Some((first.due_at, self.delayed.back().unwrap_or(first).due_at))
    }

    /// `stream_id` must exceed every earlier one.
    pub fn push_stream(&mut self, now: Instant, stream_id: u32) {
        let due_at = now + REFUSAL_DELAY;
        self.delayed.push_back(Refusal { stream_id, state: StreamState::Receiving, due_at });
    }

    /// Records the state that a frame of the client implies. Returns whether the stream has a refusal.
    pub fn update_stream(&mut self, stream_id: u32, state: StreamState) -> bool {
        let get_id = |refusal: &Refusal| refusal.stream_id;
        let search = match self.delayed.back() {
            // A body mostly follows its head.
            Some(last) if last.stream_id == stream_id => Ok(self.delayed.len() - 1),
            _ => self.delayed.binary_search_by_key(&stream_id, get_id),
        };
        let index = match search {
            Ok(index) => index,
            Err(index) => match self.receiving.binary_search_by_key(&stream_id, get_id) {
                Ok(receiving_index) if state != StreamState::Receiving => {
                    let refusal = self.receiving.remove(receiving_index).expect("it was found");
                    self.delayed.insert(index, refusal);
                    index
                }
                search => return search.is_ok(),
            },
        };
        let earlier_state = &mut self.delayed[index].state;
        if state == StreamState::Reset || *earlier_state == StreamState::Receiving {
            *earlier_state = state;
        }
        true
    }

    /// Whether the stream's refusal was written before the end of its request.
    pub fn is_unfinished(&self, stream_id: u32) -> bool {
        self.unfinished_ids.contains(&stream_id)
    }

    /// Removes a refusal that is due. It waits for up to `LINGER_TIMEOUT` for the end of its request's
    /// body, and for `can_respond`.
    pub fn pop_due_refusal(&mut self, now: Instant, can_respond: bool) -> Option<Refusal> {
        let is_expired = |refusal: &mut Refusal| now >= refusal.due_at + LINGER_TIMEOUT;
        while let Some(first) = self.delayed.front()
            && (now >= first.due_at || self.delayed.len() > MAX_DELAYED_COUNT)
        {
            match first.state {
                StreamState::Receiving => self.receiving.extend(self.delayed.pop_front()),
                StreamState::Received if !can_respond => break,
                StreamState::Received | StreamState::Reset => return self.delayed.pop_front(),
            }
        }
        let refusal = self.receiving.pop_front_if(is_expired);
        let refusal = refusal.or_else(|| self.delayed.pop_front_if(is_expired))?;
        if refusal.state == StreamState::Receiving {
            self.unfinished_ids.truncate(MAX_UNFINISHED_COUNT - 1);
            self.unfinished_ids.push_front(refusal.stream_id);
        }
        Some(refusal)
    }
}
