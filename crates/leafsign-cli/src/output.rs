//! Standard output, prompts and output files.

use std::fs::{File, Permissions};
use std::io::{BufWriter, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use leafsign_protocol::ErrorCode;
use rustix::fs::Access;
use serde::Serialize;
use tempfile::{NamedTempFile, PersistError};

use crate::GlobalOptions;
use crate::files::{get_parent_directory, persist_file};

/// Whether standard output holds a command's data, so that its report goes to standard error.
static IS_STANDARD_OUTPUT_RESERVED: AtomicBool = AtomicBool::new(false);

/// Whether standard output ends inside an array that is a member of the command's JSON document.
static IS_ARRAY_OPEN: AtomicBool = AtomicBool::new(false);

/// A file that appears under its name only once it is complete. Standard output (`-`), devices and
/// pipes are written directly, and a mounted file is overwritten at the end.
pub struct OutputFile {
    writer: BufWriter<Box<dyn Write + Send>>,
    /// The temporary file, and the regular file that it replaces.
    replacement: Option<(NamedTempFile, PathBuf)>,
    path: PathBuf,
}

/// What an output path refers to.
enum Destination {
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

    fn open_writer(path: &Path) -> std::io::Result<Self> {
        reserve_standard_output(path);
        let (writer, replacement): (Box<dyn Write + Send>, _) = match find_destination(path)? {
            Destination::StandardOutput => (Box::new(StandardOutput), None),
            Destination::Stream => (Box::new(File::options().append(true).open(path)?), None),
            Destination::File(target) => {
                let file = create_temporary_file(&target)?;
                (Box::new(file.as_file().try_clone()?), Some((file, target)))
            }
        };
        Ok(Self { writer: BufWriter::new(writer), replacement, path: path.into() })
    }
}

/// Copies `source` into `target`, for a mount point, which cannot be replaced.
fn overwrite_file(source: &NamedTempFile, target: &Path) -> std::io::Result<File> {
    let mut file = File::create(target)?;
    std::io::copy(&mut source.reopen()?, &mut file)?;
    file.sync_all().map(|()| file)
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

pub fn is_standard_output(path: &Path) -> bool {
    ["-", "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"].iter().any(|name| path == Path::new(name))
}

/// If `path` is standard output, sends every later report and JSON error to standard error.
pub fn reserve_standard_output(path: &Path) {
    IS_STANDARD_OUTPUT_RESERVED.fetch_or(is_standard_output(path), Relaxed);
}

/// Checks that each of `paths` can be written, and changes none of them.
pub fn check_outputs<'a>(paths: impl IntoIterator<Item = &'a Path>) -> anyhow::Result<()> {
    let mut checked_directories = std::collections::HashSet::new();
    let mut check_output = |path: &Path| match find_destination(path)? {
        Destination::StandardOutput => Ok(()),
        // Opening and closing a named pipe would end its reader's input.
        Destination::Stream => Ok(rustix::fs::access(path, Access::WRITE_OK)?),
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

/// Returns whether the sticky bit of its directory forbids this process to replace the file `path`.
fn is_protected_by_sticky_bit(path: &Path) -> bool {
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

fn find_destination(path: &Path) -> std::io::Result<Destination> {
    if is_standard_output(path) {
        return Ok(Destination::StandardOutput);
    }
    let is_descriptor =
        ["/dev/stderr", "/dev/fd", "/proc/self/fd"].iter().any(|prefix| path.starts_with(prefix));
    let ends_in_file_name =
        path.file_name().is_some_and(|name| path.as_os_str().as_bytes().ends_with(name.as_bytes()));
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

/// Creates the file that will replace `target`. Its mode grants other users no access that the umask
/// or the mode of an existing `target` denies them.
fn create_temporary_file(target: &Path) -> std::io::Result<NamedTempFile> {
    let directory = get_parent_directory(target);
    let create_file = |mode: u32| {
        let mut builder = tempfile::Builder::new();
        builder.prefix(".leafsign-").permissions(Permissions::from_mode(0o600 | (mode & 0o066)));
        // The library's message names the temporary file instead of the directory.
        builder.tempfile_in(directory).map_err(|error| {
            let cause = directory.metadata().err().unwrap_or(error.kind().into());
            std::io::Error::new(error.kind(), format!("directory {}: {cause}", directory.display()))
        })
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

fn format_write_error(path: &Path) -> String {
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

/// Standard output. If the reader has closed the pipe, a write exits with 1 and no message.
pub struct StandardOutput;

impl Write for StandardOutput {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        std::io::stdout().write(bytes).inspect_err(exit_on_broken_pipe)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        std::io::stdout().flush().inspect_err(exit_on_broken_pipe)
    }
}

fn exit_on_broken_pipe(error: &std::io::Error) {
    if error.kind() == std::io::ErrorKind::BrokenPipe {
        crate::exit::exit_process(std::process::ExitCode::FAILURE);
    }
}

/// Writes `bytes` to [`StandardOutput`], and flushes it.
pub fn print_bytes(bytes: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let result = StandardOutput.write_all(bytes.as_ref()).and_then(|()| StandardOutput.flush());
    result.context("cannot write to standard output")
}

/// Writes `text` to standard error. A write error is ignored: no stream is left to report it on.
pub fn print_diagnostic(text: std::fmt::Arguments<'_>) {
    let _ = std::io::stderr().write_fmt(text);
}

/// Prints `value` with `--json`, and otherwise the result of `format_text`.
pub fn print_result<T: Serialize>(
    options: &GlobalOptions,
    value: &T,
    format_text: impl FnOnce(&T) -> String,
) -> anyhow::Result<ExitCode> {
    let text = if options.json { serde_json::to_string_pretty(value)? } else { format_text(value) };
    if text.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    if IS_STANDARD_OUTPUT_RESERVED.load(Relaxed) {
        eprintln!("{}", text.trim_end());
    } else {
        print_bytes(format!("{}\n", text.trim_end()))?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Like [`print_result`], but the command fails if there is an `error`, which the JSON document then has too.
pub fn print_outcome<T: Serialize>(
    options: &GlobalOptions,
    value: &T,
    error: Option<&str>,
    format_text: impl FnOnce(&T) -> String,
) -> anyhow::Result<ExitCode> {
    let Some(error) = error else { return print_result(options, value, format_text) };
    let mut document = serde_json::to_value(value)?;
    (document["error"], document["code"]) = (error.into(), serde_json::Value::Null);
    print_result(options, &document, |_| format_text(value))?;
    eprintln!("error: {error}");
    Ok(ExitCode::FAILURE)
}

/// Prints the start of a JSON document, up to the first item of its array `name`. If the command
/// fails, [`print_error_document`] ends that document.
pub fn start_array_document(name: &str) -> anyhow::Result<()> {
    IS_ARRAY_OPEN.store(true, Relaxed);
    print_bytes(format!("{{\"{name}\": ["))
}

/// Prints the JSON document of a failed command. A write error is ignored: standard output may be
/// what failed, and the command's error decides the exit status.
pub fn print_error_document(text: &str, code: Option<ErrorCode>) {
    let mut document = serde_json::json!({ "error": text, "code": code }).to_string();
    if IS_ARRAY_OPEN.load(Relaxed) {
        document.replace_range(..1, "\n], ");
    }
    if IS_STANDARD_OUTPUT_RESERVED.load(Relaxed) {
        eprintln!("{document}");
    } else {
        let _ = writeln!(std::io::stdout(), "{document}");
    }
}

/// Aligns `rows` in columns.
pub fn format_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let cells: String =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", cells.trim_end())
    };
    rows.iter().map(format_row).collect()
}

/// Like [`format_table`], with `header` as the first row.
pub fn format_table_with_header<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    format_table([header.map(String::from)].into_iter().chain(rows))
}

/// Formats `path` as one shell word.
pub fn quote_path(path: &Path) -> String {
    shlex::try_quote(&path.to_string_lossy()).expect("a path has no NUL byte").into_owned()
}

/// Prints `question` to standard error, and returns a line of standard input in lower case.
pub fn read_answer(question: &str) -> anyhow::Result<String> {
    print_diagnostic(format_args!("{question} "));
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    Ok(answer.trim().to_lowercase())
}
