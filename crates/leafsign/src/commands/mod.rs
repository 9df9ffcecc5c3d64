//! One module per command group, each with `Args` and `run`.

mod audit;
mod bench;
mod cluster;
mod completions;
mod dev;
mod key;
mod ledger;
mod recover;
mod sign;
mod signer;
mod team;
mod token;
mod verify;

use std::process::ExitCode;

use crate::GlobalOptions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign files, and verify the signatures
    Sign(sign::Args),
    /// Verify a signature offline
    Verify(verify::Args),
    /// Create, inspect and freeze keys
    Key(key::Args),
    /// Manage teams, their grants and their limits
    Team(team::Args),
    /// Manage bearer tokens
    Token(token::Args),
    /// Search, export and verify the audit log
    Audit(audit::Args),
    /// Offer a load, measure it, and check the promises from what the clients saw
    Bench(Box<bench::Args>),
    /// Run a whole cluster on this machine
    Dev(dev::Args),
    /// Set up, inspect, back up and repair a cluster
    Cluster(cluster::Args),
    /// Unseal the ledger after most replicas stopped together, or were restored
    Recover(recover::Args),
    /// Run a ledger replica
    Ledger(ledger::Args),
    /// Run a signer
    Signer(signer::Args),
    /// Print a shell completion script
    Completions(completions::Args),
}

impl Command {
    /// Runs the command. `main` reports an error; a command that has reported its own failure
    /// returns `Ok(ExitCode::FAILURE)`.
    pub fn run(self, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
        match self {
            Self::Sign(args) => sign::run(args, options),
            Self::Verify(args) => verify::run(args, options),
            Self::Key(args) => key::run(args, options),
            Self::Team(args) => team::run(args, options),
            Self::Token(args) => token::run(args, options),
            Self::Audit(args) => audit::run(args, options),
            Self::Bench(args) => bench::run(*args, options),
            Self::Dev(args) => dev::run(args, options),
            Self::Cluster(args) => cluster::run(args, options),
            Self::Recover(args) => recover::run(args, options),
            Self::Ledger(args) => ledger::run(args, options),
            Self::Signer(args) => signer::run(args, options),
            Self::Completions(args) => completions::run(args, options),
        }
    }
}
