//! The exported audit log: JSON Lines with one record per line, and the ledger's head last.
//! An export that continues another starts with that one's head.

use std::collections::VecDeque;
use std::io::{BufRead, Read, Write};

use anyhow::{Context, bail, ensure};
use leafsign_protocol::audit::{AuditGap, AuditHead, AuditPage, AuditRecord};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::spent_leaves::SpentLeaves;

/// Version 1 has no `credential`, `annotations` or `claims`.
const FORMAT_VERSION: u32 = 2;
/// The longest reply that the client accepts, so that every record that it exports can be verified.
const MAX_LINE_LEN: u64 = 32 << 20;
const BLOCK_LEN: u64 = 2 << 20;
const MIN_TASK_LINE_COUNT: usize = 1000;
const MAX_ROLLBACK_COUNT: usize = 100;

/// Writes records up to a head, and checks that they lead to it.
pub struct ExportWriter<W> {
    writer: W,
    head: AuditHead,
    expected_head: AuditHead,
    gaps: Vec<AuditGap>,
}

/// Records with their lines. Pages are formatted side by side, and written in order.
pub struct FormattedRecords {
    records: Vec<AuditRecord>,
    text: Vec<u8>,
    /// The offset in `text` after each record's line.
    end_offsets: Vec<usize>,
    gap: Option<AuditGap>,
}

/// Hashes that the verifier obtained independently of the file.
#[derive(Default)]
pub struct TrustedHashes {
    /// Of the whole file.
    pub expected: Option<[u8; 32]>,
    /// Of the first records of the file.
    pub earlier: Option<[u8; 32]>,
    /// Of the records before the file. Without it, a file that lacks them is refused.
    pub start: Option<[u8; 32]>,
}

