//! The signer's core against scripted replicas.

mod congestion;
mod failover;
mod harness;
mod identities;
mod overload;
mod queues;
mod safety;
mod trees;
