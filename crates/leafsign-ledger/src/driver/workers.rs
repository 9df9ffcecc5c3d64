//! The threads of the log writer, the decoder, the applier and the job queues. Each ends with its queue, or after an error.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use crossbeam_channel::{Receiver, Select, Sender, bounded, unbounded};
use parking_lot::Mutex;

use super::inputs::InputSender;
use crate::consensus::Entry;
use crate::replica::Input;
use crate::work::{
    Applier, ApplyOutput, ApplyQueue, ApplyTask, Completion, DecodedEntry, DecoderSettings, Job,
    JobContext, JobQueueKind, LogTask, LogWriter, Task,
};

/// The applier decodes a shorter entry in less time than the decoder takes to wake.
const MIN_DECODED_ENTRY_LEN: usize = 4 << 10;

/// The replica bounds each queue.
pub struct Workers {
    log_tasks: Sender<LogTask>,
    apply_tasks: Sender<ApplyTask>,
    undecoded_entries: Sender<Entry>,
    /// The applier's latest.
    decoder_settings: Arc<Mutex<DecoderSettings>>,
    job_senders: JobSenders,
}

struct ApplierQueues {
    tasks: Receiver<ApplyTask>,
    decoded_entries: Receiver<DecodedEntry>,
    decoder_settings: Arc<Mutex<DecoderSettings>>,
}

#[derive(Clone)]
struct JobSenders(Arc<BTreeMap<JobQueueKind, Sender<Job>>>);

pub fn spawn_thread(name: String, run: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new()
        .name(name)
        .spawn(run)
        .expect("the replica's threads can be started");
}

impl Workers {
    pub fn start(log_writer: LogWriter, mut applier: Applier, inputs: &InputSender) -> Self {
        let context = applier.get_context();
        let job_senders = JobSenders(Arc::new(
            JobQueueKind::ALL
                .into_iter()
                .map(|queue_kind| (queue_kind, start_job_threads(queue_kind, &context, inputs)))
                .collect(),
        ));
        let ((log_tasks, log_queue), (apply_tasks, apply_queue)) = (unbounded(), unbounded());
        let (own_job_senders, completions) = (job_senders.clone(), inputs.clone());
        spawn_thread("log".into(), move || {
            let result = write_log(log_writer, &log_queue, &own_job_senders, &completions);
            result.unwrap_or_else(|error| {
                _ = completions.queue_input(Completion::Failed(error).into())
            });
        });
        let (own_job_senders, completions) = (job_senders.clone(), inputs.clone());
        let decoder_settings = Arc::new(Mutex::new(applier.get_decoder_settings()));
        let (undecoded_entries, decoded_entries) =
            start_decoder(applier.get_max_version(), decoder_settings.clone());
        let apply_queue = ApplierQueues {
            tasks: apply_queue,
            decoded_entries,
            decoder_settings: decoder_settings.clone(),
        };
        spawn_thread("apply".into(), move || {
            let result =
                apply_tasks_in_order(applier, &apply_queue, &own_job_senders, &completions);
            result.unwrap_or_else(|error| {
                _ = completions.queue_input(Completion::Failed(error).into())
            });
        });
        Self { log_tasks, apply_tasks, undecoded_entries, decoder_settings, job_senders }
    }

    /// A worker that has failed has reported it, so its tasks can be dropped.
    pub fn run_task(&self, task: Task) {
        match task {
            Task::Log(task) => {
                if let LogTask::Append { entry, .. } = &task
                    && (entry.bytes.len() >= MIN_DECODED_ENTRY_LEN
                        || self.decoder_settings.lock().expects_reads)
                {
                    _ = self.undecoded_entries.send(entry.clone());
                }
                _ = self.log_tasks.send(task)
            }
            Task::Apply(task) => _ = self.apply_tasks.send(task),
            Task::Job(job) => self.job_senders.run_job(job),
        }
    }
}

impl JobSenders {
    fn run_job(&self, job: Job) {
        let _ = self.0[&job.queue_kind].send(job);
    }
}

