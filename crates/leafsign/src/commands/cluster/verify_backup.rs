//! `leafsign cluster verify-backup`.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use leafsign_ledger::backup::Verification;

use super::backup::describe_accepted_loss;
use crate::GlobalOptions;
use crate::backup_location::{SourceOptions, suggest_restore_point};
use crate::node::KeySource;
use crate::output::{format_table_with_header, print_result};
use crate::time::format_time;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: SourceOptions,
    /// authority/key-encryption.key; with it, every key must unwrap to its public key
    #[arg(long, value_name = "FILE", visible_alias = "key-encryption-key")]
    key_encryption_key_file: Option<PathBuf>,
    /// A shell command that prints what that file holds
    #[arg(long, value_name = "COMMAND", conflicts_with = "key_encryption_key_file")]
    key_encryption_key_command: Option<String>,
}

/// Blocks.
pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<()> {
    let command = args.key_encryption_key_command.map(|script| KeySource::Command {
        arguments: vec!["sh".into(), "-c".into(), script],
        working_directory: ".".into(),
    });
    let source = args.key_encryption_key_file.map(KeySource::File).or(command);
    let keys = source.map(|source| tokio::runtime::Handle::current().block_on(source.read_keys()));
    let key = keys.transpose()?.map(|keys| keys.create_key());
    let (location, backup, restore_point) = args.source.open_backup()?;
    let number = restore_point.number;
    let Verification {
        record_count,
        binding_count,
        placeholder_count,
        accepted_loss_len,
        key_count,
        sectorless_key_count,
        audit_chain_failure,
        lacks_audit_records,
        has_other_prefix,
        is_prefix_accepted,
    } = (backup.verify_restore_point(&restore_point, key.as_ref()))
        .map_err(|error| suggest_restore_point(&backup, error))
        .with_context(|| format!("restore point {number} of {location} fails verification"))?;
    let errors =
        backup.verify_other_objects(&restore_point).with_context(|| location.to_string())?;
    if let Some(error) = errors.first() {
        bail!(
            "restore point {number} of {location} is intact, but {} other objects are damaged, which \
             `leafsign cluster backup` repairs or removes: {error}",
            errors.len()
        );
    }
    for name in backup.list_damaged_slices(&restore_point).with_context(|| location.to_string())? {
        eprintln!(
            "warning: {name} is missing or damaged. If a signer has built that slice wrongly, some of its \
             retries fail after a restore. Delete the object, and a later restore point gets it again"
        );
    }
    let damaged_parts = backup.list_damaged_index_parts().with_context(|| location.to_string())?;
    if let Some(name) = damaged_parts.first() {
        bail!(
            "restore point {number} of {location} is intact, but {} objects of the copy of the index are \
             damaged or missing, such as {name}; delete the damaged ones, and start `leafsign cluster backup` again",
            damaged_parts.len()
        );
    }
    ensure!(
        placeholder_count == 0,
        "restore point {number} of {location} can be restored, but has {placeholder_count} placeholders \
         for records that the ledger had lost"
    );
    let is_chain_verified = audit_chain_failure.is_none();
    let prefix_failure = has_other_prefix
        .then(|| "its records from before release 0.4.0 differ from the ledger's".into());
    // A loss that leaves every audit record explains no other hash.
    let lacks_records = is_prefix_accepted || (accepted_loss_len > 0 && lacks_audit_records);
    if let Some(cause) = audit_chain_failure.filter(|_| !lacks_records).or(prefix_failure) {
        bail!(
            "restore point {number} of {location} can be restored, but records in it were overwritten: \
             {cause}. Run `leafsign cluster backup` once the ledger has verified its archive: the new \
             restore point gets the ledger's records"
        );
    }

    let restore_points =
        Vec::from_iter(backup.list_restore_points().map(|restore_point| {
            (restore_point, backup.find_missing_object(restore_point).is_none())
        }));
    let recovery_generation = restore_point.mark.epoch().get_generation();
    let document = serde_json::json!({
        "generation": number,
        "recovery_generation": recovery_generation,
        "sectorless_key_count": sectorless_key_count,
        "wall_time_ms": restore_point.wall_time_ms,
        "archive_len": restore_point.archive_len,
        "record_count": record_count,
        "binding_count": binding_count,
        "key_count": key_count,
        "audit_chain_verified": is_chain_verified,
        "accepted_loss_len": accepted_loss_len,
        "keys_verified": key.is_some(),
        "generations": Vec::from_iter(restore_points.iter().map(|(restore_point, is_complete)| {
            serde_json::json!({
                "number": restore_point.number,
                "wall_time_ms": restore_point.wall_time_ms,
                "archive_len": restore_point.archive_len,
                "recovery_generation": restore_point.mark.epoch().get_generation(),
                "complete": is_complete,
            })
        })),
    });
    print_result(options, &document, |_| {
        let rows = restore_points.iter().map(|(restore_point, is_complete)| {
            [
                restore_point.number.to_string(),
                format_time(restore_point.wall_time_ms),
                restore_point.archive_len.to_string(),
                if *is_complete { "complete" } else { "incomplete" }.to_owned(),
            ]
        });
        let chain = match is_chain_verified {
            true => "the audit log's hash chain matches the state",
            false => {
                "the audit log lacks records, as an operator has accepted, so its hash chain is NOT checked"
            }
        };
        let keys = match key {
            Some(_) => format!("all {key_count} keys unwrap to their public keys"),
            None => format!("its {key_count} keys are NOT checked: pass --key-encryption-key-file"),
        };
        let sectors = match sectorless_key_count {
            0 => String::new(),
            count => format!("; without the stores, {count} of its keys could never sign again"),
        };
        format!(
            "{}\nrestore point {number} is intact: {record_count} records, {binding_count} of them \
             bindings{}\n{chain}\n{keys}\n\
             the ledger was in recovery generation {recovery_generation}{sectors}",
            format_table_with_header(["RESTORE POINT", "TIME", "ARCHIVE BYTES", "OBJECTS"], rows)
                .trim_end(),
            describe_accepted_loss(accepted_loss_len)
        )
    })?;
    Ok(())
}
