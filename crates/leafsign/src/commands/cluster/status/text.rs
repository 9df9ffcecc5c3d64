//! The text that `leafsign cluster status` prints.

use std::fmt;

use leafsign_protocol::Slot;
use leafsign_protocol::operator::{
    CatchUpStatus, KeyBuildStatus, NodeVersion, ReplicaStatus, Role, StoreStatus,
};
use leafsign_protocol::signer::Readiness;

use super::{ClusterStatus, SignerRow, State};
use crate::output::format_table;
use crate::time::format_time;

impl fmt::Display for ClusterStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self.state {
            State::Ready => "ready",
            State::Degraded => "degraded",
            State::Sealed => "sealed",
            State::Unavailable => "unavailable",
            State::Unknown => "unknown",
        })?;
        if let Some(advice) = &self.advice {
            write!(formatter, ": {advice}")?;
        }
        if !self.missing_nodes.is_empty() {
            write!(formatter, "\nmissing: {}", self.missing_nodes.join(", "))?;
        }
        for warning in &self.warnings {
            write!(formatter, "\nwarning: {warning}")?;
        }
        let replicas = self.replicas.iter().map(|row| {
            let description = row.status.as_ref().map(describe_replica).or(row.error.clone());
            [row.name.clone(), row.address.clone(), description.unwrap_or_default()]
        });
        // Otherwise the replicas withhold lease counts, and have not applied their whole logs.
        let is_serving = matches!(self.state, State::Ready | State::Degraded);
        let signers = self.signers.iter().map(|SignerRow { status: signer, address, .. }| {
            [
                signer.name.escape_debug().to_string(),
                if signer.is_connected { "connected" } else { "not connected" }.into(),
                if signer.has_session { "session open" } else { "no session" }.into(),
                if is_serving { format!("{} leaves leased", signer.leased) } else { String::new() },
                signer
                    .release
                    .iter()
                    .map(|release| format!("release {}", release.escape_debug()))
                    .collect(),
                address.iter().map(|address| format!("at {address}")).collect(),
            ]
        });
        write!(formatter, "\n\n{}{}", format_table(replicas), format_table(signers))?;
        let stores =
            self.stores.iter().map(|store| [format!("store {}", store.url), describe_store(store)]);
        write!(formatter, "{}", format_table(stores))?;
        for store in &self.unretired_stores {
            let error = store.error.iter().map(|error| format!(" ({error})"));
            let error = String::from_iter(error).replace(char::is_control, " ");
            writeln!(formatter, "not yet retired: {}{error}", store.url)?;
        }
        for status in self.replicas.iter().flat_map(|row| &row.status) {
            for KeyBuildStatus { name, percent_built } in &status.key_builds {
                write!(formatter, "\n{} is creating key {name}: {percent_built}%", status.id.slot)?;
            }
        }
        if let Some(count) = self.full_copy_count {
            write!(formatter, "\nfull copies of the history: {count} of {}", self.replicas.len())?;
        }
        if let Some(tolerance) = &self.fault_tolerance {
            let lists =
                [("survives", &tolerance.survived), ("does not survive", &tolerance.not_survived)];
            for (label, faults) in lists.into_iter().filter(|(_, faults)| !faults.is_empty()) {
                let names = Vec::from_iter(faults.iter().map(|fault| fault.describe()));
                write!(formatter, "\n{label}: {}", names.join("; "))?;
            }
        }
        if let Some(version) = self.cluster_version {
            write!(formatter, "\ncluster version: {version}")?;
        }
        if let Some(generation) = self.generation {
            write!(formatter, "\ngeneration: {generation}")?;
        }
        if let Some(highest) = self.highest_generation.filter(|it| Some(*it) > self.generation) {
            write!(formatter, ", but a node or a store shows generation {highest}")?;
        }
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
    let catch_up = status.catch_up.0.map_or(String::new(), describe_catch_up);
    let NodeVersion { release, max_cluster_version } = &status.version;
    format!(
        "{role}, {readiness}, {log}{catch_up}{missing}, release {} (cluster version {} of {max_cluster_version})",
        release.escape_debug(),
        status.cluster_version
    )
}

fn describe_catch_up(CatchUpStatus { source, copied_len, total_len }: CatchUpStatus) -> String {
    match (u128::from(copied_len) * 100).checked_div(total_len.into()) {
        Some(percent) => format!(", copying from {source}: {percent}% of {total_len} bytes"),
        None => format!(", copying from {source}"),
    }
}

fn describe_store(store: &StoreStatus) -> String {
    let mut text = store.state.get_name().to_owned();
    if let Some(error) = &store.error {
        // The error can quote the store's response.
        return format!("{text} {}", error.replace(char::is_control, " "));
    }
    text.extend(store.written_at_ms.map(|time_ms| format!(", written {}", format_time(time_ms))));
    text.extend(
        store
            .latency_us
            .map(|latency_us| format!(", answers in {:.1} ms", latency_us as f64 / 1000.0)),
    );
    text
}
