//! Input files, where `-` is standard input.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, ensure};
use clap::builder::{PathBufValueParser, TypedValueParser};

use crate::UsageError;
use crate::platform::clone_standard_input;

/// Above the longest signature, eight levels of `h25w1`, as a C array in UTF-16.
const MAX_SMALL_FILE_LEN: u64 = 1 << 20;

static IS_STANDARD_INPUT_OPEN: AtomicBool = AtomicBool::new(false);

pub fn is_standard_input(path: &Path) -> bool {
    ["-", "/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"].iter().any(|name| path == Path::new(name))
}

/// Returns a parser that replaces `-` with `/dev/stdin`, for a path that a library opens.
pub fn create_path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new()
        .map(|path| if is_standard_input(&path) { "/dev/stdin".into() } else { path })
}

/// Opens `path` for sequential reads. Standard input continues at its current offset, and can be
/// opened only once.
pub fn open_input(path: &Path) -> anyhow::Result<File> {
    if !is_standard_input(path) {
        return Ok(File::open(path)?);
    }
    if IS_STANDARD_INPUT_OPEN.swap(true, Relaxed) {
        return Err(UsageError("only one argument can be standard input".into()).into());
    }
    Ok(clone_standard_input()?)
}

/// Reads a key, a signature or a client file, and refuses a file that is too long for any of them.
pub fn read_small_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(4096);
    open_input(path)?.take(MAX_SMALL_FILE_LEN + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_SMALL_FILE_LEN,
        "the file is longer than {MAX_SMALL_FILE_LEN} bytes"
    );
    Ok(bytes)
}

/// Parses an argument of the form `NAME=VALUE`.
pub fn parse_pair(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok((name.into(), value.into()))
}

/// Reads and parses a small file. An error names its `role` and its path.
pub fn read_file<T, E: Into<anyhow::Error>>(
    role: &str,
    path: &Path,
    parse: fn(&[u8]) -> Result<T, E>,
) -> anyhow::Result<T> {
    let result = read_small_file(path).and_then(|bytes| parse(&bytes).map_err(Into::into));
    result.with_context(|| format!("{role} {}", path.display()))
}
