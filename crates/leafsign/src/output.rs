//! Standard output, prompts and output files.

use std::fs::{File, Permissions};
use std::io::{BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use serde::Serialize;
use tempfile::TempPath;

use crate::GlobalOptions;

/// A file that appears under its name only once it is complete. Devices and pipes, such as
/// `/dev/stdout`, are written directly.
pub struct OutputFile {
    writer: BufWriter<File>,
    temporary_path: Option<TempPath>,
    path: PathBuf,
}

impl OutputFile {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        Self::open_writer(path).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Moves the file to its name.
    pub fn commit(mut self) -> anyhow::Result<()> {
        let rename = |source: TempPath| source.persist(&self.path).map_err(|error| error.error);
        let result = self.writer.flush().and_then(|()| self.temporary_path.map_or(Ok(()), rename));
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn open_writer(path: &Path) -> std::io::Result<Self> {
        if path.metadata().is_ok_and(|metadata| !metadata.is_file())
            || path == Path::new("/dev/stdout")
        {
            return Ok(Self {
                writer: BufWriter::new(File::create(path)?),
                temporary_path: None,
                path: path.into(),
            });
        }
        // Replaces the target of a symbolic link, not the link.
        let path = if path.is_symlink() { path.canonicalize()? } else { path.into() };
        let directory = path.parent().unwrap_or(Path::new(""));
        let mut builder = tempfile::Builder::new();
        let file = builder
            .prefix(".leafsign-")
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(directory);
        // The kind alone: the library's message names the temporary file.
        let (file, temporary_path) = file.map_err(|error| error.kind())?.into_parts();
        Ok(Self { writer: BufWriter::new(file), temporary_path: Some(temporary_path), path })
    }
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
    file.write_all(bytes).with_context(|| format!("cannot write {}", path.display()))?;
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
        std::process::exit(1);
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
    if !text.is_empty() {
        print_bytes(format!("{}\n", text.trim_end()))?;
    }
    Ok(ExitCode::SUCCESS)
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
