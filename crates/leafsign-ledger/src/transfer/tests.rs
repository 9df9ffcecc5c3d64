//! Transfers over a modelled link, in virtual time.

use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::operator::MAX_CHUNK_LEN;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::*;
use crate::storage::{Archive, MAX_BLOB_LEN, MemoryFileSystem, StorageOptions};

const LOSS_TIMEOUT: Duration = Duration::from_secs(5);

/// A first-in, first-out link of limited bandwidth. Without `content`, it serves zeros.
struct Link {
    content: Option<Bytes>,
    conditions: Mutex<Conditions>,
}

struct Conditions {
    bytes_per_second: f64,
    round_trip: Duration,
    /// Bound of a random delay of each reply, which reorders them.
    max_jitter_ms: u64,
    /// Bound of a random interval between deliveries, as from a busy host. It keeps their order.
    max_stall_ms: u64,
    stalled_until: Instant,
    /// The share of the bandwidth that other traffic takes, at a constant rate.
    other_traffic_share: f64,
    last_read_at: Instant,
    loss_percent: u8,
    rng: fastrand::Rng,
    idle_at: Instant,
    /// How long each chunk waited for the earlier ones.
    queue_delays: Vec<Duration>,
    verified_offset: Option<u64>,
}

impl Link {
    fn new(megabytes_per_second: f64, round_trip_ms: u64) -> Self {
        let conditions = Conditions {
            bytes_per_second: megabytes_per_second * 1e6,
            round_trip: Duration::from_millis(round_trip_ms),
            max_jitter_ms: 0,
            max_stall_ms: 0,
            stalled_until: Instant::now(),
            other_traffic_share: 0.0,
            last_read_at: Instant::now(),
            loss_percent: 0,
            rng: fastrand::Rng::with_seed(1),
            idle_at: Instant::now(),
            queue_delays: Vec::new(),
            verified_offset: None,
        };
        Self { content: None, conditions: Mutex::new(conditions) }
    }

    fn with_content(content: &[u8]) -> Self {
        Self { content: Some(Bytes::copy_from_slice(content)), ..Self::new(50.0, 20) }
    }

    /// Downloads what the link can carry in 30 s, and returns the share of its bandwidth used.
    async fn measure_utilization(&self) -> f64 {
        let len = 30.0 * self.conditions.lock().bytes_per_second;
        let (sender, mut receiver) = mpsc::channel(1);
        let mark = create_checkpoint(0).mark;
        let start_time = Instant::now();
        let download = download_range(self, mark, Part::State, 0..len as u64, sender);
        tokio::join!(download, async { while receiver.recv().await.is_some() {} }).0.unwrap();
        30.0 / start_time.elapsed().as_secs_f64()
    }
}

impl Source for Link {
    async fn read_chunk(&self, request: ChunkRequest) -> Result<Bytes, String> {
        let (arrival_time, is_lost) = {
            let (link, now) = (&mut *self.conditions.lock(), Instant::now());
            link.idle_at += (now - link.last_read_at).mul_f64(link.other_traffic_share);
            link.last_read_at = now;
            link.queue_delays.push(link.idle_at.saturating_duration_since(now));
            link.idle_at = link.idle_at.max(now)
                + Duration::from_secs_f64(f64::from(request.len) / link.bytes_per_second);
            let jitter = Duration::from_millis(link.rng.u64(..=link.max_jitter_ms));
            let mut arrival_time = link.idle_at + link.round_trip;
            while link.max_stall_ms > 0 && link.stalled_until < arrival_time {
                link.stalled_until += Duration::from_millis(link.rng.u64(..=link.max_stall_ms));
            }
            arrival_time = arrival_time.max(link.stalled_until);
            (arrival_time + jitter, link.rng.u8(..100) < link.loss_percent)
        };
        if is_lost {
            sleep(LOSS_TIMEOUT).await;
            return Err("timeout".into());
        }
        sleep_until(arrival_time).await;
        static ZEROS: [u8; MAX_CHUNK_LEN] = [0; _];
        let (offset, len) = (request.offset as usize, request.len as usize);
        Ok(match &self.content {
            Some(content) => content.slice(offset..offset + len),
            None => Bytes::from_static(&ZEROS[..len]),
        })
    }

    async fn verify_archive(&self, _: Mark, offset: u64, _: u64) -> Option<Bytes> {
        self.conditions.lock().verified_offset = Some(offset);
        None
    }
}

fn create_checkpoint(archive_len: usize) -> Checkpoint {
    let (mark, archive_len) = (Mark::default(), archive_len as u64);
    Checkpoint { mark, wall_time_ms: 0, archive_len, contains_base: true, state: Bytes::new() }
}

fn create_archive() -> Archive {
    Archive::open(Arc::new(MemoryFileSystem::new()), &StorageOptions::default(), 0).unwrap()
}

