//! Runs the blocking operations of an object in a file off the runtime's threads.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::object::{BackendResult, Object, Versioned, WriteOutcome};

/// A cancelled operation keeps its thread while the file system hangs, so each file has only these.
const MAX_THREAD_COUNT: usize = 4;

static THREAD_PERMITS: Mutex<BTreeMap<PathBuf, Arc<Semaphore>>> = Mutex::new(BTreeMap::new());

/// An [`Object`] whose operations block.
pub(crate) trait FileObject: Send + Sync + 'static {
    fn get_path(&self) -> &Path;

    /// Returns the current value if that needs no wait for the disk.
    fn find_cached(&self) -> io::Result<Option<Versioned>> {
        Ok(None)
    }

    fn read_blocking(&self) -> io::Result<Option<Versioned>>;

    fn write_blocking(
        &self,
        bytes: Bytes,
        expected_version: Option<&str>,
    ) -> io::Result<WriteOutcome>;
}

#[async_trait]
impl<T: FileObject> Object for T {
    async fn read(self: Arc<Self>) -> BackendResult<Option<Versioned>> {
        if let Some(cached) = self.find_cached()? {
            return Ok(Some(cached));
        }
        run_blocking(self, T::read_blocking).await
    }

    async fn write(
        self: Arc<Self>,
        bytes: Bytes,
        expected_version: Option<&str>,
    ) -> BackendResult<WriteOutcome> {
        let expected_version = expected_version.map(String::from);
        run_blocking(self, move |file| file.write_blocking(bytes, expected_version.as_deref()))
            .await
    }
}

async fn run_blocking<T: FileObject, R: Send + 'static>(
    file: Arc<T>,
    operation: impl FnOnce(&T) -> io::Result<R> + Send + 'static,
) -> BackendResult<R> {
    let create_permits = || Arc::new(Semaphore::new(MAX_THREAD_COUNT));
    let permits =
        THREAD_PERMITS.lock().entry(file.get_path().into()).or_insert_with(create_permits).clone();
    let permit = permits.acquire_owned().await?;
    let task = spawn_blocking(move || {
        let _permit = permit;
        operation(&file)
    });
    Ok(task.await??)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::Duration;

    use super::*;

    #[derive(Default)]
    struct FrozenFile {
        freeze: Mutex<()>,
        read_count: AtomicUsize,
    }

    impl FileObject for FrozenFile {
        fn get_path(&self) -> &Path {
            Path::new("frozen")
        }

        fn read_blocking(&self) -> io::Result<Option<Versioned>> {
            self.read_count.fetch_add(1, Ordering::Relaxed);
            drop(self.freeze.lock());
            Ok(None)
        }

        fn write_blocking(&self, _: Bytes, _: Option<&str>) -> io::Result<WriteOutcome> {
            Ok(WriteOutcome::Conflict)
        }
    }

    #[test]
    fn frozen_file_holds_a_bounded_count_of_threads() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let file = Arc::new(FrozenFile::default());
        let freeze = file.freeze.lock();
        for _ in 0..3 * MAX_THREAD_COUNT {
            let read = async {
                tokio::time::timeout(Duration::from_millis(10), file.clone().read()).await
            };
            assert!(runtime.block_on(read).is_err());
        }
        assert!(file.read_count.load(Ordering::Relaxed) <= MAX_THREAD_COUNT);
        drop(freeze);
        assert_eq!(runtime.block_on(file.clone().read()).unwrap(), None);
    }
}
