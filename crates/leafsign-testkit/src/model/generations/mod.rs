//! A recovery without the stores starts a generation, which owns leaves that no other one uses.
//!
//! - [`sectors`]: Generations use disjoint leaves, for created and imported keys.
//! - [`claims`]: An interrupted or repeated recovery reuses no leaf of its own generation.
//! - [`upgrade`]: A key from before the sectors gets one layout, whichever release restores it.
//! - [`seals`]: Evidence of a rollback ends a generation, and nothing else does.
//!
//! In the first three, no head stops a history: each one commits for ever.

pub mod claims;
pub mod seals;
pub mod sectors;
pub mod upgrade;

pub const DISJOINT_GENERATIONS: &str = "P1: no leaf signs in two generations";
