//! `leafsign cluster status`.

use std::collections::BTreeMap;
use std::fmt;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::bail;
use leafsign_protocol::Slot;
use leafsign_protocol::operator::{ReplicaStatus, Role, SignerStatus};
use leafsign_protocol::signer::Readiness;
use serde::Serialize;

use crate::GlobalOptions;
use crate::operator::{Operator, OperatorOptions};
use crate::output::{format_table, print_result};
use crate::time::format_time;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// Wait until every replica is ready and votes, and a signer has a session
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    operator: OperatorOptions,
}

/// All replicas' views, combined.
#[derive(Serialize)]
pub struct ClusterStatus {
    pub state: State,
    /// Why the state is not `ready`, and what to do.
    pub advice: Option<String>,
    /// Replicas that do not answer, and signers that have a session but no connection.
    pub missing_nodes: Vec<String>,
    pub replicas: Vec<ReplicaRow>,
    pub signers: Vec<SignerStatus>,
    last_backup_time_ms: Option<u64>,
}

#[derive(Clone, Copy, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Ready,
    /// The ledger serves, but a replica is missing or no signer has a session.
    Degraded,
    Sealed,
    Unavailable,
}

#[derive(Serialize)]
pub struct ReplicaRow {
    name: String,
    address: String,
    pub status: Option<ReplicaStatus>,
    error: Option<String>,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let operator = args.operator.connect().await?;
    let is_expected = |status: &ClusterStatus| !args.wait || status.state == State::Ready;
    let status = ClusterStatus::wait_until(&operator, operator.timeout, is_expected).await;
    if !is_expected(&status) {
        bail!("the cluster is not ready after {:?}\n{status}", operator.timeout);
    }
    print_result(options, &status, |_| status.to_string())?;
    if status.replicas.iter().all(|row| row.status.is_none()) {
        eprintln!("error: no replica answers");
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}

impl ClusterStatus {
    /// Returns the first status that `is_expected`, or the last one after `timeout`.
    pub async fn wait_until(
        operator: &Operator,
        timeout: Duration,
        is_expected: impl Fn(&Self) -> bool,
    ) -> Self {
        let start_time = Instant::now();
        loop {
            let status = Self::collect(operator).await;
            if is_expected(&status) || start_time.elapsed() >= timeout {
                return status;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn collect(operator: &Operator) -> Self {
        let results = (0..).map(Slot).zip(&operator.addresses).zip(operator.get_statuses().await);
        let replicas: Vec<_> = results
            .map(|((slot, address), result)| ReplicaRow {
                name: slot.to_string(),
                address: address.clone(),
                error: result.as_ref().err().map(ToString::to_string),
                status: result.ok(),
            })
            .collect();
        let statuses: Vec<_> = replicas.iter().filter_map(|row| row.status.as_ref()).collect();
        let signers = merge_signers(&statuses);
        let silent_replicas = replicas.iter().filter(|row| row.status.is_none());
        let absent_signers = signers.iter().filter(|signer| !signer.is_connected);
        let missing_nodes = silent_replicas
            .map(|row| row.name.clone())
            .chain(absent_signers.map(|signer| signer.name.clone()))
            .collect();
        let (state, advice) = assess_cluster(&replicas, &statuses, &signers);
        let advice = advice.map(|advice| operator.insert_config_path(&advice));
        let last_backup_time_ms = statuses.iter().filter_map(|s| s.last_backup_time_ms).max();
        Self { state, advice, missing_nodes, replicas, signers, last_backup_time_ms }
    }
}

/// Takes each signer's figures from the most advanced replica that hears it, or else that lists it.
fn merge_signers(statuses: &[&ReplicaStatus]) -> Vec<SignerStatus> {
    let mut statuses = statuses.to_vec();
    statuses.sort_by_key(|status| std::cmp::Reverse((status.role == Role::Leader, status.applied)));
    let mut signers = BTreeMap::<&str, SignerStatus>::new();
    // A restarted signer is listed twice until its old session expires; the running process counts.
    let mut entries: Vec<_> = statuses.iter().flat_map(|status| &status.signers).collect();
    entries.sort_by_key(|signer| !signer.is_connected);
    for signer in entries {
        signers.entry(&signer.name).or_insert_with(|| signer.clone());
    }
    signers.into_values().collect()
}

fn assess_cluster(
    replicas: &[ReplicaRow],
    statuses: &[&ReplicaStatus],
    signers: &[SignerStatus],
) -> (State, Option<String>) {
    let is_voting = |slot: &Slot| {
        let mut ready = statuses.iter().filter(|status| status.readiness == Readiness::Ready);
        ready.clone().any(|status| status.id.slot == *slot)
            && ready.all(|status| status.voting_replicas.contains(slot))
    };
    let slots = (0..replicas.len() as u8).map(Slot);
    let idle: Vec<_> = slots.filter(|slot| !is_voting(slot)).map(|slot| slot.to_string()).collect();
    if statuses.iter().any(|status| status.readiness == Readiness::Ready) {
        if !idle.is_empty() {
            let advice = format!(
                "not voting: {}. A replica that is started rejoins by itself; for a lost machine, \
                 run `leafsign cluster replace`.",
                idle.join(", ")
            );
            return (State::Degraded, Some(advice));
        }
        if !signers.iter().any(|signer| signer.is_connected && signer.has_session) {
            return (State::Degraded, Some("no signer has a session; start a signer.".into()));
        }
        return (State::Ready, None);
    }
    // The replica with the highest log would found the next epoch, so it knows the most.
    let seals = statuses.iter().filter_map(|status| match &status.readiness {
        Readiness::Sealed(cause) => Some((status.last_log, std::cmp::Reverse(status.id), cause)),
        _ => None,
    });
    if let Some((_, _, cause)) = seals.max() {
        return (State::Sealed, Some(cause.clone()));
    }
    let advice = if 2 * statuses.len() > replicas.len() {
        "the replicas are starting, electing a leader, or cannot reach each other; check again."
    } else {
        "no majority of the replicas answers; start the missing ones, or repair the network."
    };
    (State::Unavailable, Some(advice.into()))
}

impl fmt::Display for ClusterStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self.state {
            State::Ready => "ready",
            State::Degraded => "degraded",
            State::Sealed => "sealed",
            State::Unavailable => "unavailable",
        })?;
        if let Some(advice) = &self.advice {
            write!(formatter, ": {advice}")?;
        }
        if !self.missing_nodes.is_empty() {
            write!(formatter, "\nmissing: {}", self.missing_nodes.join(", "))?;
        }
        let replicas = self.replicas.iter().map(|row| {
            let description = row.status.as_ref().map(describe_replica).or(row.error.clone());
            [row.name.clone(), row.address.clone(), description.unwrap_or_default()]
        });
        // Otherwise the replicas withhold lease counts, and have not applied their whole logs.
        let is_serving = matches!(self.state, State::Ready | State::Degraded);
        let signers = self.signers.iter().map(|signer| {
            [
                signer.name.escape_debug().to_string(),
                if signer.is_connected { "connected" } else { "not connected" }.into(),
                if signer.has_session { "session open" } else { "no session" }.into(),
                if is_serving { format!("{} leaves leased", signer.leased) } else { String::new() },
            ]
        });
        write!(formatter, "\n\n{}{}", format_table(replicas), format_table(signers))?;
        match self.last_backup_time_ms {
            _ if !is_serving => {
                write!(formatter, "\nlatest backup: unknown until the ledger serves")
            }
            Some(time_ms) => write!(formatter, "\nlatest backup: {}", format_time(time_ms)),
            None => write!(formatter, "\nlatest backup: none recorded"),
        }
    }
}

fn describe_replica(status: &ReplicaStatus) -> String {
    let role = match status.role {
        Role::Detached => "detached",
        Role::Learner => "learner",
        Role::Follower => "follower",
        Role::Leader => "leader",
    };
    let readiness = match status.readiness {
        Readiness::Ready => "ready",
        Readiness::NotReady => "not ready",
        Readiness::Sealed(_) => "sealed",
    };
    let log = status.last_log.map_or("empty log".into(), |position| position.to_string());
    let missing: Vec<_> = status.missing_replicas.iter().map(Slot::to_string).collect();
    let missing = match missing.is_empty() {
        true => String::new(),
        false => format!(", does not hear {}", missing.join(" or ")),
    };
    format!("{role}, {readiness}, {log}{missing}")
}
