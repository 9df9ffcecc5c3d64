//! `leafsign cluster rotate-key-encryption-key`: makes the replicas load a new key, and waits until
//! it alone opens the seeds on their disks. The leader does the rotation, so a rerun is harmless.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use futures_util::future::join_all;
use leafsign_protocol::Slot;
use leafsign_protocol::operator::KeyEncryptionStatus;
use leafsign_protocol::operator::{OperatorRequest, ReplicaStatus};
use serde_json::json;

use crate::GlobalOptions;
use crate::operator::{Operator, OperatorOptions, check_releases};
use crate::output::print_result;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    operator: OperatorOptions,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    let operator = args.operator.connect().await?;
    let ready_slot = operator.wait_for_ready_replica().await?;
    check_releases(&operator).await?;
    ensure!(
        operator.get_status(ready_slot).await?.cluster_version >= 5,
        "a rotation needs cluster version 5; finish the upgrade first"
    );
    let earlier = list_key_statuses(&operator).await?;
    reload_keys(&operator).await?;
    let statuses = list_key_statuses(&operator).await?;
    if let Some(difference) = describe_different_keys(&statuses) {
        bail!("{difference}");
    }
    let key_count = statuses[0].1.key_count;
    ensure!(
        key_count > 1,
        "the secret has only its first key. Append the new key to it as a second line, such as the \
         output of `openssl rand -hex 32`; see docs/operating/key-encryption.md"
    );
    let was_rotated = earlier.iter().all(|(_, it)| it.key_count == key_count && it.is_rotated());
    let statuses = wait_for_rotation(&operator, key_count).await?;
    if let Some(problem) = describe_quarantined_files(&statuses) {
        bail!("key {key_count} wraps every seed, but {problem}");
    }
    let document = json!({ "key_number": key_count, "was_already_rotated": was_rotated });
    print_result(options, &document, |_| match was_rotated {
        true => format!("the secret has no new key; key {key_count} already wraps every seed"),
        false => format!(
            "key {key_count} wraps every seed, and no earlier key opens one on a replica's disk\n\
             Take a new backup: the earlier ones still open with the earlier keys."
        ),
    })?;
    Ok(())
}

/// Returns the warnings of `cluster status`.
pub fn list_warnings(statuses: &[&ReplicaStatus]) -> Vec<String> {
    // An empty state reports the first key, although it has no seeds.
    let has_history = statuses.iter().any(|status| status.last_log.is_some());
    let statuses =
        Vec::from_iter(statuses.iter().filter_map(|it| Some((it.id.slot, it.key_encryption.0?))));
    let is_unused = |status: &KeyEncryptionStatus| {
        status.wrapping_key_number.is_some_and(|number| number < status.key_count)
    };
    let unused_key = (has_history
        && !statuses.is_empty()
        && statuses.iter().all(|(_, it)| is_unused(it)))
    .then(|| {
        "a retired key-encryption key still wraps the seeds. The rotation starts once the ledger \
             serves, and every replica answers and has the new key."
            .to_owned()
    });
    let rotation_warning = describe_different_keys(&statuses).or(unused_key);
    rotation_warning.into_iter().chain(describe_quarantined_files(&statuses)).collect()
}

async fn reload_keys(operator: &Operator) -> anyhow::Result<()> {
    let reload = async |slot| {
        let result = operator.call_replica(slot, OperatorRequest::ReloadKeyEncryptionKey).await;
        result.err().map(|error| format!("{slot}: {error}"))
    };
    let results = join_all(operator.list_slots().into_iter().map(reload)).await;
    let errors = Vec::from_iter(results.into_iter().flatten());
    ensure!(
        errors.is_empty(),
        "these replicas did not load the secret again, and go on with the keys that they have:\n{}",
        errors.join("\n")
    );
    Ok(())
}

async fn wait_for_rotation(
    operator: &Operator,
    key_count: u32,
) -> anyhow::Result<Vec<(Slot, KeyEncryptionStatus)>> {
    let start_time = Instant::now();
    loop {
        let is_pending = |it: &KeyEncryptionStatus| it.key_count < key_count || !it.is_rotated();
        let cause = match list_key_statuses(operator).await {
            Ok(statuses) => match statuses.iter().find(|(_, status)| is_pending(status)) {
                Some((slot, _)) => format!("{slot} may still hold seeds under an earlier key"),
                None => return Ok(statuses),
            },
            Err(error) => error.to_string(),
        };
        ensure!(
            start_time.elapsed() < operator.timeout,
            "after {:?}, {cause}. The replicas go on with the rotation; check `leafsign cluster \
             status`, and run this command again",
            operator.timeout
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Fails unless every replica answers.
async fn list_key_statuses(
    operator: &Operator,
) -> anyhow::Result<Vec<(Slot, KeyEncryptionStatus)>> {
    let statuses = operator.get_slot_statuses().await.into_iter();
    let extract_status = |(slot, status): (Slot, anyhow::Result<ReplicaStatus>)| match status
        .map(|status| status.key_encryption.0)
    {
        Ok(Some(status)) => Ok((slot, status)),
        Ok(None) => bail!("{slot} runs an earlier release; finish the upgrade first"),
        Err(error) => bail!(
            "a rotation needs every replica, but {slot} does not answer ({error}); start or replace it"
        ),
    };
    statuses.map(extract_status).collect()
}

fn describe_different_keys(statuses: &[(Slot, KeyEncryptionStatus)]) -> Option<String> {
    let fingerprints = BTreeSet::from_iter(statuses.iter().map(|(_, it)| it.fingerprint));
    let describe_keys = |(slot, status): &(Slot, KeyEncryptionStatus)| {
        let fingerprint = hex::encode(&status.fingerprint[..4]);
        format!("{slot} has {}, fingerprint {fingerprint}", status.key_count)
    };
    (fingerprints.len() > 1).then(|| {
        format!(
            "the replicas differ in their key-encryption keys ({}). Give each the same secret, and run \
             `leafsign cluster rotate-key-encryption-key`.",
            Vec::from_iter(statuses.iter().map(describe_keys)).join("; ")
        )
    })
}

fn describe_quarantined_files(statuses: &[(Slot, KeyEncryptionStatus)]) -> Option<String> {
    let slots = statuses.iter().filter(|(_, status)| status.has_quarantined_files);
    let names = Vec::from_iter(slots.map(|(slot, _)| slot.to_string()));
    (!names.is_empty()).then(|| {
        format!(
            "the data directory of {} has files named damaged-*, which a retired key-encryption key may \
             open. Delete them, and restart that replica.",
            names.join(" and ")
        )
    })
}
