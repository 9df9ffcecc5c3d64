//! `leafsign cluster`: set up, inspect, back up and repair a cluster.

mod accept_archive;
mod admin_token;
mod apply;
mod backup;
mod backup_index;
mod bootstrap;
mod init;
mod key_rotation;
mod links;
mod lost_records;
pub mod receipt;
mod repair_archive;
mod restore;
pub mod status;
pub mod stores;
mod verify_backup;

use std::process::ExitCode;

use crate::GlobalOptions;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write every node's configuration and certificates; rerun it to add or remove signers
    Init(init::InitArgs),
    /// Start the ledger on empty replicas, once, and print the first admin token
    Bootstrap(bootstrap::Args),
    /// Add and remove replicas and stores until a running cluster has those of the spec
    Apply(apply::Args),
    /// Issue or revoke admin tokens with the operator's certificate, while the ledger serves
    #[command(subcommand)]
    AdminToken(admin_token::Action),
    /// Show the nodes, the reservation stores and, if the ledger is sealed, the cause and the next command
    Status(status::Args),
    /// Copy the ledger's new records into a backup directory or bucket, while it serves
    Backup(backup::Args),
    /// Check a backup's records and keys, offline; this is the restore drill
    VerifyBackup(verify_backup::Args),
    /// Accept old records that have failed their verification, if no replica or backup has intact ones
    AcceptArchive(accept_archive::Args),
    /// Let keys sign again after records were lost with their index; their retries then get new leaves
    AcceptLostRecords(lost_records::Args),
    /// Fill a stopped replica's empty data directory from a backup
    Restore(restore::Args),
    /// Give a stopped replica the records that it lacks, from a restored backup or a snapshot
    RepairArchive(repair_archive::Args),
    /// Revoke a lost machine's certificates, and write the files for its successor
    Replace(init::ReplaceArgs),
    /// Wrap every seed with the key that was appended to the key-encryption secret, while the ledger serves
    RotateKeyEncryptionKey(key_rotation::Args),
    /// Save the receipt of the latest restore, which shows its generation
    Receipt(receipt::Args),
    /// Write the ledger's record and heads to the reservation stores that are empty
    RefillStores(stores::RefillArgs),
    /// Move the ledger's record and heads to the reservation stores of an edited spec
    MoveStores(stores::MoveArgs),
    /// Assert that a former reservation store, which an earlier release has left, is deleted or empty
    DeclareDestroyed(stores::DestroyedArgs),
    #[command(hide = true)]
    RetireStore(stores::RetireArgs),
}

pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    tokio::runtime::Runtime::new()?.block_on(async {
        match args.command {
            Command::Init(args) => init::run_init(args, options),
            Command::Bootstrap(args) => bootstrap::run(args, options).await,
            Command::Apply(args) => apply::run(args, options).await,
            Command::AdminToken(action) => admin_token::run(action, options).await,
            Command::Status(args) => return status::run(args, options).await,
            Command::Backup(args) => backup::run(args, options).await,
            Command::VerifyBackup(args) => {
                tokio::task::block_in_place(|| verify_backup::run(args, options))
            }
            Command::AcceptLostRecords(args) => lost_records::run(args, options).await,
            Command::AcceptArchive(args) => accept_archive::run(args, options).await,
            Command::Restore(args) => restore::run(args, options).await,
            Command::RepairArchive(args) => {
                tokio::task::block_in_place(|| repair_archive::run(args, options))
            }
            Command::Replace(args) => init::run_replace(args, options).await,
            Command::RotateKeyEncryptionKey(args) => key_rotation::run(args, options).await,
            Command::Receipt(args) => receipt::run(args, options).await,
            Command::RefillStores(args) => stores::run_refill(args, options).await,
            Command::MoveStores(args) => stores::run_move(args, options).await,
            Command::DeclareDestroyed(args) => stores::run_declare_destroyed(args, options).await,
            Command::RetireStore(_) => {
                Err(crate::UsageError(stores::REMOVED_RETIRE_STORE.into()).into())
            }
        }?;
        Ok(ExitCode::SUCCESS)
    })
}
