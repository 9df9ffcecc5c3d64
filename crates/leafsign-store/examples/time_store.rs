//! Checks a store's conditions, and times its reads and writes with a record of 100 KB.
//!
//! Usage: `cargo run --release -p leafsign-store --example time_store URL`, with an unused prefix.

use std::error::Error;
use std::time::{Duration, Instant};

use leafsign_store::{ObjectName, ReservationStore, WriteOutcome};

const RECORD_BYTES: usize = 100_000;
const WRITE_COUNT: u8 = 100;
const READS_PER_WRITE: usize = 20;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let url = std::env::args().nth(1).ok_or("pass the store's URL")?;
    let (writer, reader) = (ReservationStore::open(&url)?, ReservationStore::open(&url)?);
    writer.check_conditions().await?;
    let [mut writes, mut changed_reads, mut unchanged_reads] = [const { Vec::new() }; 3];
    let mut expected = None;
    for index in 0..WRITE_COUNT {
        let start_time = Instant::now();
        match writer
            .write(ObjectName::Record, vec![index; RECORD_BYTES].into(), expected.as_deref())
            .await?
        {
            WriteOutcome::Written { version } => expected = Some(version),
            WriteOutcome::Conflict => return Err("the store has another record".into()),
        }
        writes.push(start_time.elapsed());
        for read_index in 0..=READS_PER_WRITE {
            let start_time = Instant::now();
            let record = reader.read(ObjectName::Record).await?;
            let durations = if read_index == 0 { &mut changed_reads } else { &mut unchanged_reads };
            durations.push(start_time.elapsed());
            assert_eq!(record.map(|record| record.version), expected, "the read is stale");
        }
    }
    print_percentiles("write", writes);
    print_percentiles("changed read", changed_reads);
    print_percentiles("unchanged read", unchanged_reads);
    Ok(())
}

fn print_percentiles(name: &str, mut durations: Vec<Duration>) {
    durations.sort();
    let [median, p99] = [50, 99].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    println!("{name}: median {median:.1?}, p99 {p99:.1?}");
}
