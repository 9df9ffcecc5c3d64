//! The keys, teams and tokens that a load uses.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use leafsign_client::Client;
use leafsign_protocol::ErrorCode;
use leafsign_protocol::admin::{KeyStatus, TeamSpec, TeamUpdate};
use leafsign_protocol::http::{CreateKeyBody, DEFAULT_PARAMS};
use serde::{Deserialize, Serialize};

use crate::history::KeyInfo;
use crate::traffic::list_teams_of_key;

/// As [`WorkloadSpec::params`], it gives the keys several parameter sets.
pub const MIXED_PARAMS: &str = "mixed";
const VERSION: u32 = 1;
const TEAM_CONCURRENCY: usize = 64;
const READY_POLL_INTERVAL: Duration = Duration::from_millis(200);
const READY_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Debug)]
pub struct WorkloadSpec {
    /// The start of every key's and team's name.
    pub name_prefix: String,
    pub key_count: usize,
    pub team_count: usize,
    pub params: String,
    pub max_rate: u64,
    /// Keys that are created at the same time.
    pub concurrency: usize,
    pub token_lifetime: Duration,
}

impl WorkloadSpec {
    /// In a mix, the three hottest keys have the default parameters, and colder ones are smaller.
    fn get_params(&self, key_index: usize) -> &str {
        let choices: &[&str] = match key_index {
            _ if self.params != MIXED_PARAMS => return &self.params,
            0..3 => &[DEFAULT_PARAMS],
            3..32 => &["h15w4/h15w8", "h15w4/h15w4", "h15w4/h10w8"],
            _ => &["h10w8/h10w8", "h10w4/h10w8", "h10w4/h10w4"],
        };
        choices[key_index % choices.len()]
    }
}

