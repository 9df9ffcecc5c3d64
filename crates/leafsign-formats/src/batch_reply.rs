//! The binary reply of `sign-batch`, which holds each tree's certificate once. docs/reference/api.md defines it.

use std::collections::HashMap;

/// The reply's `Content-Type`, which a request names in `Accept`.
pub const BATCH_REPLY_TYPE: &str = "application/vnd.leafsign.batch";
/// The first bytes of every binary reply. No JSON document starts with them.
pub const BATCH_REPLY_MAGIC: &[u8] = b"LSB1";

const PREFIX_TAG: u8 = 0;
const NEW_SIGNATURE_TAG: u8 = 1;
const REPLAYED_SIGNATURE_TAG: u8 = 2;
const PROBLEM_TAG: u8 = 3;

/// The outcome of one request of a batch.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum BatchResult<'a> {
    /// The signature is `prefix` and then `suffix`. All signatures of one tree have the same prefix.
    Signed { prefix: &'a [u8], suffix: &'a [u8], leaf_index: u64, is_replayed: bool },
    /// The problem document, in JSON.
    Failed(&'a [u8]),
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum BatchReplyError {
    #[error("the batch reply does not start with LSB1")]
    Magic,
    #[error("the batch reply ends inside a frame")]
    Truncated,
    #[error("the batch reply has a frame with the unknown tag {0}")]
    Tag(u8),
    #[error("the batch reply uses prefix {0} before its frame")]
    PrefixIndex(usize),
}

/// Encodes `results`, of which at most 65,536 may have distinct prefixes.
pub fn encode_batch_reply(results: &[BatchResult<'_>]) -> Vec<u8> {
    let count_bytes = |result: &BatchResult<'_>| match result {
        BatchResult::Signed { suffix: bytes, .. } | BatchResult::Failed(bytes) => bytes.len() + 32,
    };
    let mut reply = Vec::with_capacity(results.iter().map(count_bytes).sum());
    reply.extend(BATCH_REPLY_MAGIC);
    let mut prefix_indexes = HashMap::new();
    // Most signatures follow one of the same tree, and a comparison is cheaper than a hash.
    let mut previous = None;
    for result in results {
        match *result {
            BatchResult::Signed { prefix, suffix, leaf_index, is_replayed } => {
                let prefix_count = prefix_indexes.len();
                let prefix_index = match previous {
                    Some((bytes, index)) if bytes == prefix => index,
                    _ => *prefix_indexes.entry(prefix).or_insert_with(|| {
                        append_frame(&mut reply, PREFIX_TAG, &[prefix]);
                        u16::try_from(prefix_count).expect("a batch has at most 65,536 prefixes")
                    }),
                };
                previous = Some((prefix, prefix_index));
                let tag = if is_replayed { REPLAYED_SIGNATURE_TAG } else { NEW_SIGNATURE_TAG };
                let parts = [&prefix_index.to_be_bytes()[..], &leaf_index.to_be_bytes(), suffix];
                append_frame(&mut reply, tag, &parts);
            }
            BatchResult::Failed(problem) => append_frame(&mut reply, PROBLEM_TAG, &[problem]),
        }
    }
    reply
}

/// Reverses [`encode_batch_reply`].
pub fn decode_batch_reply(reply: &[u8]) -> Result<Vec<BatchResult<'_>>, BatchReplyError> {
    let mut rest = reply.strip_prefix(BATCH_REPLY_MAGIC).ok_or(BatchReplyError::Magic)?;
    let (mut prefixes, mut results) = (Vec::new(), Vec::new());
    while let Some(&tag) = rest.split_off_first() {
        let len = u32::from_be_bytes(take_array(&mut rest)?) as usize;
        let mut payload = rest.split_off(..len).ok_or(BatchReplyError::Truncated)?;
        match tag {
            PREFIX_TAG => prefixes.push(payload),
            NEW_SIGNATURE_TAG | REPLAYED_SIGNATURE_TAG => {
                let index = usize::from(u16::from_be_bytes(take_array(&mut payload)?));
                let leaf_index = u64::from_be_bytes(take_array(&mut payload)?);
                let prefix = prefixes.get(index).ok_or(BatchReplyError::PrefixIndex(index))?;
                let is_replayed = tag == REPLAYED_SIGNATURE_TAG;
                results.push(BatchResult::Signed {
                    prefix,
                    suffix: payload,
                    leaf_index,
                    is_replayed,
                });
            }
            PROBLEM_TAG => results.push(BatchResult::Failed(payload)),
            _ => return Err(BatchReplyError::Tag(tag)),
        }
    }
    Ok(results)
}

fn append_frame(reply: &mut Vec<u8>, tag: u8, parts: &[&[u8]]) {
    let len: usize = parts.iter().map(|part| part.len()).sum();
    reply.push(tag);
    reply.extend(u32::try_from(len).expect("a frame is shorter than 4 GiB").to_be_bytes());
    parts.iter().for_each(|part| reply.extend_from_slice(part));
}

fn take_array<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], BatchReplyError> {
    let (array, rest) = bytes.split_first_chunk().ok_or(BatchReplyError::Truncated)?;
    *bytes = rest;
    Ok(*array)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_signed(prefix: &'static [u8], leaf_index: u64) -> BatchResult<'static> {
        BatchResult::Signed { prefix, suffix: b"s", leaf_index, is_replayed: leaf_index == 9 }
    }

    #[test]
    fn holds_each_prefix_once_in_the_documented_frames() {
        let results = [
            create_signed(b"AA", 1),
            create_signed(b"B", 258),
            BatchResult::Failed(b"{}"),
            create_signed(b"AA", 9),
        ];
        let expected = [
            &b"LSB1"[..],
            b"\0\0\0\0\x02AA",
            b"\x01\0\0\0\x0b\0\0\0\0\0\0\0\0\0\x01s",
            b"\0\0\0\0\x01B",
            b"\x01\0\0\0\x0b\0\x01\0\0\0\0\0\0\x01\x02s",
            b"\x03\0\0\0\x02{}",
            b"\x02\0\0\0\x0b\0\0\0\0\0\0\0\0\0\x09s",
        ];
        assert_eq!(encode_batch_reply(&results), expected.concat());
        assert_eq!(decode_batch_reply(&expected.concat()).unwrap(), results);
    }

    #[test]
    fn names_the_fault_of_a_malformed_reply() {
        for (reply, expected) in [
            (&b"{\"results\":[]}"[..], BatchReplyError::Magic),
            (b"LSB1\0\0\0", BatchReplyError::Truncated),
            (b"LSB1\0\xff\xff\xff\xff", BatchReplyError::Truncated),
            (b"LSB1\x01\0\0\0\x02\0\0", BatchReplyError::Truncated),
            (b"LSB1\x04\0\0\0\0", BatchReplyError::Tag(4)),
            (b"LSB1\x01\0\0\0\x0a\0\x07\0\0\0\0\0\0\0\0", BatchReplyError::PrefixIndex(7)),
        ] {
            assert_eq!(decode_batch_reply(reply), Err(expected));
        }
    }
}
