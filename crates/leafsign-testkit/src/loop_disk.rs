//! An ext4 file system on a loop device, whose power a test can cut. It needs root.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use crate::cluster::expect_success;

/// The image is sparse.
const IMAGE_BYTES: u64 = 1 << 30;
/// `EXT4_IOC_SHUTDOWN` with `EXT4_GOING_FLAGS_NOLOGFLUSH`. An `ioctl` in Rust would be `unsafe`.
const SHUTDOWN_SCRIPT: &str = "import fcntl, os, struct, sys\n\
    fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack('I', 2))";

/// Dropping it unmounts and removes the image.
pub struct LoopDisk {
    pub mount_point: PathBuf,
    mount_options: String,
    directory: TempDir,
    /// Whether `directory` is a mounted pool.
    is_thin: bool,
}

impl LoopDisk {
    /// `mount_options` is a list for `mount -o`, such as `defaults`.
    pub fn create(mount_options: &str) -> Self {
        Self::create_disk(mount_options, false)
    }

    /// Creates a thin-provisioned disk, for [`Self::set_pool_full`].
    pub fn create_thin() -> Self {
        Self::create_disk("defaults", true)
    }

    /// While the pool is full, the sync of a new data block fails, and the journal still works.
    pub fn set_pool_full(&self, is_full: bool) {
        assert!(self.is_thin, "only a thin-provisioned disk has a pool");
        let mut filler = File::create(self.directory.path().join("filler")).unwrap();
        if is_full {
            std::io::copy(&mut std::io::repeat(0), &mut filler).unwrap_err();
        }
    }

    fn create_disk(mount_options: &str, is_thin: bool) -> Self {
        let directory = tempfile::Builder::new().prefix("leafsign-disk-").tempdir().unwrap();
        if is_thin {
            let arguments = ["-t", "tmpfs", "-o", "size=64m,huge=never", "tmpfs"];
            expect_success(Command::new("mount").args(arguments).arg(directory.path()));
        }
        fs::set_permissions(directory.path(), Permissions::from_mode(0o755)).unwrap();
        let image_path = directory.path().join("image");
        File::create(&image_path).unwrap().set_len(IMAGE_BYTES).unwrap();
        expect_success(
            Command::new("mkfs.ext4")
                .args(["-q", "-b", "4096", "-J", "size=16,location=512M"])
                .arg(&image_path),
        );
        if is_thin {
            // The journal is in this range.
            expect_success(
                Command::new("fallocate").args(["-o", "512M", "-l", "20M"]).arg(image_path),
            );
        }
        // No periodic commit of the journal may stand in for a missing sync.
        let mount_options = format!("loop,commit=600,{mount_options}");
        let disk =
            Self { mount_point: directory.path().join("mount"), mount_options, directory, is_thin };
        fs::create_dir(&disk.mount_point).unwrap();
        disk.mount();
        disk
    }

    /// Makes everything written so far durable.
    pub fn sync_all(&self) {
        expect_success(Command::new("sync").arg("--file-system").arg(&self.mount_point));
    }

    /// Discards every write that is not durable, and fails all later operations.
    pub fn cut_power(&self) {
        expect_success(
            Command::new("python3").args(["-c", SHUTDOWN_SCRIPT]).arg(&self.mount_point),
        );
    }

    /// Mounts the file system again, which replays its journal. No file may be open.
    pub fn restore_power(&self) {
        expect_success(Command::new("umount").arg(&self.mount_point));
        // Another mount namespace may hold the failed file system, which `mount` would then reuse
        // for the same image file.
        let [image_path, copy_path] =
            ["image", "copy"].map(|name| self.directory.path().join(name));
        expect_success(Command::new("cp").arg("--sparse=always").args([&image_path, &copy_path]));
        fs::rename(copy_path, image_path).unwrap();
        self.mount();
    }

    fn mount(&self) {
        let paths = [&self.directory.path().join("image"), &self.mount_point];
        expect_success(Command::new("mount").args(["-o", &self.mount_options]).args(paths));
    }
}

impl Drop for LoopDisk {
    fn drop(&mut self) {
        let path = if self.is_thin { self.directory.path() } else { &self.mount_point };
        let _ = Command::new("umount").arg("--lazy").arg(path).status();
    }
}
