//! The signer: an HTTPS service that turns the ledger's bindings into signatures.
//!
//! [`core`] makes every protocol decision, and [`jobs`] does the hashing; neither performs I/O.

#![forbid(unsafe_code)]

pub mod core;
pub mod jobs;
