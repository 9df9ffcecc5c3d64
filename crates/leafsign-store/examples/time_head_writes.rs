//! Experiment: the wait of an acknowledgement for serial, duplicated and pipelined writes of a head.
//!
//! An update arrives every millisecond, and waits until a write that began after it is confirmed.
//! Usage: `time_head_writes URL SECONDS POLICY...`, where a policy is `COPIES,DEPTH,GAP_MS`: the
//! copies of each write, the most unconfirmed writes, and the least time between two of them.

use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use leafsign_store::{ObjectName, ReservationStore, WriteOutcome};
use tokio::task::JoinSet;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Writes cycle through this many contents, whose versions are learned first.
const CONTENT_COUNT: usize = 64;
const HEAD: ObjectName = ObjectName::Head(0);

fn create_content(index: usize) -> Bytes {
    vec![(index % CONTENT_COUNT) as u8; 200].into()
}

async fn replace_head(store: &ReservationStore, index: usize) -> Result<String> {
    let version = store.read(HEAD).await?.map(|object| object.version);
    match store.write(HEAD, create_content(index), version.as_deref()).await? {
        WriteOutcome::Written { version } => Ok(version),
        WriteOutcome::Conflict => Err("another process writes the head".into()),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let store = ReservationStore::open(&arguments[0])?;
    let duration = Duration::from_secs(arguments[1].parse()?);
    let mut versions = Vec::new();
    for index in 0..CONTENT_COUNT {
        versions.push(replace_head(&store, index).await?);
    }
    for policy in &arguments[2..] {
        assert_eq!(replace_head(&store, 0).await?, versions[0], "a version is no content hash");
        let numbers: Vec<usize> = policy.split(',').flat_map(str::parse).collect();
        let (copy_count, depth) = (numbers[0], numbers[1]);
        let gap = Duration::from_millis(numbers[2] as u64);
        let (mut writes, mut request_count) = (JoinSet::new(), 0);
        let mut spawn_write = |writes: &mut JoinSet<_>, index: usize| {
            request_count += 1;
            let (store, expected) = (store.clone(), versions[(index - 1) % CONTENT_COUNT].clone());
            writes.spawn(async move {
                (index, store.write(HEAD, create_content(index), Some(&expected)).await)
            });
        };
        // When each write began; the first is the head as it is.
        let (mut start_times, mut confirmed_index) = (vec![Instant::now()], 0);
        let (mut update_time, mut waits) = (start_times[0], Vec::new());
        while start_times[0].elapsed() < duration {
            let has_room = start_times.len() - 1 - confirmed_index < depth;
            let due_time = start_times[start_times.len() - 1] + gap;
            if has_room && Instant::now() >= due_time {
                (0..copy_count).for_each(|_| spawn_write(&mut writes, start_times.len()));
                start_times.push(Instant::now());
                continue;
            }
            let (index, outcome) = tokio::select! {
                Some(result) = writes.join_next() => result?,
                () = tokio::time::sleep_until(due_time.into()), if has_room => continue,
            };
            match outcome? {
                _ if index <= confirmed_index => {}
                WriteOutcome::Written { .. } => confirmed_index = index,
                // It has overtaken its predecessor.
                WriteOutcome::Conflict if copy_count == 1 => spawn_write(&mut writes, index),
                WriteOutcome::Conflict => {}
            }
            while update_time < start_times[confirmed_index] {
                waits.push(update_time.elapsed());
                update_time += Duration::from_millis(1);
            }
        }
        writes.join_all().await;
        waits.sort();
        let [median, p99] = [50, 99].map(|percent| waits[(waits.len() - 1) * percent / 100]);
        let rate = request_count / duration.as_secs();
        println!("{policy}: median {median:.1?}, p99 {p99:.1?}, {rate} writes/s");
    }
    Ok(())
}
