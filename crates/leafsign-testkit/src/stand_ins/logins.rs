//! The jobs of one stand-in, and their logins in flight.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::{Result, bail};
use leafsign_bench::traffic::{Job, Jobs};
use leafsign_protocol::admin::AdminReply;
use leafsign_protocol::signer::{Outcome, SignerCommand};
use leafsign_protocol::{Refusal, TokenHash};
use tokio::time::Instant;

use super::connection::{Connection, RESEND_TIMEOUT};
use super::setup::create_login;
use super::{Shared, Statistics};

/// A real signer's window of logins.
const MAX_PENDING_COUNT: usize = 1024;

pub struct Logins {
    shared: Arc<Shared>,
    jobs: Jobs<TokenHash>,
    /// By sequence number, so the oldest is first.
    pending: BTreeMap<u64, PendingLogin>,
    /// The teams that have filled their share of the ledger's table of logins. They keep their last job,
    /// since a stand-in presents no ticket for an evicted one.
    limited_teams: HashSet<u32>,
    login_count: u64,
    missed_login_count: u64,
}

struct PendingLogin {
    sent_at: Instant,
    team: u32,
    job: Job<TokenHash>,
}

impl Logins {
    pub fn new(shared: Arc<Shared>) -> Self {
        let first_jobs = shared.workload.first_jobs.clone();
        Self {
            jobs: Jobs::new(first_jobs, shared.config.traffic.files_per_login),
            shared,
            pending: BTreeMap::new(),
            limited_teams: HashSet::new(),
            login_count: 0,
            missed_login_count: 0,
        }
    }

    /// Returns the job that signs the next file of `team`, and submits a login if one is due.
    pub fn assign_file(&mut self, team: u32, connection: &mut Connection) -> Arc<Job<TokenHash>> {
        let (job, is_login_due) = self.jobs.assign_files(team, 1);
        if is_login_due && !self.shared.config.traffic.has_static_tokens {
            self.submit_login(team, connection);
        }
        job
    }

    pub fn handle_outcome(&mut self, sequence: u64, outcome: Outcome) -> Result<()> {
        let Some(PendingLogin { team, job, .. }) = self.pending.remove(&sequence) else {
            return Ok(());
        };
        match outcome {
            Outcome::Admin { result: Ok(AdminReply::Token(_)), .. } => {
                self.jobs.add_job(team, job);
                self.login_count += 1;
            }
            Outcome::Admin {
                result: Ok(AdminReply::CachedLogin { .. }) | Err(Refusal::Forbidden(_)),
                ..
            } => {
                self.limited_teams.insert(team);
                self.missed_login_count += 1;
            }
            outcome => bail!("a login of team {team} has the outcome {outcome:?}"),
        }
        Ok(())
    }

    pub fn move_counts(&mut self, statistics: &mut Statistics) {
        statistics.login_count += std::mem::take(&mut self.login_count);
        statistics.missed_login_count += std::mem::take(&mut self.missed_login_count);
    }

    fn submit_login(&mut self, team: u32, connection: &mut Connection) {
        let now = Instant::now();
        while let Some(oldest) = self.pending.first_entry()
            && oldest.get().sent_at + RESEND_TIMEOUT < now
        {
            oldest.remove();
            self.missed_login_count += 1;
        }
        if self.pending.len() >= MAX_PENDING_COUNT || self.limited_teams.contains(&team) {
            self.missed_login_count += 1;
            return;
        }
        let (job, request) = create_login(&self.shared.workload.team_names[team as usize]);
        let operation_id = connection.generate_operation_id();
        let command =
            SignerCommand::Admin { operation_id, token_hash: TokenHash::default(), request };
        let sequence = connection.submit_command(command);
        self.pending.insert(sequence, PendingLogin { sent_at: now, team, job });
    }
}
