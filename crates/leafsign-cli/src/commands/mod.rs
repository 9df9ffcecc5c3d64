//! One module per command group, each with its arguments and `run`.

mod approval;
mod audit;
mod caliptra;
mod certificate;
mod key;
mod login;
mod sign;
mod sign_batch;
mod team;
mod token;
mod verify;

use std::process::ExitCode;

use crate::GlobalOptions;
use crate::connection::run_with_client;

/// The commands of build teams and admins.
#[derive(clap::Subcommand)]
pub enum ClientCommand {
    /// Sign files, and verify the signatures
    Sign(sign::Args),
    /// Sign any number of messages, from JSON Lines to JSON Lines, on all signers
    SignBatch(sign_batch::Args),
    /// Verify a signature offline
    Verify(verify::Args),
    /// Create X.509 certificates and certificate requests
    #[command(subcommand)]
    Certificate(certificate::Action),
    /// Sign and verify Caliptra's firmware bundles
    #[command(subcommand)]
    Caliptra(caliptra::Action),
    /// Create, inspect, freeze and retire keys
    #[command(subcommand)]
    Key(key::Action),
    /// Manage teams, their grants and their limits
    #[command(subcommand)]
    Team(team::Action),
    /// Manage bearer tokens
    #[command(subcommand)]
    Token(token::Action),
    /// Request, inspect, approve and reject signatures and changes that need several people
    #[command(subcommand)]
    Approval(approval::Action),
    /// Log in with OIDC, and print a token for one hour; in a CI job other commands do so by themselves
    Login(login::LoginArgs),
    /// Map the OIDC ID tokens of CI jobs and people to teams
    #[command(subcommand)]
    LoginRule(login::RuleAction),
    /// Search, export and verify the audit log
    #[command(subcommand)]
    Audit(audit::Action),
}

impl ClientCommand {
    pub fn run(self, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
        match self {
            Self::Sign(args) => sign::run(args, options),
            Self::SignBatch(args) => sign_batch::run(args, options),
            Self::Verify(args) => verify::run(args, options),
            Self::Certificate(action) => run_with_client(options, async |client| {
                certificate::run(&client, action, options).await
            }),
            Self::Caliptra(action) => caliptra::run(action, options),
            Self::Key(action) => {
                run_with_client(options, async |client| key::run(&client, action, options).await)
            }
            Self::Team(action) => {
                run_with_client(options, async |client| team::run(&client, action, options).await)
            }
            Self::Token(action) => {
                run_with_client(options, async |client| token::run(&client, action, options).await)
            }
            Self::Approval(action) => run_with_client(options, async |client| {
                approval::run(&client, action, options).await
            }),
            Self::Login(args) => login::run_login(args, options),
            Self::LoginRule(action) => run_with_client(options, async |client| {
                login::run_rule_action(&client, action, options).await
            }),
            Self::Audit(action) => audit::run(action, options),
        }
    }
}
