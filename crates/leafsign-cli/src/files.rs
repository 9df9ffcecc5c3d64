//! Durable file replacement.

use std::fs::File;
use std::path::Path;

use tempfile::NamedTempFile;

/// Returns the directory that contains `path`.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Syncs `file`, moves it to `path` with `persist`, and syncs that name.
pub fn persist_file(
    file: NamedTempFile,
    path: &Path,
    persist: impl FnOnce(NamedTempFile) -> Result<File, tempfile::PersistError>,
) -> std::io::Result<()> {
    file.as_file().sync_all()?;
    sync_name(&persist(file)?, path)
}

/// Syncs `file`, and its name `path`.
pub(crate) fn sync_file(file: &File, path: &Path) -> std::io::Result<()> {
    file.sync_all().and_then(|()| sync_name(file, path))
}

fn sync_name(file: &File, path: &Path) -> std::io::Result<()> {
    match File::open(get_parent_directory(path)) {
        // A directory can be writable and not readable, and Windows opens none this way.
        // Journaling file systems commit a file's rename with it.
        Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => file.sync_all(),
        directory => directory?.sync_all(),
    }
}

/// Creates a hidden temporary file in the directory of `target`.
pub(crate) fn create_file_beside(
    target: &Path,
    mut builder: tempfile::Builder<'_, '_>,
) -> std::io::Result<NamedTempFile> {
    let directory = get_parent_directory(target);
    // The library's message names the temporary file instead of the directory.
    builder.prefix(".leafsign-").tempfile_in(directory).map_err(|error| {
        let cause = directory.metadata().err().unwrap_or(error.kind().into());
        std::io::Error::new(error.kind(), format!("directory {}: {cause}", directory.display()))
    })
}
