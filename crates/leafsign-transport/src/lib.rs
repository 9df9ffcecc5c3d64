//! Mutual-TLS message links between leafsign nodes, and the certificates that authenticate them.
//!
//! A link carries frames of three priorities. Those of one priority arrive in order and reliably
//! until the link resets, and frames are dropped while it is down. The peer's role comes from its
//! certificate. docs/architecture.md describes the protocol.

#![forbid(unsafe_code)]

pub mod authority;
mod cipher;
mod connection;
mod credentials;
mod endpoint;
mod identity;
mod link;
mod liveness;
mod metrics;
mod queue;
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
pub use revocation::Revocations;
pub use server::Server;
pub use versions::VERSION_MISMATCH;
