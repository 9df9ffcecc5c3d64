//! The open-loop load generator.
//!
//! One thread starts each call at its scheduled time, whether or not earlier calls have finished,
//! and latency counts from that time. The calls run on the threads of [`callers`].

mod arrivals;
mod callers;
mod connector;
mod logins;
mod options;
mod plain;
mod recorder;

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::FutureExt;
use jiff::Timestamp;
use leafsign_client::{AttemptOutcome, Client, ClientConfig};
use leafsign_protocol::admin::KeyStatus;
use leafsign_protocol::limits::check_request_id;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::arrivals::{Arrivals, Call, RetryPool};
use self::callers::Caller;
use self::logins::{LoginRules, Logins};
pub use self::options::{ClientKind, LoadOptions};
use self::recorder::{Completion, Recorder};
use crate::history::{Attempt, Header, HistoryWriter, Request, StatusSample, format_request_id};
use crate::workload::{Workload, WorkloadKey};

/// Requests in flight or awaiting verification, at about 5 KB each. Further arrivals fail at once.
const MAX_PENDING_COUNT: usize = 300_000;
const STATUS_INTERVAL: Duration = Duration::from_millis(200);
/// Separates the first and last status samples from all requests, whatever the clocks' error.
const SETTLE_TIME: Duration = Duration::from_millis(100);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Makes `region` the preferred one. Without regions, all endpoints share the load.
pub fn prefer_region(config: &mut ClientConfig, region: Option<&str>) -> Result<()> {
    if let Some(region) = region {
        let endpoints = config.regions.get(region).with_context(|| {
            let names: Vec<_> = config.regions.keys().collect();
            format!("the client file has no region {region:?}; its regions are {names:?}")
        })?;
        config.endpoints.sort_by_key(|endpoint| !endpoints.contains(endpoint));
    } else if config.regions.is_empty() {
        config.regions.insert("all".into(), config.endpoints.clone());
    }
    Ok(())
}

/// Offers the load, waits for every call to end, and writes the history to `history_path`.
/// The token of `config` reads the keys' status, so it must be an admin's.
pub async fn run_load(
    config: ClientConfig,
    workload: Arc<Workload>,
    options: LoadOptions,
    history_path: &Path,
) -> Result<()> {
    // The longest name must also fit into the annotation `file`.
    check_request_id(&format!("{}.bin", format_request_id(&options.id_prefix, u64::MAX)))?;
    let admin = Client::new(config.clone())?;
    if options.traffic.has_static_tokens {
        return offer_load(config, &admin, workload, options, None, history_path).await;
    }
    let rules = Arc::new(LoginRules::new(&workload)?);
    let create_rules_and_offer_load = async {
        rules.create_all(&admin).await?;
        offer_load(config, &admin, workload, options, Some(rules.clone()), history_path).await
    };
    let result = create_rules_and_offer_load.await;
    // The history of a run that ends in an outage is still worth checking.
    if let Err(error) = rules.delete_all(&admin).await {
        eprintln!("warning: {error:#}");
    }
    result
}

async fn offer_load(
    config: ClientConfig,
    admin: &Client,
    workload: Arc<Workload>,
    options: LoadOptions,
    rules: Option<Arc<LoginRules>>,
    history_path: &Path,
) -> Result<()> {
    let logins = Arc::new(Logins::start(admin, &workload, rules, options.traffic).await?);
    let options = Arc::new(options);
    let callers = (0..options.count_caller_threads())
        .map(|_| Caller::start(&config, workload.clone(), options.clone(), logins.clone()));
    let callers = futures_util::future::try_join_all(callers).await?;
    let mut readings = read_all_keys(admin, &workload, &options).await?;

    let (now, wall_time) = (Instant::now(), Timestamp::now());
    let start_time = options.start_time.unwrap_or(wall_time + SETTLE_TIME + options.warm_up);
    let warm_up_time = start_time.checked_sub(options.warm_up)?;
    let delay = Duration::try_from(warm_up_time.duration_since(wall_time));
    let delay = delay.ok().with_context(|| format!("the start time {warm_up_time} has passed"))?;
    let header = create_header(&workload, &options, config.endpoints, start_time);
    let writer = HistoryWriter::create(history_path, header.clone(), options.keep_interval)?;
    let (recorder, completions) = Recorder::start(writer, header, options.verifier_count);
    let (start, retry_pool) = (now + delay + options.warm_up, Mutex::default());
    let load = Arc::new(Load { workload, options, start, retry_pool, completions });

    let scheduler = load.clone();
    let scheduler = tokio::task::spawn_blocking(move || scheduler.schedule_calls(&callers));
    let duration = tokio::select! {
        duration = scheduler => duration?,
        never = load.sample_status(admin, &mut readings) => never,
    };
    tokio::time::sleep(SETTLE_TIME).await;
    // The history of a run that ends in an outage is still worth checking.
    readings.extend(read_all_keys(admin, &load.workload, &load.options).await.unwrap_or_default());
    let samples = readings.iter().map(|reading| reading.to_sample(start)).collect();
    drop(load);
    if let failure_count @ 1.. = logins.get_failure_count() {
        eprintln!("warning: {failure_count} logins failed, and their jobs used earlier tokens");
    }
    tokio::task::spawn_blocking(move || recorder.finish(samples, duration.as_micros() as i64))
        .await?
}

