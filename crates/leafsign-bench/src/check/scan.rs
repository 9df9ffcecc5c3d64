//! The checker's pass over one history: the checks that need no other history.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use purecrypto::lms::verify_lms;
use rayon::prelude::*;

use super::{Checker, LeafUse, NamedRequest, RequestEvent, RequestKey, ViolationKind};
use crate::history::{
    Event, Header, HistoryReader, Outcome, Request, SignedReply, StatusSample, derive_message,
    format_request_id,
};
use crate::signature::parse_chain;
use leafsign_protocol::limits::ATTEMPT_TIMEOUT;

/// Saved signatures that are verified together, on all cores.
const VERIFICATION_BATCH_ITEM_COUNT: usize = 4096;

pub fn scan_history(checker: &mut Checker, mut reader: HistoryReader) -> Result<()> {
    let mut scan = Scan::new(checker, reader.header.clone())?;
    while let Some(events) = reader.read_events()? {
        for event in events {
            match event {
                Event::Chain { key, bytes } => scan.add_chain(key, &bytes)?,
                Event::Request(request, outcome) => scan.add_request(&request, outcome)?,
                Event::Status(sample) => scan.add_sample(sample)?,
                Event::End { duration_us } => scan.add_span(duration_us),
            }
        }
        if scan.unverified.len() >= VERIFICATION_BATCH_ITEM_COUNT {
            scan.verify_signatures();
        }
        let signature_count = scan.checker.report.coverage.signatures;
        scan.checker.progress.print_if_due(format_args!("read {signature_count} signatures"));
    }
    scan.verify_signatures();
    Ok(())
}

struct Scan<'a> {
    checker: &'a mut Checker,
    header: Header,
    /// Indexes into `Checker::names`.
    id_prefix: u32,
    keys: Vec<u32>,
    teams: Vec<u32>,
    chains: Vec<KnownChain>,
    unverified: Vec<SavedSignature>,
}

struct KnownChain {
    key: u32,
    tree: u32,
    bottom_public_key: Bytes,
}

/// One LMS signature, of a message or of a lower tree's public key.
struct SavedSignature {
    description: String,
    public_key: Bytes,
    message: Bytes,
    signature: Bytes,
}

impl<'a> Scan<'a> {
    fn new(checker: &'a mut Checker, header: Header) -> Result<Self> {
        let mut intern_name = |name: &String| checker.names.insert_full(name.clone()).0 as u32;
        let id_prefix = intern_name(&header.id_prefix);
        let teams = header.teams.iter().map(&mut intern_name).collect();
        let keys: Vec<_> = header.keys.iter().map(|key| intern_name(&key.name)).collect();
        for (key, info) in keys.iter().zip(&header.keys) {
            let record = checker.keys.entry(*key).or_default();
            ensure!(
                record.public_key.is_empty() || record.public_key == info.public_key,
                "key {} has another public key in an earlier history; check one cluster at a time",
                info.name
            );
            record.public_key.clone_from(&info.public_key);
        }
        Ok(Self { checker, header, id_prefix, keys, teams, chains: vec![], unverified: vec![] })
    }

    fn add_chain(&mut self, key: u32, bytes: &[u8]) -> Result<()> {
        let info = get_entry(&self.header.keys, key, "key")?;
        let chain = parse_chain(&info.public_key, bytes).context("a chain is malformed")?;
        let description =
            format!("tree {} of key {}", hex::encode(chain.bottom_identifier), info.name);
        for certificate in &chain.certificates {
            let result = self.checker.certificates.observe_certificate(&description, certificate);
            self.checker.report.violations.add_result(result);
            self.unverified.push(SavedSignature {
                description: format!("the certificate of {description}"),
                public_key: Bytes::copy_from_slice(certificate.issuer_public_key),
                message: Bytes::copy_from_slice(certificate.subject_public_key),
                signature: Bytes::copy_from_slice(certificate.signature),
            });
        }
        let record = self.checker.keys.entry(self.keys[key as usize]).or_default();
        record.capacity = Some(chain.capacity);
        let tree = (chain.bottom_identifier, chain.first_leaf_index);
        self.chains.push(KnownChain {
            key,
            tree: self.checker.trees.insert_full(tree).0 as u32,
            bottom_public_key: Bytes::copy_from_slice(chain.bottom_public_key),
        });
        Ok(())
    }

    fn add_request(&mut self, request: &Request, outcome: Outcome) -> Result<()> {
        let request_key = RequestKey {
            sequence: request.sequence,
            id_prefix: self.id_prefix,
            team: *get_entry(&self.teams, request.team, "team")?,
            key: *get_entry(&self.keys, request.key, "key")?,
        };
        let leaf_use = match outcome {
            Outcome::Signed(reply) => Some(self.add_reply(request, request_key, reply)?),
            Outcome::Invalid(signature) => {
                let request = NamedRequest(request_key, &self.checker.names);
                let detail =
                    format!("{request:?} got {} bytes that do not verify", signature.len());
                self.checker
                    .report
                    .violations
                    .add(ViolationKind::InvalidSignature.describe(detail));
                None
            }
            Outcome::Failed(_) if self.header.is_probe => None,
            Outcome::Failed(cause) => {
                *self.checker.report.failures.entry(cause).or_default() += 1;
                None
            }
        };
        let (sent_us, latency_us) =
            (self.header.start_time_us + request.scheduled_us, request.latency_us);
        let is_signed = leaf_use.is_some();
        self.check_attempts(request, request_key, is_signed)?;
        let (label, attempt_count) = (&self.header.label, request.attempts.len());
        if !self.header.is_probe && request.scheduled_us >= 0 {
            self.checker.latency.add_request(label, sent_us, latency_us, attempt_count, is_signed);
            if let Some(attempt) = request.attempts.first() {
                self.checker.latency.add_start_delay(attempt.delay_us);
            }
        }
        let call = RequestEvent::Call { sent_us, latency_us, leaf_use };
        self.checker.by_request.push(request_key, &(request_key, call))
    }

