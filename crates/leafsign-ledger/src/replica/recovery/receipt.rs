//! The skip by time, for a restore that cannot trust the stores (S8), and the receipts that it needs.

use std::collections::BTreeMap;
use std::sync::Arc;

use leafsign_protocol::operator::{RECEIPT_VERSION, Receipt, ReceiptLine, RestoreRequest};
use leafsign_protocol::{Epoch, Slot, encode, is_mutant};
use sha2::{Digest, Sha256};

use super::report::{ClusterReport, NodeReport};
use crate::reservations::{Record, RecordedKey};
use crate::state::{CeilingId, Key, LedgerState};

/// The clock margin is this many times `max_clock_error_ms`: once for the clock that stamped the
/// last entry, once for the clocks of the restore, and once for the lost history's own.
const MARGIN_FACTOR: u64 = 3;

#[derive(Clone, Debug, thiserror::Error)]
pub enum TimeSkipError {
    #[error(
        "without the reservation stores' ceilings, the skip needs the receipt of the latest restore; pass it with \
         --receipt, or pass --no-earlier-restore if there never was one"
    )]
    NoReceipt,
    #[error("the receipt has version {0}; expected {RECEIPT_VERSION}")]
    Version(u32),
    #[error("the receipt fails its checksum: it was edited or damaged")]
    Checksum,
    #[error("the receipt is from cluster {found}; this is cluster {expected}")]
    Cluster { found: Epoch, expected: Epoch },
    #[error(
        "a node knows of the restore that started epoch {0}, so --no-earlier-restore is false; pass that restore's \
         receipt with --receipt"
    )]
    EarlierRestore(Epoch),
    #[error(
        "a node knows of the restore that started epoch {known}, after this receipt's epoch {presented}; pass that \
         restore's receipt with --receipt"
    )]
    StaleReceipt { known: Epoch, presented: Epoch },
    #[error(
        "a retired store shows the restore that started epoch {0}, and no store that answers has its ceilings; pass \
         the receipt of that restore, or of a later one, with --receipt"
    )]
    UncoveredRestore(Epoch),
    #[error(
        "the clock of {slot} differs from the others by more than {tolerance_ms} ms; correct it"
    )]
    ReplicaClock { slot: Slot, tolerance_ms: u64 },
    #[error(
        "the messages of {0} are delayed or lost, so its clock cannot be confirmed; check the network"
    )]
    ReplicaDelayed(Slot),
    #[error(
        "this machine's clock differs from the replicas' by {offset_ms} ms, more than {tolerance_ms} ms; correct the wrong one"
    )]
    OperatorClock { offset_ms: u64, tolerance_ms: u64 },
    #[error(
        "no connected signer has a clock within {tolerance_ms} ms of the replicas'; start a signer"
    )]
    SignerClock { tolerance_ms: u64 },
    #[error("the replicas' clocks are {0} ms before the last entry or the receipt; correct them")]
    ClockBehind(u64),
    #[error("a store or a node heard the ledger {0} ms after the time of --stopped-at")]
    LaterActivity(u64),
    #[error(
        "the receipt was written {0} ms after the time of --stopped-at, and the stores do not show that its restore \
         never took effect; pass a time after the receipt's, and after the last at which that history can have run"
    )]
    LaterReceipt(u64),
    #[error(
        "the time of --diverged-at is {0} ms after one at which the two histories had already parted; pass the \
         time at which the snapshot or the clone was taken"
    )]
    LateDivergence(u64),
}

/// Bounds what a lost history can have leased, from each key's pacing.
pub struct TimeSkip<'a> {
    start_ms: u64,
    horizon_ms: u64,
    /// Of a restore that this log lacks, by public key.
    lines: BTreeMap<&'a str, &'a ReceiptLine>,
    /// Of an epoch that ran after this log and after the receipt. Each stands for its missing receipt.
    later_records: Vec<&'a Record>,
}

