//! Output files.

use std::fs::File;
use std::io::{BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use tempfile::{NamedTempFile, PersistError};

use crate::files::{get_parent_directory, persist_file};
use crate::output::{StandardOutput, is_standard_output, reserve_standard_output};
use crate::platform::{
    check_write_access, clone_standard_output, create_temporary_file, is_mount_point,
    is_protected_by_sticky_bit,
};

/// A file that appears under its name only once it is complete. Standard output (`-`), devices and
/// pipes are written directly, and a mounted file is overwritten at the end.
pub struct OutputFile {
    writer: BufWriter<Box<dyn Write + Send>>,
    /// The temporary file, and the regular file that it replaces.
    replacement: Option<(NamedTempFile, PathBuf)>,
    /// A second descriptor of an output that is written directly, unless that is standard output.
    stream: Option<File>,
    path: PathBuf,
}

/// What an output path refers to.
pub(crate) enum Destination {
    StandardOutput,
    /// A device, a pipe or an inherited descriptor.
    Stream,
    /// A regular file, which may not exist yet; for a symbolic link, its target.
    File(PathBuf),
}

impl OutputFile {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        Self::open_writer(path).with_context(|| format_write_error(path))
    }

    /// Moves the file to its name. It then survives a power loss.
    pub fn commit(mut self) -> anyhow::Result<()> {
        let rename = |(file, target): (_, PathBuf)| {
            persist_file(file, &target, |file| match file.persist(&target) {
                Err(error) if is_mount_point(&target) => overwrite_file(&error.file, &target)
                    .map_err(|cause| PersistError { error: cause, ..error }),
                result => result,
            })
        };
        let result = self.writer.flush().and_then(|()| self.replacement.map_or(Ok(()), rename));
        result.with_context(|| format_write_error(&self.path))
    }

    /// Returns a descriptor of an output that is written directly, for which `commit` confirms nothing.
    pub fn take_stream(&mut self) -> std::io::Result<Option<File>> {
        match is_standard_output(&self.path) {
            true => clone_standard_output().map(Some),
            false => Ok(self.stream.take()),
        }
    }

    fn open_writer(path: &Path) -> std::io::Result<Self> {
        reserve_standard_output(path);
        let mut stream = None;
        let (writer, replacement): (Box<dyn Write + Send>, _) = match find_destination(path)? {
            Destination::StandardOutput => (Box::new(StandardOutput), None),
            Destination::Stream => {
                let file = File::options().append(true).open(path)?;
                (Box::new(stream.insert(file).try_clone()?), None)
            }
            Destination::File(target) => {
                let file = create_temporary_file(&target)?;
                (Box::new(file.as_file().try_clone()?), Some((file, target)))
            }
        };
        Ok(Self { writer: BufWriter::new(writer), replacement, stream, path: path.into() })
    }
}

/// Copies `source` into `target`, for a mount point, which cannot be replaced.
fn overwrite_file(source: &NamedTempFile, target: &Path) -> std::io::Result<File> {
    let mut file = File::create(target)?;
    std::io::copy(&mut source.reopen()?, &mut file)?;
    file.sync_all().map(|()| file)
}

/// Checks that each of `paths` can be written, and changes none of them.
pub fn check_outputs<'a>(paths: impl IntoIterator<Item = &'a Path>) -> anyhow::Result<()> {
    let mut checked_directories = std::collections::HashSet::new();
    let mut check_output = |path: &Path| match find_destination(path)? {
        Destination::StandardOutput => Ok(()),
        // Opening and closing a named pipe would end its reader's input.
        Destination::Stream => check_write_access(path),
        Destination::File(target) => {
            let directory = get_parent_directory(&target);
            if is_mount_point(&target) {
                File::options().write(true).open(&target)?;
            } else if is_protected_by_sticky_bit(&target) {
                let cause = "another user owns it, and its directory has the sticky bit";
                return Err(std::io::Error::new(ErrorKind::PermissionDenied, cause));
            }
            if checked_directories.insert(directory.to_owned()) {
                // A full disk still accepts an empty file.
                create_temporary_file(&target)?.as_file().write_all(&[0])?;
            }
            std::io::Result::Ok(())
        }
    };
    paths
        .into_iter()
        .try_for_each(|path| check_output(path).with_context(|| format_write_error(path)))
}

pub(crate) fn find_destination(path: &Path) -> std::io::Result<Destination> {
    if is_standard_output(path) {
        return Ok(Destination::StandardOutput);
    }
    let is_descriptor =
        ["/dev/stderr", "/dev/fd", "/proc/self/fd"].iter().any(|prefix| path.starts_with(prefix));
    let ends_in_file_name = path
        .file_name()
        .is_some_and(|name| path.as_os_str().as_encoded_bytes().ends_with(name.as_encoded_bytes()));
    let metadata = match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound && ends_in_file_name => {
            return Ok(Destination::File(path.into()));
        }
        result => result?,
    };
    let is_link = metadata.is_symlink();
    match if is_link { path.metadata()? } else { metadata } {
        metadata if metadata.is_dir() => Err(ErrorKind::IsADirectory.into()),
        metadata if !metadata.is_file() || is_descriptor => Ok(Destination::Stream),
        _ => Ok(Destination::File(if is_link { path.canonicalize()? } else { path.into() })),
    }
}

pub(crate) fn format_write_error(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.writer.write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.writer.flush()
    }
}

/// Writes `bytes` to `path` atomically.
pub fn write_file(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    let mut file = OutputFile::create(path)?;
    file.write_all(bytes).with_context(|| format_write_error(path))?;
    file.commit()
}
