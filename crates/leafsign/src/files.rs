//! Writes the files of nodes and operators, with their modes.

use std::fs::{File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Context;
pub use leafsign_cli::files::get_parent_directory;
use leafsign_cli::files::persist_file;
use tempfile::NamedTempFile;

/// Mode of a file that holds a secret.
pub const SECRET_MODE: u32 = 0o600;
pub const PUBLIC_MODE: u32 = 0o644;

/// Replaces `path` atomically. After a crash it has the old contents or the new ones.
pub fn replace_file(path: &Path, contents: &str, mode: u32) -> anyhow::Result<()> {
    write_file(path, contents, mode, |file| file.persist(path))
}

/// Creates `path` atomically, and fails if it exists.
pub fn create_file(path: &Path, contents: &str, mode: u32) -> anyhow::Result<()> {
    write_file(path, contents, mode, |file| file.persist_noclobber(path))
}

fn write_file(
    path: &Path,
    contents: &str,
    mode: u32,
    persist: impl FnOnce(NamedTempFile) -> Result<File, tempfile::PersistError>,
) -> anyhow::Result<()> {
    let directory = get_parent_directory(path);
    let write = || {
        std::fs::create_dir_all(directory)?;
        let mut file = NamedTempFile::new_in(directory)?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        file.write_all(contents.as_bytes())?;
        persist_file(file, path, persist)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
