//! One module per command group, each with its arguments and `run`.

mod bench;
mod cluster;
mod dev;
mod ledger;
mod migrate;
mod recover;
mod signer;

use std::process::ExitCode;

use leafsign_cli::{ClientCommand, Commands, GlobalOptions};

#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Client(ClientCommand),
    /// Offer a load, measure it, and check the promises from what the clients saw
    Bench(Box<bench::Args>),
    /// Run a whole cluster on this machine
    Dev(dev::Args),
    /// Set up, inspect, back up and repair a cluster
    Cluster(cluster::Args),
    /// Unseal the ledger after every node stopped together, or most replicas were restored
    Recover(recover::Args),
    /// Prepare a stopped replica's data of cluster version 3 or earlier for this release
    Migrate(migrate::Args),
    /// Run a ledger replica
    Ledger(ledger::Args),
    /// Run a signer
    Signer(signer::Args),
}

impl Commands for Command {
    fn run(self, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
        match self {
            Self::Client(command) => command.run(options),
            Self::Bench(args) => bench::run(*args, options),
            Self::Dev(args) => dev::run(args, options),
            Self::Cluster(args) => cluster::run(args, options),
            Self::Recover(args) => recover::run(args, options),
            Self::Migrate(args) => migrate::run(args, options),
            Self::Ledger(args) => ledger::run(args, options),
            Self::Signer(args) => signer::run(args, options),
        }
    }
}