    fn add_reply(
        &mut self,
        request: &Request,
        request_key: RequestKey,
        reply: SignedReply,
    ) -> Result<LeafUse> {
        let chain = get_entry(&self.chains, reply.chain, "chain")?;
        ensure!(chain.key == request.key, "chain {} belongs to another key", reply.chain);
        let coverage = &mut self.checker.report.coverage;
        coverage.signatures += 1;
        if let Some(signature) = reply.bottom_signature {
            coverage.independently_verified += 1;
            let request_id = format_request_id(&self.header.id_prefix, request.sequence);
            self.unverified.push(SavedSignature {
                description: format!("the signature of request {request_id}"),
                public_key: chain.bottom_public_key.clone(),
                message: derive_message(&request_id),
                signature,
            });
        }
        let leaf_use =
            LeafUse { tree: chain.tree, leaf: reply.leaf, fingerprint: reply.fingerprint };
        let (tree_identifier, first_leaf_index) = self.checker.trees[chain.tree as usize];
        let sent_us = self.header.start_time_us + request.scheduled_us;
        self.checker.pending_leaves.insert_leaf(
            request_key.key,
            first_leaf_index + u64::from(reply.leaf),
            sent_us..sent_us + i64::from(request.latency_us),
        );
        // By identifier, not by `tree`: two top leaves might certify the same lower tree.
        let group = (tree_identifier, reply.leaf);
        self.checker.by_leaf.push(group, &(request_key, leaf_use))?;
        Ok(leaf_use)
    }

    fn check_attempts(
        &mut self,
        request: &Request,
        request_key: RequestKey,
        is_signed: bool,
    ) -> Result<()> {
        let Checker { options, names, report, .. } = &mut *self.checker;
        let clock_error_us = i64::from(options.clock_error_ms) * 1000;
        for attempt in &request.attempts {
            if attempt.status != 200 && !self.header.is_probe {
                *report.failed_attempts.entry(attempt.status).or_default() += 1;
                let is_late = u128::from(attempt.duration_us) >= ATTEMPT_TIMEOUT.as_micros();
                report.timed_out_attempt_count += u64::from(attempt.status == 0 && is_late);
            }
            let endpoint = get_entry(&self.header.endpoints, attempt.endpoint.into(), "endpoint")?;
            let start_us =
                self.header.start_time_us + request.scheduled_us + i64::from(attempt.delay_us);
            let end_us = start_us + i64::from(attempt.duration_us);
            for fault in &options.faults {
                let interval =
                    fault.start_ms * 1000 + clock_error_us..fault.end_ms * 1000 - clock_error_us;
                if !interval.contains(&start_us) || !fault.isolated_endpoints.contains(endpoint) {
                    continue;
                }
                report.coverage.isolated_attempts += 1;
                if is_signed && attempt.status == 200 && interval.contains(&end_us) {
                    report.violations.add(ViolationKind::SignedWhileIsolated.describe(format!(
                        "{:?} was sent to and signed by {endpoint} during {:?}",
                        NamedRequest(request_key, names),
                        fault.name
                    )));
                }
            }
        }
        Ok(())
    }

    fn add_sample(&mut self, mut sample: StatusSample) -> Result<()> {
        let key = *get_entry(&self.keys, sample.key, "key")?;
        sample.start_us += self.header.start_time_us;
        sample.end_us += self.header.start_time_us;
        self.checker.keys.entry(key).or_default().samples.push(sample);
        self.checker.report.coverage.status_samples += 1;
        Ok(())
    }

    fn add_span(&mut self, duration_us: i64) {
        let Header { label, start_time_us, is_probe, .. } = &self.header;
        if !is_probe {
            self.checker.latency.add_span(label, *start_time_us..start_time_us + duration_us);
        }
    }

    fn verify_signatures(&mut self) {
        let invalid: Vec<_> = self
            .unverified
            .par_drain(..)
            .filter(|saved| !verify_lms(&saved.public_key, &saved.message, &saved.signature))
            .collect();
        for saved in invalid {
            let detail = format!("purecrypto rejects {}", saved.description);
            self.checker.report.violations.add(ViolationKind::InvalidSignature.describe(detail));
        }
    }
}

fn get_entry<'a, T>(table: &'a [T], index: u32, kind: &str) -> Result<&'a T> {
    table.get(index as usize).with_context(|| format!("an event names the unknown {kind} {index}"))
}
