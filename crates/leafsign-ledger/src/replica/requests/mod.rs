//! The requests that entered the ledger at this replica, from their proposal to their reply.

mod matching;
mod proposal_tracker;
mod reply_queue;
mod saved_commit;

pub use self::matching::{Content, match_reply};
pub use self::proposal_tracker::{
    Forward, PendingProposal, ProposalTracker, Proposer, compute_shortcut_counter,
};
pub use self::reply_queue::{Recipient, ReplyQueue, WaitingReply};
pub use self::saved_commit::SavedCommit;
