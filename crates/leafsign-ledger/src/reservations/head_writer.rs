//! Keeps this slot's head: one write at a time, by compare-and-swap (H1 to H3).

use std::time::Duration;

use leafsign_flow::TokenBucket;
use leafsign_protocol::{Ballot, Epoch, Mark, ReplicaId, is_mutant};

use super::head::Head;
use super::objects::{Content, ObjectAddress, Objects};
use super::store_id::compute_store_id;
use crate::timing::{BATCH_INTERVAL, HEAD_READ_INTERVAL};

/// Entries leave the leader one [`BATCH_INTERVAL`] apart, and arrive with jitter. A burst lets their
/// writes keep that rate without waiting for it.
const WRITE_BURST_COUNT: u32 = 8;

/// A head that its store has held. Raft sends a vote or an acknowledgement only from one of these,
/// and only [`HeadWriter`] and [`super::HeadProxy`] construct one.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct StoredHead(pub(super) Head);

/// What Raft needs the head to hold next.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct HeadUpdate {
    pub vote: Ballot,
    pub mark: Option<Mark>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum HeadEvent {
    /// This process takes the head as it is, with its ID.
    Adopted(StoredHead),
    Written(StoredHead),
    /// The head is gone, or another process has written it.
    Lost,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum HeadState {
    /// It is not read yet, or belongs to another cluster.
    Unknown,
    Owned(Head),
    /// Another process wrote it. It is adopted if a read from `quiet_at` on finds it unchanged.
    Contested {
        head: Head,
        quiet_at: Duration,
    },
    /// It is missing, or holds this value, which is of no use. Only a new ID can replace it.
    Replaceable(Option<Head>),
}

#[derive(Clone, Debug)]
pub struct HeadWriter {
    address: ObjectAddress,
    /// Time for which another writer must have left the head alone.
    quiet_period: Duration,
    state: HeadState,
    /// The last write, until it is known to be applied. It is repeated byte for byte, so that a
    /// request that is applied late is recognized.
    attempt: Option<Head>,
    /// The `attempt` at the time when the head went missing. The head can return with it.
    unanswered_head: Option<Head>,
    /// The head must be observed from this sequence on.
    requested_sequence: u64,
    /// The lowest sequence of an observation that can change `state`.
    next_sequence: u64,
    is_quiet_read_started: bool,
    write_tokens: TokenBucket,
}

impl StoredHead {
    /// Lets a test of Raft alone stand in for the store.
    #[cfg(any(test, feature = "simulation"))]
    pub fn assume_stored(head: Head) -> Self {
        Self(head)
    }
}

impl std::ops::Deref for StoredHead {
    type Target = Head;

    fn deref(&self) -> &Head {
        &self.0
    }
}

impl HeadWriter {
    pub fn new(address: ObjectAddress, quiet_period: Duration, objects: &Objects) -> Self {
        Self {
            address,
            quiet_period,
            state: HeadState::Unknown,
            attempt: None,
            unanswered_head: None,
            requested_sequence: objects.get_next_sequence(),
            next_sequence: objects.get_next_sequence(),
            is_quiet_read_started: false,
            write_tokens: TokenBucket::new(BATCH_INTERVAL, WRITE_BURST_COUNT),
        }
    }

    pub fn get_address(&self) -> &ObjectAddress {
        &self.address
    }

    pub fn get_state(&self) -> HeadState {
        self.state
    }

    /// Returns the write whose outcome was unknown at the latest [`HeadEvent::Lost`], if the head was missing.
    pub fn take_unanswered_head(&mut self) -> Option<Head> {
        self.unanswered_head.take()
    }

    pub fn request_read(&mut self, objects: &Objects) {
        self.requested_sequence = objects.get_next_sequence();
    }

    /// Compares the latest observation with what this process wrote (H2). `origin` is `None` on a
    /// replica without a history.
    pub fn observe_head(
        &mut self,
        now: Duration,
        objects: &Objects,
        origin: Option<Epoch>,
    ) -> Option<HeadEvent> {
        let object = objects.find_object(&self.address)?;
        let content = object.find_content_since(self.next_sequence)?;
        self.next_sequence = object.get_sequence() + 1;
        let (earlier, was_quiet) = (self.state, std::mem::take(&mut self.is_quiet_read_started));
        let found = match content {
            Content::Head(head) if origin.is_none_or(|origin| origin == head.origin) => Some(*head),
            Content::Missing => None,
            _ => return self.enter_state(HeadState::Unknown),
        };
        let state = match (earlier, found) {
            (HeadState::Owned(_), Some(head)) if self.attempt == found => {
                (self.state, self.attempt) = (HeadState::Owned(head), None);
                return Some(HeadEvent::Written(StoredHead(head)));
            }
            (_, Some(head)) if self.attempt == found => HeadState::Owned(head),
            (HeadState::Owned(known), Some(head)) if known == head => return None,
            (HeadState::Replaceable(known), _) if known == found => return None,
            (HeadState::Owned(_), None) => {
                self.unanswered_head = self.attempt;
                HeadState::Replaceable(None)
            }
            (_, None) => HeadState::Replaceable(None),
            (HeadState::Unknown, Some(head)) => HeadState::Owned(head),
            (HeadState::Contested { head: known, .. }, Some(head)) if known == head => {
                if was_quiet { HeadState::Owned(head) } else { earlier }
            }
            (HeadState::Owned(known), Some(head))
                if head.id == known.id
                    && head.counter < known.counter
                    && head.vote <= known.vote =>
            {
                tracing::error!(%head.id, "the store has rolled this replica's head back");
                HeadState::Replaceable(found)
            }
            (HeadState::Owned(_), Some(_)) if is_mutant!(OverwritesForeignHead) => return None,
            (_, Some(head)) if head.is_claimed() => HeadState::Owned(head),
            (_, Some(head)) => HeadState::Contested { head, quiet_at: now + self.quiet_period },
        };
        self.enter_state(state)
    }

    /// Starts the read or the write that is due, and returns when to call again.
    pub fn advance_head(
        &mut self,
        now: Duration,
        wall_time_ms: u64,
        objects: &mut Objects,
        update: Option<HeadUpdate>,
    ) -> Option<Duration> {
        let mut min_sequence = self.requested_sequence;
        match self.state {
            HeadState::Contested { quiet_at, .. } if now >= quiet_at => {
                (min_sequence, self.is_quiet_read_started) = (self.next_sequence, true);
            }
            HeadState::Owned(known) if self.attempt.is_some() || update.is_some() => {
                let due_at = self.write_tokens.get_next_token_time();
                if now < due_at {
                    return Some(due_at);
                }
                let update = update.map(|update| apply_update(known, update, wall_time_ms));
                self.write_head(now, objects, self.attempt.or(update).expect("a write is due"));
            }
            _ => {}
        }
        objects.refresh_object(now, &self.address, min_sequence, HEAD_READ_INTERVAL);
        None
    }

    /// Gives a replaceable head a new ID, which counts only once its promotion is committed.
    pub fn create_head(
        &mut self,
        now: Duration,
        objects: &mut Objects,
        origin: Epoch,
        id: ReplicaId,
    ) {
        if let HeadState::Replaceable(replaced) = self.state {
            // The mark stays, as evidence for a later recovery.
            let replaced = replaced.unwrap_or_default();
            let vote = replaced.mark.map(|mark| mark.position.ballot()).unwrap_or_default();
            let store_id = compute_store_id(&self.address.url);
            let head = self.attempt.unwrap_or(Head { origin, store_id, id, vote, ..replaced });
            self.write_head(now, objects, head);
        }
    }

    /// Gives up an owned head, so that [`Self::create_head`] replaces it.
    pub fn abandon_head(&mut self) -> Option<HeadEvent> {
        let HeadState::Owned(head) = self.state else { return None };
        self.enter_state(HeadState::Replaceable(Some(head)))
    }

    /// Adopts the head that this process has just claimed for a cold start.
    pub fn adopt_claim(&mut self, objects: &Objects, vote: Ballot) -> Option<StoredHead> {
        let object = objects.find_object(&self.address)?;
        let Content::Head(head) = *object.find_content_since(0)? else { return None };
        (head.vote == vote).then_some(())?;
        self.next_sequence = object.get_sequence() + 1;
        (self.state, self.attempt) = (HeadState::Owned(head), None);
        Some(StoredHead(head))
    }

    fn write_head(&mut self, now: Duration, objects: &mut Objects, head: Head) {
        // The write's condition is the last observation, so this process must have judged that.
        let is_judged = objects
            .find_object(&self.address)
            .is_some_and(|object| object.get_sequence() < self.next_sequence);
        if is_judged && objects.write_head(now, &self.address, head) {
            self.attempt = Some(head);
            self.write_tokens.take_token(now);
        }
    }

    fn enter_state(&mut self, state: HeadState) -> Option<HeadEvent> {
        self.attempt = None;
        match (std::mem::replace(&mut self.state, state), state) {
            (_, HeadState::Owned(head)) => Some(HeadEvent::Adopted(StoredHead(head))),
            (HeadState::Owned(_), _) => Some(HeadEvent::Lost),
            _ => None,
        }
    }
}

pub(super) fn apply_update(
    known: Head,
    HeadUpdate { vote, mark }: HeadUpdate,
    wall_time_ms: u64,
) -> Head {
    let is_moved = mark != known.mark;
    assert!(
        !is_moved || mark.is_some_and(|mark| mark.position.ballot() == vote),
        "mark {mark:?} is not of ballot {vote:?}"
    );
    let marked_at_ms = if is_moved { wall_time_ms } else { known.marked_at_ms };
    let head = Head { vote, mark, marked_at_ms, counter: known.counter + 1, ..known };
    known.check_successor(&head);
    head
}
