//! Messages in memory and in files.

use std::fs::{File, Metadata};
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::SystemTime;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Either, Full, StreamBody};
use hyper::body::Frame;
use leafsign_lms::{HssVerifier, VerifyError};
use positioned_io::ReadAt;

use crate::Error;
use crate::progress::Progress;

const CHUNK_LEN: u64 = 256 * 1024;
/// An upload makes progress whenever its connection accepts this many bytes.
pub(crate) const FRAME_LEN: usize = 32 << 10;
/// A longer file is read on a second thread, since reading takes a third as long as hashing.
const MIN_READ_AHEAD_LEN: u64 = 16 << 20;
const READ_AHEAD_CHUNK_COUNT: usize = 8;

/// The bytes to sign.
#[derive(Clone, Debug)]
pub enum Message {
    Bytes(Bytes),
    /// Streamed in fixed memory.
    File(Arc<MessageFile>),
}

/// An open regular file. Reading it fails once it has been modified or replaced.
#[derive(Debug)]
pub struct MessageFile {
    path: PathBuf,
    /// Whether `file` was opened at `path`, which must then go on naming it.
    is_at_path: bool,
    file: File,
    metadata: Metadata,
    first_error: OnceLock<Error>,
    max_read_offset: AtomicU64,
}

/// Changes when a file is modified or replaced.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct FileVersion {
    len: u64,
    modified: Option<SystemTime>,
    /// The device, the inode and the change time, which a writer cannot restore.
    #[cfg(unix)]
    identity: (u64, u64, i64, i64),
    /// The creation time.
    #[cfg(not(unix))]
    identity: Option<SystemTime>,
}

impl From<&Metadata> for FileVersion {
    fn from(metadata: &Metadata) -> Self {
        #[cfg(unix)]
        let identity = {
            use std::os::unix::fs::MetadataExt;
            (metadata.dev(), metadata.ino(), metadata.ctime(), metadata.ctime_nsec())
        };
        #[cfg(not(unix))]
        let identity = metadata.created().ok();
        Self { len: metadata.len(), modified: metadata.modified().ok(), identity }
    }
}

pub(crate) type RequestBody = Either<Full<Bytes>, UnsyncBoxBody<Bytes, std::io::Error>>;

impl MessageFile {
    pub fn open(path: impl Into<PathBuf>) -> Result<Self, Error> {
        let path = path.into();
        // Checked before opening, which would block on a named pipe.
        let file = path.metadata().and_then(check_regular_file).and_then(|_| File::open(&path));
        Ok(Self { is_at_path: true, ..Self::from_open_result(path, file)? })
    }

    /// Wraps an open regular file, whose content counts from offset 0. Errors name `path`.
    pub fn from_file(path: impl Into<PathBuf>, file: File) -> Result<Self, Error> {
        Self::from_open_result(path.into(), Ok(file))
    }

    fn from_open_result(path: PathBuf, file: std::io::Result<File>) -> Result<Self, Error> {
        match file.and_then(|file| Ok((check_regular_file(file.metadata()?)?, file))) {
            Ok((metadata, file)) => Ok(Self {
                path,
                is_at_path: false,
                file,
                metadata,
                first_error: OnceLock::new(),
                max_read_offset: 0.into(),
            }),
            Err(error) => Err(Error::File { path, cause: error.to_string() }),
        }
    }

    /// Returns the length in bytes at the time of opening.
    pub fn get_len(&self) -> u64 {
        self.metadata.len()
    }

    /// Returns how far any upload or hash of the file has come, in bytes.
    pub fn get_read_len(&self) -> u64 {
        self.max_read_offset.load(Relaxed)
    }

    /// Passes the whole content to `consume`, in order. Blocks.
    pub fn read_chunks(&self, mut consume: impl FnMut(&[u8])) -> Result<(), Error> {
        let offsets = (0..self.get_len().max(1)).step_by(CHUNK_LEN as usize);
        let mut chunks = offsets.map(|offset| self.read_chunk(offset));
        if self.get_len() < MIN_READ_AHEAD_LEN {
            return chunks.try_for_each(|chunk| chunk.map(|chunk| consume(&chunk)));
        }
        std::thread::scope(|scope| {
            let (sender, receiver) = mpsc::sync_channel(READ_AHEAD_CHUNK_COUNT);
            scope.spawn(move || chunks.try_for_each(|chunk| sender.send(chunk).ok()));
            receiver.into_iter().try_for_each(|chunk| chunk.map(|chunk| consume(&chunk)))
        })
    }

