use std::fs::File;
use std::os::windows::io::AsHandle;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use crate::files::create_file_beside;

pub fn clone_standard_input() -> std::io::Result<File> {
    Ok(std::io::stdin().as_handle().try_clone_to_owned()?.into())
}

pub fn clone_standard_output() -> std::io::Result<File> {
    Ok(std::io::stdout().as_handle().try_clone_to_owned()?.into())
}

/// The standard library reveals neither the path nor the identity of a handle.
pub fn find_file_path(_file: &File) -> Option<PathBuf> {
    None
}

pub fn is_file_at(_file: &File, _path: &Path) -> bool {
    false
}

/// A shell opens its output so that no process can delete it.
pub fn is_unlinked(_file: &File) -> std::io::Result<bool> {
    Ok(false)
}

/// The standard library cannot count the unread bytes of a pipe.
pub fn wait_until_output_is_read(_file: &File) -> std::io::Result<()> {
    Ok(())
}

/// Windows shows whether a device or a pipe is writable only when it is opened.
pub fn check_write_access(_path: &Path) -> std::io::Result<()> {
    Ok(())
}

/// Windows mounts only directories.
pub fn is_mount_point(_path: &Path) -> bool {
    false
}

/// Windows has no sticky bit.
pub fn is_protected_by_sticky_bit(_path: &Path) -> bool {
    false
}

/// Creates the file that will replace `target`. It inherits the access rights of its directory.
pub fn create_temporary_file(target: &Path) -> std::io::Result<NamedTempFile> {
    create_file_beside(target, tempfile::Builder::new())
}
