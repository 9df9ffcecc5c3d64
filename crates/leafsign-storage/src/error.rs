//! Storage errors.

use std::io;

/// The error of a bad sector.
pub(crate) const EIO: i32 = 5;

pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// After an `Io` error from a write or a sync, drop the object that returned it and open it again.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {operation} {file}: {cause}")]
    Io { operation: &'static str, file: String, cause: io::Error },
    /// Data that was durable is damaged or missing.
    #[error("{file} is corrupt: {detail}")]
    Corrupt { file: String, detail: String },
    /// The archive record at `offset` is damaged or missing. `ArchiveReader::repair` replaces it.
    #[error("the archive is corrupt: the record at offset {offset} {detail}")]
    DamagedRecord { offset: u64, detail: String },
    /// A partial archive lacks these bytes, and has asked for them. It shows neither damage nor that a
    /// record is absent. The call can be repeated.
    #[error("the bytes of {file} have not been fetched yet")]
    NotFetched { file: String },
    #[error("{file} has format version {found}, but this build reads version {supported}")]
    UnsupportedVersion { file: String, found: u32, supported: u32 },
    /// An argument was rejected; nothing was changed.
    #[error("invalid storage argument: {0}")]
    InvalidArgument(String),
}

impl StorageError {
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::DamagedRecord { .. })
    }

    /// Returns whether a read has failed as at a bad sector. A later one may succeed.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Io { operation: "read", cause, .. } if cause.raw_os_error() == Some(EIO))
    }

    /// Returns the error of an object that a working server cannot read.
    pub fn from_unreadable(file: &str) -> Self {
        Self::from_io("read", file, io::Error::from_raw_os_error(EIO))
    }

    pub(super) fn from_io(operation: &'static str, file: impl ToString, cause: io::Error) -> Self {
        Self::Io { operation, file: file.to_string(), cause }
    }

    /// Converts a read error that indicates a short file or a bad sector into `Corrupt`, and so another
    /// format version: a misdirected block can be a valid document of another kind. A directory's metadata
    /// and checkpoint show a later release, so their first reads must not use this.
    pub fn classify_read_error(self) -> Self {
        let is_unreadable = self.is_unreadable();
        match self {
            Self::Io { file, cause, .. }
                if cause.kind() == io::ErrorKind::UnexpectedEof || is_unreadable =>
            {
                Self::Corrupt { file, detail: format!("a read failed: {cause}") }
            }
            Self::UnsupportedVersion { file, found, supported } => Self::Corrupt {
                file,
                detail: format!("its version is {found}, expected {supported}"),
            },
            error => error,
        }
    }

    pub fn from_corruption(file: &str, detail: impl ToString) -> Self {
        Self::Corrupt { file: file.to_owned(), detail: detail.to_string() }
    }
}

/// Returns `InvalidArgument` with the formatted message unless `condition` holds.
macro_rules! ensure_argument {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::StorageError::InvalidArgument(format!($($message)+)));
        }
    };
}
pub(super) use ensure_argument;
