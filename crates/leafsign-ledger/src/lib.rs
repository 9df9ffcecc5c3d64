//! The replicated ledger that binds each leafsign leaf to one message.
//!
//! Each module imports only those above it.
//!
//! | module | job | I/O |
//! |---|---|---|
//! | [`storage`] | file formats | [`storage::FileSystem`] |
//! | [`reservations`] | the heads and the store records in the reservation stores | none |
//! | [`consensus`] | Raft | none |
//! | [`layout_change`] | checks and orders the steps of a change of the replicas and stores | none |
//! | [`state`] | checks and records decisions: keys, leases, sessions, teams, bindings | the archive |
//! | `migration` | converts, fences and voids what earlier releases wrote | the archive |
//! | `vault` | every use of a master seed | none |
//! | [`disk`], [`backup`], [`transfer`] | data directories and backups | [`storage::FileSystem`] |
//! | [`work`] | the log writer, the applier and the jobs | [`storage::FileSystem`] |
//! | [`replica`] | the step function, with the leader's policy and recovery | none |
//! | `driver` | threads, clocks and store clients | [`Host`] |

#![forbid(unsafe_code)]

pub mod backup;
mod config;
pub mod consensus;
pub mod disk;
mod driver;
mod error;
pub mod layout_change;
mod migration;
mod quorum;
pub mod replica;
pub mod reservations;
pub mod state;
mod timing;
pub mod transfer;
mod vault;
pub mod work;

pub use config::{Policy, ReplicaConfig};
pub use driver::{Driver, Host};
pub use error::ReplicaError;
pub use leafsign_storage as storage;
pub use timing::{STORE_TIMEOUT, Timing, scale_interval};
pub use vault::KeyEncryptionKey;
