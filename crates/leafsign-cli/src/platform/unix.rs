use std::fs::{File, Permissions};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use crate::files::{create_file_beside, get_parent_directory};

pub fn clone_standard_input() -> std::io::Result<File> {
    Ok(std::io::stdin().as_fd().try_clone_to_owned()?.into())
}

pub fn clone_standard_output() -> std::io::Result<File> {
    Ok(std::io::stdout().as_fd().try_clone_to_owned()?.into())
}

/// Returns the path at which `file` was opened, or to which it was renamed.
#[cfg(target_os = "linux")]
pub fn find_file_path(file: &File) -> Option<PathBuf> {
    std::fs::read_link(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file))).ok()
}

#[cfg(not(target_os = "linux"))]
pub fn find_file_path(_file: &File) -> Option<PathBuf> {
    None
}

pub fn is_file_at(file: &File, path: &Path) -> bool {
    let [own_id, id] =
        [file.metadata(), path.metadata()].map(|it| it.ok().map(|it| (it.dev(), it.ino())));
    own_id.is_some() && own_id == id
}

pub fn is_unlinked(file: &File) -> std::io::Result<bool> {
    Ok(file.metadata()?.nlink() == 0)
}

/// Fails if the reader closes the pipe `file` with unread bytes. Returns at once for any other file.
pub fn wait_until_pipe_is_empty(file: &File) -> std::io::Result<()> {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    const INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
    let (is_pipe, mut is_closed) = (file.metadata()?.file_type().is_fifo(), false);
    while is_pipe && rustix::io::ioctl_fionread(file)? > 0 {
        if is_closed {
            return Err(std::io::Error::other(
                "the reader has closed the pipe before its last records",
            ));
        }
        // No event reports an empty pipe, and that of a closed one needs no flag.
        is_closed = poll(&mut [PollFd::new(file, PollFlags::empty())], Some(&INTERVAL)) == Ok(1);
    }
    Ok(())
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
