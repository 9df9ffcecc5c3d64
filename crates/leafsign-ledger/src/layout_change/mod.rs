//! The steps from one layout of the replicas and their heads to another.
//!
//! Any step can be the last one, since the operator's command can stop. So each intermediate layout
//! must survive the rollbacks that both ends survive (C4).
//!
//! | type | job |
//! |---|---|
//! | [`LayoutState`] | a cluster between two steps, and the state after each kind of step |
//! | [`PlacementRule`] | refuses a step after which one replica, store or region holds most heads |
//! | [`Planner`] | searches for an order of steps that the leader accepts |

mod plan;
mod rule;
mod state;
#[cfg(test)]
mod tests;

pub use self::plan::{Planner, Step};
pub use self::rule::PlacementRule;
pub use self::state::{LayoutState, StepError};

/// The refusal of a command whose replica had not applied the answer to an earlier one when it arrived.
pub const OUTDATED_COMMAND: &str =
    "another command on the stores or the replicas has finished meanwhile; run this one again";
