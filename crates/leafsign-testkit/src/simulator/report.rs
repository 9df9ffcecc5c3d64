//! The result of one run, and the sum of many.

use std::collections::BTreeMap;
use std::fmt;
use std::process::Command;

use serde::{Deserialize, Serialize};

/// Sums of events, by name.
pub type Counters = BTreeMap<String, u64>;

#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Report {
    pub violation: Option<Violation>,
    pub counters: Counters,
    /// A hash of every frame and its time. Equal seeds give equal digests.
    pub trace_digest: u64,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub property: Property,
    pub description: String,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Property {
    /// P1: no leaf of any level is in two different signatures.
    LeafUniqueness,
    /// P2: a signature verifies, and its binding was and stays on a majority of disks.
    Durability,
    /// P3: a retry gets the same signature and spends no leaf.
    Idempotence,
    /// P4: the counters add up, and never overstate the remaining leaves.
    Accounting,
    /// P5: a stale fencing token binds nothing.
    Fencing,
    /// S1: the stores reserve each returned leaf, and no write lowers their records.
    Reservation,
    /// A cold start that trusts the stores skips few unused leaves.
    LeafLoss,
    /// A revoked token signs nothing.
    Revocation,
    /// A key that requires approvals signs only what enough people have approved.
    Approval,
    /// I11: a change takes effect once before its confirmation, and never after its refusal.
    Linearizability,
    /// Replicas apply the same entries, and reach the same states.
    Consensus,
    /// The service recovers once the faults stop, without an operator where that is promised.
    Progress,
    /// No process panics, or stops without a disk fault.
    Stability,
    /// The run ends within its timeout, so no step loops endlessly.
    Termination,
}

/// The results of many runs. Summaries of disjoint seed ranges can be merged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SimulationSummary {
    pub seed_count: u64,
    /// By seed.
    pub violations: BTreeMap<u64, Violation>,
    pub counters: Counters,
}

impl SimulationSummary {
    pub fn from_report(seed: u64, report: Report) -> Self {
        let violations = report.violation.into_iter().map(|violation| (seed, violation)).collect();
        Self { seed_count: 1, violations, counters: report.counters }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.seed_count += other.seed_count;
        self.violations.extend(other.violations);
        for (name, count) in other.counters {
            *self.counters.entry(name).or_default() += count;
        }
        self
    }

    /// Lists the failed seeds, with the commit of the working directory, on which they replay.
    pub fn describe_violations(&self) -> String {
        let output = Command::new("git").args(["describe", "--always", "--dirty"]).output();
        let commit = output.ok().filter(|output| output.status.success());
        let commit = commit.map_or("unknown".into(), |output| {
            String::from_utf8_lossy(&output.stdout).into_owned()
        });
        let lines =
            self.violations.iter().map(|(seed, violation)| format!("seed {seed}: {violation}\n"));
        format!(
            "{}commit {}; replay with `leafsign-simulator --first-seed SEED --log warn,leafsign=info`",
            lines.collect::<String>(),
            commit.trim()
        )
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.property, self.description)
    }
}

/// Fails with a violation of `property` unless `condition` holds.
pub fn ensure(
    condition: bool,
    property: Property,
    describe: impl FnOnce() -> String,
) -> Result<(), Violation> {
    if condition { Ok(()) } else { Err(Violation { property, description: describe() }) }
}

pub fn increment_counter(counters: &mut Counters, name: &str) {
    match counters.get_mut(name) {
        Some(count) => *count += 1,
        None => drop(counters.insert(name.to_owned(), 1)),
    }
}
