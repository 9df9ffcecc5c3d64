//! Checks a store's conditions, and times the reads and writes of a head and of a large record.
//!
//! Usage: `cargo run --release -p leafsign-store --example time_store URL`, with an unused prefix,
//! database or directory.

use std::error::Error;
use std::time::{Duration, Instant};

use leafsign_store::{ObjectName, ReservationStore, WriteOutcome};

/// The name, the length in bytes, and the count of writes.
const OBJECTS: [(ObjectName, usize, u32); 2] =
    [(ObjectName::Head(0), 200, 1000), (ObjectName::Record, 100_000, 100)];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let url = std::env::args().nth(1).ok_or("pass the store's URL")?;
    let (writer, reader) = (ReservationStore::open(&url)?, ReservationStore::open(&url)?);
    writer.check_conditions().await.map_err(|error| error.to_string())?;
    for (name, len, write_count) in OBJECTS {
        let (mut write_durations, mut read_durations) = (Vec::new(), Vec::new());
        if reader.read(name).await?.is_some() {
            return Err(format!("the store is in use: it has a {name}").into());
        }
        let mut expected_version = None;
        for _ in 0..write_count {
            // Random bytes cannot be compressed.
            let mut bytes = vec![0; len];
            getrandom::fill(&mut bytes).map_err(|error| error.to_string())?;
            let start_time = Instant::now();
            match writer.write(name, bytes.into(), expected_version.as_deref()).await? {
                WriteOutcome::Written { version } => expected_version = Some(version),
                WriteOutcome::Conflict => {
                    return Err(format!("another process writes {name}").into());
                }
            }
            write_durations.push(start_time.elapsed());
            let start_time = Instant::now();
            let object = reader.read(name).await?;
            read_durations.push(start_time.elapsed());
            assert_eq!(object.map(|object| object.version), expected_version, "the read is stale");
        }
        print_percentiles(&format!("write of {name}, {len} bytes"), write_durations);
        print_percentiles(&format!("read of {name}, {len} bytes"), read_durations);
    }
    Ok(())
}

fn print_percentiles(name: &str, mut durations: Vec<Duration>) {
    durations.sort();
    let [median, p99] = [50, 99].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    println!("{name}: median {median:.2?}, p99 {p99:.2?}");
}
