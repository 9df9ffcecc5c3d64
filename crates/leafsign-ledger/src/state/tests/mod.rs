//! Tests of the state machine through its log entries.

mod admin;
pub mod fixture;
mod leaves;
mod restore_cost;
mod sessions;
