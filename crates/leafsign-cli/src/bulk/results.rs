//! The output of `sign-batch`: one signature per line, which a later run checks and continues.

use std::fs::{File, TryLockError};
use std::io::{BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use indicatif::{HumanCount, ProgressBar};
use leafsign_client::{FileVersion, Signature};
use leafsign_lms::{VerifyJob, encode_hss_prefix, verify_hss_batch};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::requests::{LinePosition, RequestLine, RequestReader};
use crate::files::sync_file;
use crate::formats::SignatureFormat;
use crate::output::StandardOutput;
use crate::output_file::{Destination, find_destination, format_write_error};
use crate::profiles::SignSettings;

/// Above the longest line, with a signature of `h25w1/h25w1` and an escaped request ID.
const MAX_LINE_LEN: u64 = 64 << 10;
/// The existing lines are verified in parallel, once this many lines or message bytes are in memory.
const MAX_UNVERIFIED_COUNT: usize = 8192;
const MAX_UNVERIFIED_LEN: usize = 32 << 20;
const VERIFY_BATCH_COUNT: usize = 128;

pub struct SignedLine {
    pub position: LinePosition,
    pub request_id: Option<String>,
    pub signature: Signature,
}

/// The lines of the output, by their origin.
#[derive(Clone, Copy, Default, Serialize)]
pub struct LineCounts {
    /// They spent a leaf in this run.
    pub signed_count: u64,
    /// An earlier request spent their leaves.
    pub replayed_count: u64,
    /// The output already had them.
    pub kept_count: u64,
}

/// What a later run checks of a line.
#[derive(Deserialize)]
struct ResultObject<'a> {
    line: u64,
    request_id: Option<String>,
    signature: &'a str,
}

pub struct ResultWriter {
    path: Box<Path>,
    output: Output,
    settings: SignSettings,
    counts: LineCounts,
    buffer: String,
}

enum Output {
    Stream(Box<dyn Write + Send>),
    /// It is locked against other runs.
    File(File),
}

impl ResultWriter {
    /// Opens or creates the output, and changes no existing byte.
    pub fn open(path: &Path, settings: SignSettings) -> anyhow::Result<Self> {
        let output = open_output(path).with_context(|| format_write_error(path))?;
        let (counts, buffer) = Default::default();
        Ok(Self { path: path.into(), output, settings, counts, buffer })
    }

    pub fn get_counts(&self) -> LineCounts {
        self.counts
    }

    /// Verifies the lines of an existing file against `public_key` and the first lines of `reader`, and
    /// skips both. It removes only an interrupted write; any other difference is an error.
    pub fn resume_output(
        &mut self,
        reader: &mut RequestReader,
        public_key: &[u8],
        progress_bar: &ProgressBar,
    ) -> anyhow::Result<()> {
        let Output::File(file) = &self.output else { return Ok(()) };
        let mut file = BufReader::with_capacity(1 << 20, file);
        let (mut kept_len, mut unverified, mut unverified_len) = (0, Vec::new(), 0);
        let mut requests = Vec::new().into_iter();
        loop {
            let mut line = Vec::new();
            (&mut file).take(MAX_LINE_LEN).read_until(b'\n', &mut line)?;
            let is_end = line.is_empty() || is_interrupted_write(&line, kept_len);
            if !is_end {
                if requests.len() == 0 {
                    requests = reader.read_chunk()?.unwrap_or_default().into_iter();
                }
                let Some(request) = requests.next() else {
                    bail!(
                        "{} has more lines than {}, so it belongs to another input; name another --output",
                        self.path.display(),
                        reader.get_name()
                    );
                };
                kept_len += line.len() as u64;
                unverified_len += request.request.message.len();
                unverified.push((request, line));
            }
            if is_end
                || unverified.len() == MAX_UNVERIFIED_COUNT
                || unverified_len > MAX_UNVERIFIED_LEN
            {
                self.verify_lines(&unverified, public_key, reader.get_name())?;
                self.counts.kept_count += unverified.len() as u64;
                unverified
                    .last()
                    .inspect(|(last, _)| self.show_progress(last.position, progress_bar));
                (unverified, unverified_len) = (Vec::new(), 0);
            }
            if is_end {
                break;
            }
        }
        reader.return_lines(requests.collect());
        let mut file = file.into_inner();
        let result = file.set_len(kept_len).and_then(|()| file.seek(SeekFrom::Start(kept_len)));
        result.map(drop).with_context(|| format_write_error(&self.path))
    }

