//! The tokens of a load: the workload's static ones, or those of logins at the load's own issuer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use leafsign_client::Client;
use parking_lot::Mutex;

use crate::issuer::Issuer;
use crate::traffic::{
    Job, Jobs, TrafficOptions, create_claims, create_login_rule, generate_commit,
};
use crate::workload::Workload;

const CONCURRENCY: usize = 32;

/// An issuer, and one login rule per team that names it.
pub struct LoginRules {
    issuer: Issuer,
    name_prefix: String,
    team_names: Vec<String>,
}

pub struct Logins {
    /// `None` with static tokens.
    rules: Option<Arc<LoginRules>>,
    jobs: Mutex<Jobs<String>>,
    failure_count: AtomicU64,
}

impl LoginRules {
    /// Starts the issuer, and creates no rule yet.
    pub fn new(workload: &Workload) -> Result<Self> {
        let name_prefix = format!("bench-{:08x}", rand::random::<u32>());
        Ok(Self { issuer: Issuer::start()?, name_prefix, team_names: workload.list_team_names() })
    }

    pub async fn create_all(&self, admin: &Client) -> Result<()> {
        let rules = (0..self.team_names.len()).map(|team| {
            create_login_rule(self.format_name(team), &self.issuer.url, &self.team_names[team])
        });
        let create_rule = async |rule| admin.create_login_rule(&rule).await.map(drop);
        let results = stream::iter(rules).map(create_rule).buffer_unordered(CONCURRENCY);
        results.try_collect().await.context("cannot create the login rules")
    }

    /// Must follow [`Self::create_all`], even a failed one: once this process has ended, another one
    /// could listen on the issuer's port.
    pub async fn delete_all(&self, admin: &Client) -> Result<()> {
        let rules = admin.list_login_rules().await;
        let delete_rules = async {
            let rules = rules?.into_iter().filter(|rule| rule.name.starts_with(&self.name_prefix));
            let results = stream::iter(rules)
                .map(|rule| async move { admin.delete_login_rule(&rule.name).await });
            results.buffer_unordered(CONCURRENCY).try_collect().await
        };
        delete_rules.await.with_context(|| {
            format!("cannot delete the login rules {}-*; use `login-rule delete`", self.name_prefix)
        })
    }

    async fn log_in(&self, client: &Client, team: usize) -> Result<Job<String>> {
        let commit = generate_commit();
        let claims = create_claims(&self.issuer.url, &self.team_names[team], &commit);
        let token = client.with_token(&self.issuer.sign_claims(&claims)?)?.log_in(None).await?;
        Ok(Job { token: token.token, commit })
    }

    fn format_name(&self, team: usize) -> String {
        format!("{}-{team}", self.name_prefix)
    }
}

impl Logins {
    /// Gives each team its first job.
    pub async fn start(
        client: &Client,
        workload: &Workload,
        rules: Option<Arc<LoginRules>>,
        traffic: TrafficOptions,
    ) -> Result<Self> {
        let create_job = async |team: usize| match &rules {
            Some(rules) => rules.log_in(client, team).await.context(
                "cannot log in; pass --static-tokens if the signers run on another machine",
            ),
            None => {
                Ok(Job { token: workload.teams[team].token.clone(), commit: generate_commit() })
            }
        };
        let jobs = stream::iter(0..workload.teams.len()).map(create_job).buffered(CONCURRENCY);
        let jobs: Vec<_> = jobs.map_ok(Arc::new).try_collect().await?;
        let jobs = Jobs::new(jobs.into(), traffic.files_per_login).into();
        Ok(Self { rules, jobs, failure_count: AtomicU64::new(0) })
    }

    /// Returns the job that signs the next `file_count` files of `team`. If a login is due, it starts
    /// one with `client`, on the current runtime.
    pub fn assign_files(
        self: &Arc<Self>,
        client: &Client,
        team: u32,
        file_count: usize,
    ) -> Arc<Job<String>> {
        let (job, is_login_due) = self.jobs.lock().assign_files(team, file_count as u64);
        if is_login_due && let Some(rules) = self.rules.clone() {
            let (logins, client) = (self.clone(), client.clone());
            tokio::spawn(async move {
                match rules.log_in(&client, team as usize).await {
                    Ok(job) => logins.jobs.lock().add_job(team, job),
                    Err(_) => _ = logins.failure_count.fetch_add(1, Ordering::Relaxed),
                }
            });
        }
        job
    }

    pub fn get_failure_count(&self) -> u64 {
        self.failure_count.load(Ordering::Relaxed)
    }
}
