//! The order of one replica's votes, marks and counts.
//!
//! These assertions read only the replica's own memory. No message, restored disk, resumed snapshot or
//! rolled-back store violates one, since Raft refuses such input before it changes this state.

use leafsign_protocol::{Ballot, is_mutant};

use super::{Message, Raft};

impl Raft {
    /// Call it between two steps.
    pub(super) fn check_invariants(&self) {
        let counts = self.log.get_first_index()..=self.log.get_next_index();
        let Self { id, vote, commit_count, durable_count, .. } = *self;
        assert!(
            counts.contains(&commit_count),
            "commit count {commit_count} is outside {counts:?}"
        );
        assert!(
            counts.contains(&durable_count),
            "durable count {durable_count} is outside {counts:?}"
        );
        let last_ballot = self.log.get_last_ballot();
        assert!(vote >= last_ballot, "vote {vote:?} is below the log's ballot {last_ballot:?}");
        if let Some(head) = self.head {
            assert_eq!(head.id, id, "the adopted head has another ID");
            assert!(
                vote >= head.vote || is_mutant!(ForgetsVote),
                "vote {vote:?} is below the stored vote {:?}",
                head.vote
            );
        }
        if self.is_leader() {
            assert_eq!(vote.leader, id, "the leader has voted for another replica");
            assert_eq!(vote, last_ballot, "the leader's log does not end in its ballot");
        }
    }

    /// Asserts that the head holds the vote or the acknowledgement in `message` (H1).
    pub(super) fn check_promise(&self, message: &Message) {
        let stored = self.head.map(|head| (head.vote, head.mark));
        match *message {
            Message::Vote { ballot, mark, .. } => assert!(
                stored == Some((ballot, mark)) || is_mutant!(VotesBeforeHeadWrite),
                "the vote for {ballot:?} precedes its write; the head holds {stored:?}"
            ),
            Message::Acknowledge { ballot, durable: Some(mark), .. } => assert!(
                mark.position.ballot() != ballot
                    || stored.is_some_and(|(_, stored_mark)| stored_mark == Some(mark))
                    || is_mutant!(AcknowledgesBeforeHeadWrite),
                "the acknowledgement of {mark:?} precedes its write; the head holds {stored:?}"
            ),
            _ => {}
        }
    }

    /// Asserts that a cold start's `vote` lowers no vote.
    pub(super) fn check_epoch_vote(&self, vote: Ballot) {
        assert!(vote >= self.vote, "the epoch's vote {vote:?} is below vote {:?}", self.vote);
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};
    use std::time::Duration;

    use leafsign_protocol::{Appended, Priority};

    use super::*;
    use crate::consensus::Confirmation;
    use crate::replica::fixtures::*;
    use crate::reservations::{Head, StoredHead};

    /// Runs `step` on a follower whose log has three entries of term 1, and whose head marks the second.
    #[track_caller]
    fn assert_panic(expected: &str, step: impl FnOnce(&mut Raft)) {
        let head = create_head(0, Some(create_logged_mark(1)));
        let mut raft = create_restarted_raft(create_log(3), head);
        raft.take_outputs();
        let result = catch_unwind(AssertUnwindSafe(|| {
            step(&mut raft);
            raft.take_outputs();
        }));
        let message = *result.expect_err(expected).downcast::<String>().unwrap();
        assert!(message.contains(expected), "{message}");
    }

    fn create_stored_head(term_number: u64, marked_index: u64) -> StoredHead {
        let head = create_head(0, Some(create_logged_mark(marked_index)));
        StoredHead::assume_stored(Head { vote: create_ballot(ORIGIN, term_number), ..head })
    }

    fn lead_term_2(raft: &mut Raft) {
        raft.raise_vote(create_ballot(ORIGIN, 2));
        raft.start_leading(Duration::ZERO, None, &[]);
    }

    #[test]
    fn panics_on_a_count_outside_the_log() {
        assert_panic("commit count 4", |raft| raft.commit_count = 4);
        assert_panic("durable count 4", |raft| raft.durable_count = 4);
        assert_panic("commit count 0", |raft| raft.compact_log(2, 0));
    }

    #[test]
    fn panics_on_a_vote_that_falls() {
        let earlier = create_ballot(ORIGIN, 0);
        assert_panic("below the log's ballot", |raft| raft.vote = earlier);
        assert_panic("below the stored vote", |raft| raft.head = Some(create_stored_head(2, 1)));
        assert_panic("another ID", |raft| raft.id = create_id(1));
        assert_panic("the epoch's vote", |raft| {
            raft.start_epoch_without_head(Duration::ZERO, earlier, 3, create_members(), &[])
        });
    }

    #[test]
    fn panics_on_a_head_write_that_lowers_the_vote_or_the_mark() {
        assert_panic("is below the head's vote", |raft| {
            raft.handle_head_write(Duration::ZERO, create_stored_head(0, 1))
        });
        assert_panic("is below the head's mark", |raft| {
            raft.handle_head_write(Duration::ZERO, create_stored_head(1, 0))
        });
    }

    #[test]
    fn panics_on_a_leader_outside_its_ballot() {
        assert_panic("does not end in its ballot", |raft| {
            lead_term_2(raft);
            raft.vote = create_ballot(ORIGIN, 3);
        });
        assert_panic("has voted for another replica", |raft| {
            lead_term_2(raft);
            raft.vote.leader = create_id(1);
        });
        assert_panic("an earlier process may have led", |raft| {
            raft.adopt_head(Duration::ZERO, create_stored_head(2, 1), 1);
            lead_term_2(raft);
        });
    }

    #[test]
    fn panics_on_a_vote_or_an_acknowledgement_before_its_write() {
        let (ballot, mark) = (create_ballot(ORIGIN, 2), Some(create_logged_mark(1)));
        let answered_nonce = Appended(None);
        let vote = Message::Vote { ballot, last: None, mark, incarnation: None, answered_nonce };
        assert_panic("the vote for", |raft| raft.broadcast(Priority::Control, &vote));
        let (ballot, durable) = (create_ballot(ORIGIN, 1), Some(create_logged_mark(2)));
        let message =
            Message::Acknowledge { ballot, durable, confirmation: Confirmation::Confirmed };
        assert_panic("the acknowledgement of", |raft| {
            raft.send_control(create_id(1).slot, message)
        });
    }
}
