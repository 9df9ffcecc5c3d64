//! The threads of the log writer, the applier and the job queues. Each ends with its queue, or after an error.

use std::collections::BTreeMap;
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender, unbounded};

use super::inputs::InputSender;
use crate::replica::Input;
use crate::work::{
    Applier, ApplyOutput, ApplyQueue, ApplyTask, Completion, Job, JobContext, JobQueueKind,
    LogTask, LogWriter, Task,
};

/// The replica bounds each queue.
pub struct Workers {
    log_tasks: Sender<LogTask>,
    apply_tasks: Sender<ApplyTask>,
    job_senders: JobSenders,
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
    pub fn start(log_writer: LogWriter, applier: Applier, inputs: &InputSender) -> Self {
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
        spawn_thread("apply".into(), move || {
            let result =
                apply_tasks_in_order(applier, &apply_queue, &own_job_senders, &completions);
            result.unwrap_or_else(|error| {
                _ = completions.queue_input(Completion::Failed(error).into())
            });
        });
        Self { log_tasks, apply_tasks, job_senders }
    }

    /// A worker that has failed has reported it, so its tasks can be dropped.
    pub fn run_task(&self, task: Task) {
        match task {
            Task::Log(task) => _ = self.log_tasks.send(task),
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
    let mut jobs = Vec::new();
    for first in queue {
        let tasks = std::iter::once(first).chain(queue.try_iter().take(queue.len()));
        writer
            .run_tasks(tasks, &mut jobs)?
            .into_iter()
            .for_each(|completion| inputs.send_completion(completion.into(), !queue.is_empty()));
        jobs.drain(..).for_each(|job| job_senders.run_job(job));
    }
    Ok(())
}

fn apply_tasks_in_order(
    mut applier: Applier,
    queue: &Receiver<ApplyTask>,
    job_senders: &JobSenders,
    inputs: &InputSender,
) -> Result<(), crate::ReplicaError> {
    let (mut tasks, mut outputs) = (ApplyQueue::default(), Vec::new());
    loop {
        queue.try_iter().take(queue.len()).for_each(|task| tasks.push_task(task));
        let Some(task) = tasks.pop_task().or_else(|| queue.recv().ok()) else { return Ok(()) };
        applier.run_task(task, &mut outputs)?;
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
