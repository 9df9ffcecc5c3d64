//! Sizes the skip of `recover --restored`, and writes its receipt.

use std::collections::BTreeMap;

use leafsign_protocol::operator::{
    KeyLoss, RECEIPT_VERSION, Receipt, ReceiptLine, RestorePlan, RestoreRequest,
};
use leafsign_protocol::{Epoch, encode, is_mutant};
use sha2::{Digest, Sha256};

use super::{Review, Survey};

/// Returns the restore that starts `epoch` from the reviewed log, or why it is refused.
pub fn plan_restore(
    survey: &Survey,
    review: &Review,
    request: &RestoreRequest,
    epoch: Epoch,
) -> Result<RestorePlan, String> {
    let state = &review.state;
    let origin = state
        .origin
        .ok_or("no replica that answers holds a history; run `leafsign cluster restore` first")?;
    check_receipt(survey, review, request.earlier_receipt.as_ref(), origin)?;
    let earlier_lines = request.earlier_receipt.iter().flat_map(|receipt| &receipt.keys);
    let last_known_time_ms = earlier_lines
        .clone()
        .map(|line| line.wall_time_ms)
        .fold(review.last_entry_time_ms, u64::max);
    check_clocks(survey, request, last_known_time_ms)?;

    let stop_time_ms =
        request.stopped_at_ms.unwrap_or(survey.wall_time_ms).min(survey.wall_time_ms);
    // If the log contains the earlier restore, its own ceilings already bound all that followed it.
    let contains_earlier =
        state.get_last_restore() == request.earlier_receipt.as_ref().map(|receipt| receipt.epoch);
    // Lines of keys that this log lacks stay as they are (R4).
    let mut lines: BTreeMap<_, _> =
        earlier_lines.map(|line| (line.public_key.clone(), line.clone())).collect();
    if is_mutant!(DropsAbsentKeysFromReceipt) {
        lines.retain(|line_key, _| {
            state.keys.values().any(|key| hex::encode(&key.public_key) == *line_key)
        });
    }
    let mut losses = Vec::new();
    for key in state.keys.values() {
        let public_key = hex::encode(&key.public_key);
        let max_rate = key.leaves.pacing.rate;
        let mut intercept = review.ceiling_intercepts[&key.id];
        if let Some(line) =
            lines.get(&public_key).filter(|_| !contains_earlier && !is_mutant!(IgnoresReceipt))
        {
            intercept = intercept.max(
                1000 * i128::from(line.ceiling)
                    - i128::from(max_rate) * i128::from(line.wall_time_ms),
            );
        }
        let ceiling =
            key.get_restore_bound(intercept, stop_time_ms, survey.timing.max_clock_error_ms);
        let capacity = key.leaves.capacity;
        losses.push(KeyLoss {
            name: key.name.to_string(),
            capacity,
            skipped: key.leaves.count_unspent_below(ceiling),
            remaining_after: capacity - ceiling,
        });
        lines.insert(
            public_key.clone(),
            ReceiptLine { public_key, ceiling, max_rate, wall_time_ms: survey.wall_time_ms },
        );
    }
    losses.sort_by(|first, second| first.name.cmp(&second.name));

    let mut receipt = Receipt {
        version: RECEIPT_VERSION,
        origin,
        epoch,
        keys: lines.into_values().collect(),
        checksum: String::new(),
    };
    receipt.checksum = compute_checksum(&receipt);
    Ok(RestorePlan {
        chosen_slot: survey.choose_founder(),
        last_entry_time_ms: review.last_entry_time_ms,
        losses,
        receipt,
    })
}

fn check_receipt(
    survey: &Survey,
    review: &Review,
    receipt: Option<&Receipt>,
    origin: Epoch,
) -> Result<(), String> {
    if let Some(receipt) = receipt {
        if receipt.version != RECEIPT_VERSION {
            return Err(format!(
                "the receipt has version {}; expected {RECEIPT_VERSION}",
                receipt.version
            ));
        }
        if !receipt.checksum.eq_ignore_ascii_case(&compute_checksum(receipt)) {
            return Err("the receipt fails its checksum: it was edited or damaged".into());
        }
        if receipt.origin != origin {
            return Err(format!(
                "the receipt is from cluster {}; this is cluster {origin}",
                receipt.origin
            ));
        }
    }
    let presented = receipt.map(|receipt| receipt.epoch);
    match survey.merge_evidence().last_restore.max(review.state.get_last_restore()) {
        Some(known) if known >= origin && Some(known) > presented => Err(format!(
            "a node knows of the restore that started epoch {known}, {}; pass that restore's receipt with --receipt",
            presented.map_or("so --no-earlier-restore is false".into(), |epoch| format!(
                "after this receipt's epoch {epoch}"
            ))
        )),
        _ => Ok(()),
    }
}

fn check_clocks(
    survey: &Survey,
    request: &RestoreRequest,
    last_known_time_ms: u64,
) -> Result<(), String> {
    let now_ms = survey.wall_time_ms;
    let tolerance_ms = survey.timing.max_clock_error_ms;
    if let Some(slot) = survey.skewed_replicas.first() {
        return Err(format!(
            "the clock of {slot} differs from the others by more than {tolerance_ms} ms; correct it"
        ));
    }
    if let Some(slot) = survey.delayed_replicas.first() {
        return Err(format!(
            "the messages of {slot} are delayed or lost, so its clock cannot be confirmed within \
             {tolerance_ms} ms; repair the network between the replicas"
        ));
    }
    if survey.timing.is_clock_skewed(now_ms, request.operator_wall_time_ms) {
        return Err(format!(
            "this machine's clock differs from the replicas' by {} ms, more than {tolerance_ms} ms; correct the wrong one",
            now_ms.abs_diff(request.operator_wall_time_ms)
        ));
    }
    if survey.signers.iter().all(|signer| signer.is_clock_skewed) {
        return Err(format!(
            "no connected signer has a clock within {tolerance_ms} ms of the replicas'; start a signer"
        ));
    }
    if now_ms < last_known_time_ms {
        return Err(format!(
            "the replicas' clocks are {} ms before the last entry or the receipt; correct them",
            last_known_time_ms - now_ms
        ));
    }
    let activity_time_ms = survey.merge_evidence().activity_time_ms.max(last_known_time_ms);
    match request.stopped_at_ms {
        Some(stopped_at_ms) if stopped_at_ms < activity_time_ms => Err(format!(
            "a node heard the ledger {} ms after the time of --stopped-at",
            activity_time_ms - stopped_at_ms
        )),
        _ => Ok(()),
    }
}

fn compute_checksum(receipt: &Receipt) -> String {
    hex::encode(Sha256::digest(encode(&(
        receipt.version,
        receipt.origin,
        receipt.epoch,
        &receipt.keys,
    ))))
}
