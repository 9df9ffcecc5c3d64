//! Reads three fields from the header block of a request (RFC 7541), without allocating.
//!
//! A general decoder would build every field, which is most of the cost that shedding avoids. This
//! one gives up on anything unusual, and `h2` then decodes the block. Its result can only cause a 503.

/// This much of an `Authorization` value identifies its token. A ticket of kilobytes may follow.
pub const MAX_TOKEN_BYTES: usize = 96;

/// Indexes in the static table.
const POST_INDEX: usize = 3;
const PATH_INDEXES: [usize; 2] = [4, 5];
const AUTHORIZATION_INDEX: usize = 23;
const CONTENT_LENGTH_INDEX: usize = 28;
const EXPECT_INDEX: usize = 35;
const MAX_STATIC_INDEX: usize = 61;

/// The symbols of the canonical Huffman code that have 5, 6, 7 and 8 bits, in the order of their codes.
const SHORT_SYMBOLS: [&[u8]; 4] =
    [b"012aceiost", b" %-./3456789=A_bdfghlmnpru", b":BCDEFGHIJKLMNOPQRSTUVWYjkqvwxyz", b"&*,;XZ"];
const MIN_CODE_BITS: u8 = 5;

/// By the next 8 bits, the symbol and the length of its code. A longer code has the length `u8::MAX`.
const CODE_TABLE: [(u8, u8); 256] = {
    let (mut table, mut table_index, mut group) = ([(0, u8::MAX); 256], 0, 0);
    while group < SHORT_SYMBOLS.len() {
        let (bit_count, mut index) = (MIN_CODE_BITS + group as u8, 0);
        while index < SHORT_SYMBOLS[group].len() << (8 - bit_count) {
            table[table_index] = (SHORT_SYMBOLS[group][index >> (8 - bit_count)], bit_count);
            (table_index, index) = (table_index + 1, index + 1);
        }
        group += 1;
    }
    table
};

/// A string that is not decoded yet.
#[derive(Clone, Copy, Hash)]
pub struct Literal<'a> {
    bytes: &'a [u8],
    is_huffman: bool,
}

/// The head of a POST request.
pub struct Head<'a> {
    pub path: Literal<'a>,
    pub authorization: Literal<'a>,
    pub content_length: Literal<'a>,
}

impl<'a> Head<'a> {
    /// Returns `None` if a field is missing, or if `block` uses the dynamic table. So `h2` still
    /// decodes the later blocks correctly if it never sees this one. It also returns `None` for a request
    /// with `Expect`, whose body, for which a refusal waits, follows only a `100 Continue`.
    pub fn parse(mut block: &'a [u8]) -> Option<Self> {
        let (mut is_post, mut path, mut authorization, mut content_length) =
            (false, None, None, None);
        while let Some(first_byte) = block.first() {
            let is_indexed = match first_byte {
                0x80.. => true,
                ..0x20 => false,
                // An insertion into the table, or a change of its size.
                _ => return None,
            };
            let index = take_integer(&mut block, if is_indexed { 7 } else { 4 })?;
            if index > MAX_STATIC_INDEX || index == EXPECT_INDEX {
                return None;
            } else if is_indexed {
                is_post |= index == POST_INDEX;
                continue;
            } else if index == 0 && take_literal(&mut block)?.is_expect_name() {
                return None;
            }
            let value = Some(take_literal(&mut block)?);
            match index {
                AUTHORIZATION_INDEX => authorization = value,
                CONTENT_LENGTH_INDEX => content_length = value,
                _ if PATH_INDEXES.contains(&index) => path = value,
                _ => {}
            }
        }
        is_post.then_some(Self {
            path: path?,
            authorization: authorization?,
            content_length: content_length?,
        })
    }
}

