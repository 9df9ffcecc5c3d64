//! Long messages in unlinked temporary files, written and read in bounded memory and threads.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_protocol::http::Problem;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::SignerConfig;
use crate::budget::{Allocation, SharedBudget};
use crate::core::{Client, create_unavailable_problem};

/// Bytes on their way to or from all files. Beyond them, messages wait in turn.
const MEMORY_BYTES: usize = 16 << 20;
const READ_BYTES: u64 = 1 << 20;
/// File operations at once, each of which takes a thread.
const MAX_OPERATION_COUNT: usize = 4;

pub(crate) struct Spool {
    directory: PathBuf,
    disk_space: SharedBudget,
    descriptors: SharedBudget,
    memory: Arc<Semaphore>,
    operations: Arc<Semaphore>,
    runtime: tokio::runtime::Handle,
}

/// A message on disk. It holds its shares of the budgets until it is dropped.
pub(crate) struct SpoolFile {
    spool: Arc<Spool>,
    byte_count: u64,
    /// `None` only while it is dropped.
    resources: Option<Resources>,
}

struct Resources {
    file: Arc<File>,
    disk_space: Allocation,
    _descriptor: Allocation,
}

/// Part of a message, which counts toward the spool's memory until it is dropped.
pub(crate) struct Chunk {
    pub bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl Spool {
    pub fn new(config: &SignerConfig) -> Self {
        Self {
            directory: config.data_dir.clone(),
            disk_space: SharedBudget::new(config.get_max_spool_len()),
            // One client gets half of a budget, and must get one file.
            descriptors: SharedBudget::new(config.get_max_connections().max(2) as u64),
            memory: Semaphore::new(MEMORY_BYTES).into(),
            operations: Semaphore::new(MAX_OPERATION_COUNT).into(),
            runtime: tokio::runtime::Handle::current(),
        }
    }

    /// Creates the file for a message of at least `min_byte_count` bytes.
    pub async fn create_file(
        self: &Arc<Self>,
        client: Client,
        min_byte_count: u64,
    ) -> Result<SpoolFile, Problem> {
        let mut disk_space = self.disk_space.create_allocation(client);
        disk_space.grow_to(min_byte_count)?;
        let mut descriptor = self.descriptors.create_allocation(client);
        descriptor.grow_to(1)?;
        let directory = self.directory.clone();
        let create_file = move || {
            fs::create_dir_all(&directory)?;
            tempfile::tempfile_in(directory)
        };
        let file = self.run_operation(create_file).await.map_err(create_write_problem)?.into();
        let resources = Some(Resources { file, disk_space, _descriptor: descriptor });
        Ok(SpoolFile { spool: self.clone(), byte_count: 0, resources })
    }

    /// Waits until `bytes` fit into the spool's memory.
    pub async fn create_chunk(&self, bytes: Bytes) -> Chunk {
        Chunk { _permit: self.acquire_memory(bytes.len()).await, bytes }
    }

    async fn acquire_memory(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let permit = self.memory.clone().acquire_many_owned(byte_count.min(MEMORY_BYTES) as u32);
        permit.await.expect("the semaphore is never closed")
    }

    async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let permit = self.operations.clone().acquire_owned().await;
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            operation()
        });
        task.await.map_err(io::Error::other).flatten()
    }
}

impl SpoolFile {
    pub async fn append_chunks(&mut self, chunks: Arc<[Chunk]>) -> Result<(), Problem> {
        self.byte_count += chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum::<u64>();
        let resources = self.resources.as_mut().expect("the file is open");
        resources.disk_space.grow_to(self.byte_count)?;
        let file = resources.file.clone();
        let write_chunks =
            move || chunks.iter().try_for_each(|chunk| (&*file).write_all(&chunk.bytes));
        self.spool.run_operation(write_chunks).await.map_err(create_write_problem)
    }

    /// Returns the chunk that starts at `offset`, which is empty at the end of the message.
    pub async fn read_chunk(&self, offset: u64) -> io::Result<Chunk> {
        let byte_count = READ_BYTES.min(self.byte_count - offset) as usize;
        let permit = self.spool.acquire_memory(byte_count).await;
        let file = self.resources.as_ref().expect("the file is open").file.clone();
        let read_chunk = move || {
            let mut bytes = vec![0; byte_count];
            file.read_exact_at(&mut bytes, offset)?;
            Ok(Chunk { bytes: bytes.into(), _permit: permit })
        };
        self.spool.run_operation(read_chunk).await
    }
}

impl Drop for SpoolFile {
    /// Closing frees the file's pages, which takes about 100 ms per GiB.
    fn drop(&mut self) {
        let (spool, resources) = (self.spool.clone(), self.resources.take());
        let close_file = move || {
            drop(resources);
            Ok(())
        };
        self.spool.runtime.spawn(async move { spool.run_operation(close_file).await });
    }
}

fn create_write_problem(error: io::Error) -> Problem {
    create_unavailable_problem(format!("cannot spool the message to disk: {error}"))
}
