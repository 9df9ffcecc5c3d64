//! A compact encoding for lists of requests, whose items repeat most of their fields.
//!
//! Each item is stored as its difference from an earlier one of the same token. A general compressor
//! would cost more CPU time than the ledger has per request, and could not derive a default ID.

mod list;

use bytes::{BufMut, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::list::{Packable, PackedFields, PackedList};

/// Shorter texts are never stored as hexadecimal digits, so most need no check.
const MIN_HEX_DIGIT_COUNT: usize = 12;
const HEX_DIGITS: &[u8; 16] = b"0123456789abcdef";

/// Reads packed bytes. The attributes that it returns share their allocations.
pub struct Unpacker<'a> {
    pub input: &'a [u8],
    /// The encoding of the attributes that are being unpacked.
    pub(crate) pending: Vec<u8>,
    /// The packed bytes of the latest request's ID, digest and annotations, which start its item.
    pub(crate) fields_len: usize,
    shared: BytesMut,
}

impl<'a> Unpacker<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        Self { input, pending: Vec::new(), fields_len: 0, shared: BytesMut::new() }
    }

    pub fn take_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.input.split_off(..N)?.try_into().ok()
    }

    /// Reverses [`append_value`].
    pub fn take_value<T: DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.input).ok()?;
        self.input = rest;
        Some(value)
    }

    /// Reverses [`append_text_difference`] into `pending`, with the text's length in front.
    pub(crate) fn copy_text_difference(&mut self, base: &[u8]) -> Option<()> {
        let (prefix, rest) = base.split_at_checked(take_len(&mut self.input)?)?;
        let suffix = &rest[rest.len().checked_sub(take_len(&mut self.input)?)?..];
        self.copy_text(prefix, suffix)
    }

    /// Reverses [`append_text`] into `pending`, between `prefix` and `suffix`, with the length in front.
    pub(crate) fn copy_text(&mut self, prefix: &[u8], suffix: &[u8]) -> Option<()> {
        let header = take_len(&mut self.input)?;
        let (len, is_hex) = (header >> 1, header & 1 != 0);
        let stored = self.input.split_off(..if is_hex { len.div_ceil(2) } else { len })?;
        append_varint(&mut self.pending, (prefix.len() + len + suffix.len()) as u64);
        let start = self.pending.len();
        self.pending.extend_from_slice(prefix);
        match is_hex {
            true => self.pending.extend((0..len).map(|index| {
                HEX_DIGITS[usize::from(stored[index / 2] >> (4 - index % 2 * 4) & 15)]
            })),
            false => self.pending.extend_from_slice(stored),
        }
        self.pending.extend_from_slice(suffix);
        let text = &self.pending[start..];
        (text.is_ascii() || str::from_utf8(text).is_ok()).then_some(())
    }

    /// Empties `pending` into a slice of a shared buffer.
    pub(crate) fn share_pending(&mut self) -> Bytes {
        if self.shared.capacity() < self.pending.len() {
            // The remaining items usually need less than twice their packed bytes.
            self.shared = BytesMut::with_capacity(self.pending.len() + 2 * self.input.len());
        }
        self.shared.put_slice(&self.pending);
        self.pending.clear();
        self.shared.split().freeze()
    }
}

/// Appends `value` as postcard does.
#[inline]
pub fn append_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[inline]
pub fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Appends the length of `bytes`, and them.
#[inline]
pub fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    append_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

#[inline]
pub fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = take_len(input)?;
    input.split_off(..len)
}

/// Appends the postcard encoding of `value`.
pub fn append_value(output: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, output).expect("every message type has a postcard encoding");
}

/// Appends twice the length of `text`, plus 1 if it follows with two digits per byte.
pub(crate) fn append_text(output: &mut Vec<u8>, text: &[u8]) {
    let is_hex = text.len() >= MIN_HEX_DIGIT_COUNT
        && text.iter().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    append_varint(output, (text.len() as u64) << 1 | u64::from(is_hex));
    if !is_hex {
        return output.extend_from_slice(text);
    }
    let parse_digit = |digit: &u8| (digit & 15) + 9 * (digit >> 6);
    let pack_digits = |pair: &[u8]| parse_digit(&pair[0]) << 4 | pair.get(1).map_or(0, parse_digit);
    output.extend(text.chunks(2).map(pack_digits));
}

/// Appends the lengths of the prefix and the suffix that `text` shares with `base`, and its middle.
pub(crate) fn append_text_difference(output: &mut Vec<u8>, base: &[u8], text: &[u8]) {
    let prefix_len = count_common_prefix(base, text);
    let (base, text) = (&base[prefix_len..], &text[prefix_len..]);
    let pairs = base.iter().rev().zip(text.iter().rev());
    let suffix_len = pairs.take_while(|(first, second)| first == second).count();
    append_varint(output, prefix_len as u64);
    append_varint(output, suffix_len as u64);
    append_text(output, &text[..text.len() - suffix_len]);
}

/// Compares 8 bytes at a time. For such short texts that is also faster than a call of `memcmp`.
#[inline]
pub(crate) fn count_common_prefix(first: &[u8], second: &[u8]) -> usize {
    let mut len = 0;
    for (first, second) in first.as_chunks().0.iter().zip(second.as_chunks().0) {
        let difference = u64::from_le_bytes(*first) ^ u64::from_le_bytes(*second);
        if difference != 0 {
            return len + difference.trailing_zeros() as usize / 8;
        }
        len += 8;
    }
    let pairs = first[len..].iter().zip(&second[len..]);
    len + pairs.take_while(|(first, second)| first == second).count()
}

#[inline]
fn take_len(input: &mut &[u8]) -> Option<usize> {
    take_varint(input)?.try_into().ok()
}
