//! Each test injects one kind of violation into an otherwise correct history.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use leafsign_lms::{
    HashFamily, TreeParams, TreeSecret, TreeSummary, encode_hss_prefix, encode_hss_public_key,
    sign_message,
};
use leafsign_protocol::MessageDigest;
use leafsign_protocol::audit::{AuditHead, AuditPage, AuditQuery, AuditRecord};

use super::ViolationKind::*;
use super::audit::AuditLog;
use super::*;
use crate::history::{Attempt, Event, Header, HistoryWriter, KeyInfo, Outcome, Request};
use crate::signature::split_signature;

const START_MS: i64 = 1_800_000_000_000;
const LATENCY_MS: i64 = 20;
const ENDPOINT: &str = "https://signer-0:1";

/// Two histories for one `h5w2/h5w2` key.
struct Fixture {
    directory: tempfile::TempDir,
    writers: Vec<HistoryWriter>,
    options: CheckOptions,
    audit_log: Option<Vec<AuditRecord>>,
}

fn build_tree(hash: HashFamily, w: u8, number: u8) -> (TreeSecret, TreeSummary) {
    let secret = TreeSecret::new(TreeParams::new(hash, 5, w).unwrap(), [number; 16], &[number; 32]);
    let summary = TreeSummary::build(&secret);
    (secret, summary)
}

/// Returns the public key and the signature of `message` by `leaf` of lower tree number `tree`.
fn sign_with(
    hash: HashFamily,
    w: u8,
    top_leaf: u32,
    tree: u8,
    leaf: u32,
    message: &[u8],
) -> [Vec<u8>; 2] {
    let (top, lower) = (build_tree(hash, w, 255), build_tree(hash, w, tree));
    let certificate = sign_message(&top.0, &top.1, top_leaf, &lower.1.public_key()).unwrap();
    let mut signature = encode_hss_prefix(Some((&certificate, &lower.1.public_key())));
    signature.extend(sign_message(&lower.0, &lower.1, leaf, message).unwrap());
    [encode_hss_public_key(2, &top.1.public_key()), signature]
}

fn sign_request(sequence: u64, top_leaf: u32, tree: u8, leaf: u32) -> Vec<u8> {
    let message = derive_message(&format_request_id("run", sequence));
    let [_, signature] = sign_with(HashFamily::Sha256, 2, top_leaf, tree, leaf, &message);
    signature
}

fn create_request(sequence: u64, time_ms: i64) -> Request {
    let latency_us = LATENCY_MS as u32 * 1000;
    let attempts = vec![Attempt { endpoint: 0, delay_us: 0, duration_us: latency_us, status: 200 }];
    Request { sequence, team: 0, key: 0, scheduled_us: time_ms * 1000, latency_us, attempts }
}

fn create_binding(sequence: u64, leaf_index: u64) -> AuditRecord {
    let request_id = format_request_id("run", sequence);
    let digest = MessageDigest::from_message(&derive_message(&request_id)).0;
    let (team, key) = ("team".into(), "key".into());
    AuditRecord::Binding {
        time_ms: 0,
        team,
        key,
        request_id: request_id.into(),
        leaf_index,
        digest,
        credential: None,
        annotations: Default::default(),
        claims: Default::default(),
    }
}

