//! One thread that decodes and encodes the pages of lists. Each takes milliseconds, in which a
//! network thread or a hashing thread would finish no signature.

use std::io;
use std::sync::mpsc::{Sender, channel};

use tokio::sync::oneshot;

/// The window of admin calls bounds its queue.
pub(crate) struct PageThread(Sender<Box<dyn FnOnce() + Send>>);

impl PageThread {
    pub fn start() -> io::Result<Self> {
        let (sender, closures) = channel::<Box<dyn FnOnce() + Send>>();
        let run_closures = move || closures.into_iter().for_each(|closure| closure());
        std::thread::Builder::new().name("pages".into()).spawn(run_closures)?;
        Ok(Self(sender))
    }

    pub fn push_closure(&self, closure: impl FnOnce() + Send + 'static) {
        self.0.send(Box::new(closure)).expect("the thread runs while it has a sender");
    }

    pub async fn run_closure<R: Send + 'static>(
        &self,
        work: impl FnOnce() -> R + Send + 'static,
    ) -> R {
        let (sender, receiver) = oneshot::channel();
        self.push_closure(move || drop(sender.send(work())));
        receiver.await.expect("the thread runs every closure")
    }
}