impl<'a> TimeSkip<'a> {
    /// No lost history has branched off before `start_ms`.
    pub fn new(
        ClusterReport { nodes, stores }: &'a ClusterReport,
        state: &LedgerState,
        request: &'a RestoreRequest,
        start_ms: u64,
    ) -> Result<Self, TimeSkipError> {
        let (header, receipt) = (&state.header, request.earlier_receipt.as_ref());
        check_receipt(state, receipt)?;
        let known = nodes
            .observed
            .last_restore
            .max(header.last_restore)
            .filter(|known| Some(*known) >= header.origin);
        match (known, receipt.map(|receipt| receipt.epoch)) {
            (_, None) if !request.no_earlier_restore => return Err(TimeSkipError::NoReceipt),
            (Some(known), None) => return Err(TimeSkipError::EarlierRestore(known)),
            (Some(known), Some(presented)) if known > presented => {
                return Err(TimeSkipError::StaleReceipt { known, presented });
            }
            _ => {}
        }
        let lines = receipt.iter().flat_map(|receipt| &receipt.keys);
        let receipt_time_ms = lines.clone().map(|line| line.wall_time_ms).max().unwrap_or(0);
        check_clocks(nodes, request, header.clock.wall_time_ms.max(receipt_time_ms))?;
        let activity_time_ms = nodes.observed.activity_time_ms.max(header.clock.wall_time_ms);
        check_stop_time(request, activity_time_ms.max(stores.find_written_time_ms().unwrap_or(0)))?;
        if let Some(stopped_at_ms) = request.stopped_at_ms {
            let may_have_run =
                receipt.is_some_and(|receipt| !stores.is_restore_pending(receipt.epoch));
            if may_have_run && stopped_at_ms < receipt_time_ms {
                return Err(TimeSkipError::LaterReceipt(receipt_time_ms - stopped_at_ms));
            }
        }
        // If the log contains the earlier restore, its own frontiers already bound all that followed it.
        let is_lacking = header.last_restore != receipt.map(|receipt| receipt.epoch)
            && !is_mutant!(IgnoresReceipt);
        let stop_time_ms =
            request.stopped_at_ms.unwrap_or(nodes.wall_time_ms).min(nodes.wall_time_ms);
        let known_epoch = receipt.map_or(header.epoch, |receipt| receipt.epoch.max(header.epoch));
        let records = stores.records.iter().chain(&stores.moved_records).chain(&stores.old_records);
        let records = records.map(|record| &**record);
        let later_records =
            records.filter(|it| it.owner > known_epoch && it.pending_restore.is_none());
        Ok(Self {
            later_records: later_records.collect(),
            start_ms,
            horizon_ms: stop_time_ms + MARGIN_FACTOR * nodes.timing.max_clock_error_ms,
            lines: lines
                .filter(|_| is_lacking)
                .map(|line| (line.public_key.as_str(), line))
                .collect(),
        })
    }

    /// The frontier only grows, so its last value with the earliest time of a branch covers every
    /// lost history (R2).
    pub fn compute_bound(&self, key: &Key) -> u64 {
        let pacing = &key.leaves.pacing;
        let extend = |ceiling: u64, wall_time_ms: u64| {
            let growth =
                u128::from(pacing.rate) * u128::from(self.horizon_ms.saturating_sub(wall_time_ms));
            u64::try_from(u128::from(ceiling) + growth.div_ceil(1000)).unwrap_or(u64::MAX)
        };
        let public_key = &key.identity.public_key;
        let id = CeilingId::from_public_key(public_key);
        let names = [hex::encode(public_key), hex::encode(id.0)];
        let lines = names.iter().filter_map(|name| self.lines.get(name.as_str()));
        let records = self.later_records.iter();
        let record_bounds =
            records.filter_map(|it| Some(extend(it.find_ceiling(id)?, it.owner.number)));
        let own_bound = extend(key.leaves.frontier + pacing.burst, self.start_ms);
        let line_bounds = lines.map(|line| extend(line.ceiling, line.wall_time_ms));
        line_bounds.chain(record_bounds).fold(own_bound, u64::max)
    }
}

/// Refuses a `request.stopped_at_ms` before `activity_time_ms`, at which the ledger is known to have run.
pub fn check_stop_time(
    request: &RestoreRequest,
    activity_time_ms: u64,
) -> Result<(), TimeSkipError> {
    match request.stopped_at_ms.filter(|time_ms| *time_ms < activity_time_ms) {
        Some(time_ms) => Err(TimeSkipError::LaterActivity(activity_time_ms - time_ms)),
        None => Ok(()),
    }
}

/// Refuses a skip by time that a placeholder in `records` shows, unless the request's receipt or another
/// record covers it. The placeholder's own ceilings are from before that skip.
pub fn check_placeholders(
    request: &RestoreRequest,
    records: &[Arc<Record>],
) -> Result<(), TimeSkipError> {
    let (placeholders, others): (Vec<_>, Vec<_>) =
        records.iter().partition(|record| record.store_ids.is_empty());
    let owners = others.iter().filter(|it| it.pending_restore.is_none()).map(|it| it.owner);
    let covered_epoch = owners.chain(request.earlier_receipt.as_ref().map(|it| it.epoch)).max();
    let time_skips = placeholders.iter().filter_map(|it| it.committed_time_skip);
    match time_skips.max().filter(|epoch| Some(*epoch) > covered_epoch) {
        Some(epoch) => Err(TimeSkipError::UncoveredRestore(epoch)),
        None => Ok(()),
    }
}