fn write_log(
    mut writer: LogWriter,
    queue: &Receiver<LogTask>,
    job_senders: &JobSenders,
    inputs: &InputSender,
) -> Result<(), crate::ReplicaError> {
    let (mut tasks, mut jobs, mut commit_deadline) = (Vec::new(), Vec::new(), Instant::now());
    for first in queue {
        tasks.push(first);
        while Instant::now() < commit_deadline
            && writer.awaits_commit(&tasks)
            && let Ok(task) = queue.recv_deadline(commit_deadline)
        {
            tasks.push(task);
        }
        let started_at = Instant::now();
        let tasks = tasks.drain(..).chain(queue.try_iter().take(queue.len()));
        let completions = writer.run_tasks(tasks, &mut jobs)?;
        commit_deadline = Instant::now() + writer.record_duration(started_at.elapsed());
        completions
            .into_iter()
            .for_each(|completion| inputs.send_completion(completion.into(), !queue.is_empty()));
        jobs.drain(..).for_each(|job| job_senders.run_job(job));
    }
    Ok(())
}

/// The thread waits while the applier has no room for its results.
fn start_decoder(
    max_version: u32,
    settings: Arc<Mutex<DecoderSettings>>,
) -> (Sender<Entry>, Receiver<DecodedEntry>) {
    let ((entry_sender, entries), (result_sender, results)) = (unbounded(), bounded(16));
    spawn_thread("decode".into(), move || {
        let mut decoded = entries.iter().filter_map(|entry| {
            let hasher = settings.lock().hasher;
            DecodedEntry::decode(&entry, max_version, &hasher)
        });
        _ = decoded.try_for_each(|decoded| result_sender.send(decoded).ok());
    });
    (entry_sender, results)
}

fn apply_tasks_in_order(
    mut applier: Applier,
    ApplierQueues { tasks: queue, decoded_entries, decoder_settings }: &ApplierQueues,
    job_senders: &JobSenders,
    inputs: &InputSender,
) -> Result<(), crate::ReplicaError> {
    let (mut tasks, mut outputs) = (ApplyQueue::default(), Vec::new());
    loop {
        while applier.has_room_for_decoded_entry()
            && let Ok(decoded) = decoded_entries.try_recv()
        {
            applier.add_decoded_entry(decoded)?;
        }
        for mut task in queue.try_iter().take(queue.len()) {
            if !tasks.is_empty() {
                applier.start_reads(&mut task)?;
            }
            tasks.push_task(task);
        }
        let task = match tasks.pop_task() {
            Some(task) => task,
            None => {
                let mut select = Select::new();
                let task_index = select.recv(queue);
                if applier.has_room_for_decoded_entry() {
                    select.recv(decoded_entries);
                }
                let operation = select.select();
                if operation.index() != task_index {
                    let Ok(decoded) = operation.recv(decoded_entries) else { return Ok(()) };
                    applier.add_decoded_entry(decoded)?;
                    continue;
                }
                let Ok(task) = operation.recv(queue) else { return Ok(()) };
                task
            }
        };
        applier.run_task(task, &mut outputs)?;
        *decoder_settings.lock() = applier.get_decoder_settings();
        for output in outputs.drain(..) {
            match output {
                ApplyOutput::Completion(completion) => {
                    let has_tasks = !(tasks.is_empty() && queue.is_empty());
                    inputs.send_completion(Input::Completion(completion), has_tasks)
                }
                ApplyOutput::Job(job) => job_senders.run_job(job),
            }
        }
    }
}

fn start_job_threads(
    queue_kind: JobQueueKind,
    context: &Arc<JobContext>,
    inputs: &InputSender,
) -> Sender<Job> {
    let (sender, jobs) = unbounded::<Job>();
    for index in 0..queue_kind.get_thread_count() {
        let (jobs, context, inputs) = (jobs.clone(), context.clone(), inputs.clone());
        spawn_thread(format!("{queue_kind:?}-{index}").to_lowercase(), move || {
            for job in jobs {
                let completion = job.run(&context).map_or_else(Completion::Failed, |output| {
                    Completion::Job { queue_kind, output }
                });
                inputs.queue_input(completion.into());
            }
        });
    }
    sender
}
