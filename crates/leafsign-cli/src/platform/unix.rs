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

/// Fails if the reader closes the pipe or socket `file` with unread bytes. Returns at once for any other
/// file.
pub fn wait_until_output_is_read(file: &File) -> std::io::Result<()> {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    const INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
    // No event reports an empty buffer, and those of a closed reader need no flag.
    let poll_events = |timeout: &Timespec| {
        let mut descriptors = [PollFd::new(file, PollFlags::empty())];
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(timeout)))?;
        std::io::Result::Ok(descriptors[0].revents())
    };
    let create_error =
        || std::io::Error::other("the reader has closed its end before the last records");
    let (file_type, mut is_closed) = (file.metadata()?.file_type(), false);
    while (file_type.is_fifo() && rustix::io::ioctl_fionread(file)? > 0)
        || (file_type.is_socket() && has_queued_output(file)?)
    {
        if is_closed {
            return Err(create_error());
        }
        is_closed = !poll_events(&INTERVAL)?.is_empty();
    }
    // Closing a socket also empties the writer's queue, but first sets the writer's error.
    match file_type.is_socket() && poll_events(&Timespec::default())?.contains(PollFlags::ERR) {
        true => Err(create_error()),
        false => Ok(()),
    }
}

/// Returns whether a Unix socket has unread bytes, or a TCP socket has unacknowledged ones.
#[cfg(target_os = "linux")]
fn has_queued_output(socket: &File) -> std::io::Result<bool> {
    use nix::libc::{self, SK_MEMINFO_WMEM_ALLOC, SK_MEMINFO_WMEM_QUEUED};
    use nix::{getsockopt_impl, sockopt_impl};
    type Counters = [u32; SK_MEMINFO_WMEM_QUEUED as usize + 1];
    sockopt_impl!(MemoryInfo, GetOnly, libc::SOL_SOCKET, libc::SO_MEMINFO, Counters);
    let counters = nix::sys::socket::getsockopt(socket, MemoryInfo)?;
    Ok([SK_MEMINFO_WMEM_ALLOC, SK_MEMINFO_WMEM_QUEUED].iter().any(|it| counters[*it as usize] > 0))
}

#[cfg(not(target_os = "linux"))]
fn has_queued_output(_socket: &File) -> std::io::Result<bool> {
    Ok(false)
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
