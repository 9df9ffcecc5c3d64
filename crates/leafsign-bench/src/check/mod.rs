//! Checks P1 to P5 from what clients sent and received.
//!
//! The histories are read once. Every reply goes to two sets of temporary files, partitioned by
//! leaf and by request ID, so memory holds only one partition, one entry per tree and one bit per leaf.

mod audit;
mod counters;
mod latency;
mod leaves;
mod partitions;
mod progress;
mod scan;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use indexmap::IndexSet;
use leafsign_protocol::audit::AuditRecord;
use leafsign_protocol::{KeyLeafIndex, MessageDigest};
use serde::{Deserialize, Serialize};

use self::audit::PendingLeaves;
use self::counters::CounterCheck;
use self::latency::LatencyTables;
pub use self::leaves::LeafChecker;
use self::partitions::Partitions;
use self::progress::Progress;
use crate::history::{HistoryReader, StatusSample, derive_message, format_request_id};
pub use crate::report::Fault;
use crate::report::Report;
use crate::signature::Leaf;
use crate::traffic::find_request_name;
pub use crate::violation::{Violation, ViolationKind, ViolationSummary};

/// History bytes per partition, which is about 500,000 requests.
const PARTITION_INPUT_LEN: u64 = 16 << 20;
/// Keeps the open files below the usual limit of 1,024.
const MAX_PARTITION_COUNT: u64 = 400;

#[derive(Clone, Debug)]
pub struct CheckOptions {
    pub faults: Vec<Fault>,
    /// Whether the histories hold every request for their keys during their time.
    pub has_all_traffic: bool,
    /// Largest difference between the clocks of the histories and of `faults`.
    pub clock_error_ms: u32,
}

/// Reads histories, then optionally the audit log, and reports.
pub struct Checker {
    options: CheckOptions,
    /// The names of keys and teams and the ID prefixes, which records refer to by index.
    names: IndexSet<String>,
    keys: HashMap<u32, KeyRecord>,
    /// Bottom trees by identifier, with the index of their first leaf within the key.
    trees: IndexSet<([u8; 16], u64)>,
    certificates: LeafChecker<String>,
    by_leaf: Partitions<(RequestKey, LeafUse)>,
    by_request: Partitions<(RequestKey, RequestEvent)>,
    /// The key, the leaf and a hash of the request of each binding in the audit log.
    by_bound_leaf: Partitions<(u32, KeyLeafIndex, u64)>,
    /// A request gets a second binding after a restore or a skip of faulty leaves.
    allows_second_binding: bool,
    pending_leaves: PendingLeaves,
    audit_record_count: u64,
    latency: LatencyTables,
    progress: Progress,
    report: Report,
}

#[derive(Default)]
struct KeyRecord {
    public_key: Vec<u8>,
    capacity: Option<u64>,
    samples: Vec<StatusSample>,
}

#[derive(Clone, Copy, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
struct RequestKey {
    sequence: u64,
    id_prefix: u32,
    team: u32,
    key: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LeafUse {
    tree: u32,
    leaf: u32,
    fingerprint: [u8; 8],
}

#[derive(Serialize, Deserialize)]
enum RequestEvent {
    Call { sent_us: i64, latency_us: u32, leaf_use: Option<LeafUse> },
    Binding { leaf_index: KeyLeafIndex },
}

/// A request, which violations show by its names.
#[derive(Clone, Copy)]
struct NamedRequest<'a>(RequestKey, &'a IndexSet<String>);

impl Default for CheckOptions {
    fn default() -> Self {
        Self { faults: Vec::new(), has_all_traffic: true, clock_error_ms: 10 }
    }
}

impl Checker {
    pub fn read_histories(paths: &[PathBuf], options: CheckOptions) -> Result<Self> {
        let readers = paths.iter().map(|path| HistoryReader::open(path));
        let readers = readers.collect::<Result<Vec<_>>>()?;
        let mut runs = IndexSet::new();
        let mut input_len = 0;
        for (reader, path) in readers.iter().zip(paths) {
            let is_new = runs.insert((&reader.header.id_prefix, reader.header.start_time_us));
            ensure!(is_new, "{} repeats an earlier history", path.display());
            input_len += path.metadata()?.len();
        }
        let partition_count = (input_len / PARTITION_INPUT_LEN).clamp(2, MAX_PARTITION_COUNT);
        let headers: Vec<_> = readers.iter().map(|reader| &reader.header).collect();
        let mut checker = Self {
            names: IndexSet::new(),
            keys: HashMap::new(),
            trees: IndexSet::new(),
            certificates: LeafChecker::default(),
            by_leaf: Partitions::create(partition_count as usize)?,
            by_request: Partitions::create(partition_count as usize)?,
            by_bound_leaf: Partitions::create(partition_count as usize)?,
            allows_second_binding: false,
            pending_leaves: PendingLeaves::default(),
            audit_record_count: 0,
            latency: LatencyTables::new(&headers, &options.faults),
            progress: Progress::new(),
            report: Report::default(),
            options,
        };
        for (reader, path) in readers.into_iter().zip(paths) {
            scan::scan_history(&mut checker, reader)
                .with_context(|| format!("cannot check {}", path.display()))?;
        }
        Ok(checker)
    }