struct Load {
    workload: Arc<Workload>,
    options: Arc<LoadOptions>,
    /// The end of the warm-up.
    start: Instant,
    retry_pool: Mutex<RetryPool>,
    completions: Sender<Completion>,
}

struct Reading {
    key: usize,
    interval: std::ops::Range<Instant>,
    status: KeyStatus,
}

impl Load {
    /// Blocks until every call has ended, and returns how long load was offered after the warm-up.
    fn schedule_calls(self: Arc<Self>, callers: &[Arc<Caller>]) -> Duration {
        let pending = Arc::new(Semaphore::new(MAX_PENDING_COUNT));
        let mut arrivals = Arrivals::new(&self.workload, &self.options);
        let (origin, end) = (self.start - self.options.warm_up, self.start + self.options.duration);
        let window = self.options.window.map(|len| Arc::new(Semaphore::new(len)));
        let runtime = tokio::runtime::Handle::current();
        let duration = loop {
            let (mut time, call, is_retry) = arrivals.draw_call();
            let window_permit = window.clone().map(|window| {
                let permit = runtime.block_on(window.acquire_owned());
                time = time.max(origin.elapsed());
                permit
            });
            let scheduled_at = (origin + time).min(end);
            if !self.sleep_until(scheduled_at) || scheduled_at == end {
                break scheduled_at.min(Instant::now()) - self.start;
            }
            let retry = is_retry.then(|| self.retry_pool.lock().draw_retry());
            let call = retry.flatten().unwrap_or(call);
            let Ok(permit) = pending.clone().try_acquire_many_owned(self.options.batch_len as u32)
            else {
                let cause = format!("not sent, because {MAX_PENDING_COUNT} requests were pending");
                let results = vec![Err(cause); self.options.batch_len];
                self.record_call(call, scheduled_at, &[], results, None);
                continue;
            };
            // The calls of one millisecond wake one thread.
            let caller = &callers[time.as_millis() as usize % callers.len()];
            let call = self.clone().make_call(caller.clone(), call, scheduled_at, permit);
            caller.runtime.spawn(call.map(|()| drop(window_permit)));
        };
        drop(runtime.block_on(pending.acquire_many(MAX_PENDING_COUNT as u32)));
        duration
    }

    /// Returns false if the load was stopped.
    fn sleep_until(&self, time: Instant) -> bool {
        while !self.options.stop.load(Ordering::Relaxed) {
            match time.checked_duration_since(Instant::now()) {
                Some(delay) => std::thread::sleep(delay.min(STOP_POLL_INTERVAL)),
                None => return true,
            }
        }
        false
    }

    async fn make_call(
        self: Arc<Self>,
        caller: Arc<Caller>,
        call: Call,
        scheduled_at: Instant,
        permit: OwnedSemaphorePermit,
    ) {
        let (results, attempts) = caller.make_call(call).await;
        self.record_call(call, scheduled_at, &attempts, results, Some(permit));
        if call.earlier_endpoint.is_none() {
            let answered = attempts.iter().rfind(|attempt| get_status(attempt.outcome) == 200);
            let earlier_endpoint =
                answered.or(attempts.last()).map(|attempt| attempt.endpoint_index);
            self.retry_pool.lock().add_call(Call { earlier_endpoint, ..call });
        }
    }

