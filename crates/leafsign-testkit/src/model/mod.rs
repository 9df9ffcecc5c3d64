//! Explicit-state models of the ledger's protocols.
//!
//! Each model has bounds that make it finite, and mutants that each remove one rule.
//! journal/model.md has the abstractions, the results and the counterexamples.

pub mod lease_and_timeout;
pub mod raft;
pub mod restore;
mod search;
pub mod sessions;

pub use self::search::{Report, Search, check_model};