    /// Adds records of the audit log. After any call, every returned signature must be among them.
    pub fn add_audit_records(&mut self, records: &[AuditRecord]) -> Result<()> {
        self.report.coverage.ledger_lookups = Some(0);
        for record in records {
            match record {
                AuditRecord::Admin { actor, .. } => {
                    self.allows_second_binding |= actor == "ledger" || record.is_rollback()
                }
                AuditRecord::Binding { team, key, request_id, leaf_index, digest, .. } => {
                    if let Some(key) = self.names.get_index_of(key.as_str()) {
                        let hash = BuildHasherDefault::<DefaultHasher>::new()
                            .hash_one((team, request_id, digest));
                        self.by_bound_leaf
                            .push((key, leaf_index), &(key as u32, *leaf_index, hash))?;
                    }
                }
            }
            if let Some((request, leaf_index)) = self.match_binding(record) {
                self.pending_leaves.remove_leaf(request.key, leaf_index);
                self.by_request.push(request, &(request, RequestEvent::Binding { leaf_index }))?;
            }
        }
        self.audit_record_count += records.len() as u64;
        self.progress.print_if_due(format_args!(
            "read {} audit records; {} signatures are not found yet",
            self.audit_record_count,
            self.pending_leaves.get_leaf_count()
        ));
        Ok(())
    }

    pub fn finish(self) -> Result<Report> {
        let Self { options, names, keys, trees, by_leaf, by_request, latency, .. } = self;
        let (mut progress, mut report) = (self.progress, self.report);
        let partition_count = by_leaf.get_partition_count();
        let get_leaf = |leaf_use: LeafUse| Leaf {
            tree_identifier: trees[leaf_use.tree as usize].0,
            index: leaf_use.leaf,
        };
        for (index, partition) in by_leaf.into_partitions().enumerate() {
            progress.print_if_due(format_args!("checking leaves: {index}/{partition_count}"));
            let mut checker = LeafChecker::default();
            for (request, leaf_use) in partition? {
                let fingerprint = u64::from_be_bytes(leaf_use.fingerprint);
                let request = NamedRequest(request, &names);
                let result = checker.observe_leaf(&request, get_leaf(leaf_use), fingerprint);
                report.violations.add_result(result);
            }
        }

        for partition in self.by_bound_leaf.into_partitions() {
            let mut bindings = partition?;
            // Overlapping searches read a binding more than once.
            bindings.sort_unstable();
            bindings.dedup();
            for group in bindings.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
                if let [(key, leaf_index, _), _, ..] = group {
                    let (name, count) = (&names[*key as usize], group.len());
                    let detail = format!(
                        "the ledger binds leaf {leaf_index} of key {name} to {count} requests"
                    );
                    report.violations.add(ViolationKind::LeafReused.describe(detail));
                }
            }
        }

        let clock_error_us = i64::from(options.clock_error_ms) * 1000;
        let mut counters: HashMap<_, _> = keys
            .iter()
            .map(|(key, record)| (*key, CounterCheck::new(record.samples.clone(), clock_error_us)))
            .collect();
        for (index, partition) in by_request.into_partitions().enumerate() {
            progress.print_if_due(format_args!("checking requests: {index}/{partition_count}"));
            let mut partition = partition?;
            partition.sort_unstable_by_key(|(request, _)| *request);
            for group in partition.chunk_by(|left, right| left.0 == right.0) {
                let request = NamedRequest(group[0].0, &names);
                let counter = counters.get_mut(&request.0.key).expect("records name known keys");
                check_request(
                    request,
                    group,
                    &trees,
                    self.allows_second_binding,
                    counter,
                    &mut report,
                );
            }
        }

