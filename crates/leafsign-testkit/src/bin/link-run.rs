//! Measures one link alone: the round trip of log and control frames, bulk throughput and CPU time.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use clap::{Parser, Subcommand};
use hdrhistogram::Histogram;
use leafsign_protocol::{Priority, Slot};
use leafsign_testkit::faults::network::{Loss, Network, SharedQueue};
use leafsign_testkit::link_credentials::{issue_certificates, load_credentials};
use leafsign_transport::{Link, Server};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{Instant, interval, sleep, timeout};

/// A frame starts with its priority and its scheduled time, which the server returns.
const HEADER_LEN: usize = 9;
const CONTROL_INTERVAL: Duration = Duration::from_millis(20);
const BULK_FRAME_LEN: usize = 256 << 10;
/// Bulk frames that await their reply.
const BULK_WINDOW_COUNT: usize = 128;
/// The link is idle for this long before the load, as one between followers is before a failover.
const IDLE_TIME: Duration = Duration::from_secs(2);
/// For the connection, and for the last replies.
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run both ends on an emulated network
    Emulate {
        #[arg(long, default_value_t = 140)]
        round_trip_ms: u64,
        /// Of the path, in each direction; unlimited by default
        #[arg(long)]
        bandwidth_megabytes: Option<f64>,
        /// The depth of the queue at that bandwidth
        #[arg(long, default_value_t = 250)]
        queue_ms: u64,
        /// A CUBIC flow shares that bandwidth
        #[arg(long, requires = "bandwidth_megabytes")]
        download: bool,
        #[command(flatten)]
        loss: Loss,
        #[command(flatten)]
        load: Load,
    },
    /// Write certificates for `serve` and `send`
    Issue { directory: PathBuf },
    /// Answer each frame with a small control frame
    Serve {
        directory: PathBuf,
        listen: SocketAddr,
        #[arg(long, default_value_t = 600)]
        seconds: u64,
    },
    /// Send the load to `serve`
    Send {
        directory: PathBuf,
        address: String,
        #[command(flatten)]
        load: Load,
    },
}

#[derive(clap::Args)]
struct Load {
    /// Of log frames
    #[arg(long, default_value_t = 3.0)]
    log_megabytes_per_second: f64,
    /// Between log frames
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    log_interval_ms: u32,
    /// Start with this much of the log's traffic queued, as a new leader does
    #[arg(long, default_value_t = 0)]
    backlog_ms: u32,
    /// Also send bulk frames, as fast as the link takes them
    #[arg(long)]
    bulk: bool,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
}

fn main() -> Result<()> {
    match Args::parse().command {
        Command::Emulate { round_trip_ms, bandwidth_megabytes, queue_ms, download, loss, load } => {
            let network = Network::enter_namespace();
            let directory = tempfile::tempdir()?;
            issue_certificates(directory.path())?;
            // The namespace is private, so the port is free.
            let (listen, path) = (([127, 0, 0, 1], 7000).into(), directory.path().to_owned());
            std::thread::spawn(move || serve_frames(&path, listen, Duration::MAX));
            let round_trip = Duration::from_millis(round_trip_ms);
            let address = network.add_link("a", "b", listen, round_trip);
            let download = download.then(|| network.start_download("c", "d", round_trip));
            let queue = SharedQueue::default();
            network.update_conditions(|sender, _, conditions| {
                conditions.shared_queue = ["a", "c"].contains(&sender).then(|| queue.clone());
                conditions.loss = loss.clone();
                conditions.bandwidth = bandwidth_megabytes.map(|rate| (rate * 1e6) as u64);
                conditions.max_queue_time = Duration::from_millis(queue_ms);
            });
            let start_time = Instant::now();
            send_load(directory.path(), address.to_string(), &load)?;
            if let Some(download) = download {
                let rate = download.get_received_len() as f64 / start_time.elapsed().as_secs_f64();
                println!("CUBIC flow: {:.2} MB/s", rate / 1e6);
            }
            for name in ["a", "b"] {
                let (packet_count, byte_count) = network.count_traffic(|sender, _| sender == name);
                let (packet_rate, byte_rate) =
                    (packet_count / load.seconds, byte_count / load.seconds);
                println!(
                    "from {name}: {packet_rate} packets/s, {:.2} MB/s",
                    byte_rate as f64 / 1e6
                );
            }
            Ok(())
        }
        Command::Issue { directory } => issue_certificates(&directory),
        Command::Serve { directory, listen, seconds } => {
            serve_frames(&directory, listen, Duration::from_secs(seconds))
        }
        Command::Send { directory, address, load } => send_load(&directory, address, &load),
    }
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is positive")
}

