//! One module per command group, each with its arguments and `run`.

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
            Self::Login => login::run_login(options),
            Self::LoginRule(action) => run_with_client(options, async |client| {
                login::run_rule_action(&client, action, options).await
            }),
            Self::Audit(action) => audit::run(action, options),
        }
    }
}
