//! The result of checking histories, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::violation::ViolationSummary;

/// A fault during a run. Times are Unix milliseconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub name: String,
    pub start_ms: i64,
    pub end_ms: i64,
    /// Signers that had no path to a majority from `start_ms` to `end_ms`.
    #[serde(default)]
    pub isolated_endpoints: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Unix time at which the earliest history starts.
    pub start_time_ms: i64,
    pub total: Figures,
    /// How late the generators started their requests. It is part of each latency.
    pub start_delay_p99_ms: f64,
    pub labels: Vec<Figures>,
    /// One window per fault, from its start to the next fault's.
    pub fault_windows: Vec<Figures>,
    pub faults: Vec<Fault>,
    /// Failed requests by cause.
    pub failures: BTreeMap<String, u64>,
    /// Attempts without a signature, by HTTP status; 0 is a timeout or a connection error.
    pub failed_attempts: BTreeMap<u16, u64>,
    /// Those with the status 0 that lasted for at least a client's timeout.
    pub timed_out_attempt_count: u64,
    pub coverage: Coverage,
    pub violations: ViolationSummary,
    /// The time series of each label.
    pub seconds: BTreeMap<String, Vec<Second>>,
}

/// Latencies count from the scheduled time and include every attempt.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    pub name: String,
    pub request_count: u64,
    pub failed_count: u64,
    /// Attempts after each request's first.
    pub extra_attempt_count: u64,
    /// Signed requests over the time in which load was offered.
    pub signatures_per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// The longest time in which the clients of one label received no signature.
    pub longest_gap_ms: u64,
    pub skipped_leaves: u64,
}

/// The requests that were scheduled in one second.
#[derive(Clone, Debug, Serialize)]
pub struct Second {
    pub second: i64,
    pub request_count: u64,
    pub failed_count: u64,
    /// Signatures that arrived in this second, whenever their requests were scheduled.
    pub received_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

/// How much evidence each check had.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Coverage {
    pub signatures: u64,
    /// Signatures that were saved whole, and verified again by purecrypto.
    pub independently_verified: u64,
    pub trees: u64,
    /// Signatures that were compared with an earlier one for the same request ID.
    pub retries: u64,
    pub status_samples: u64,
    /// Whether `spent` was also checked against the number of request IDs.
    pub has_all_traffic: bool,
    /// Attempts that started while their signer was cut off from the majority.
    pub isolated_attempts: u64,
    /// Request IDs that were looked up in the ledger's bindings; null without an audit log.
    pub ledger_lookups: Option<u64>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let labels = if self.labels.len() > 1 { self.labels.as_slice() } else { &[] };
        let rows: Vec<_> = self.fault_windows.iter().chain(labels).chain([&self.total]).collect();
        let width = rows.iter().map(|row| row.name.len()).max().unwrap_or(0);
        writeln!(
            formatter,
            "{:width$}  requests  failed  resent  signed/s  p50 ms  p99 ms  p99.9 ms   max ms  gap ms  skipped",
            ""
        )?;
        for row in rows {
            writeln!(
                formatter,
                "{:width$} {:9} {:7} {:7} {:9.0} {:7.1} {:7.1} {:9.1} {:8.1} {:7} {:8}",
                row.name,
                row.request_count,
                row.failed_count,
                row.extra_attempt_count,
                row.signatures_per_second,
                row.p50_ms,
                row.p99_ms,
                row.p999_ms,
                row.max_ms,
                row.longest_gap_ms,
                row.skipped_leaves
            )?;
        }
        for (cause, count) in &self.failures {
            writeln!(formatter, "{count} requests failed: {cause}")?;
        }
        for (status, count) in &self.failed_attempts {
            match status {
                0 => writeln!(formatter, "{count} attempts got no reply")?,
                _ => writeln!(formatter, "{count} attempts got HTTP status {status}")?,
            }
        }
        writeln!(
            formatter,
            "the generators' own delay was {:.1} ms at p99",
            self.start_delay_p99_ms
        )?;
        writeln!(formatter, "{}", self.coverage)?;
        for violation in &self.violations.examples {
            writeln!(formatter, "violation: {violation}")?;
        }
        write!(formatter, "{} violations", self.violations.count())
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "checked {} signatures from {} trees ({} verified again by purecrypto), {} retries, {} status samples",
            self.signatures,
            self.trees,
            self.independently_verified,
            self.retries,
            self.status_samples
        )?;
        if self.isolated_attempts > 0 {
            write!(formatter, ", {} attempts at isolated signers", self.isolated_attempts)?;
        }
        if let Some(count) = self.ledger_lookups {
            write!(formatter, ", {count} bindings in the ledger")?;
        }
        Ok(())
    }
}

impl Report {
    /// Formats the time series, one line per label and second.
    pub fn format_seconds(&self) -> String {
        let mut text =
            String::from("second  requests  failed  received  p50 ms  p99 ms   max ms  label\n");
        for (label, seconds) in &self.seconds {
            for row in seconds {
                text += &format!(
                    "{:6} {:9} {:7} {:9} {:7.1} {:7.1} {:8.1}  {label}\n",
                    row.second,
                    row.request_count,
                    row.failed_count,
                    row.received_count,
                    row.p50_ms,
                    row.p99_ms,
                    row.max_ms
                );
            }
        }
        text
    }
}
