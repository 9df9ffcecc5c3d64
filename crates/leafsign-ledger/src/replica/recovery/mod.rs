//! How a replica gets back into a group: by copying a peer's state, or by a cold start.

mod catch_up;
mod cold_start;
mod plan;
#[cfg(test)]
mod plan_tests;
mod receipt;
mod survey;

pub use self::catch_up::{CatchUp, CatchUpEvent};
pub use self::cold_start::ColdStart;
pub use self::plan::Recovery;
