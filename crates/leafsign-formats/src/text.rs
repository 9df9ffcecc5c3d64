//! Text encodings in which users keep public keys and signatures.

use base64::Engine;
use base64::engine::general_purpose::{STANDARD_PAD_INDIFFERENT, URL_SAFE_PAD_INDIFFERENT};
use serde_json::Value;

use crate::FormatError;
use crate::c_array::decode_c_array;

/// What a text must contain.
pub(crate) struct Content {
    pub pem_label_suffix: &'static str,
    /// The members of the API's and the CLI's JSON documents that hold the value.
    pub json_members: &'static [&'static str],
}

/// Returns the bytes that `bytes` encodes as text, or `bytes` itself if it is binary.
pub(crate) fn decode_if_text(bytes: &[u8], content: &Content) -> Result<Vec<u8>, FormatError> {
    match convert_to_text(bytes) {
        Some(text) => decode_text(text.trim(), content),
        None => Ok(bytes.into()),
    }
}

/// Reads UTF-8, or UTF-16 with a byte order mark, as PowerShell writes it. Every binary key and
/// signature contains a zero byte, so none is taken for text.
fn convert_to_text(bytes: &[u8]) -> Option<String> {
    let decode_utf16 = |bytes: &[u8], decode_unit: fn([u8; 2]) -> u16| {
        let units = bytes.as_chunks().0.iter().copied().map(decode_unit);
        char::decode_utf16(units).collect::<Result<String, _>>().ok()
    };
    match bytes {
        [0xff, 0xfe, rest @ ..] => decode_utf16(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => decode_utf16(rest, u16::from_be_bytes),
        _ if bytes.contains(&0) => None,
        _ => Some(String::from_utf8_lossy(bytes).trim_start_matches('\u{feff}').into()),
    }
}

fn decode_text(text: &str, content: &Content) -> Result<Vec<u8>, FormatError> {
    if text.is_empty() {
        return Err(FormatError::Empty);
    }
    if let Some(document) = parse_json(text) {
        return decode_text(find_json_value(&document, content)?.trim(), content);
    }
    if text.contains("-----BEGIN") {
        // A C string can contain a PEM block.
        return decode_pem(text, content.pem_label_suffix).or_else(|error| {
            decode_if_text(&decode_c_array(text).and_then(Result::ok).ok_or(error)?, content)
        });
    }
    let compact_text: String = text.split_whitespace().collect();
    decode_hex(&compact_text)
        .or_else(|| STANDARD_PAD_INDIFFERENT.decode(&compact_text).ok())
        .or_else(|| URL_SAFE_PAD_INDIFFERENT.decode(&compact_text).ok())
        .map_or_else(|| decode_c_array(text).unwrap_or(Err(FormatError::Text)), Ok)
}

fn parse_json(text: &str) -> Option<Value> {
    text.starts_with(['"', '{']).then(|| serde_json::from_str(text).ok())?
}

/// Reads plain digits, and pairs of digits between colons or commas.
fn decode_hex(text: &str) -> Option<Vec<u8>> {
    let text = text.to_ascii_lowercase().replace("0x", "");
    let groups = Vec::from_iter(text.split_terminator([':', ',']));
    // Other lengths are the elements of a C array, which may be decimal.
    let has_only_pairs = groups.len() == 1 || groups.iter().all(|group| group.len() == 2);
    hex::decode(groups.concat()).ok().filter(|_| has_only_pairs)
}

fn find_json_value<'a>(document: &'a Value, content: &Content) -> Result<&'a str, FormatError> {
    let item = match document["results"].as_array().map(Vec::as_slice) {
        Some([item]) => item,
        Some(items) => return Err(FormatError::BatchReply { result_count: items.len() }),
        None => document,
    };
    let value =
        item.as_str().or_else(|| content.json_members.iter().find_map(|name| item[name].as_str()));
    value.ok_or(FormatError::Json { member: content.json_members[0] })
}

pub fn encode_pem(label: &str, der: Vec<u8>) -> Vec<u8> {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&pem::Pem::new(label, der), config).into()
}

/// Returns the DER values of a file: each PEM block, or else its one value in any encoding.
pub fn decode_documents(bytes: &[u8]) -> Result<Vec<Vec<u8>>, FormatError> {
    const DOCUMENT: Content = Content { pem_label_suffix: "", json_members: &["certificate"] };
    match convert_to_text(bytes) {
        Some(text) if let Some(document) = parse_json(text.trim()) => {
            decode_documents(find_json_value(&document, &DOCUMENT)?.as_bytes())
        }
        Some(text) if text.contains("-----BEGIN") => match parse_pem_blocks(&text)? {
            blocks if blocks.is_empty() => Err(FormatError::Pem("the block has no end".into())),
            blocks => Ok(blocks.into_iter().map(pem::Pem::into_contents).collect()),
        },
        _ => Ok(vec![decode_if_text(bytes, &DOCUMENT)?]),
    }
}

/// Returns the label and the DER value of a file that has one PEM block, and otherwise only white space.
/// A binary file is its own value, without a label. Unlike [`decode_documents`], it ignores no content.
pub fn decode_whole_document(bytes: &[u8]) -> Option<(Option<String>, Vec<u8>)> {
    let Some(text) = convert_to_text(bytes) else { return Some((None, bytes.into())) };
    // The conversion drops half a unit at the end of UTF-16.
    if bytes.contains(&0) && !bytes.len().is_multiple_of(2) {
        return None;
    }
    let (label, rest) = text.trim_ascii().strip_prefix("-----BEGIN ")?.split_once("-----")?;
    let base64 = rest.strip_suffix(&format!("-----END {label}-----"))?;
    let der = STANDARD_PAD_INDIFFERENT.decode(String::from_iter(base64.split_ascii_whitespace()));
    Some((Some(label.into()), der.ok()?))
}

fn parse_pem_blocks(text: &str) -> Result<Vec<pem::Pem>, FormatError> {
    // The parser takes everything before a blank line for headers, so blank lines are kept only
    // if the block is no Base64 without them.
    let lines: Vec<_> = text.lines().filter(|line| !line.trim().is_empty()).collect();
    (pem::parse_many(lines.join("\n")).or_else(|_| pem::parse_many(text)))
        .map_err(|error| FormatError::Pem(error.to_string()))
}

fn decode_pem(text: &str, label_suffix: &str) -> Result<Vec<u8>, FormatError> {
    let blocks = parse_pem_blocks(text)?;
    let matches: Vec<_> =
        blocks.iter().filter(|block| block.tag().ends_with(label_suffix)).collect();
    match matches.as_slice() {
        [block] => Ok(block.contents().into()),
        _ => Err(FormatError::Pem(format!(
            "expected 1 complete {label_suffix} block, but the blocks are {:?}",
            blocks.iter().map(pem::Pem::tag).collect::<Vec<_>>()
        ))),
    }
}
