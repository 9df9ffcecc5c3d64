//! Gives a stopped ledger a synthetic history, and prints what is synthetic in it.

use std::path::PathBuf;

use clap::Parser;
use leafsign_testkit::ageing::{AgeOptions, age_data_directories};

/// Ages the replicas of a test ledger, which must have stopped at the same checkpoint.
/// Each 500 GB of archive take 1.1 GB of disk, besides the indexes.
#[derive(Parser)]
struct Args {
    /// Of every replica, on one file system
    #[arg(required = true)]
    data_directories: Vec<PathBuf>,
    #[command(flatten)]
    options: AgeOptions,
}

fn main() -> anyhow::Result<()> {
    let Args { data_directories, options } = Args::parse();
    println!("{}", age_data_directories(&data_directories, &options)?);
    Ok(())
}