impl Fixture {
    /// Requests 0 and 1 get leaves 32 and 33 at 100 and 200 ms, and the other history retries 0.
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let [public_key, _] = sign_with(HashFamily::Sha256, 2, 0, 0, 0, b"");
        let create_writer = |(index, label): (usize, &str)| {
            let header = Header {
                label: label.into(),
                id_prefix: "run".into(),
                start_time_us: START_MS * 1000 + index as i64,
                is_probe: false,
                endpoints: vec![ENDPOINT.into()],
                keys: vec![KeyInfo { name: "key".into(), public_key: public_key.clone() }],
                teams: vec!["team".into()],
            };
            HistoryWriter::create(&directory.path().join(label), header, 2).unwrap()
        };
        let writers = ["east", "west"].into_iter().enumerate().map(create_writer).collect();
        let options = CheckOptions { faults: Vec::new(), has_all_traffic: true, clock_error_ms: 5 };
        let mut fixture = Self { directory, writers, options, audit_log: None };
        fixture.add_status(0, [10, 0, 0, 1014]);
        fixture.add_signature(0, 0, 100, sign_request(0, 1, 1, 0));
        fixture.add_signature(0, 1, 200, sign_request(1, 1, 1, 1));
        fixture.add_signature(1, 0, 300, sign_request(0, 1, 1, 0));
        fixture
    }

    fn add_signature(&mut self, history: usize, sequence: u64, time_ms: i64, signature: Vec<u8>) {
        let request = create_request(sequence, time_ms);
        self.writers[history].write_signature(request, &signature.into()).unwrap();
    }

    fn add_status(&mut self, time_ms: i64, [spent, skipped, leased, remaining]: [u64; 4]) {
        let (start_us, end_us) = (time_ms * 1000, time_ms * 1000 + 1000);
        let sample = StatusSample {
            key: 0,
            start_us,
            end_us,
            capacity: 1024,
            spent,
            skipped,
            leased,
            remaining,
        };
        self.writers[1].write_event(Event::Status(sample)).unwrap();
    }

    fn add_isolation(&mut self, start_ms: i64, end_ms: i64) {
        self.options.faults.push(Fault {
            name: "partition".into(),
            start_ms: START_MS + start_ms,
            end_ms: START_MS + end_ms,
            isolated_endpoints: vec![ENDPOINT.into()],
        });
    }

    fn save_histories(&mut self) -> [PathBuf; 2] {
        self.writers.drain(..).for_each(|writer| writer.finish(1_000_000).unwrap());
        ["east", "west"].map(|label| self.directory.path().join(label))
    }

    fn check(mut self) -> Report {
        let mut checker = Checker::read_histories(&self.save_histories(), self.options).unwrap();
        if let Some(records) = self.audit_log {
            checker.add_audit_records(&records).unwrap();
        }
        checker.finish().unwrap()
    }
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], inject: impl FnOnce(&mut Fixture)) {
    let mut fixture = Fixture::new();
    inject(&mut fixture);
    let findings = fixture.check().violations;
    let kinds: Vec<_> = findings.counts.keys().copied().collect();
    assert_eq!(kinds, expected, "{:#?}", findings.examples);
}

#[test]
fn accepts_correct_history_and_reports_its_figures() {
    let mut fixture = Fixture::new();
    fixture.add_status(210, [11, 0, 5, 1008]);
    fixture.add_status(900, [13, 7, 4, 1000]);
    let failure = Event::Request(create_request(2, 600), Outcome::Failed("timeout".into()));
    fixture.writers[0].write_event(failure).unwrap();
    fixture.add_isolation(500, 700);
    fixture.audit_log = Some(vec![create_binding(0, 32), create_binding(1, 33)]);
    let Report { total, labels, fault_windows, coverage, violations, failures, .. } =
        fixture.check();
    assert_eq!(violations.examples, []);
    assert_eq!((total.request_count, total.failed_count, total.skipped_leaves), (4, 1, 7));
    assert_eq!((total.signatures_per_second, total.p99_ms.round()), (3.0, 20.0));
    assert_eq!(labels.iter().map(|label| label.longest_gap_ms).collect::<Vec<_>>(), [779, 679]);
    let windows = fault_windows.iter().map(|window| (window.request_count, window.skipped_leaves));
    assert_eq!(windows.collect::<Vec<_>>(), [(2, 0), (2, 7)]);
    assert_eq!(failures, BTreeMap::from([("timeout".into(), 1)]));
    assert_eq!((coverage.signatures, coverage.independently_verified, coverage.retries), (3, 2, 1));
    assert_eq!((coverage.isolated_attempts, coverage.ledger_lookups), (1, Some(2)));
}

#[test]
fn detects_reused_bottom_leaf_across_histories() {
    assert_violations(&[LeafReused], |run| run.add_signature(1, 3, 400, sign_request(3, 1, 1, 1)));
}

#[test]
fn detects_top_leaf_that_certifies_two_trees() {
    assert_violations(&[LeafReused], |run| run.add_signature(1, 3, 400, sign_request(3, 1, 2, 9)));
}

#[test]
fn detects_reuse_in_one_tree_under_two_top_leaves() {
    assert_violations(&[LeafReused], |run| run.add_signature(1, 3, 400, sign_request(3, 2, 1, 1)));
}

#[test]
fn detects_retry_with_another_leaf() {
    assert_violations(&[RetryDiffers], |run| {
        run.add_signature(1, 1, 400, sign_request(1, 1, 1, 2))
    });
}

#[test]
fn detects_invalid_signatures() {
    let mut bad_certificate = sign_request(4, 2, 2, 0);
    bad_certificate[100] ^= 1;
    for signature in [sign_request(5, 1, 1, 2), bad_certificate, vec![0; 40]] {
        assert_violations(&[InvalidSignature], |run| run.add_signature(0, 4, 400, signature));
    }
    let rejected = Event::Request(create_request(4, 400), Outcome::Invalid(Bytes::new()));
    assert_violations(&[InvalidSignature], |run| run.writers[0].write_event(rejected).unwrap());
}

#[test]
fn detects_counters_that_do_not_add_up() {
    assert_violations(&[CountersDoNotAddUp], |run| run.add_status(500, [12, 0, 0, 1013]));
}

