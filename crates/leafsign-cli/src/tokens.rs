//! Arguments that name a token by its ID or, after a leak, by its own text.

use std::path::Path;

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt};
use leafsign_client::Client;
use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::audit::CredentialId;
use leafsign_protocol::{ADMIN_TEAM, ErrorCode, TOKEN_PREFIX, TokenHash, split_ticket};

use crate::input::read_small_file;

const CONCURRENT_TEAM_COUNT: usize = 32;

/// Returns the ID for `argument`: an ID, a token, or `-` for either on standard input. A token is
/// hashed here, so it reaches no request and no error.
pub fn resolve_token_id(argument: &str) -> anyhow::Result<String> {
    let mut text = argument.to_owned();
    if argument == "-" {
        text = String::from_utf8_lossy(&read_small_file(Path::new("-"))?).into_owned();
    }
    let (text, _) = split_ticket(text.trim().trim_start_matches('\u{feff}'));
    let Some(secret) = text.strip_prefix(TOKEN_PREFIX) else {
        return Ok(CredentialId::parse(text)?.to_string());
    };
    // The hash of a truncated token matches nothing, which would read as "it signed nothing".
    anyhow::ensure!(
        secret.len() == 64 && secret.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f')),
        "the token is incomplete: expected {TOKEN_PREFIX} and 64 hexadecimal digits in lower case"
    );
    Ok(TokenHash::from_token(text).to_token_id())
}

/// Returns the team that has the unrevoked token `id`.
pub async fn find_token_team(client: &Client, id: &str) -> anyhow::Result<String> {
    let teams = match client.list_teams().await {
        // A team's token can revoke only tokens of that team.
        Err(error) if error.get_code() == Some(ErrorCode::Forbidden) => {
            return Ok(client.get_own_token().await?.team);
        }
        result => result?.into_iter().map(|team| team.name),
    };
    let searches = futures_util::stream::iter([ADMIN_TEAM.to_owned()].into_iter().chain(teams));
    let mut results = searches
        .map(async |team| {
            let is_owner = client.list_tokens(&team).await?.iter().any(|token| token.id == id);
            anyhow::Ok(is_owner.then_some(team))
        })
        .buffer_unordered(CONCURRENT_TEAM_COUNT)
        .try_filter_map(|team| std::future::ready(Ok(team)));
    let team = results.try_next().await?;
    if team.is_none() {
        // The ledger's refusal names the successor of a rotated token.
        match client.revoke_token(ADMIN_TEAM, id).await {
            Err(error) if error.get_code() == Some(ErrorCode::InvalidRequest) => {
                return Err(error.into());
            }
            Ok(()) => anyhow::bail!("token {id} was revoked already; its votes have now ended too"),
            Err(_) => {}
        }
    }
    team.with_context(|| format!("no team has token {id}: it is unknown, expired or revoked. For a login of the last hour, name its TEAM"))
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum RoleName {
    /// Reads and changes everything, and signs with every key
    Admin,
    /// Reads and changes everything, but cannot sign
    Manager,
    /// Reads everything, and changes nothing
    Auditor,
    /// A person who approves signatures and changes, and cannot sign
    Approver,
    /// Signs with its team's keys
    Signer,
    /// Signs with its team's keys, and manages its team's tokens
    Maintainer,
}

impl From<RoleName> for TokenRole {
    fn from(role: RoleName) -> Self {
        match role {
            RoleName::Admin => Self::Admin,
            RoleName::Manager => Self::Manager,
            RoleName::Auditor => Self::Auditor,
            RoleName::Approver => Self::Approver,
            RoleName::Signer => Self::Signer,
            RoleName::Maintainer => Self::Maintainer,
        }
    }
}