        let mut skips = Vec::new();
        for (key, counter) in &counters {
            let (name, capacity) = (&names[*key as usize], keys[key].capacity);
            counter.check_samples(name, capacity, options.has_all_traffic, &mut report.violations);
            skips.extend(counter.list_skips());
        }
        latency.fill_report(&skips, &mut report);
        report.coverage.trees = trees.len() as u64;
        report.coverage.has_all_traffic = options.has_all_traffic;
        report.faults = options.faults;
        Ok(report)
    }

    /// Returns the request and leaf of `record`, if it binds the message of one of these runs.
    fn match_binding(&self, record: &AuditRecord) -> Option<(RequestKey, u64)> {
        let AuditRecord::Binding { team, key, request_id, leaf_index, digest, annotations, .. } =
            record
        else {
            return None;
        };
        let find_name = |name: &str| self.names.get_index_of(name).map(|index| index as u32);
        let name = find_request_name(request_id, annotations);
        let (id_prefix, sequence) = name.rsplit_once('-')?;
        let request = RequestKey {
            sequence: sequence.parse().ok()?,
            id_prefix: find_name(id_prefix)?,
            team: find_name(team)?,
            key: find_name(key).filter(|key| self.keys.contains_key(key))?,
        };
        let expected_digest = MessageDigest::from_message(&derive_message(name));
        let is_expected_id =
            *request_id == name || *request_id == expected_digest.to_default_request_id();
        (is_expected_id && *digest == expected_digest.0).then_some((request, *leaf_index))
    }
}

/// Checks all calls and bindings of one request ID.
fn check_request(
    request: NamedRequest,
    group: &[(RequestKey, RequestEvent)],
    trees: &IndexSet<([u8; 16], u64)>,
    allows_second_binding: bool,
    counter: &mut CounterCheck,
    report: &mut Report,
) {
    let mut replies = LeafChecker::default();
    let (mut first_sent_us, mut first_signed_us) = (None::<i64>, None::<i64>);
    let mut returned_leaf_index = None;
    let mut bound_leaves = Vec::new();
    for (_, evidence) in group {
        match *evidence {
            RequestEvent::Binding { leaf_index } => bound_leaves.push(leaf_index),
            RequestEvent::Call { sent_us, latency_us, leaf_use } => {
                first_sent_us = first_sent_us.into_iter().chain([sent_us]).min();
                let Some(leaf_use) = leaf_use else { continue };
                let signed_us = sent_us + i64::from(latency_us);
                first_signed_us = first_signed_us.into_iter().chain([signed_us]).min();
                let (tree_identifier, first_leaf_index) = trees[leaf_use.tree as usize];
                let leaf = Leaf { tree_identifier, index: leaf_use.leaf };
                let fingerprint = u64::from_be_bytes(leaf_use.fingerprint);
                report.violations.add_result(replies.observe_reply(&request, leaf, fingerprint));
                report.coverage.retries += u64::from(returned_leaf_index.is_some());
                returned_leaf_index = Some(first_leaf_index + u64::from(leaf.index));
            }
        }
    }
    if let Some(sent_us) = first_sent_us {
        counter.add_request(sent_us, first_signed_us);
    }
    // Overlapping searches read a binding more than once.
    bound_leaves.sort_unstable();
    bound_leaves.dedup();
    if bound_leaves.len() > 1 && !allows_second_binding {
        let detail = format!("the ledger binds {request:?} to the leaves {bound_leaves:?}");
        report.violations.add(ViolationKind::LeafSpentWithoutRequest.describe(detail));
    }
    if let (Some(lookups), Some(leaf_index)) =
        (&mut report.coverage.ledger_lookups, returned_leaf_index)
    {
        *lookups += 1;
        if !bound_leaves.contains(&leaf_index) {
            report.violations.add(ViolationKind::MissingFromLedger.describe(format!(
                "{request:?} got leaf {leaf_index}, but the ledger binds it to {bound_leaves:?}"
            )));
        }
    }
}

impl fmt::Debug for NamedRequest<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(request, names) = self;
        let request_id = format_request_id(&names[request.id_prefix as usize], request.sequence);
        let (team, key) = (&names[request.team as usize], &names[request.key as usize]);
        write!(formatter, "request {request_id} of team {team} on key {key}")
    }
}

impl PartialEq for NamedRequest<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Eq for NamedRequest<'_> {}

impl std::hash::Hash for NamedRequest<'_> {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}