#[test]
fn detects_overstated_remaining() {
    assert_violations(&[RemainingOverstated], |run| run.add_status(500, [11, 0, 0, 1013]));
    assert_violations(&[RemainingOverstated], |run| {
        run.add_status(500, [12, 8, 0, 1004]);
        run.add_status(600, [12, 0, 0, 1012]);
    });
}

#[test]
fn detects_retry_that_spends_a_leaf() {
    assert_violations(&[LeafSpentWithoutRequest], |run| run.add_status(500, [13, 0, 0, 1011]));
    assert_violations(&[], |run| {
        run.add_status(500, [13, 0, 0, 1011]);
        run.options.has_all_traffic = false;
    });
}

#[test]
fn detects_signature_from_isolated_signer() {
    assert_violations(&[SignedWhileIsolated], |run| run.add_isolation(150, 250));
    assert_violations(&[], |run| run.add_isolation(150, 200 + LATENCY_MS / 2));
    assert_violations(&[], |run| run.add_isolation(200 + LATENCY_MS / 2, 250));
}

#[test]
fn detects_signature_that_the_ledger_lacks() {
    for other in [vec![], vec![create_binding(1, 34)]] {
        let records = [vec![create_binding(0, 32)], other].concat();
        assert_violations(&[MissingFromLedger], |run| run.audit_log = Some(records));
    }
}

#[test]
fn detects_second_binding_of_a_request_or_a_leaf() {
    for (sequence, leaf_index, expected) in
        [(1, 33, &[][..]), (1, 34, &[LeafSpentWithoutRequest]), (9, 33, &[LeafReused])]
    {
        let records = vec![
            create_binding(0, 32),
            create_binding(1, 33),
            create_binding(sequence, leaf_index),
        ];
        assert_violations(expected, |run| run.audit_log = Some(records));
    }
}

/// An audit log that grows faster than it is read, with one record per 10 ms of the ledger's clock.
#[derive(Clone)]
struct GrowingLog {
    /// The ledger's time at the start of the histories, which is record `EARLIER_RECORD_COUNT`.
    start_ms: u64,
    /// The request sequence and leaf of each binding, by record index. The rest are admin records.
    bindings: BTreeMap<u64, (u64, u64)>,
    /// The actor of the record between the second and the third binding.
    actor: &'static str,
    returned_count: Arc<AtomicU64>,
}

impl GrowingLog {
    const EARLIER_RECORD_COUNT: u64 = 100_000;
    const HEAD_RECORD_COUNT: u64 = 2 * Self::EARLIER_RECORD_COUNT;
    const MAX_PAGE_ITEM_COUNT: u32 = 10;
    const MAX_SCAN_COUNT: u64 = 1000;

    fn create_record(&self, index: u64) -> AuditRecord {
        let time = self.start_ms + 10 * index - 10 * Self::EARLIER_RECORD_COUNT;
        let mut record = match self.bindings.get(&index) {
            Some(&(sequence, leaf_index)) => create_binding(sequence, leaf_index),
            None => {
                let actor = if index == Self::EARLIER_RECORD_COUNT + 25 { self.actor } else { "" };
                AuditRecord::Admin { time_ms: 0, actor: actor.into(), action: String::new() }
            }
        };
        let (AuditRecord::Binding { time_ms, .. } | AuditRecord::Admin { time_ms, .. }) =
            &mut record;
        *time_ms = time;
        record
    }
}

impl AuditLog for GrowingLog {
    async fn fetch_page(&self, query: AuditQuery) -> Result<AuditPage> {
        let mut cursor = query.cursor.unwrap_or(0);
        ensure!(cursor < 10 * Self::HEAD_RECORD_COUNT, "the search does not end");
        let (limit, scan_end) =
            (query.limit.unwrap().min(Self::MAX_PAGE_ITEM_COUNT), cursor + Self::MAX_SCAN_COUNT);
        let mut records = Vec::new();
        while cursor < scan_end && records.len() < limit as usize {
            let record = self.create_record(cursor);
            let (AuditRecord::Binding { time_ms, .. } | AuditRecord::Admin { time_ms, .. }) =
                record;
            records.extend((Some(time_ms) >= query.since_ms).then_some(record));
            cursor += 1;
        }
        self.returned_count.fetch_add(records.len() as u64, Ordering::Relaxed);
        let head = AuditHead { record_count: Self::HEAD_RECORD_COUNT, hash: [0; 32] };
        Ok(AuditPage {
            records,
            next_cursor: Some(cursor),
            head: Some(head),
            history: None,
            gap: None,
        })
    }
}

