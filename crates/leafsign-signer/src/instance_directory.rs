//! Gives each process that shares a `data_dir` a directory of its own.
//!
//! Two processes with one state file would overwrite each other's marks, and one's temporary file
//! could be renamed while the other writes it.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

const LOCK_FILE: &str = "signer.lock";

/// The first of `data_dir`, `data_dir/instance-1`, `data_dir/instance-2`, ... that no running process
/// holds. So a restart finds an earlier mark, and their count is that of the most concurrent processes.
pub(crate) struct InstanceDirectory {
    pub path: PathBuf,
    _lock: Option<File>,
}

impl InstanceDirectory {
    pub fn open(data_dir: &Path) -> io::Result<Self> {
        let numbered_paths = (1..).map(|number| data_dir.join(format!("instance-{number}")));
        for path in [data_dir.to_owned()].into_iter().chain(numbered_paths) {
            fs::create_dir_all(&path)?;
            // NFS locks only a file that is open for writing.
            let file = File::options().append(true).create(true).open(path.join(LOCK_FILE));
            match file.map_err(TryLockError::Error).and_then(|it| it.try_lock().map(|()| it)) {
                Ok(file) => return Ok(Self { path, _lock: Some(file) }),
                Err(TryLockError::WouldBlock) => {}
                // A full or read-only disk stops no signer, since losing its mark is safe.
                Err(TryLockError::Error(error)) => {
                    tracing::warn!(path = %path.display(), %error, "cannot lock the data directory");
                    return Ok(Self { path, _lock: None });
                }
            }
        }
        unreachable!("the numbered paths do not end")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_the_first_directory_that_is_free() {
        let data_dir = tempfile::tempdir().unwrap();
        let open_directory = || InstanceDirectory::open(data_dir.path()).unwrap();
        let [first, second, third] = [(); 3].map(|()| open_directory());
        assert_eq!(first.path, data_dir.path());
        assert_eq!(third.path, data_dir.path().join("instance-2"));
        drop(second);
        assert_eq!(open_directory().path, data_dir.path().join("instance-1"));
    }
}
