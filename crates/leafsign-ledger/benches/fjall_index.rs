//! The storage benchmark's lookups and insertions on fjall, without the archive writes.
//!
//! `cargo bench -p leafsign-ledger --bench fjall_index -- BINDING_COUNT PARTITION_COUNT`

mod report;

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use fjall::config::PinningPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use rayon::prelude::*;
use report::{BATCH_LEN, COLUMNS, format_row};

fn main() -> Result<()> {
    let parse_argument = |index| -> Result<u64> {
        Ok(std::env::args().nth(index).context("usage: BINDING_COUNT PARTITION_COUNT")?.parse()?)
    };
    let (batches_per_row, partition_count) =
        (parse_argument(1)? / BATCH_LEN / 10, parse_argument(2)?);
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let open_partition = |index: u64| -> Result<(Database, Keyspace)> {
        let builder = Database::builder(directory.path().join(index.to_string()));
        let database = builder
            .cache_size((512 << 20) / partition_count)
            .manual_journal_persist(true)
            .open()?;
        let keyspace = database.keyspace("index", || {
            KeyspaceCreateOptions::default()
                .manual_journal_persist(true)
                .filter_block_pinning_policy(PinningPolicy::all(true))
                .index_block_pinning_policy(PinningPolicy::all(true))
        })?;
        Ok((database, keyspace))
    };
    let partitions = (0..partition_count).map(open_partition).collect::<Result<Vec<_>>>()?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(partition_count as usize).build()?;
    println!("{COLUMNS},disk_mb");
    for row in 0..10 {
        let mut latencies = Vec::new();
        for batch_index in row * batches_per_row..(row + 1) * batches_per_row {
            let numbers = batch_index * BATCH_LEN..(batch_index + 1) * BATCH_LEN;
            let requests: Vec<_> = numbers.map(|number| (create_key(number), number)).collect();
            let parts = requests.par_chunks((BATCH_LEN / partition_count) as usize);
            let start = Instant::now();
            pool.install(|| {
                parts.zip(&partitions).try_for_each(|(part, (database, keyspace))| {
                    let mut batch = database.batch();
                    for (key, number) in part {
                        ensure!(keyspace.get(key)?.is_none(), "new request {number} was found");
                        batch.insert(keyspace, key.as_slice(), number.to_le_bytes());
                    }
                    Ok(batch.commit()?)
                })
            })?;
            latencies.push(start.elapsed());
        }
        let disk_len: u64 = partitions.iter().map(|(_, keyspace)| keyspace.disk_space()).sum();
        let columns = format_row((row + 1) * batches_per_row * BATCH_LEN, latencies)?;
        println!("{columns},{}", disk_len / 1_000_000);
    }
    Ok(())
}

fn create_key(number: u64) -> Vec<u8> {
    let request_id = format!("{:08x}", (number as u32).wrapping_mul(0x9e37_79b1));
    let (team_id, key_id) = ((number % 300) as u32, number % 1000);
    [&team_id.to_be_bytes()[..], &key_id.to_be_bytes(), request_id.as_bytes()].concat()
}