/// Returns the violations, and the number of records read. `bindings` have sequences and leaves.
async fn check_growing_log(
    clock_offset_ms: i64,
    bindings: &[(u64, u64)],
    actor: &'static str,
) -> (ViolationSummary, u64) {
    let indexes = (GrowingLog::EARLIER_RECORD_COUNT + 11..).step_by(10);
    let log = GrowingLog {
        start_ms: (START_MS + clock_offset_ms) as u64,
        bindings: indexes.zip(bindings.iter().copied()).collect(),
        actor,
        returned_count: Arc::default(),
    };
    let mut fixture = Fixture::new();
    let mut checker = Checker::read_histories(&fixture.save_histories(), fixture.options).unwrap();
    checker.search_audit_log(&log).await.unwrap();
    let report = checker.finish().unwrap();
    assert_eq!(report.coverage.ledger_lookups, Some(2));
    (report.violations, log.returned_count.load(Ordering::Relaxed))
}

#[tokio::test]
async fn reads_only_the_time_range_of_the_histories_from_a_growing_log() {
    let (findings, record_count) = check_growing_log(0, &[(0, 32), (1, 33)], "").await;
    assert_eq!(findings.examples, []);
    assert!(record_count < 500, "record_count {record_count}");
}

#[tokio::test]
async fn finds_bindings_despite_a_wrong_ledger_clock_or_a_voided_binding() {
    for clock_offset_ms in [-600_000, 0, 600_000] {
        let (findings, _) =
            check_growing_log(clock_offset_ms, &[(0, 32), (1, 7), (1, 33)], "ledger").await;
        assert_eq!(findings.examples, [], "clock_offset_ms {clock_offset_ms}");
    }
}

#[tokio::test]
async fn detects_a_second_binding_in_a_growing_log() {
    let (findings, _) = check_growing_log(0, &[(0, 32), (1, 7), (1, 33)], "admin").await;
    assert!(format!("{:?}", findings.examples).contains("to the leaves [7, 33]"), "{findings:?}");
}

#[tokio::test]
async fn detects_signature_that_a_growing_log_lacks() {
    for (bindings, expected) in
        [(&[(0, 32)][..], 1), (&[(0, 32), (1, 34)], 1), (&[(0, 33), (1, 32)], 2)]
    {
        let (findings, _) = check_growing_log(0, bindings, "").await;
        assert_eq!(findings.counts, BTreeMap::from([(MissingFromLedger, expected)]));
    }
}

#[test]
fn refuses_damaged_and_repeated_histories() {
    let mut fixture = Fixture::new();
    let [path, _] = fixture.save_histories();
    let get_error = |paths: &[PathBuf]| {
        format!("{:#}", Checker::read_histories(paths, fixture.options.clone()).err().unwrap())
    };
    assert!(get_error(&[path.clone(), path.clone()]).contains("repeats an earlier history"));
    let bytes = std::fs::read(&path).unwrap();
    let flip_byte = |index: usize| {
        let mut bytes = bytes.clone();
        bytes[index] ^= 2;
        bytes
    };
    for (content, expected) in [
        (bytes[..bytes.len() - 9].to_vec(), "truncated or corrupt"),
        (flip_byte(bytes.len() / 2), "checksum"),
        (flip_byte(19), "format version is 3"),
        (flip_byte(0), "not a leafsign history"),
    ] {
        std::fs::write(&path, content).unwrap();
        let error = get_error(std::slice::from_ref(&path));
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn splits_signatures_of_every_hash_and_width() {
    use HashFamily::*;
    for hash in [Sha256, Sha256_192, Shake256, Shake256_192] {
        for w in [1, 2, 4, 8] {
            let [public_key, signature] = sign_with(hash, w, 3, 7, 9, b"a");
            let split = split_signature(&public_key, &signature).unwrap();
            assert_eq!(split.bottom_leaf, Leaf { tree_identifier: [7; 16], index: 9 });
            assert_eq!((split.chain.first_leaf_index, split.chain.capacity), (96, 1024));
        }
    }
}

#[test]
fn observes_whole_signatures() {
    let mut checker = LeafChecker::default();
    let mut observe = |request: u8, top_leaf, tree, leaf| {
        let [public_key, signature] =
            sign_with(HashFamily::Sha256, 1, top_leaf, tree, leaf, &[request]);
        let result = checker.observe_signature(&request, &public_key, &[request], &signature);
        result.map_err(|violation| violation.kind)
    };
    assert_eq!([observe(0, 0, 0, 0), observe(0, 0, 0, 0)], [Ok(()), Ok(())]);
    assert_eq!(observe(0, 0, 0, 1), Err(RetryDiffers));
    assert_eq!([observe(1, 0, 0, 0), observe(2, 0, 1, 0)], [Err(LeafReused), Err(LeafReused)]);
}
