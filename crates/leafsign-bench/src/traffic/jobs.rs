//! CI jobs. Each logs in with the claims that GitHub Actions issues, and signs files of one commit.

use std::collections::{HashMap, VecDeque};
use std::num::NonZeroU32;
use std::sync::Arc;

use leafsign_protocol::login::{DEFAULT_AUDIENCE, LoginRule};
use serde_json::{Value, json};

const OWNER: &str = "example-corp";
const ID_TOKEN_LIFETIME_SECONDS: i64 = 300;

pub struct Job<Token> {
    pub token: Token,
    pub commit: String,
}

/// The current job of each team. No request waits for a login, so that the load stays open loop:
/// a job that has signed its files continues until the next one has logged in.
pub struct Jobs<Token> {
    files_per_login: u64,
    first_jobs: Arc<[Arc<Job<Token>>]>,
    teams: HashMap<u32, TeamJobs<Token>>,
}

struct TeamJobs<Token> {
    current: Arc<Job<Token>>,
    /// Of the current job.
    file_count: u64,
    /// Files since the latest login was due.
    files_since_login: u64,
    logged_in: VecDeque<Job<Token>>,
}

impl<Token> Jobs<Token> {
    /// `first_jobs` has one job per team.
    pub fn new(first_jobs: Arc<[Arc<Job<Token>>]>, files_per_login: NonZeroU32) -> Self {
        Self { files_per_login: files_per_login.get().into(), first_jobs, teams: HashMap::new() }
    }

    /// Returns the job that signs the next `file_count` files of `team`, and whether a login is due.
    /// Its result goes to [`Self::add_job`].
    pub fn assign_files(&mut self, team: u32, file_count: u64) -> (Arc<Job<Token>>, bool) {
        let jobs = self.teams.entry(team).or_insert_with(|| TeamJobs {
            current: self.first_jobs[team as usize].clone(),
            file_count: 0,
            files_since_login: 0,
            logged_in: VecDeque::new(),
        });
        if jobs.file_count >= self.files_per_login
            && let Some(job) = jobs.logged_in.pop_front()
        {
            (jobs.current, jobs.file_count) = (Arc::new(job), 0);
        }
        jobs.file_count += file_count;
        jobs.files_since_login += file_count;
        let is_login_due = jobs.files_since_login >= self.files_per_login;
        jobs.files_since_login %= self.files_per_login;
        (jobs.current.clone(), is_login_due)
    }

    pub fn add_job(&mut self, team: u32, job: Job<Token>) {
        let jobs = self.teams.get_mut(&team).expect("assign_files has asked for the login");
        jobs.logged_in.push_back(job);
    }
}

pub fn generate_commit() -> String {
    hex::encode(rand::random::<[u8; 20]>())
}

/// Returns the rule that admits the [claims](create_claims) of the jobs of `team`.
pub fn create_login_rule(name: String, issuer: &str, team: &str) -> LoginRule {
    LoginRule {
        name,
        team: team.into(),
        issuer: issuer.into(),
        audience: DEFAULT_AUDIENCE.into(),
        claims: [("repository".into(), format!("{OWNER}/{team}"))].into(),
        role: None,
    }
}

/// Returns the claims of an ID token that is issued now to a job of `team`.
pub fn create_claims(issuer: &str, team: &str, commit: &str) -> Value {
    let (repository, now) = (format!("{OWNER}/{team}"), jiff::Timestamp::now().as_second());
    let workflow_ref = format!("{repository}/.github/workflows/release.yml@refs/heads/main");
    let run_id = rand::random_range(10_000_000_000u64..20_000_000_000);
    json!({
        "iss": issuer, "aud": DEFAULT_AUDIENCE,
        "sub": format!("repo:{repository}:ref:refs/heads/main"),
        "jti": hex::encode(rand::random::<[u8; 16]>()),
        "iat": now, "nbf": now, "exp": now + ID_TOKEN_LIFETIME_SECONDS,
        "repository": repository, "repository_id": "741852963", "repository_visibility": "private",
        "repository_owner": OWNER, "repository_owner_id": "15935746",
        "ref": "refs/heads/main", "ref_type": "branch", "ref_protected": "true", "sha": commit,
        "head_ref": "", "base_ref": "", "event_name": "push",
        "run_id": run_id.to_string(), "run_number": (run_id % 10_000).to_string(), "run_attempt": "1",
        "actor": "release-bot", "actor_id": "35715928", "runner_environment": "self-hosted",
        "workflow": "Release", "workflow_ref": workflow_ref, "workflow_sha": commit,
        "job_workflow_ref": workflow_ref, "job_workflow_sha": commit,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_continues_until_the_next_one_has_logged_in() {
        let create_job = |token| Job { token, commit: generate_commit() };
        let mut jobs = Jobs::new([Arc::new(create_job(0))].into(), NonZeroU32::new(2).unwrap());
        let sign_file = |jobs: &mut Jobs<u32>| {
            let (job, is_login_due) = jobs.assign_files(0, 1);
            (job.token, is_login_due)
        };
        assert_eq!([(); 4].map(|()| sign_file(&mut jobs)), [0, 1, 0, 1].map(|due| (0, due == 1)));
        jobs.add_job(0, create_job(1));
        jobs.add_job(0, create_job(2));
        let expected = [(1, false), (1, true), (2, false), (2, true), (2, false)];
        assert_eq!([(); 5].map(|()| sign_file(&mut jobs)), expected);
    }
}