    /// Withholds the last chunk of a modified file, so that no signer gets a mix of two versions.
    fn read_chunk(&self, offset: u64) -> Result<Bytes, Error> {
        let mut chunk = vec![0; CHUNK_LEN.min(self.get_len() - offset) as usize];
        let result = self.file.read_exact_at(offset, &mut chunk);
        let end_offset = offset + chunk.len() as u64;
        self.max_read_offset.fetch_max(end_offset, Relaxed);
        let is_last = end_offset == self.get_len();
        let result =
            if is_last || result.is_err() { self.check_unmodified().and(result) } else { result };
        result.map(|()| chunk.into()).map_err(|error| {
            self.first_error
                .get_or_init(|| Error::File { path: self.path.clone(), cause: error.to_string() })
                .clone()
        })
    }

    fn check_unmodified(&self) -> std::io::Result<()> {
        let has_more_bytes = self.file.read_at(self.get_len(), &mut [0])? > 0;
        let metadata =
            if self.is_at_path { self.path.metadata()? } else { self.file.metadata()? };
        if has_more_bytes || FileVersion::from(&metadata) != FileVersion::from(&self.metadata) {
            return Err(std::io::Error::other("the file changed while it was being read"));
        }
        Ok(())
    }
}

pub(crate) async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(job).await {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and drops this task too.
        Err(_) => std::future::pending().await,
    }
}

fn check_regular_file(metadata: Metadata) -> std::io::Result<Metadata> {
    if metadata.is_file() { Ok(metadata) } else { Err(std::io::Error::other("not a regular file")) }
}

impl Message {
    /// Returns the length in bytes.
    pub fn get_len(&self) -> u64 {
        match self {
            Self::Bytes(bytes) => bytes.len() as u64,
            Self::File(file) => file.get_len(),
        }
    }

    /// Passes the whole message to `consume`, in order. Blocks on a file.
    pub fn read_chunks(&self, mut consume: impl FnMut(&[u8])) -> Result<(), Error> {
        match self {
            Self::Bytes(bytes) => consume(bytes),
            Self::File(file) => file.read_chunks(consume)?,
        }
        Ok(())
    }

    /// Verifies an HSS `signature` of this message. The outer error is from reading the file.
    pub fn verify_signature(
        &self,
        public_key: &[u8],
        signature: &[u8],
    ) -> Result<Result<(), VerifyError>, Error> {
        let mut verifier = match HssVerifier::new(public_key, signature) {
            Ok(verifier) => verifier,
            Err(error) => return Ok(Err(error)),
        };
        self.read_chunks(|chunk| verifier.update(chunk))?;
        Ok(verifier.finish())
    }

    /// Returns the error that aborted an upload, if the cause was local.
    pub(crate) fn get_read_error(&self) -> Option<&Error> {
        match self {
            Self::Bytes(_) => None,
            Self::File(file) => file.first_error.get(),
        }
    }

    /// An upload of several chunks stops once `attempt` is dropped, such as after an early refusal.
    pub(crate) fn create_body(&self, attempt: Weak<()>, progress: &Progress) -> RequestBody {
        if let Self::Bytes(bytes) = self
            && self.get_len() <= CHUNK_LEN
        {
            return Either::Left(Full::new(bytes.clone()));
        }
        let (message, progress) = (self.clone(), progress.clone());
        let offsets = futures_util::stream::iter((0..self.get_len()).step_by(CHUNK_LEN as usize));
        let frames = offsets.then(move |offset| {
            let (message, is_cancelled) = (message.clone(), attempt.strong_count() == 0);
            async move {
                let chunk = match message {
                    _ if is_cancelled => return Err(std::io::Error::other("upload cancelled")),
                    Self::Bytes(bytes) => {
                        bytes.slice(offset as usize..bytes.len().min((offset + CHUNK_LEN) as usize))
                    }
                    Self::File(file) => run_blocking(move || file.read_chunk(offset))
                        .await
                        .map_err(std::io::Error::other)?,
                };
                let frames = chunk.chunks(FRAME_LEN).map(|part| Frame::data(chunk.slice_ref(part)));
                Ok(futures_util::stream::iter(Vec::from_iter(frames.map(Ok))))
            }
        });
        let frames = frames.try_flatten().inspect(move |_| progress.record_now());
        Either::Right(StreamBody::new(frames).boxed_unsync())
    }
}

impl From<Bytes> for Message {
    fn from(bytes: Bytes) -> Self {
        Self::Bytes(bytes)
    }
}

impl From<Vec<u8>> for Message {
    fn from(bytes: Vec<u8>) -> Self {
        Self::Bytes(bytes.into())
    }
}

impl From<&[u8]> for Message {
    fn from(bytes: &[u8]) -> Self {
        Self::Bytes(Bytes::copy_from_slice(bytes))
    }
}

impl From<MessageFile> for Message {
    fn from(file: MessageFile) -> Self {
        Self::File(Arc::new(file))
    }
}
