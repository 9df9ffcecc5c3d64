//! Creates the stand-ins' keys and teams through the ledger protocol.

use anyhow::{Result, bail, ensure};
use compact_str::{CompactString, format_compact};
use futures_util::future::try_join_all;
use leafsign_protocol::admin::{AdminReply, AdminRequest, KeySpec, KeyStatus, TeamSpec};
use leafsign_protocol::limits::MAX_PAGE_ITEM_COUNT;
use leafsign_protocol::signer::{Outcome, SignerCommand};
use leafsign_protocol::{Refusal, TokenHash};

use super::StandInConfig;
use super::connection::Connection;

const NAME_PREFIX: &str = "stand-in-";
const MAX_RATE: u64 = 5_000_000;
const CONCURRENCY: usize = 16;

pub struct Workload {
    pub key_names: Vec<CompactString>,
    /// Key `index` belongs to team `index % token_hashes.len()`.
    pub token_hashes: Vec<TokenHash>,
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
        })
    });
    send_requests(config, keys.collect()).await?;

    let team_count = config.team_count.min(config.key_count);
    let format_team_name =
        |index| format!("{NAME_PREFIX}{index}-of-{team_count}-for-{}", config.key_count);
    let teams = (0..team_count).map(|index| {
        let keys =
            key_names.iter().skip(index).step_by(team_count).map(ToString::to_string).collect();
        AdminRequest::CreateTeam(TeamSpec {
            name: format_team_name(index),
            keys,
            ..TeamSpec::default()
        })
    });
    send_requests(config, teams.collect()).await?;
    let token_hashes: Vec<_> = (0..team_count).map(|_| TokenHash(rand::random())).collect();
    let tokens =
        token_hashes.iter().enumerate().map(|(index, token_hash)| AdminRequest::CreateToken {
            team: format_team_name(index),
            token_hash: *token_hash,
            expires_in_seconds: Some(86_400),
            role: None,
        });
    send_requests(config, tokens.collect()).await?;
    Ok(Workload { key_names, token_hashes })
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
