//! One module per command group, each with its arguments and `run`.

mod audit;
mod bench;
mod cluster;
mod completions;
mod dev;
mod key;
mod ledger;
mod login;
mod recover;
mod sign;
mod signer;
mod team;
mod token;
mod verify;

use std::process::ExitCode;

use crate::GlobalOptions;
use crate::user::run_with_client;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign files, and verify the signatures
    Sign(sign::Args),
    /// Verify a signature offline
    Verify(verify::Args),
    /// Create, inspect and freeze keys
    #[command(subcommand)]
    Key(key::Action),
    /// Manage teams, their grants and their limits
    #[command(subcommand)]
    Team(team::Action),
    /// Manage bearer tokens
    #[command(subcommand)]
    Token(token::Action),
    /// Exchange a CI job's OIDC ID token for a token, and print it; other commands do so by themselves
    Login,
    /// Map the OIDC ID tokens of CI jobs to teams
    #[command(subcommand)]
    LoginRule(login::RuleAction),
    /// Search, export and verify the audit log
    #[command(subcommand)]
    Audit(audit::Action),
    /// Offer a load, measure it, and check the promises from what the clients saw
    Bench(Box<bench::Args>),
    /// Run a whole cluster on this machine
    Dev(dev::Args),
    /// Set up, inspect, back up and repair a cluster
    Cluster(cluster::Args),
    /// Unseal the ledger after every node stopped together, or most replicas were restored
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
            Self::Key(action) => {
                run_with_client(options, async |client| key::run(&client, action, options).await)
            }
            Self::Team(action) => {
                run_with_client(options, async |client| team::run(&client, action, options).await)
            }
            Self::Token(action) => {
                run_with_client(options, async |client| token::run(&client, action, options).await)
            }
            Self::Login => login::run_login(options),
            Self::LoginRule(action) => run_with_client(options, async |client| {
                login::run_rule_action(&client, action, options).await
            }),
            Self::Audit(action) => audit::run(action, options),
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
