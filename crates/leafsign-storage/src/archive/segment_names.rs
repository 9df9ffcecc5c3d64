//! The names of the segments' files, and the length of their header.

use crate::document::ENVELOPE_LEN;

const FILE_PREFIX: &str = "archive-";
/// A document with the segment's range of the stream. Archive offsets do not count it.
pub const FILE_HEADER_LEN: u64 = ENVELOPE_LEN as u64 + 16;
/// Precedes a segment's number in the name of the list of its records (`record_lists.rs`).
pub const RECORD_LIST_PREFIX: &str = "archive-record-list-";

pub fn format_file_name(number: u64) -> String {
    format!("{FILE_PREFIX}{number:08}")
}

pub fn parse_file_name(name: &str) -> Option<u64> {
    name.strip_prefix(FILE_PREFIX)?.parse().ok().filter(|number| name == format_file_name(*number))
}