/// What a valid export contains.
#[derive(Debug, Default, Serialize)]
pub struct ExportSummary {
    #[serde(flatten)]
    pub head: AuditHead,
    /// The records before the file, which were not checked.
    pub start_record_count: u64,
    pub binding_count: u64,
    pub key_count: usize,
    /// Leading records that a trusted hash covers.
    pub trusted_record_count: u64,
    /// The restores and seals. Another history may have made signatures that the file lacks.
    pub rollbacks: Vec<AuditRecord>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct HeadLine {
    head: AuditHead,
    version: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct GapLine {
    gap: AuditGap,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StartLine {
    start: AuditHead,
}

enum Line {
    Start(StartLine),
    Blank,
    Gap(GapLine),
    Record(AuditRecord),
    Head(HeadLine),
    /// Follows the last line of each file.
    FileEnd,
}

impl FormattedRecords {
    pub fn new(AuditPage { records, gap, .. }: AuditPage) -> Self {
        let mut text = Vec::new();
        let append_record = |record| {
            append_line(&mut text, record);
            text.len()
        };
        let end_offsets = records.iter().map(append_record).collect();
        Self { records, text, end_offsets, gap }
    }
}

/// Returns the lines that an export has for `page`.
pub fn format_page_lines(page: &AuditPage) -> Vec<u8> {
    let mut text = Vec::new();
    page.records.iter().for_each(|record| append_line(&mut text, record));
    page.gap.into_iter().for_each(|gap| append_line(&mut text, &GapLine { gap }));
    text
}

fn append_line(text: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(&mut *text, value).expect("records and heads have a JSON encoding");
    text.push(b'\n');
}

impl<W: Write> ExportWriter<W> {
    pub fn new(writer: W, expected_head: AuditHead) -> Self {
        Self { writer, head: AuditHead::default(), expected_head, gaps: Vec::new() }
    }

    /// Makes the export continue the records up to `start`. Call it before any record is written.
    pub fn write_start(&mut self, start: AuditHead) -> anyhow::Result<()> {
        if start.record_count > 0 {
            let mut line = Vec::new();
            append_line(&mut line, &StartLine { start });
            self.writer.write_all(&line)?;
        }
        self.head = start;
        Ok(())
    }

    pub fn list_gaps(&self) -> &[AuditGap] {
        &self.gaps
    }

    pub fn get_record_count(&self) -> u64 {
        self.head.record_count
    }

    pub fn is_complete(&self) -> bool {
        self.head.record_count == self.expected_head.record_count
    }

    /// Writes those of `page`'s records that are not later than the expected head.
    pub fn write_records(&mut self, page: &FormattedRecords) -> anyhow::Result<()> {
        let mut text_len = 0;
        for (record, &end_offset) in page.records.iter().zip(&page.end_offsets) {
            if self.is_complete() {
                break;
            }
            self.head.append_record(record);
            text_len = end_offset;
        }
        self.writer.write_all(&page.text[..text_len])?;
        // The pages of the bindings that share a lost context all have its gap.
        let is_new = |gap: &AuditGap| self.head != self.expected_head && !self.gaps.contains(gap);
        if let Some(gap) = page.gap.filter(is_new) {
            let mut line = Vec::new();
            append_line(&mut line, &GapLine { gap });
            self.writer.write_all(&line)?;
            self.gaps.push(gap);
        }
        Ok(())
    }

    /// Writes the head and returns the writer.
    pub fn write_head(mut self) -> anyhow::Result<W> {
        // No records lead to the head past a gap, unless that has only records outside the audit log.
        if self.gaps.is_empty() {
            check_head(&self.head, &self.expected_head)
                .context("the ledger's records differ from its head")?;
        }
        let mut line = Vec::new();
        append_line(&mut line, &HeadLine { head: self.expected_head, version: FORMAT_VERSION });
        self.writer.write_all(&line)?;
        self.writer.flush()?;
        Ok(self.writer)
    }
}

/// Recomputes the hash chain of consecutive exports, and checks that no leaf appears twice.
///
/// An export that was killed before it saved its cursor leaves the next one the same start. The records
/// that the next one repeats must lead to the same hash, and count once.
pub fn verify_export(
    readers: Vec<impl BufRead + Send>,
    trusted: &TrustedHashes,
) -> anyhow::Result<ExportSummary> {
    let (mut summary, mut spent_leaves) = (ExportSummary::default(), SpentLeaves::default());
    let mut earlier_record_count = (trusted.earlier == Some(summary.head.hash)).then_some(0);
    let (mut stated_head, mut line_number) = (None, 0u64);
    let mut first_gap = None;
    // The start of the latest export, and the chain of the records that the next one has repeated.
    let (mut export_start, mut repeated_head) = (AuditHead::default(), None);
    let (mut file_number, mut is_file_empty) = (1, true);
    let mut check_line = |line: &serde_json::Result<Line>| {
        line_number += u64::from(!matches!(line, Ok(Line::FileEnd)));
        let is_first_line =
            !matches!(line, Ok(Line::Blank | Line::FileEnd)) && std::mem::take(&mut is_file_empty);
        let repeats_export = match line {
            Ok(Line::Start(StartLine { start })) => *start == export_start,
            _ => is_first_line && export_start.record_count == 0,
        };
        if repeats_export && stated_head == Some(summary.head) && export_start != summary.head {
            (stated_head, repeated_head) = (None, Some(export_start));
            if let Ok(Line::Start(_)) = line {
                return Ok(());
            }
        }
        match line {
            Ok(Line::Blank) => {}
            Ok(Line::FileEnd) => {
                ensure!(
                    stated_head.is_some() && !is_file_empty,
                    "the last line of file {file_number} is not the ledger's head: the file is truncated"
                );
                (file_number, is_file_empty) = (file_number + 1, true);
            }
            Ok(Line::Record(record)) if let Some(head) = &mut repeated_head => {
                head.append_record(record);
                if head.record_count == summary.head.record_count {
                    check_head(head, &summary.head).with_context(|| {
                        format!("up to line {line_number}, an export repeats the one before it")
                    })?;
                    repeated_head = None;
                }
            }
            Ok(Line::Start(_) | Line::Head(_)) if repeated_head.is_some() => {
                bail!(
                    "line {line_number} ends an export that repeats only a part of the one before it"
                )
            }
            Ok(Line::Start(StartLine { start })) => {
                let (count, hash) = (start.record_count, hex::encode(start.hash));
                export_start = *start;
                if let Some(head) = stated_head.take() {
                    ensure!(
                        head == *start && summary.head == head,
                        "line {line_number} continues an export of {count} records with the hash {hash}, \
                         but the {} records before it have the hash {}",
                        summary.head.record_count,
                        hex::encode(summary.head.hash)
                    );
                } else {
                    ensure!(
                        summary.head.record_count == 0 && trusted.start == Some(start.hash),
                        "line {line_number} continues an export of {count} records with the hash {hash}; \
                         name the earlier exports first, or pass the last one's hash as --start-hash"
                    );
                    (summary.head, summary.start_record_count) = (*start, count);
                    earlier_record_count = (trusted.earlier == trusted.start).then_some(count);
                }
            }
            _ if stated_head.is_some() => {
                bail!("line {line_number} follows the head, which must be the last line")
            }
            Err(error) => bail!("line {line_number} is not an audit record: {error}"),
            Ok(Line::Gap(GapLine { gap })) => _ = first_gap.get_or_insert((line_number, *gap)),
            Ok(Line::Head(HeadLine { head, version })) => {
                ensure!(
                    (1..=FORMAT_VERSION).contains(version),
                    "the format version is {version}; expected 1 to {FORMAT_VERSION}"
                );
                stated_head = Some(*head);
            }
            Ok(Line::Record(record)) => {
                if let AuditRecord::Binding { key, leaf_index, .. } = record {
                    spent_leaves
                        .insert_leaf(key, *leaf_index)
                        .with_context(|| format!("line {line_number}"))?;
                    summary.binding_count += 1;
                }
                if record.is_rollback() && summary.rollbacks.len() < MAX_ROLLBACK_COUNT {
                    summary.rollbacks.push(record.clone());
                }
                summary.head.append_record(record);
                if trusted.earlier == Some(summary.head.hash) {
                    earlier_record_count = Some(summary.head.record_count);
                }
            }
        }
        Ok(())
    };
    // The chain is sequential; other threads meanwhile parse the next block.
    let (mut buffer, mut lines, mut readers) = (Vec::new(), Vec::new(), VecDeque::from(readers));
    loop {
        let (result, next_lines) = rayon::join(
            || lines.iter().try_for_each(&mut check_line),
            || read_lines(&mut readers, &mut buffer),
        );
        result?;
        lines = next_lines?;
        if lines.is_empty() {
            break;
        }
    }
    let stated_head = stated_head.context("there is no file to verify")?;
    summary.key_count = spent_leaves.count_keys();
    spent_leaves.finish_check()?;
    // Anyone can add a gap's line, so it excuses nothing.
    check_head(&summary.head, &stated_head).map_err(|error| match first_gap {
        Some((line_number, gap)) => error.context(format!(
            "no leaf appears twice, but the hash chain cannot be checked: line {line_number} \
             states the loss of {gap}"
        )),
        None => error,
    })?;
    ensure!(
        trusted.start.is_none() || summary.start_record_count > 0,
        "the file starts with the log's first record, so it has no use for --start-hash"
    );
    if trusted.earlier.is_some() {
        summary.trusted_record_count = earlier_record_count
            .context("no prefix of the records has the hash given by --earlier-hash")?;
    }
    if let Some(expected) = trusted.expected {
        let (actual, expected) = (hex::encode(summary.head.hash), hex::encode(expected));
        ensure!(
            actual == expected,
            "the hash of the records is {actual}, but --expected-hash is {expected}"
        );
        summary.trusted_record_count = summary.head.record_count;
    }
    Ok(summary)
}

/// Reads and parses the next block of whole lines, which is empty after the last file.
fn read_lines(
    readers: &mut VecDeque<impl BufRead>,
    buffer: &mut Vec<u8>,
) -> anyhow::Result<Vec<serde_json::Result<Line>>> {
    let Some(reader) = readers.front_mut() else { return Ok(Vec::new()) };
    buffer.clear();
    if reader.take(BLOCK_LEN).read_to_end(buffer)? == 0 {
        readers.pop_front();
        return Ok(vec![Ok(Line::FileEnd)]);
    }
    let rest_len = reader.take(MAX_LINE_LEN).read_until(b'\n', buffer)?;
    ensure!(rest_len as u64 != MAX_LINE_LEN, "a line is longer than {MAX_LINE_LEN} bytes");
    let text = str::from_utf8(buffer).context("the file is not UTF-8")?;
    let lines: Vec<_> = text.lines().collect();
    Ok(lines.into_par_iter().with_min_len(MIN_TASK_LINE_COUNT).map(parse_line).collect())
}

fn parse_line(text: &str) -> serde_json::Result<Line> {
    let text = text.trim_start_matches('\u{feff}').trim();
    if text.is_empty() {
        return Ok(Line::Blank);
    }
    let parse_head = |error| serde_json::from_str(text).map(Line::Head).map_err(|_| error);
    let parse_gap = |error| serde_json::from_str(text).map(Line::Gap).map_err(|_| error);
    let parse_start = |error| serde_json::from_str(text).map(Line::Start).map_err(|_| error);
    let record = serde_json::from_str(text).map(Line::Record);
    record.or_else(parse_head).or_else(parse_gap).or_else(parse_start)
}

fn check_head(actual: &AuditHead, expected: &AuditHead) -> anyhow::Result<()> {
    ensure!(
        actual.record_count == expected.record_count,
        "records are missing or were added: found {}, but the head counts {}",
        actual.record_count,
        expected.record_count
    );
    ensure!(
        actual.hash == expected.hash,
        "a record was edited or reordered: the hash of the records is {}, but the head has {}",
        hex::encode(actual.hash),
        hex::encode(expected.hash)
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_export(leaves: &[(&str, u64)]) -> (Vec<String>, AuditHead) {
        let create_record = |&(key, leaf_index): &(&str, u64)| AuditRecord::Binding {
            time_ms: 1,
            team: "team".into(),
            key: key.into(),
            request_id: "id".into(),
            leaf_index,
            digest: [7; 32],
            credential: None,
            annotations: Default::default(),
            claims: Default::default(),
        };
        let mut head = AuditHead::default();
        leaves.iter().for_each(|leaf| head.append_record(&create_record(leaf)));
        let mut writer = ExportWriter::new(Vec::new(), head);
        // The last record is later than the head.
        let records = leaves.iter().chain(&[("late", 0)]).map(create_record).collect();
        let page = AuditPage { records, next_cursor: None, head: None, gap: None, history: None };
        writer.write_records(&FormattedRecords::new(page)).unwrap();
        (
            String::from_utf8(writer.write_head().unwrap())
                .unwrap()
                .lines()
                .map(String::from)
                .collect(),
            head,
        )
    }

    fn verify_lines(lines: &[String], trusted: &TrustedHashes) -> Result<ExportSummary, String> {
        verify_export(vec![lines.join("\n").as_bytes()], trusted)
            .map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn accepts_crlf_blank_lines_and_byte_order_mark() {
        let (lines, head) = create_export(&[("a", 0), ("b", 0), ("a", 1)]);
        let text = format!("\u{feff}{}\r\n", lines.join("\r\n\r\n"));
        let summary = verify_export(vec![text.as_bytes()], &TrustedHashes::default()).unwrap();
        assert_eq!((summary.head, summary.binding_count, summary.key_count), (head, 3, 2));
    }

    #[test]
    fn counts_lines_across_blocks_and_reads_long_ones() {
        let long_key = "k".repeat(BLOCK_LEN as usize + 1);
        let mut leaves: Vec<_> = (0..30_000).map(|leaf_index| ("a", leaf_index)).collect();
        leaves.push((&long_key, 0));
        let (lines, head) = create_export(&leaves);
        assert_eq!(verify_lines(&lines, &TrustedHashes::default()).unwrap().head, head);

        leaves.push(("a", 7));
        let error = verify_lines(&create_export(&leaves).0, &TrustedHashes::default()).unwrap_err();
        assert_eq!(error, "line 30002: leaf 7 of key \"a\" is reused");
    }

    #[test]
    fn detects_each_kind_of_change() {
        type Edit = fn(&mut Vec<String>);
        let cases: [(Edit, &str); 6] = [
            (|lines| lines[1] = lines[1].replace("\"id\"", "\"other\""), "edited"),
            (|lines| lines.swap(0, 1), "reordered"),
            (|lines| drop(lines.remove(1)), "found 2, but the head counts 3"),
            (|lines| drop(lines.pop()), "truncated"),
            (|lines| lines.push(lines[0].clone()), "line 5 follows the head"),
            (|lines| lines[2].truncate(20), "line 3 is not an audit record"),
        ];
        for (edit, expected) in cases {
            let (mut lines, _) = create_export(&[("a", 0), ("a", 1), ("a", 2)]);
            edit(&mut lines);
            let error = verify_lines(&lines, &TrustedHashes::default()).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn detects_reused_leaf_under_valid_chain() {
        let (lines, _) = create_export(&[("a", 5), ("a", 7), ("a", 6), ("b", 6), ("a", 6)]);
        let error = verify_lines(&lines, &TrustedHashes::default()).unwrap_err();
        assert_eq!(error, "line 5: leaf 6 of key \"a\" is reused");
    }

    #[test]
    fn detects_recomputed_chain_with_trusted_hashes() {
        let (_, earlier) = create_export(&[("a", 0)]);
        let (lines, head) = create_export(&[("a", 0), ("a", 1)]);
        let (forged_lines, _) = create_export(&[("a", 9), ("a", 1)]);
        for (trusted, record_count) in [
            (TrustedHashes { expected: Some(head.hash), ..Default::default() }, 2),
            (TrustedHashes { earlier: Some(earlier.hash), ..Default::default() }, 1),
        ] {
            assert_eq!(verify_lines(&lines, &trusted).unwrap().trusted_record_count, record_count);
            assert!(verify_lines(&forged_lines, &trusted).is_err());
        }
    }

    #[test]
    fn checks_a_continued_export_only_behind_its_start() {
        let (first, start) = create_export(&[("a", 0)]);
        let create_continuation = |leaf_index| {
            let (mut lines, _) = create_export(&[("a", 0), ("a", leaf_index)]);
            lines[0] = serde_json::to_string(&StartLine { start }).unwrap();
            lines
        };
        let verify_parts = |parts: &[Vec<String>], start| {
            verify_lines(&parts.concat(), &TrustedHashes { start, ..Default::default() })
        };
        let summary = verify_parts(&[first.clone(), create_continuation(1)], None).unwrap();
        assert_eq!((summary.head.record_count, summary.start_record_count), (2, 0));
        let summary = verify_parts(&[create_continuation(1)], Some(start.hash)).unwrap();
        assert_eq!((summary.head.record_count, summary.start_record_count), (2, 1));
        for (parts, start, expected) in [
            (vec![create_continuation(1)], None, "pass the last one's hash as --start-hash"),
            (vec![create_continuation(1)], Some([0; 32]), "--start-hash"),
            (vec![first.clone(), create_continuation(0)], None, "is reused"),
            (vec![first[1..].to_vec(), create_continuation(1)], None, "the 0 records before it"),
            (vec![create_export(&[("b", 0)]).0, create_continuation(1)], None, "line 3 continues"),
        ] {
            let error = verify_parts(&parts, start).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn counts_the_records_of_a_repeated_export_once_if_they_are_equal() {
        // Has the leaves from `start_index` on.
        let format_export = |leaves: &[u64], start_index: usize| {
            let leaves = Vec::from_iter(leaves.iter().map(|leaf_index| ("a", *leaf_index)));
            let start = StartLine { start: create_export(&leaves[..start_index]).1 };
            let start_line = (start_index > 0).then(|| serde_json::to_string(&start).unwrap());
            let lines = create_export(&leaves).0.into_iter().skip(start_index);
            Vec::from_iter(start_line.into_iter().chain(lines)).join("\n")
        };
        let count_bindings = |files: &[String]| {
            let readers = files.iter().map(String::as_bytes).collect();
            verify_export(readers, &TrustedHashes::default()).ok().map(|it| it.binding_count)
        };
        let first = format_export(&[0], 0);
        for start_index in [0, 1] {
            for (leaves, expected) in [
                (&[0, 1, 2][..], Some(3)),
                (&[0, 1, 2, 3], Some(4)),
                (&[0, 1], None),
                (&[0, 1, 7, 3], None),
                (&[0, 1, 2, 2], None),
            ] {
                let [killed, next] = [&[0, 1, 2], leaves].map(|it| format_export(it, start_index));
                assert_eq!(count_bindings(&[first.clone(), killed, next]), expected, "{leaves:?}");
            }
        }
        for files in [[first.clone(), "\n".into()], [String::new(), first]] {
            assert_eq!(count_bindings(&files), None);
        }
    }
}
