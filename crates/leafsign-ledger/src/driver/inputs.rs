//! Passes inputs to the replica, in the order in which each thread sends them.

use std::sync::{Arc, OnceLock, Weak};

use crossbeam_channel::{Receiver, Sender, unbounded};

use crate::replica::Input;

pub trait StepRunner: Send + Sync {
    /// Handles `input` on the calling thread, unless other inputs wait or the replica is busy. Returns
    /// the input that the replica's thread must get.
    fn try_step(&self, input: Input) -> Option<Input>;
}

#[derive(Clone)]
pub struct InputSender {
    queue: Sender<Input>,
    runner: Arc<OnceLock<Weak<dyn StepRunner>>>,
}

impl InputSender {
    pub fn create_channel() -> (Self, Receiver<Input>) {
        let (queue, receiver) = unbounded();
        (Self { queue, runner: Arc::default() }, receiver)
    }

    pub fn attach_runner(&self, runner: Weak<dyn StepRunner>) {
        assert!(self.runner.set(runner).is_ok(), "a channel has one replica");
    }

    /// Leaves the step to the replica's thread. Returns false once that has ended.
    pub fn queue_input(&self, input: Input) -> bool {
        self.queue.send(input).is_ok()
    }

    /// May run the step before it returns, so the caller must hold no lock that an action needs.
    pub fn deliver_input(&self, input: Input) {
        let queued = match self.runner.get().and_then(Weak::upgrade) {
            Some(runner) => runner.try_step(input),
            None => Some(input),
        };
        queued.into_iter().for_each(|input| _ = self.queue_input(input));
    }

    /// Like [`Self::deliver_input`], for a worker that must not delay its next task if it `has_tasks`.
    pub fn send_completion(&self, input: Input, has_tasks: bool) {
        match has_tasks {
            true => _ = self.queue_input(input),
            false => self.deliver_input(input),
        }
    }
}