/// The content of a workload file. Not `Debug`, because it holds tokens.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    version: u32,
    /// Hottest first.
    pub keys: Vec<WorkloadKey>,
    pub teams: Vec<WorkloadTeam>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkloadKey {
    pub name: String,
    #[serde(with = "hex")]
    pub public_key: Vec<u8>,
    /// Indexes of the teams that may sign with this key, busiest first.
    pub teams: Vec<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkloadTeam {
    pub name: String,
    pub token: String,
}

impl Workload {
    /// Creates the keys and teams that do not exist yet, and a new token per team, so a call that
    /// was interrupted can be repeated. `admin` has an admin token. `on_key_ready` reports progress.
    pub async fn create(
        admin: &Client,
        spec: &WorkloadSpec,
        on_key_ready: impl Fn(),
    ) -> Result<Self> {
        let existing_keys: HashMap<_, _> =
            admin.list_keys().await?.into_iter().map(|key| (key.name.clone(), key)).collect();
        let create_key = async |index: usize| {
            let params = spec.get_params(index);
            let name = format!("{}-{}-{index:04}", spec.name_prefix, params.replace('/', "-"));
            let status = ensure_key(admin, spec, &name, params, existing_keys.get(&name)).await;
            let status = status.with_context(|| format!("cannot set up key {name}"))?;
            on_key_ready();
            let teams = list_teams_of_key(index, spec.key_count, spec.team_count);
            anyhow::Ok((
                index,
                WorkloadKey { name, public_key: hex::decode(status.public_key)?, teams },
            ))
        };
        let keys =
            stream::iter(0..spec.key_count).map(create_key).buffer_unordered(spec.concurrency);
        let mut keys: Vec<_> = keys.try_collect().await?;
        keys.sort_by_key(|(index, _)| *index);
        let keys: Vec<_> = keys.into_iter().map(|(_, key)| key).collect();

        let mut grants = vec![BTreeSet::new(); spec.team_count];
        for key in &keys {
            for team in &key.teams {
                grants[*team as usize].insert(key.name.clone());
            }
        }
        let create_team = async |(index, keys): (usize, BTreeSet<String>)| {
            let name = format!("{}-team-{index:04}", spec.name_prefix);
            let token = ensure_team(admin, spec, &name, keys.into_iter().collect()).await;
            let token = token.with_context(|| format!("cannot set up team {name}"))?;
            anyhow::Ok(WorkloadTeam { name, token })
        };
        let teams = stream::iter(grants).enumerate().map(create_team).buffered(TEAM_CONCURRENCY);
        let teams = teams.try_collect().await?;
        Ok(Self { version: VERSION, keys, teams })
    }

    /// Returns the keys as a history's header lists them.
    pub fn list_key_infos(&self) -> Vec<KeyInfo> {
        let create_info = |key: &WorkloadKey| KeyInfo {
            name: key.name.clone(),
            public_key: key.public_key.clone(),
        };
        self.keys.iter().map(create_info).collect()
    }

    pub fn list_team_names(&self) -> Vec<String> {
        self.teams.iter().map(|team| team.name.clone()).collect()
    }

    pub fn load(path: &Path) -> Result<Self> {
        let read_file = || {
            let workload: Self = serde_json::from_slice(&std::fs::read(path)?)?;
            let Self { version, keys, teams } = &workload;
            ensure!(*version == VERSION, "its version is {version}, expected {VERSION}");
            ensure!(!keys.is_empty(), "it lists no key");
            for key in keys {
                let is_valid = key.teams.iter().all(|team| (*team as usize) < teams.len());
                ensure!(is_valid && !key.teams.is_empty(), "key {} has invalid `teams`", key.name);
            }
            Ok(workload)
        };
        read_file().with_context(|| format!("cannot read the workload file {}", path.display()))
    }

    /// Replaces `path` atomically, with mode 0600.
    pub fn save(&self, path: &Path) -> Result<()> {
        let write_file = || {
            let directory = std::path::absolute(path)?.with_file_name("");
            let file = tempfile::NamedTempFile::new_in(directory)?;
            std::fs::write(file.path(), serde_json::to_vec(self)?)?;
            anyhow::Ok(file.persist(path)?)
        };
        write_file().map(drop).with_context(|| format!("cannot write {}", path.display()))
    }
}

async fn ensure_key(
    admin: &Client,
    spec: &WorkloadSpec,
    name: &str,
    params: &str,
    existing: Option<&KeyStatus>,
) -> Result<KeyStatus> {
    let body = CreateKeyBody {
        name: name.to_owned(),
        params: Some(params.to_owned()),
        hash: None,
        max_rate: Some(spec.max_rate),
        ..CreateKeyBody::default()
    };
    let mut status = match existing {
        Some(status) => status.clone(),
        None => match admin.create_key(&body).await {
            Err(error) if error.get_code() == Some(ErrorCode::AlreadyExists) => {
                admin.get_key(name).await?
            }
            result => result?,
        },
    };
    ensure!(
        status.max_rate >= spec.max_rate,
        "it exists with max_rate {}, below {}; choose another name prefix",
        status.max_rate,
        spec.max_rate
    );
    let deadline = tokio::time::Instant::now() + READY_TIMEOUT;
    while !status.ready {
        ensure!(
            status.remaining + status.leased > status.recovery_leaves,
            "it is exhausted; choose another name prefix"
        );
        ensure!(tokio::time::Instant::now() < deadline, "it has no tree after {READY_TIMEOUT:?}");
        tokio::time::sleep(READY_POLL_INTERVAL).await;
        status = admin.get_key(name).await?;
    }
    Ok(status)
}

/// Returns a new token of the team.
async fn ensure_team(
    admin: &Client,
    spec: &WorkloadSpec,
    name: &str,
    keys: Vec<String>,
) -> Result<String> {
    let team = TeamSpec { name: name.to_owned(), keys, ..TeamSpec::default() };
    match admin.create_team(&team).await {
        Err(error) if error.get_code() == Some(ErrorCode::AlreadyExists) => {
            let update = TeamUpdate { grant_keys: team.keys, ..TeamUpdate::default() };
            admin.update_team(name, &update).await?
        }
        result => result?,
    };
    Ok(admin.create_token(name, Some(spec.token_lifetime.as_secs())).await?.token)
}
