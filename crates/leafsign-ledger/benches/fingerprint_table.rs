//! Fills the request ID index's table alone, which needs no disk even at 10^9 entries.
//!
//! `cargo bench -p leafsign-ledger --bench fingerprint_table -- --entry-count 1000000000`

#[allow(dead_code, unused_imports, reason = "the module is private to the library")]
#[path = "../src/storage/archive/fingerprint_table.rs"]
mod fingerprint_table;
mod report;

use std::time::Instant;

use clap::Parser;
use fingerprint_table::{Fingerprint, FingerprintTable};
use report::{BATCH_LEN, COLUMNS, format_row};

const ROW_COUNT: u64 = 20;
const BINDINGS_PER_BLOCK: u64 = 100;

#[derive(Parser)]
struct Args {
    /// Entries to insert; each takes 7 bytes of memory.
    #[arg(long, default_value_t = 20_000_000)]
    entry_count: u64,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> anyhow::Result<()> {
    let batches_per_row = (Args::parse().entry_count / BATCH_LEN / ROW_COUNT).max(1);
    let mut table = FingerprintTable::new();
    let mut batch = vec![Fingerprint::default(); BATCH_LEN as usize];
    let mut entry_count = 0;
    println!("{COLUMNS},false_positives_per_million");
    for _ in 0..ROW_COUNT {
        let (mut latencies, mut false_positive_count) = (Vec::new(), 0);
        for _ in 0..batches_per_row {
            fastrand::fill(batch.as_flattened_mut());
            let start = Instant::now();
            table.prefetch_slots(&batch);
            for &fingerprint in &batch {
                let block_number = entry_count / BINDINGS_PER_BLOCK;
                false_positive_count +=
                    table.find_blocks(fingerprint, block_number + 1).len() as u64;
                table.insert(fingerprint, block_number);
                entry_count += 1;
            }
            latencies.push(start.elapsed());
        }
        let per_million = false_positive_count * 1_000_000 / (batches_per_row * BATCH_LEN);
        println!("{},{per_million}", format_row(entry_count, latencies)?);
    }
    Ok(())
}
