//! Standard output, standard error and prompts.

use std::io::Write;
use std::path::Path;
use std::process::ExitCode;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use leafsign_protocol::ErrorCode;
use serde::Serialize;

use crate::GlobalOptions;

/// Whether standard output holds a command's data, so that its report goes to standard error.
static IS_STANDARD_OUTPUT_RESERVED: AtomicBool = AtomicBool::new(false);

/// Whether standard output ends inside an array that is a member of the command's JSON document.
static IS_ARRAY_OPEN: AtomicBool = AtomicBool::new(false);

pub fn is_standard_output(path: &Path) -> bool {
    ["-", "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"].iter().any(|name| path == Path::new(name))
}

/// If `path` is standard output, sends every later report and JSON error to standard error.
pub fn reserve_standard_output(path: &Path) {
    IS_STANDARD_OUTPUT_RESERVED.fetch_or(is_standard_output(path), Relaxed);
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
