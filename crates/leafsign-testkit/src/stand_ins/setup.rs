//! Creates the stand-ins' keys and teams through the ledger protocol.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use compact_str::{CompactString, format_compact};
use futures_util::future::try_join_all;
use leafsign_bench::traffic::{
    Job, create_claims, create_login_rule, generate_commit, list_teams_of_key,
};
use leafsign_protocol::admin::{AdminReply, AdminRequest, KeySpec, KeyStatus, TeamSpec};
use leafsign_protocol::limits::MAX_PAGE_ITEM_COUNT;
use leafsign_protocol::login::{DEFAULT_AUDIENCE, Login};
use leafsign_protocol::signer::{Outcome, SignerCommand};
use leafsign_protocol::{Refusal, TokenHash};
use serde_json::Value;

use super::StandInConfig;
use super::connection::Connection;

const NAME_PREFIX: &str = "stand-in-";
const MAX_RATE: u64 = 5_000_000;
const CONCURRENCY: usize = 16;

/// No signer sees the stand-ins' logins, so nothing contacts this issuer. It has the length of GitHub's.
const ISSUER: &str = "https://token.actions.issuer.example.invalid";

pub struct Workload {
    pub key_names: Vec<CompactString>,
    /// By key, the indexes of the teams that may sign with it.
    pub teams_of_keys: Vec<Vec<u32>>,
    pub team_names: Vec<String>,
    /// By team.
    pub first_jobs: Arc<[Arc<Job<TokenHash>>]>,
}

pub async fn create_workload(
    connection: &mut Connection,
    config: &StandInConfig,
) -> Result<Workload> {
    let existing_keys = list_keys(connection, config).await?;
    for KeyStatus { name, .. } in &existing_keys {
        ensure!(
            name.starts_with(NAME_PREFIX),
            "the cluster has the key {name}, whose trees stand-ins would ruin"
        );
    }
    let key_names: Vec<_> =
        (0..config.key_count).map(|index| format_compact!("{NAME_PREFIX}{index:04}")).collect();
    let new_names =
        key_names.iter().filter(|name| existing_keys.iter().all(|key| key.name != **name));
    let keys = new_names.map(|name| {
        AdminRequest::CreateKey(KeySpec {
            name: name.to_string(),
            params: config.params,
            max_rate: Some(MAX_RATE),
            profile: None,
            held_leaves: None,
            recovery_leaves: None,
            prebuilt_leaves: None,
            import: None,
        })
    });
    send_requests(config, keys.collect()).await?;

    let (key_count, team_count) = (config.key_count, config.team_count);
    let format_team_name = |index| format!("team-{index}-of-{team_count}-{key_count}");
    let team_names: Vec<_> = (0..team_count).map(format_team_name).collect();
    let teams_of_keys: Vec<_> =
        (0..key_count).map(|key| list_teams_of_key(key, key_count, team_count)).collect();
    let create_team = |name: &String| TeamSpec { name: name.clone(), ..TeamSpec::default() };
    let mut teams: Vec<_> = team_names.iter().map(create_team).collect();
    for (key_name, team_indexes) in key_names.iter().zip(&teams_of_keys) {
        team_indexes.iter().for_each(|team| teams[*team as usize].keys.push(key_name.to_string()));
    }
    send_requests(config, teams.into_iter().map(AdminRequest::CreateTeam).collect()).await?;

    if !config.traffic.has_static_tokens {
        let rules = team_names.iter().map(|team| create_login_rule(team.clone(), ISSUER, team));
        send_requests(config, rules.map(AdminRequest::CreateLoginRule).collect()).await?;
    }
    let (mut first_jobs, mut token_requests) = (Vec::new(), Vec::new());
    for team in &team_names {
        let (job, login) = create_login(team);
        token_requests.push(match config.traffic.has_static_tokens {
            true => AdminRequest::CreateToken {
                team: team.clone(),
                token_hash: job.token,
                expires_in_seconds: Some(86_400),
                role: None,
            },
            false => login,
        });
        first_jobs.push(Arc::new(job));
    }
    send_requests(config, token_requests).await?;
    Ok(Workload { key_names, teams_of_keys, team_names, first_jobs: first_jobs.into() })
}

/// Returns a new job of `team`, and the login that a signer submits for its verified ID token.
pub fn create_login(team: &str) -> (Job<TokenHash>, AdminRequest) {
    let job = Job { token: TokenHash(rand::random()), commit: generate_commit() };
    let Value::Object(claims) = create_claims(ISSUER, team, &job.commit) else {
        unreachable!("the claims are a JSON object")
    };
    let claims = claims.into_iter().map(|(name, value)| match value {
        Value::String(text) => (name, text),
        number => (name, number.to_string()),
    });
    let (audiences, token_hash) = (vec![DEFAULT_AUDIENCE.into()], job.token);
    let login = Login { audiences, claims: claims.collect(), team: None, token_hash, role: None };
    (job, AdminRequest::LogIn(login))
}

pub async fn count_spent_leaves(
    connection: &mut Connection,
    config: &StandInConfig,
) -> Result<u64> {
    Ok(list_keys(connection, config).await?.iter().map(|key| key.spent).sum())
}

async fn list_keys(connection: &mut Connection, config: &StandInConfig) -> Result<Vec<KeyStatus>> {
    let (mut keys, mut after) = (Vec::new(), None);
    loop {
        let request = AdminRequest::ListKeys { after, limit: MAX_PAGE_ITEM_COUNT };
        let AdminReply::Keys(page) = send_request(connection, config, request).await?? else {
            bail!("the reply to ListKeys is not a page of keys");
        };
        keys.extend(page.keys);
        after = page.next;
        if after.is_none() {
            return Ok(keys);
        }
    }
}

/// Sends `requests` over several connections; what already exists is left as it is.
async fn send_requests(config: &StandInConfig, requests: Vec<AdminRequest>) -> Result<()> {
    let send_chunk = async |chunk: &[AdminRequest]| {
        let mut connection = Connection::open(config, 0);
        for request in chunk {
            match send_request(&mut connection, config, request.clone()).await? {
                Ok(_) | Err(Refusal::AlreadyExists(_)) => {}
                Err(refusal) => bail!("{request:?} is refused: {refusal}"),
            }
        }
        Ok(())
    };
    try_join_all(requests.chunks(requests.len().div_ceil(CONCURRENCY).max(1)).map(send_chunk))
        .await
        .map(drop)
}

async fn send_request(
    connection: &mut Connection,
    config: &StandInConfig,
    request: AdminRequest,
) -> Result<Result<AdminReply, Refusal>> {
    let command = SignerCommand::Admin {
        operation_id: rand::random(),
        token_hash: config.admin_token_hash,
        request,
    };
    let accept = |outcome| match outcome {
        Outcome::Admin { result, .. } => Some(result),
        _ => None,
    };
    connection.call(command, accept).await
}