    pub fn write_lines(
        &mut self,
        lines: &[SignedLine],
        progress_bar: &ProgressBar,
    ) -> anyhow::Result<()> {
        use std::fmt::Write as _;

        self.check_output()?;
        self.buffer.clear();
        for SignedLine { position, request_id, signature } in lines {
            // Written by hand, since Base64 needs no pass that escapes it.
            write!(self.buffer, r#"{{"line":{},"#, position.line_number)?;
            if let Some(request_id) = request_id {
                write!(self.buffer, r#""request_id":{},"#, serde_json::to_string(request_id)?)?;
            }
            let Signature { bytes, leaf_index, replayed } = signature;
            write!(
                self.buffer,
                r#""leaf_index":{leaf_index},"replayed":{replayed},"signature":""#
            )?;
            BASE64.encode_string(self.settings.encode_signature(bytes)?, &mut self.buffer);
            self.buffer.push_str("\"}\n");
        }
        let output: &mut dyn Write = match &mut self.output {
            Output::Stream(stream) => stream,
            Output::File(file) => file,
        };
        let result = output.write_all(self.buffer.as_bytes()).and_then(|()| output.flush());
        result.with_context(|| format_write_error(&self.path))?;
        let replayed_count = lines.iter().filter(|line| line.signature.replayed).count() as u64;
        self.counts.replayed_count += replayed_count;
        self.counts.signed_count += lines.len() as u64 - replayed_count;
        lines.last().inspect(|last| self.show_progress(last.position, progress_bar));
        Ok(())
    }

    /// Makes the written lines survive a power loss.
    pub fn sync_output(&self) -> anyhow::Result<()> {
        let Output::File(file) = &self.output else { return Ok(()) };
        sync_file(file, &self.path).with_context(|| format_write_error(&self.path))?;
        self.check_output()
    }

    /// Fails unless the path still names the open file, and that file ends with this command's last line.
    fn check_output(&self) -> anyhow::Result<()> {
        let Output::File(file) = &self.output else { return Ok(()) };
        let (opened, offset) = (file.metadata()?, (&mut &*file).stream_position()?);
        let named = self.path.metadata().with_context(|| format_write_error(&self.path))?;
        ensure!(
            FileVersion::from(&named) == FileVersion::from(&opened) && opened.len() == offset,
            "another program has replaced or changed {} during this run",
            self.path.display()
        );
        Ok(())
    }

    fn show_progress(&self, position: LinePosition, progress_bar: &ProgressBar) {
        let LineCounts { signed_count, replayed_count, kept_count } = self.counts;
        progress_bar.set_position(position.end_offset);
        progress_bar
            .set_message(HumanCount(signed_count + replayed_count + kept_count).to_string());
    }

    fn verify_lines(
        &self,
        lines: &[(RequestLine, Vec<u8>)],
        public_key: &[u8],
        input_name: &str,
    ) -> anyhow::Result<()> {
        let prefix = match self.settings.format {
            SignatureFormat::Hss => Vec::new(),
            SignatureFormat::Lms => encode_hss_prefix(None),
        };
        let decode_signature = |(request, line): &(RequestLine, Vec<u8>)| {
            let object: ResultObject<'_> = serde_json::from_slice(line).ok()?;
            let mut signature = prefix.clone();
            BASE64.decode_vec(object.signature, &mut signature).ok()?;
            let is_match = object.line == request.position.line_number
                && object.request_id == request.request.request_id
                && line.ends_with(b"\n");
            is_match.then_some(signature)
        };
        let wrong_number = lines.par_chunks(VERIFY_BATCH_COUNT).find_map_first(|lines| {
            let signatures = Vec::from_iter(lines.iter().map(decode_signature));
            let jobs = lines.iter().zip(&signatures).map(|((line, _), signature)| VerifyJob {
                public_key,
                message: line.request.message[..].into(),
                signature: signature.as_deref().unwrap_or_default(),
            });
            let index = verify_hss_batch(&Vec::from_iter(jobs)).iter().position(Result::is_err)?;
            Some(lines[index].0.position.line_number)
        });
        let Some(line_number) = wrong_number else { return Ok(()) };
        bail!(
            "{} exists, but does not have the signature of line {line_number} of {input_name} by this key \
             and these options. Nothing was changed; name another --output, or delete that file",
            self.path.display()
        )
    }
}

fn open_output(path: &Path) -> anyhow::Result<Output> {
    Ok(match find_destination(path)? {
        Destination::StandardOutput => Output::Stream(Box::new(StandardOutput)),
        Destination::Stream => Output::Stream(Box::new(File::options().append(true).open(path)?)),
        Destination::File(_) => {
            let file =
                File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            let result = file.try_lock();
            ensure!(
                !matches!(result, Err(TryLockError::WouldBlock)),
                "another process has locked it"
            );
            result?;
            Output::File(file)
        }
    })
}

/// Returns whether `line`, at `offset` of the output, is the start of a line of this command that a kill
/// has cut off, or in which a power loss has left zeros.
fn is_interrupted_write(line: &[u8], offset: u64) -> bool {
    const LINE_START: &[u8] = br#"{"line":"#;
    let written = line.split(|&byte| byte == 0).next().unwrap_or_default();
    let is_own_line = written.starts_with(LINE_START)
        || (LINE_START.starts_with(written) && (offset > 0 || !written.is_empty()));
    is_own_line && !written.ends_with(b"\n") && (written.len() as u64) < MAX_LINE_LEN
}
