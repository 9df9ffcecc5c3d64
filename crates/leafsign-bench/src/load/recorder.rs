//! Verifies replies in batches and writes them to the history, away from the I/O threads.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use leafsign_lms::{VerifyJob, verify_hss_batch};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use crate::history::{
    Event, Header, HistoryWriter, Outcome, Request, StatusSample, derive_message, format_request_id,
};

/// A batch shares the verification of its certificates, and fills the hash lanes.
const MAX_BATCH_COUNT: usize = 256;
const BATCH_DELAY: Duration = Duration::from_millis(10);
const VERIFIER_NICENESS: i32 = 10;

/// A finished request: its signature, or the cause of its failure.
pub struct Completion {
    pub request: Request,
    pub result: Result<Bytes, String>,
    /// Bounds the requests that are in flight or await verification.
    pub _permit: Option<OwnedSemaphorePermit>,
}

pub struct Recorder {
    writer: Arc<Mutex<HistoryWriter>>,
    threads: Vec<JoinHandle<Result<()>>>,
}

impl Recorder {
    pub fn start(
        writer: HistoryWriter,
        header: Header,
        thread_count: usize,
    ) -> (Self, Sender<Completion>) {
        let (sender, receiver) = channel();
        let writer = Arc::new(Mutex::new(writer));
        let shared = Arc::new((header, Mutex::new(receiver)));
        let spawn_thread = |_| {
            let (shared, writer) = (shared.clone(), writer.clone());
            std::thread::spawn(move || record_completions(&shared.0, &shared.1, &writer))
        };
        (Self { threads: (0..thread_count).map(spawn_thread).collect(), writer }, sender)
    }

    /// Blocks until every sender is dropped and every completion is recorded.
    pub fn finish(self, samples: Vec<StatusSample>, duration_us: i64) -> Result<()> {
        for thread in self.threads {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        let mut writer = Arc::into_inner(self.writer).expect("the threads have ended").into_inner();
        samples.into_iter().try_for_each(|sample| writer.write_event(Event::Status(sample)))?;
        writer.finish(duration_us)
    }
}

fn record_completions(
    header: &Header,
    receiver: &Mutex<Receiver<Completion>>,
    writer: &Mutex<HistoryWriter>,
) -> Result<()> {
    // On Linux this lowers the priority of the calling thread only.
    rustix::process::nice(VERIFIER_NICENESS)?;
    while let Some(batch) = receive_batch(receiver) {
        let signed = batch.iter().filter_map(|completion| {
            let Request { sequence, key, .. } = completion.request;
            let message = derive_message(&format_request_id(&header.id_prefix, sequence));
            Some((&header.keys[key as usize].public_key, message, completion.result.as_ref().ok()?))
        });
        let signed: Vec<_> = signed.collect();
        let jobs = signed.iter().map(|(public_key, message, signature)| VerifyJob {
            public_key,
            message: message[..].into(),
            signature,
        });
        let mut verdicts = verify_hss_batch(&jobs.collect::<Vec<_>>()).into_iter();
        let mut writer = writer.lock();
        for Completion { request, result, .. } in batch {
            match result {
                Ok(signature) if verdicts.next() == Some(Ok(())) => {
                    writer.write_signature(request, &signature)
                }
                Ok(signature) => {
                    writer.write_event(Event::Request(request, Outcome::Invalid(signature)))
                }
                Err(cause) => writer.write_event(Event::Request(request, Outcome::Failed(cause))),
            }?;
        }
    }
    Ok(())
}

fn receive_batch(receiver: &Mutex<Receiver<Completion>>) -> Option<Vec<Completion>> {
    let receiver = receiver.lock();
    let mut batch = vec![receiver.recv().ok()?];
    batch.extend(receiver.try_iter().take(MAX_BATCH_COUNT - 1));
    if batch.len() < MAX_BATCH_COUNT {
        std::thread::sleep(BATCH_DELAY);
        batch.extend(receiver.try_iter().take(MAX_BATCH_COUNT - batch.len()));
    }
    Some(batch)
}