impl<'a> Literal<'a> {
    /// Returns `None` if the text fills `buffer`, or has a symbol whose code has more than 8 bits.
    pub fn decode(self, buffer: &'a mut [u8]) -> Option<&'a str> {
        let max_len = buffer.len();
        self.decode_prefix(buffer).filter(|text| text.len() < max_len)
    }

    /// Like [`Self::decode`], but a longer text is cut to the length of `buffer`.
    pub fn decode_prefix(self, buffer: &'a mut [u8]) -> Option<&'a str> {
        if !self.is_huffman {
            return str::from_utf8(self.get_encoded_prefix(buffer.len())).ok();
        }
        // The highest `bit_count` bits of `bits` are unread.
        let (mut bits, mut bit_count, mut len) = (0u64, 0u8, 0);
        let mut chunks = self.bytes.chunks(4);
        loop {
            if bit_count < 8
                && let Some(chunk) = chunks.next()
            {
                for byte in chunk {
                    bit_count += 8;
                    bits |= u64::from(*byte) << (64 - bit_count);
                }
            }
            let (symbol, code_bits) = CODE_TABLE[(bits >> 56) as usize];
            if code_bits > bit_count {
                let is_padding = bit_count < 8 && bits.leading_ones() == u32::from(bit_count);
                return str::from_utf8(&buffer[..len]).ok().filter(|_| is_padding);
            }
            let Some(slot) = buffer.get_mut(len) else { return str::from_utf8(buffer).ok() };
            *slot = symbol;
            (bits, bit_count, len) = (bits << code_bits, bit_count - code_bits, len + 1);
        }
    }

    fn is_expect_name(self) -> bool {
        self.bytes.len() <= "expect".len() && self.decode(&mut [0; 8]) == Some("expect")
    }

    pub fn get_encoded_prefix(self, max_len: usize) -> &'a [u8] {
        &self.bytes[..self.bytes.len().min(max_len)]
    }
}

/// Returns `None` for an integer of more than three bytes.
fn take_integer(block: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let max_prefix = (1 << prefix_bits) - 1;
    let mut value = usize::from(*block.split_off_first()?) & max_prefix;
    if value < max_prefix {
        return Some(value);
    }
    for shift in [0, 7] {
        let byte = usize::from(*block.split_off_first()?);
        value += (byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn take_literal<'a>(block: &mut &'a [u8]) -> Option<Literal<'a>> {
    let is_huffman = *block.first()? >= 0x80;
    let len = take_integer(block, 7)?;
    Some(Literal { bytes: block.split_off(..len)?, is_huffman })
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: &[u8] = b"\x83\x87\x04\x02/p\x00\x01n\x01v\x1f\x08\x01t\x0f\x0d\x0232";

    fn decode_huffman(bytes: &[u8]) -> Option<String> {
        Literal { bytes, is_huffman: true }.decode(&mut [0; 32]).map(String::from)
    }

    #[test]
    fn decodes_the_examples_of_rfc_7541() {
        for (text, expected) in [
            ("f1e3c2e5f23a6ba0ab90f4ff", Some("www.example.com")),
            ("25a849e95bb8e8b4bf", Some("custom-value")),
            ("d07abe941054d444a8200595040b8166e082a62d1bff", Some("Mon, 21 Oct 2013 20:13:21 GMT")),
            ("6402", Some("302")),
            ("", Some("")),
            // A `?`, padding of 8 bits, and padding that is not all ones.
            ("ff3f", None),
            ("6402ff", None),
            ("1e", None),
        ] {
            assert_eq!(decode_huffman(&hex::decode(text).unwrap()).as_deref(), expected, "{text}");
        }
        assert_eq!(decode_huffman(&[0; 25]), None, "40 symbols exceed the buffer");
    }

    #[test]
    fn parses_only_a_whole_block_that_leaves_the_dynamic_table_alone() {
        let Head { path, authorization, content_length } = Head::parse(BLOCK).unwrap();
        assert_eq!(
            [path.bytes, authorization.bytes, content_length.bytes],
            [&b"/p"[..], b"t", b"32"]
        );
        assert!((0..BLOCK.len()).all(|len| Head::parse(&BLOCK[..len]).is_none()));
        for field in [&b"\x20"[..], b"\x40\x01n\x01v", b"\xbe", b"\x0f\x2f\x01v"] {
            assert!(Head::parse(&[field, BLOCK].concat()).is_none(), "{field:x?}");
        }
    }

    #[test]
    fn parses_no_request_that_expects_100_continue() {
        for name in [&b"\x0f\x14"[..], b"\x00\x06expect", b"\x00\x85\x2f\x9a\xca\x44\xff"] {
            assert!(
                Head::parse(&[BLOCK, name, b"\x0c100-continue"].concat()).is_none(),
                "{name:x?}"
            );
        }
    }
}