/// Returns the receipt of a restore to `bounds`. It carries forward the keys that `state` lacks (R4).
pub fn create_receipt(
    nodes: &NodeReport,
    state: &LedgerState,
    request: &RestoreRequest,
    epoch: Epoch,
    bounds: &[u64],
    absent_ceilings: &BTreeMap<CeilingId, u64>,
) -> Result<Receipt, TimeSkipError> {
    check_receipt(state, request.earlier_receipt.as_ref())?;
    let earlier_lines = state
        .receipt
        .as_deref()
        .into_iter()
        .chain(&request.earlier_receipt)
        .flat_map(|receipt| &receipt.keys);
    let earlier_lines = earlier_lines.filter(|_| !is_mutant!(DropsAbsentKeysFromReceipt));
    // The request's receipt can be older than the state's, and the last line of a key counts.
    let mut earlier_lines = Vec::from_iter(earlier_lines);
    earlier_lines.sort_by_key(|line| (line.wall_time_ms, line.ceiling));
    let mut lines: BTreeMap<_, _> =
        earlier_lines.into_iter().map(|line| (line.public_key.clone(), line.clone())).collect();
    let wall_time_ms = nodes.wall_time_ms;
    for (id, ceiling) in absent_ceilings.iter().filter(|_| !is_mutant!(DropsAbsentKeysFromReceipt))
    {
        let public_key = hex::encode(id.0);
        let line = ReceiptLine {
            public_key: public_key.clone(),
            ceiling: *ceiling,
            max_rate: 0,
            wall_time_ms,
        };
        lines
            .entry(public_key)
            .and_modify(|earlier| earlier.ceiling = earlier.ceiling.max(*ceiling))
            .or_insert(line);
    }
    for (key, ceiling) in state.keys.iter().zip(bounds.iter().copied()) {
        let (public_key, max_rate) =
            (hex::encode(&key.identity.public_key), key.leaves.pacing.rate);
        lines.insert(
            public_key.clone(),
            ReceiptLine { public_key, ceiling, max_rate, wall_time_ms },
        );
    }
    let (origin, keys) = (state.header.origin.unwrap_or_default(), lines.into_values().collect());
    let receipt =
        Receipt { version: RECEIPT_VERSION, origin, epoch, keys, checksum: String::new() };
    Ok(Receipt { checksum: compute_checksum(&receipt), ..receipt })
}

/// Returns the keys of `receipt`, in which a line has either a public key or an ID.
pub fn list_receipt_keys(receipt: Option<&Receipt>) -> impl Iterator<Item = RecordedKey> {
    let parse_line = |line: &ReceiptLine| {
        let bytes = hex::decode(&line.public_key).ok()?;
        Some(match bytes[..].try_into() {
            Ok(id) => RecordedKey::from_ceiling(CeilingId(id), line.ceiling),
            Err(_) => RecordedKey::from_public_key(&bytes, line.ceiling),
        })
    };
    receipt.into_iter().flat_map(|receipt| &receipt.keys).filter_map(parse_line)
}

fn check_receipt(state: &LedgerState, receipt: Option<&Receipt>) -> Result<(), TimeSkipError> {
    let expected = state.header.origin.unwrap_or_default();
    match receipt {
        Some(receipt) if receipt.version != RECEIPT_VERSION => {
            Err(TimeSkipError::Version(receipt.version))
        }
        Some(receipt) if !receipt.checksum.eq_ignore_ascii_case(&compute_checksum(receipt)) => {
            Err(TimeSkipError::Checksum)
        }
        Some(receipt) if receipt.origin != expected => {
            Err(TimeSkipError::Cluster { found: receipt.origin, expected })
        }
        _ => Ok(()),
    }
}

fn check_clocks(
    nodes: &NodeReport,
    request: &RestoreRequest,
    last_known_time_ms: u64,
) -> Result<(), TimeSkipError> {
    let (now_ms, tolerance_ms) = (nodes.wall_time_ms, nodes.timing.max_clock_error_ms);
    if let Some(&slot) = nodes.delayed_replicas.first() {
        return Err(TimeSkipError::ReplicaDelayed(slot));
    }
    if let Some(&slot) = nodes.skewed_replicas.first() {
        return Err(TimeSkipError::ReplicaClock { slot, tolerance_ms });
    }
    if nodes.timing.is_clock_skewed(now_ms, request.operator_wall_time_ms) {
        return Err(TimeSkipError::OperatorClock {
            offset_ms: now_ms.abs_diff(request.operator_wall_time_ms),
            tolerance_ms,
        });
    }
    if !nodes.has_signer {
        return Err(TimeSkipError::SignerClock { tolerance_ms });
    }
    if now_ms < last_known_time_ms {
        return Err(TimeSkipError::ClockBehind(last_known_time_ms - now_ms));
    }
    Ok(())
}

fn compute_checksum(receipt: &Receipt) -> String {
    hex::encode(Sha256::digest(encode(&(
        receipt.version,
        receipt.origin,
        receipt.epoch,
        &receipt.keys,
    ))))
}