/// Each reply is the frame's header and this thread's CPU time.
#[tokio::main(flavor = "current_thread")]
async fn serve_frames(directory: &Path, listen: SocketAddr, duration: Duration) -> Result<()> {
    let (sender, mut frames) = unbounded_channel();
    let on_frame = move |from, frame| drop(sender.send((from, frame)));
    let server = Server::bind(listen, load_credentials(directory, 0)?, on_frame)?;
    let reply_to_frames = async {
        while let Some((from, frame)) = frames.recv().await {
            let mut reply = BytesMut::from(&frame[..HEADER_LEN]);
            let is_control = frame[0] == Priority::Control as u8;
            reply.put_u64(if is_control { get_thread_cpu_time().as_micros() as u64 } else { 0 });
            server.send(from, reply.freeze(), Priority::Control);
        }
    };
    let _ = timeout(duration, reply_to_frames).await;
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn send_load(directory: &Path, address: String, load: &Load) -> Result<()> {
    let (sender, mut replies) = unbounded_channel::<Bytes>();
    let on_frame = move |frame| drop(sender.send(frame));
    let link = Link::connect(address, Slot(0), load_credentials(directory, 1)?, on_frame);
    let connection = async {
        while !link.is_connected() {
            sleep(CONTROL_INTERVAL).await;
        }
    };
    timeout(TIMEOUT, connection).await.with_context(|| format!("{:?}", link.get_last_error()))?;
    sleep(IDLE_TIME).await;

    let (start_time, start_cpu_time) = (Instant::now(), get_thread_cpu_time());
    let duration = Duration::from_secs(load.seconds);
    let sent_counts = RefCell::new([0; 3]);
    let send_frame = |priority: Priority, scheduled_time: Instant, len: usize| {
        let mut frame = BytesMut::with_capacity(len);
        frame.put_u8(priority as u8);
        frame.put_u64((scheduled_time - start_time).as_micros() as u64);
        frame.resize(len.max(HEADER_LEN), 0);
        link.send(frame.freeze(), priority);
        sent_counts.borrow_mut()[priority as usize] += 1;
    };
    let log_interval = Duration::from_millis(load.log_interval_ms.into());
    let log_frame_len = (load.log_megabytes_per_second * 1e6 * log_interval.as_secs_f64()) as usize;
    for _ in 0..load.backlog_ms / load.log_interval_ms {
        send_frame(Priority::Log, start_time, log_frame_len);
    }
    for _ in 0..BULK_WINDOW_COUNT * usize::from(load.bulk) {
        send_frame(Priority::Bulk, start_time, BULK_FRAME_LEN);
    }
    let mut histograms = [(); 3].map(|()| Histogram::<u64>::new(3).expect("3 digits are valid"));
    let (mut log_ticks, mut control_ticks) = (interval(log_interval), interval(CONTROL_INTERVAL));
    let mut server_cpu_times_us = Vec::new();
    while start_time.elapsed() < duration + TIMEOUT {
        let is_running = start_time.elapsed() < duration;
        let is_answered = |index: usize| histograms[index].len() == sent_counts.borrow()[index];
        if !is_running && is_answered(0) && is_answered(1) {
            break;
        }
        tokio::select! {
            time = log_ticks.tick() => if is_running && log_frame_len > 0 {
                send_frame(Priority::Log, time, log_frame_len);
            },
            time = control_ticks.tick(), if is_running => send_frame(Priority::Control, time, 64),
            Some(mut reply) = replies.recv() => {
                let (index, scheduled_us) = (usize::from(reply.get_u8()), reply.get_u64());
                server_cpu_times_us.extend(Some(reply.get_u64()).filter(|time| *time > 0));
                if index == Priority::Bulk as usize {
                    if !is_running {
                        continue;
                    }
                    send_frame(Priority::Bulk, Instant::now(), BULK_FRAME_LEN);
                }
                histograms[index].record(start_time.elapsed().as_micros() as u64 - scheduled_us)?;
            }
        }
    }
    for priority in [Priority::Control, Priority::Log] {
        let histogram = &histograms[priority as usize];
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|share| histogram.value_at_quantile(share) as f64 / 1e3);
        let missing_count = sent_counts.borrow()[priority as usize] - histogram.len();
        println!(
            "{priority:?}: p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1}, max {max:.1} ms; {missing_count} unanswered"
        );
    }
    if let Some(status) = link.get_status() {
        println!("connection {}: {:?}, {:?}", status.number, status.path, status.measurements);
    }
    ensure!(!server_cpu_times_us.is_empty(), "no control frame was answered");
    let get_rate = |total: f64| total / load.seconds as f64;
    let bulk_len = histograms[Priority::Bulk as usize].len() as usize * BULK_FRAME_LEN;
    let server_cpu_us = server_cpu_times_us[server_cpu_times_us.len() - 1] - server_cpu_times_us[0];
    println!(
        "Bulk: {:.2} MB/s; cores: sender {:.3}, receiver {:.3}",
        get_rate(bulk_len as f64 / 1e6),
        get_rate((get_thread_cpu_time() - start_cpu_time).as_secs_f64()),
        get_rate(server_cpu_us as f64 / 1e6),
    );
    Ok(())
}
