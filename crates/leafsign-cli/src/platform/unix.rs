use std::fs::{File, Permissions};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use tempfile::NamedTempFile;

use crate::files::{create_file_beside, get_parent_directory};

pub fn clone_standard_input() -> std::io::Result<File> {
    Ok(std::io::stdin().as_fd().try_clone_to_owned()?.into())
}

pub fn clone_standard_output() -> std::io::Result<File> {
    Ok(std::io::stdout().as_fd().try_clone_to_owned()?.into())
}

/// Does not open `path`.
pub fn check_write_access(path: &Path) -> std::io::Result<()> {
    Ok(rustix::fs::access(path, rustix::fs::Access::WRITE_OK)?)
}

/// Returns whether a file is mounted at `path`. An output there is overwritten, and not replaced.
#[cfg(target_os = "linux")]
pub fn is_mount_point(path: &Path) -> bool {
    use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

#[cfg(not(target_os = "linux"))]
pub fn is_mount_point(_path: &Path) -> bool {
    false
}

/// Returns whether the sticky bit of its directory forbids this process to replace the file `path`.
pub fn is_protected_by_sticky_bit(path: &Path) -> bool {
    const STICKY_BIT: u32 = 0o1000;
    let user_id = rustix::process::geteuid().as_raw();
    let read_foreign_metadata = |path: &Path| path.metadata().ok().filter(|it| it.uid() != user_id);
    read_foreign_metadata(path).is_some()
        && read_foreign_metadata(get_parent_directory(path))
            .is_some_and(|it| it.mode() & STICKY_BIT != 0)
        && !can_override_ownership()
}

#[cfg(target_os = "linux")]
fn can_override_ownership() -> bool {
    use rustix::thread::{CapabilitySet, capabilities};
    capabilities(None).is_ok_and(|sets| sets.effective.contains(CapabilitySet::FOWNER))
}

#[cfg(not(target_os = "linux"))]
fn can_override_ownership() -> bool {
    rustix::process::geteuid().is_root()
}

/// Creates the file that will replace `target`. Its mode grants other users no access that the umask
/// or the mode of an existing `target` denies them.
pub fn create_temporary_file(target: &Path) -> std::io::Result<NamedTempFile> {
    let create_file = |mode: u32| {
        let mut builder = tempfile::Builder::new();
        builder.permissions(Permissions::from_mode(0o600 | (mode & 0o066)));
        create_file_beside(target, builder)
    };
    let Ok(metadata) = target.metadata() else { return create_file(0o666) };
    let file = create_file(metadata.mode())?;
    if file.as_file().metadata()?.gid() == metadata.gid() {
        return Ok(file);
    }
    // With another group, only the permissions that every user had are safe.
    let common_bits = metadata.mode() & (metadata.mode() >> 3) & 0o7;
    create_file((common_bits << 3) | common_bits)
}