fn read_records(archive: &mut Archive) -> Vec<u8> {
    archive.flush().unwrap();
    archive.create_reader().read_raw(0, archive.len(), usize::MAX).unwrap()
}

/// Returns 1,000 records of 1,009 bytes, the longest record, and 1,000 more.
fn create_records() -> Vec<u8> {
    let mut archive = create_archive();
    for index in 0..2001 {
        let len = if index == 1000 { MAX_BLOB_LEN } else { 1000 };
        archive.append_blob(0, &vec![index as u8; len]).unwrap();
    }
    read_records(&mut archive)
}

async fn copy_records(link: &Link) -> Result<Vec<u8>, TransferError> {
    let mut archive = create_archive();
    let checkpoint = create_checkpoint(link.content.as_ref().unwrap().len());
    let append_records =
        |records: Bytes| std::future::ready(archive.append_raw(&records).map_err(Into::into));
    copy_archive(link, &checkpoint, 0, append_records).await?;
    Ok(read_records(&mut archive))
}

#[tokio::test(start_paused = true)]
async fn fills_slow_and_fast_links_despite_their_retransmissions() {
    for megabytes_per_second in [0.5, 5.0, 50.0, 150.0] {
        for (round_trip_ms, max_stall_ms) in [(1, 0), (1, 13), (70, 0), (140, 0), (140, 70)] {
            let mut link = Link::new(megabytes_per_second, round_trip_ms);
            link.conditions.get_mut().max_stall_ms = max_stall_ms;
            let utilization = link.measure_utilization().await;
            let max_delay = link.conditions.into_inner().queue_delays.into_iter().max().unwrap();
            let case = format!(
                "{megabytes_per_second} MB/s, {round_trip_ms} ms: {utilization:.2}, {max_delay:?}"
            );
            assert!(utilization > 0.9 && max_delay.as_secs() < 2, "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn yields_to_other_traffic_on_a_slow_link() {
    for round_trip_ms in [1, 140] {
        let mut link = Link::new(0.1, round_trip_ms);
        link.conditions.get_mut().max_stall_ms = 13;
        link.conditions.get_mut().other_traffic_share = 0.5;
        let utilization = link.measure_utilization().await;
        let max_delay = link.conditions.into_inner().queue_delays.into_iter().max().unwrap();
        // Each chunk in flight adds 1.3 s at the remaining 50 kB/s.
        let case = format!("{round_trip_ms} ms: utilization {utilization:.2}, {max_delay:?}");
        assert!((0.45..0.55).contains(&utilization) && max_delay.as_secs() < 4, "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn recovers_its_rate_after_the_round_trip_grows() {
    let link = Link::new(20.0, 40);
    let lengthen_route = async {
        sleep(Duration::from_secs(3)).await;
        link.conditions.lock().round_trip = Duration::from_millis(100);
    };
    let (utilization, ()) = tokio::join!(link.measure_utilization(), lengthen_route);
    assert!(utilization > 0.75, "utilization {utilization}");
}

#[tokio::test(start_paused = true)]
async fn copies_records_despite_lost_and_reordered_replies() {
    let records = create_records();
    let mut link = Link::with_content(&records);
    link.conditions.get_mut().max_jitter_ms = 20;
    link.conditions.get_mut().loss_percent = 10;
    assert!(copy_records(&link).await.unwrap() == records);
    assert!(link.conditions.get_mut().queue_delays.len() > records.len().div_ceil(MAX_CHUNK_LEN));

    link.conditions.get_mut().loss_percent = 100;
    let error = copy_records(&link).await.unwrap_err();
    assert_eq!(error.to_string(), "cannot read Archive at offset 0: timeout");
    assert_eq!(link.conditions.get_mut().verified_offset, None);
}

#[tokio::test(start_paused = true)]
async fn asks_the_source_to_verify_a_damaged_record() {
    // In a checksum, in a length that then passes the end, and in the last payload.
    for (record_index, byte_index) in [(500, 0), (500, 6), (999, 1008)] {
        let mut records = create_records();
        let record_offset = record_index * 1009;
        records[record_offset + byte_index] ^= 0x80;
        let link = Link::with_content(&records);
        assert!(matches!(copy_records(&link).await, Err(TransferError::Source(_))));
        let offset = link.conditions.into_inner().verified_offset.unwrap() as usize;
        assert!(offset <= record_offset && offset.is_multiple_of(1009), "offset {offset}");
    }
}

#[tokio::test(start_paused = true)]
async fn stops_reading_when_the_destination_fails() {
    let link = Link::new(50.0, 20);
    let append_records = |_| async { Err(ReplicaError::WrongKeyEncryptionKey) };
    let result = copy_archive(&link, &create_checkpoint(1 << 30), 0, append_records).await;
    assert!(matches!(result, Err(TransferError::Destination(_))));
    assert!(link.conditions.into_inner().queue_delays.len() < 10);
}
