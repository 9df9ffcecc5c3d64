//! The signer's core against scripted replicas.

mod congestion;
mod failover;
mod harness;
mod queues;
mod safety;
mod trees;
