//! The replicated ledger that binds each leafsign leaf to one message.
//!
//! | module | job | I/O |
//! |---|---|---|
//! | `state` | the deterministic state machine: keys, leases, sessions, teams, bindings | none |
//! | `recovery` | the decisions of a cold start and the skip of a restore | none |
//! | `vault` | every use of a master seed | none |
//! | [`storage`], `disk`, [`backup`] | file formats, and the directories built from them | [`storage::FileSystem`] |
//! | [`transfer`] | copying a ledger from a replica | [`transfer::Source`] |
//! | `raft` | the Raft library's adapters | through `replica` |
//! | `replica` | the tasks of a running [`Replica`] | [`Host`] |

#![forbid(unsafe_code)]

pub mod backup;
mod config;
mod disk;
mod error;
mod host;
mod raft;
mod recovery;
mod replica;
// Public only for `benches/apply.rs`.
#[doc(hidden)]
pub mod state;
pub mod storage;
pub mod transfer;
mod vault;

pub use config::{ReplicaConfig, Timing};
pub use error::ReplicaError;
pub use host::Host;
#[cfg(feature = "simulation")]
pub use replica::simulation;
pub use replica::{Replica, ReplicaMetrics};
pub use vault::KeyEncryptionKey;
