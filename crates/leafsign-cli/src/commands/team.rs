//! `leafsign team`: teams, their grants and their limits.

use std::collections::BTreeMap;
use std::process::ExitCode;

use leafsign_client::Client;
use leafsign_protocol::ADMIN_TEAM;
use leafsign_protocol::admin::{TeamSpec, TeamStatus, TeamUpdate};
use leafsign_protocol::http::TeamList;
use leafsign_protocol::login::ClaimPatterns;
use serde_json::json;

use crate::input::parse_pair;
use crate::output::{format_table_with_header, print_result};
use crate::{GlobalOptions, UsageError};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Create a team
    Create {
        name: String,
        /// Keys that the team may sign with
        #[arg(long = "key", alias = "keys", value_name = "KEY", value_delimiter = ',')]
        keys: Vec<String>,
        #[command(flatten)]
        limits: Limits,
    },
    /// List all teams
    List,
    /// Show one team
    Status { name: String },
    /// Change a team's grants or limits
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true)
        .args(["grant", "revoke", "rate_limit", "leaf_quota", "no_rate_limit", "no_leaf_quota",
            "grant_quotas", "no_grant_quota", "required_claims", "no_required_claims"]))]
    Update {
        name: String,
        /// Keys that the team may sign with from now on
        #[arg(long, value_name = "KEY", value_delimiter = ',')]
        grant: Vec<String>,
        /// Keys that the team may no longer use
        #[arg(long, value_name = "KEY", value_delimiter = ',')]
        revoke: Vec<String>,
        #[command(flatten)]
        limits: Limits,
        /// Remove the rate limit
        #[arg(long, conflicts_with = "rate_limit")]
        no_rate_limit: bool,
        /// Remove the leaf quota
        #[arg(long, conflicts_with = "leaf_quota")]
        no_leaf_quota: bool,
        /// Remove the quotas of these keys
        #[arg(long, value_name = "KEY", value_delimiter = ',')]
        no_grant_quota: Vec<String>,
        /// Sign with KEY only after a login with this claim, such as rom:ref=refs/tags/v*; the claims of
        /// one command replace the key's earlier ones
        #[arg(long = "require-claim", value_name = "KEY:NAME=VALUE", value_parser = parse_required_claim)]
        required_claims: Vec<(String, String, String)>,
        /// Remove the required claims of these keys
        #[arg(long, value_name = "KEY", value_delimiter = ',')]
        no_required_claims: Vec<String>,
    },
    /// Delete a team with its tokens, grants and login rules; the audit log keeps its records and its name
    Delete { name: String },
    /// Refuse all of a team's requests
    Suspend(Target),
    /// Accept a suspended team's requests again
    Resume(Target),
}

