use std::fs::File;
use std::os::windows::io::AsHandle;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::files::create_file_beside;

pub fn clone_standard_input() -> std::io::Result<File> {
    Ok(std::io::stdin().as_handle().try_clone_to_owned()?.into())
}

pub fn clone_standard_output() -> std::io::Result<File> {
    Ok(std::io::stdout().as_handle().try_clone_to_owned()?.into())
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
