//! The signer's core against scripted replicas.

mod congestion;
mod failover;
mod fairness;
mod harness;
mod identities;
mod overload;
mod queues;
mod resumption;
mod safety;
mod startup;
mod tree_results;
mod trees;
