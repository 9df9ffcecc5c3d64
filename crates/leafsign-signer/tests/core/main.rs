//! The signer's core against scripted replicas.

mod failover;
mod harness;
mod queues;
mod safety;
mod trees;
