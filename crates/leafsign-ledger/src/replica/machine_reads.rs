//! Short reads of the applied state that do not wait for the entry being applied.
//!
//! A waiter for the lock of `disk.machine` blocks a runtime thread. It also delays the next entry
//! by its own wake-up time, because the lock is handed to it while it sleeps. So the apply task
//! runs the reads that arrive during an entry, before it unlocks.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Node;
use crate::disk::Machine;

/// Bounds the reads that wait for one entry. Signers repeat a read that gets no reply.
pub(super) const MAX_DEFERRED_READ_COUNT: usize = 16_384;

type Continuation = Box<dyn FnOnce(&Arc<Node>) + Send>;
type Read = Box<dyn FnOnce(&Arc<Node>, &Machine) -> Continuation + Send>;

/// Holds a queue only while an entry is being applied.
#[derive(Default)]
pub struct DeferredReads(Mutex<Option<Vec<Read>>>);

impl Node {
    /// Runs `read` between two entries, and passes its result to `finish` without the lock.
    /// Drops both if [`MAX_DEFERRED_READ_COUNT`] reads are waiting.
    pub(super) fn read_machine<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Arc<Self>, &Machine) -> T + Send + 'static,
        finish: impl FnOnce(&Arc<Self>, T) + Send + 'static,
    ) {
        if let Some(queue) = &mut *self.deferred_reads.0.lock() {
            if queue.len() == MAX_DEFERRED_READ_COUNT {
                return;
            }
            queue.push(Box::new(move |node, machine| {
                let value = read(node, machine);
                Box::new(move |node| finish(node, value))
            }));
            return;
        }
        let value = read(self, &self.disk.machine.lock());
        finish(self, value);
    }

    /// Runs `update`, then the reads that arrived meanwhile. If `update` fails, they are dropped.
    pub(super) fn update_machine<T, E>(
        self: &Arc<Self>,
        machine: &mut Machine,
        update: impl FnOnce(&mut Machine) -> Result<T, E>,
    ) -> Result<T, E> {
        *self.deferred_reads.0.lock() = Some(Vec::new());
        let result = update(machine);
        let reads = self.deferred_reads.0.lock().take().unwrap_or_default();
        if result.is_ok() && !reads.is_empty() {
            let continuations: Vec<_> = reads.into_iter().map(|read| read(self, machine)).collect();
            self.spawn_blocking(|node| continuations.into_iter().for_each(|finish| finish(node)));
        }
        result
    }
}
