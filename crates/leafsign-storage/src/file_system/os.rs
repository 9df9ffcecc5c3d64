//! A directory of the operating system.

use std::fs::{self, DirBuilder, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::{File, FileSystem};
use crate::{Result, StorageError};

/// A directory that this process has locked until the value is dropped, unless it only reads it.
pub struct OsFileSystem {
    directory: OsFile,
    is_writable: bool,
}

impl OsFileSystem {
    /// Creates `path` with mode 0700 if it is missing, and locks it. Files get mode 0600.
    pub fn open(path: &Path) -> Result<Self> {
        let path = &std::path::absolute(path).map_err(describe_error("resolve", path))?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        let created = DirBuilder::new().recursive(true).mode(0o700).create(path);
        created.map_err(describe_error("create", path))?;
        for directory in path.ancestors().skip(1).take(missing_count) {
            let synced = fs::File::open(directory).and_then(|handle| handle.sync_all());
            synced.map_err(describe_error("sync", directory))?;
        }
        let handle = fs::File::open(path).map_err(describe_error("open", path))?;
        let locked = handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::new(ErrorKind::WouldBlock, "another process is using this directory")
            }
            TryLockError::Error(cause) => cause,
        });
        locked.map_err(describe_error("lock", path))?;
        Ok(Self { directory: OsFile { handle, path: path.clone() }, is_writable: true })
    }

    /// Opens `path` without a lock, and its files for reading only.
    pub fn open_read_only(path: &Path) -> Result<Self> {
        let handle = fs::File::open(path).map_err(describe_error("open", path))?;
        Ok(Self { directory: OsFile { handle, path: path.to_owned() }, is_writable: false })
    }

    fn open_with(&self, name: &str, options: &mut OpenOptions) -> Result<Arc<dyn File>> {
        let path = self.directory.path.join(name);
        let handle = options.read(true).write(self.is_writable).mode(0o600).open(&path);
        Ok(Arc::new(OsFile { handle: handle.map_err(describe_error("open", &path))?, path }))
    }
}

impl FileSystem for OsFileSystem {
    fn get_free_bytes(&self) -> Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory.handle).map_err(io::Error::from);
        let statistics = statistics.map_err(describe_error("measure", &self.directory.path))?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }

    fn list_files(&self) -> Result<Vec<String>> {
        let list_names = || {
            let mut names = Vec::new();
            for entry in fs::read_dir(&self.directory.path)? {
                let entry = entry?;
                // A mount point has the directory lost+found.
                if !entry.file_type()?.is_dir() {
                    names.push(entry.file_name().to_string_lossy().into_owned());
                }
            }
            names.sort();
            Ok(names)
        };
        list_names().map_err(describe_error("list", &self.directory.path))
    }

    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn File>>> {
        match self.open_with(name, &mut OpenOptions::new()) {
            Err(StorageError::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    fn create_file(&self, name: &str) -> Result<Arc<dyn File>> {
        self.open_with(name, OpenOptions::new().create(true).truncate(true))
    }

    fn rename_file(&self, from: &str, to: &str) -> Result<()> {
        let from = self.directory.path.join(from);
        fs::rename(&from, self.directory.path.join(to)).map_err(describe_error("rename", &from))
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        let path = self.directory.path.join(name);
        match fs::remove_file(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
            result => result.map_err(describe_error("remove", &path)),
        }
    }

    fn sync_directory(&self) -> Result<()> {
        self.directory.handle.sync_all().map_err(describe_error("sync", &self.directory.path))
    }

    /// Each `fdatasync` waits for a commit of the journal. One `syncfs` writes all files with a few commits,
    /// but also every other dirty page of the file system (journal/bug-late-return-after-small-trees.md).
    #[cfg(target_os = "linux")]
    fn sync_files(&self, names: &[String]) -> Result<()> {
        /// These take about a second.
        const MAX_SEPARATE_SYNC_COUNT: usize = 1024;
        if names.len() <= MAX_SEPARATE_SYNC_COUNT {
            return super::sync_each_file(self, names);
        }
        let result = rustix::fs::syncfs(&self.directory.handle).map_err(io::Error::from);
        result.map_err(describe_error("sync the file system of", &self.directory.path))?;
        self.sync_directory()
    }
}

struct OsFile {
    handle: fs::File,
    path: PathBuf,
}

impl File for OsFile {
    fn get_len(&self) -> Result<u64> {
        Ok(self.handle.metadata().map_err(describe_error("stat", &self.path))?.len())
    }

    fn set_len(&self, len: u64) -> Result<()> {
        self.handle.set_len(len).map_err(describe_error("truncate", &self.path))
    }

    fn read_at(&self, offset: u64, output: &mut [u8]) -> Result<()> {
        self.handle.read_exact_at(output, offset).map_err(describe_error("read", &self.path))
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, offset: u64, len: u64) {
        if let len @ Some(_) = std::num::NonZero::new(len) {
            _ = rustix::fs::fadvise(&self.handle, offset, len, rustix::fs::Advice::WillNeed);
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.handle.write_all_at(bytes, offset).map_err(describe_error("write", &self.path))
    }

    fn sync(&self) -> Result<()> {
        self.handle.sync_data().map_err(describe_error("sync", &self.path))
    }
}

fn describe_error(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> StorageError {
    move |cause| StorageError::from_io(operation, path.display(), cause)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::fs::{Mode, OFlags};

    use super::*;

    /// `syncfs` fails on an `O_PATH` descriptor, so the error shows that it was called.
    #[test]
    fn calls_syncfs_for_thousands_of_files_and_returns_its_error() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().to_owned();
        let handle = rustix::fs::open(&path, OFlags::PATH, Mode::empty()).unwrap().into();
        let file_system = OsFileSystem { directory: OsFile { handle, path }, is_writable: true };
        let names = Vec::from_iter((0..1100).map(|index| format!("file-{index}")));
        let error = file_system.sync_files(&names).unwrap_err();
        assert!(error.to_string().contains("sync the file system of"), "{error}");
    }
}