#[derive(clap::Args)]
pub struct Limits {
    /// New leaves per second, across the cluster
    #[arg(long, value_name = "N")]
    rate_limit: Option<u64>,
    /// Leaves that the team may spend in total
    #[arg(long, value_name = "N")]
    leaf_quota: Option<u64>,
    /// Leaves of one granted key that the team may spend, counted from its first quota
    #[arg(long = "grant-quota", value_name = "KEY=N", value_delimiter = ',', value_parser = parse_quota)]
    grant_quotas: Vec<(String, u64)>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Target {
    name: Option<String>,
    /// Every team but admin
    #[arg(long)]
    all: bool,
}

pub async fn run(
    client: &Client,
    action: Action,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let print_team =
        |team| print_result(options, &team, |team| format_teams(std::slice::from_ref(team)));
    let print_teams = |teams| {
        print_result(options, &TeamList { teams, next: None }, |list| format_teams(&list.teams))
    };
    match action {
        Action::Create { name, keys, limits: Limits { rate_limit, leaf_quota, grant_quotas } } => {
            let grant_quotas = grant_quotas.into_iter().collect();
            print_team(
                client
                    .create_team(&TeamSpec { name, keys, rate_limit, leaf_quota, grant_quotas })
                    .await?,
            )
        }
        Action::List => print_teams(client.list_teams().await?),
        Action::Status { name } => print_team(client.get_team(&name).await?),
        Action::Update {
            name,
            grant,
            revoke,
            limits,
            no_rate_limit,
            no_leaf_quota,
            no_grant_quota,
            required_claims,
            no_required_claims,
        } => {
            let update = TeamUpdate {
                grant_keys: grant,
                revoke_keys: revoke,
                rate_limit: limits.rate_limit,
                leaf_quota: limits.leaf_quota,
                remove_rate_limit: no_rate_limit,
                remove_leaf_quota: no_leaf_quota,
                grant_quotas: limits.grant_quotas.into_iter().collect(),
                remove_grant_quotas: no_grant_quota,
                grant_claims: collect_grant_claims(required_claims, no_required_claims)?,
            };
            print_team(client.update_team(&name, &update).await?)
        }
        Action::Delete { name } => {
            client.delete_team(&name).await?;
            print_result(options, &json!({ "name": name, "deleted": true }), |_| {
                format!("deleted team {name}")
            })
        }
        Action::Suspend(target) => {
            print_teams(client.set_team_suspended(target.name.as_deref(), true).await?)
        }
        Action::Resume(target) => {
            print_teams(client.set_team_suspended(target.name.as_deref(), false).await?)
        }
    }
}

fn format_teams(teams: &[TeamStatus]) -> String {
    let format_limit = |limit: Option<u64>| limit.map_or("none".into(), |limit| limit.to_string());
    let rows = teams.iter().map(|team| {
        [
            team.name.clone(),
            if team.suspended { "suspended" } else { "active" }.into(),
            team.spent.to_string(),
            format_limit(team.leaf_quota),
            format_limit(team.rate_limit),
            if team.name == ADMIN_TEAM { "(all)".into() } else { format_grants(team) },
        ]
    });
    let header = ["TEAM", "STATE", "SPENT", "LEAF QUOTA", "RATE LIMIT", "KEYS"];
    format_table_with_header(header, rows)
}

fn format_grants(team: &TeamStatus) -> String {
    let format_grant = |key: &String| {
        let quota =
            team.grant_quotas.get(key).map(|it| format!("({}/{})", it.spent, it.leaf_quota));
        let claims = team.grant_claims.get(key).into_iter().flatten();
        let claims = claims.map(|(name, pattern)| format!("[{name}={pattern}]"));
        String::from_iter([key.clone()].into_iter().chain(quota).chain(claims))
    };
    team.keys.iter().map(format_grant).collect::<Vec<_>>().join(",")
}

fn collect_grant_claims(
    required_claims: Vec<(String, String, String)>,
    cleared_keys: Vec<String>,
) -> Result<BTreeMap<String, ClaimPatterns>, UsageError> {
    let mut claims =
        BTreeMap::from_iter(cleared_keys.into_iter().map(|key| (key, ClaimPatterns::new())));
    for (key, name, pattern) in required_claims {
        if claims.entry(key.clone()).or_default().insert(name.clone(), pattern).is_some() {
            return Err(UsageError(format!(
                "--require-claim names the claim {name} of key {key} twice"
            )));
        }
    }
    Ok(claims)
}

fn parse_required_claim(text: &str) -> Result<(String, String, String), &'static str> {
    let parts = text.split_once(':').and_then(|(key, claim)| Some((key, parse_pair(claim).ok()?)));
    let (key, (name, pattern)) = parts.ok_or("expected KEY:NAME=VALUE")?;
    Ok((key.into(), name, pattern))
}

fn parse_quota(text: &str) -> Result<(String, u64), &'static str> {
    let pair = parse_pair(text).ok().and_then(|(key, count)| Some((key, count.parse().ok()?)));
    pair.ok_or("expected KEY=N, where N is a number of leaves")
}
