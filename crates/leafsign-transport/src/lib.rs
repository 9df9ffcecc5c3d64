//! Mutual-TLS message links between leafsign nodes, and the certificates that authenticate them.
//!
//! A link carries frames of three priorities. Those of one priority arrive in order and reliably
//! until the link resets, and frames are dropped while it is down. The peer's role comes from its
//! certificate. docs/internals/architecture.md gives an overview of the protocol.
//!
//! | channel | recovery packets | slows down for |
//! |---|---|---|
//! | Control | yes | its own queue of 400 ms |
//! | Log | yes | its own queue of 40 ms |
//! | Bulk | no | any queue of 10 ms, or an overflow; beside TCP flows, only down to its share |
//!
//! - **Loss.** The packets of each 8 ms get 1 to 6 Reed-Solomon packets, by the measured loss;
//!   further losses are retransmitted.
//! - **Path.** The peer acknowledges data on both UDP and TCP. When one path stalls, loses 20% or is
//!   policed, its data moves to the other, in shorter packets if long ones are dropped. Data returns
//!   to UDP once a copy of it has passed there for 1 s.
//! - **Failure.** After 0.6 s without progress in either direction, the link dials a replacement. It
//!   closes after 2 s if only small messages pass, and after 10 s if nothing does.
//! - **Snapshots.** Both paths use AES-GCM-SIV, which tolerates a repeated nonce. A link resets when
//!   its ends disagree about what a channel has delivered.

#![forbid(unsafe_code)]

pub mod authority;
mod cipher;
mod cipher_suite;
mod connection;
mod credentials;
mod endpoint;
mod fallback_warning;
mod identity;
mod link;
mod liveness;
mod metrics;
mod queue;
mod replica_links;
mod revocation;
mod server;
mod session;
mod socket;
mod stream;
mod versions;

pub use credentials::{Credentials, CredentialsError, TlsFiles};
pub use identity::{CertificateInfo, ROLE_DOMAIN, Role};
pub use leafsign_protocol::links::Path;
pub use link::Link;
pub use metrics::LinkCollector;
pub use queue::{ConnectionStatus, MAX_CLIENT_FRAME_LEN, MAX_REPLICA_FRAME_LEN};
pub use replica_links::ReplicaLinks;
pub use revocation::parse_revocations;
pub use server::Server;
pub use versions::VERSION_MISMATCH;
