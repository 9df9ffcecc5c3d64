//! `leafsign token`: bearer tokens of teams and admins.

mod rotation;

use std::path::PathBuf;
use std::process::ExitCode;

use leafsign_client::Client;
use leafsign_protocol::ErrorCode;
use leafsign_protocol::http::TokenList;
use serde_json::json;

use crate::GlobalOptions;
use crate::output::{format_table_with_header, print_result};
use crate::time::{format_time, parse_duration_seconds};
use crate::tokens::{RoleName, find_token_team, resolve_token_id};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Create a token and print it, once; the team `admin` makes an admin token
    Create {
        team: String,
        /// Lifetime such as 12h or 90d; unlimited by default
        #[arg(long, value_name = "DURATION", value_parser = parse_duration_seconds)]
        expires_in: Option<u64>,
        /// [default: admin for the team `admin`, else signer]
        #[arg(long, ignore_case = true)]
        role: Option<RoleName>,
        /// What the token is for
        #[arg(long, value_name = "TEXT")]
        label: Option<String>,
    },
    /// Show the team, the role and the owner of the token in use
    Status,
    /// Revoke the token in use, and print one with the same role, owner, label and expiry
    Rotate {
        /// Save the new token in this new file before the old one is revoked, and do not print it
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// List a team's tokens, without their secrets
    List { team: String },
    /// Revoke a token on every signer
    #[command(allow_missing_positional = true)]
    Revoke {
        /// By default, every team is searched
        team: Option<String>,
        /// The ID from `token list`, or the token itself; - reads it from standard input
        #[arg(value_name = "ID_OR_TOKEN")]
        id: String,
    },
    /// Revoke the token in use
    RevokeSelf,
}

pub async fn run(
    client: &Client,
    action: Action,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    match action {
        Action::Create { team, expires_in, role, label } => {
            let token =
                client.create_labeled_token(&team, role.map(Into::into), expires_in, label).await?;
            print_result(options, &token, |token| {
                // Standard output has the secret alone, for `TOKEN=$(leafsign token create ...)`.
                eprintln!(
                    "created token {} of team {team}; expires: {}",
                    token.id,
                    format_expiry(token.expires_at_ms)
                );
                token.token.clone()
            })
        }
        Action::Status => print_result(options, &client.get_own_token().await?, |token| {
            let list = TokenList { tokens: vec![token.clone()], next: None };
            format!("team {}\n{}", token.team, format_tokens(&list))
        }),
        Action::Rotate { output } => {
            rotation::rotate_token(client, output.as_deref(), options).await
        }
        Action::RevokeSelf => {
            client.revoke_own_token().await?;
            print_result(options, &json!({ "revoked": true }), |_| "revoked the token".into())
        }
        Action::List { team } => print_result(
            options,
            &TokenList { tokens: client.list_tokens(&team).await?, next: None },
            format_tokens,
        ),
        Action::Revoke { team, id } => {
            let id = resolve_token_id(&id)?;
            let is_own_token = team.is_none() && id == client.get_token_id();
            let team = match team {
                Some(team) => team,
                None => find_token_team(client, &id).await?,
            };
            match client.revoke_token(&team, &id).await {
                Err(error) if is_own_token && error.get_code() == Some(ErrorCode::Forbidden) => {
                    client.revoke_own_token().await?
                }
                result => result?,
            }
            print_result(options, &json!({ "team": team, "id": id, "revoked": true }), |_| {
                format!("revoked token {id} of team {team}")
            })
        }
    }
}

fn format_tokens(list: &TokenList) -> String {
    let rows = list.tokens.iter().map(|token| {
        [
            token.id.clone(),
            format_time(token.created_at_ms),
            format_expiry(token.expires_at_ms),
            token.role.as_str().into(),
            token.login_rule.clone().unwrap_or_default(),
            token.owner.clone().unwrap_or_default(),
            token.label.clone().unwrap_or_default(),
        ]
    });
    format_table_with_header(
        ["ID", "CREATED", "EXPIRES", "ROLE", "LOGIN RULE", "OWNER", "LABEL"],
        rows,
    )
}

fn format_expiry(expires_at_ms: Option<u64>) -> String {
    expires_at_ms.map_or("never".into(), format_time)
}
