//! The input of `sign-batch`: one request per line.

use std::fs::{File, Metadata};
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use leafsign_client::{BatchRequest, FileVersion, Message};
use leafsign_protocol::Attributes;
use leafsign_protocol::request_id::check_id_text;
use serde::Deserialize;

use crate::input::{is_standard_input, open_input};
use crate::profiles::SignSettings;

const MAX_LINE_LEN: u64 = 16 << 20;
const BUFFER_LEN: usize = 256 << 10;
const MAX_CHUNK_COUNT: usize = 250;
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `message` or `text`")]
struct RequestObject {
    /// Base64.
    message: Option<String>,
    /// Its UTF-8 is the message.
    text: Option<String>,
    request_id: Option<String>,
    #[serde(default)]
    annotations: Attributes,
}

/// Where a line is in the input.
#[derive(Clone, Copy, Default)]
pub struct LinePosition {
    /// From 1.
    pub line_number: u64,
    pub end_offset: u64,
}

pub struct RequestLine {
    pub position: LinePosition,
    pub request: BatchRequest,
    pub annotations: Attributes,
}

/// Fails once a regular file has changed, so that no line joins the bytes of two versions.
struct UnchangedInput {
    file: File,
    /// `None` for a pipe or a device.
    version: Option<FileVersion>,
}

impl Read for UnchangedInput {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let len = self.file.read(buffer)?;
        match &self.version {
            Some(version) if *version != FileVersion::from(&self.file.metadata()?) => {
                Err(std::io::Error::other("the file has changed since the command opened it"))
            }
            _ => Ok(len),
        }
    }
}

pub struct RequestReader {
    name: String,
    reader: BufReader<UnchangedInput>,
    settings: SignSettings,
    /// Of the last line that was read.
    position: LinePosition,
    line: Vec<u8>,
    /// Lines that were given back, which precede `error`.
    returned_lines: Vec<RequestLine>,
    /// It follows the chunk of the lines before it.
    error: Option<anyhow::Error>,
}

impl RequestReader {
    pub fn open(path: &Path, settings: SignSettings) -> anyhow::Result<Self> {
        let name = match is_standard_input(path) {
            true => "standard input".into(),
            false => path.display().to_string(),
        };
        let file = open_input(path).with_context(|| name.clone())?;
        let metadata = file.metadata().ok().filter(Metadata::is_file);
        let input = UnchangedInput { file, version: metadata.as_ref().map(FileVersion::from) };
        Ok(Self {
            name,
            reader: BufReader::with_capacity(BUFFER_LEN, input),
            settings,
            position: LinePosition::default(),
            line: Vec::new(),
            returned_lines: Vec::new(),
            error: None,
        })
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns the length of a regular file.
    pub fn find_len(&self) -> Option<u64> {
        let metadata = self.reader.get_ref().file.metadata().ok()?;
        metadata.is_file().then_some(metadata.len())
    }

    /// Returns the next lines, or `None` at the end. It waits only for the first of them.
    pub fn read_chunk(&mut self) -> anyhow::Result<Option<Vec<RequestLine>>> {
        let mut lines = std::mem::take(&mut self.returned_lines);
        while self.error.is_none()
            && lines.len() < MAX_CHUNK_COUNT
            && (lines.is_empty() || self.reader.buffer().contains(&b'\n'))
        {
            match self.read_line() {
                Ok(_) if self.line.is_empty() => break,
                Ok(line) => lines.extend(line),
                Err(error) => {
                    let context = format!("line {} of {}", self.position.line_number, self.name);
                    self.error = Some(error.context(context));
                }
            }
        }
        match lines.is_empty() {
            true => self.error.take().map_or(Ok(None), Err),
            false => Ok(Some(lines)),
        }
    }

    /// Makes `lines`, the end of the latest chunk, the start of the next one.
    pub fn return_lines(&mut self, lines: Vec<RequestLine>) {
        self.returned_lines = lines;
    }

    /// Returns `None` for a blank line, and at the end, where `self.line` is empty.
    fn read_line(&mut self) -> anyhow::Result<Option<RequestLine>> {
        self.line.clear();
        self.position.line_number += 1;
        let len = (&mut self.reader).take(MAX_LINE_LEN + 1).read_until(b'\n', &mut self.line)?;
        self.position.end_offset += len as u64;
        // Concatenated files have one mark each.
        let text = self.line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&self.line).trim_ascii();
        check_file_type(text)?;
        ensure!(
            len as u64 <= MAX_LINE_LEN,
            "it is longer than {MAX_LINE_LEN} bytes; sign a larger message with `leafsign sign`"
        );
        if text.is_empty() {
            return Ok(None);
        }
        let RequestObject { message, text, request_id, annotations } =
            serde_json::from_slice(text).map_err(format_json_error)?;
        let bytes = match (message, text) {
            (Some(message), None) => BASE64.decode(message).map_err(|error| {
                anyhow!(
                    "`message` is not padded standard Base64 ({error}); `text` takes plain text"
                )
            })?,
            (None, Some(text)) => text.into_bytes(),
            _ => bail!("it needs exactly one of `message`, in Base64, and `text`"),
        };
        request_id.as_deref().map(check_id_text).transpose()?;
        annotations.check_annotations()?;
        self.settings.check_input_len("the message", bytes.len() as u64)?;
        let message = match self.settings.prehash {
            Some(prehash) => prehash.compute_digest(&Message::from(bytes))?,
            None => bytes.into(),
        };
        let request = BatchRequest { request_id, message };
        Ok(Some(RequestLine { position: self.position, request, annotations }))
    }
}

fn check_file_type(line: &[u8]) -> anyhow::Result<()> {
    match line {
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [b'{', 0, ..] | [0, b'{', ..] => {
            bail!("the file is in UTF-16; save it as UTF-8")
        }
        [0x1f, 0x8b, ..] => bail!("the file is compressed; pipe it through `gzip -dc`"),
        [b'[', ..] => {
            bail!("it starts a JSON array; convert that to JSON Lines with `jq -c '.[]'`")
        }
        b"{" => bail!("each object must be on one line; convert the file with `jq -c .`"),
        _ => Ok(()),
    }
}

/// The parser's own position always names line 1.
fn format_json_error(error: serde_json::Error) -> anyhow::Error {
    anyhow!(error.to_string().replace(" at line 1 column ", " at column "))
}
