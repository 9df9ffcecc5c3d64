//! The standard output of `audit tail`, or the stream of a continued export. The cursor may pass a record only once a reader can get it.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;

use crate::output::StandardOutput;
use crate::platform::{
    clone_standard_output, find_file_path, is_file_at, is_unlinked, wait_until_output_is_read,
};

/// A write of up to this length to a pipe is atomic, so a killed process leaves only whole lines.
const MAX_WRITE_LEN: usize = 4096;

pub struct TailOutput {
    file: File,
    is_regular_file: bool,
    /// A caller can also capture the output in a file that never had a name.
    was_linked: bool,
    /// Of a regular file at the start, if the system reveals it.
    path: Option<PathBuf>,
}

impl TailOutput {
    /// Ends the partial line that a write error or a power loss has left in a regular file.
    pub fn open() -> io::Result<Self> {
        let output = Self::from_file(clone_standard_output()?)?;
        if output.is_regular_file
            && output.file.metadata()?.len() > 0
            && !output.has_final_newline()
        {
            output.deliver_lines(b"\n")?;
        }
        Ok(output)
    }

    pub fn from_file(file: File) -> io::Result<Self> {
        let is_regular_file = file.metadata().is_ok_and(|metadata| metadata.is_file());
        let was_linked = is_regular_file && !is_unlinked(&file)?;
        let path = find_file_path(&file).filter(|path| was_linked && is_file_at(&file, path));
        Ok(Self { file, is_regular_file, was_linked, path })
    }

    pub fn deliver_lines(&self, lines: &[u8]) -> io::Result<()> {
        write_lines(lines)?;
        self.wait_for_delivery()
    }

    /// Returns once all written bytes are synced to a file that still has its name, or their reader has them.
    pub fn wait_for_delivery(&self) -> io::Result<()> {
        if !self.is_regular_file {
            return wait_until_output_is_read(&self.file);
        }
        self.file.sync_data()?;
        // Log rotation may already have compressed a renamed file, and deletes it next.
        let is_renamed = self.path.as_ref().is_some_and(|path| !is_file_at(&self.file, path));
        match is_renamed || (self.was_linked && is_unlinked(&self.file)?) {
            true => Err(io::Error::other(
                "the file was renamed or deleted; run the command again, which repeats its last records",
            )),
            false => Ok(()),
        }
    }

    /// Returns false if the last byte is unknown, since an empty line loses no record.
    fn has_final_newline(&self) -> bool {
        // The shell opens the file only for writing.
        let read_last_byte = |path| {
            let (mut file, mut byte) = (File::open(path)?, [0]);
            file.seek(SeekFrom::End(-1))?;
            file.read_exact(&mut byte).map(|()| byte)
        };
        self.path.as_ref().is_some_and(|path| read_last_byte(path).is_ok_and(|it| it == *b"\n"))
    }
}

fn write_lines(mut lines: &[u8]) -> io::Result<()> {
    let is_newline = |byte: &u8| *byte == b'\n';
    while !lines.is_empty() {
        let start = &lines[..lines.len().min(MAX_WRITE_LEN)];
        let last_index =
            start.iter().rposition(is_newline).or_else(|| lines.iter().position(is_newline));
        let chunk = lines.split_off(..=last_index.expect("each line ends in a newline"));
        StandardOutput.write_all(chunk.expect("the index is within `lines`"))?;
    }
    StandardOutput.flush()
}