    fn record_call(
        &self,
        call: Call,
        scheduled_at: Instant,
        attempts: &[leafsign_client::Attempt],
        results: Vec<Result<Bytes, String>>,
        mut permit: Option<OwnedSemaphorePermit>,
    ) {
        let to_micros = |duration: Duration| duration.as_micros().try_into().unwrap_or(u32::MAX);
        // A call's end is its last attempt's, since a read of the status may follow.
        let end = attempts.iter().map(|attempt| attempt.end).max().filter(|_| results[0].is_ok());
        let latency_us = to_micros(end.unwrap_or_else(Instant::now) - scheduled_at);
        let attempts = attempts.iter().map(|attempt| Attempt {
            endpoint: attempt.endpoint_index as u16,
            delay_us: to_micros(attempt.start - scheduled_at),
            duration_us: to_micros(attempt.end - attempt.start),
            status: get_status(attempt.outcome),
        });
        for (sequence, result) in (call.first_sequence..).zip(results) {
            let request = Request {
                sequence,
                team: call.team,
                key: call.key,
                scheduled_us: compute_offset_us(self.start, scheduled_at),
                latency_us,
                attempts: attempts.clone().collect(),
            };
            let _permit = permit.as_mut().and_then(|permit| permit.split(1));
            if self.completions.send(Completion { request, result, _permit }).is_err() {
                // The recorder has failed, and `Recorder::finish` reports why.
                self.options.stop.store(true, Ordering::Relaxed);
            }
        }
    }

    /// Reads the status of keys in proportion to their traffic, until the future is dropped.
    async fn sample_status(&self, admin: &Client, readings: &mut Vec<Reading>) -> Duration {
        let keys = self.options.create_key_distribution(&self.workload);
        loop {
            tokio::time::sleep(STATUS_INTERVAL).await;
            if self.options.is_probe {
                continue;
            }
            let key = keys.draw_key(self.start.elapsed(), &mut rand::rng());
            let start = Instant::now();
            if let Ok(status) = admin.get_key(&self.workload.keys[key].name).await {
                readings.push(Reading { key, interval: start..Instant::now(), status });
            }
        }
    }
}

impl Reading {
    fn to_sample(&self, origin: Instant) -> StatusSample {
        let KeyStatus { capacity, spent, skipped, leased, remaining, .. } = self.status;
        StatusSample {
            key: self.key as u32,
            start_us: compute_offset_us(origin, self.interval.start),
            end_us: compute_offset_us(origin, self.interval.end),
            capacity,
            spent,
            skipped,
            leased,
            remaining,
        }
    }
}

fn create_header(
    workload: &Workload,
    options: &LoadOptions,
    endpoints: Vec<String>,
    start_time: Timestamp,
) -> Header {
    Header {
        label: options.label.clone(),
        id_prefix: options.id_prefix.clone(),
        start_time_us: start_time.as_microsecond(),
        is_probe: options.is_probe,
        endpoints,
        keys: workload.list_key_infos(),
        teams: workload.list_team_names(),
    }
}

async fn read_all_keys(
    admin: &Client,
    workload: &Workload,
    options: &LoadOptions,
) -> Result<Vec<Reading>> {
    if options.is_probe {
        return Ok(Vec::new());
    }
    let start = Instant::now();
    let statuses = admin.list_keys().await.context("cannot list the keys")?;
    let interval = start..Instant::now();
    let mut statuses: HashMap<_, _> =
        statuses.into_iter().map(|key| (key.name.clone(), key)).collect();
    let create_reading = |(index, key): (usize, &WorkloadKey)| {
        let status = statuses.remove(&key.name).with_context(|| {
            format!(
                "the workload's key {} does not exist, or the token is not an admin's",
                key.name
            )
        })?;
        let is_same_key = status.public_key == hex::encode(&key.public_key);
        ensure!(is_same_key, "the workload's key {} is from another cluster", key.name);
        Ok(Reading { key: index, interval: interval.clone(), status })
    };
    workload.keys.iter().enumerate().map(create_reading).collect()
}

fn get_status(outcome: AttemptOutcome) -> u16 {
    match outcome {
        AttemptOutcome::Replied { status, .. } => status,
        _ => 0,
    }
}

fn compute_offset_us(origin: Instant, time: Instant) -> i64 {
    (time - origin).as_micros() as i64 - (origin - time).as_micros() as i64
}
