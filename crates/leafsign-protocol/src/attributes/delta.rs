//! Encodes attributes as their difference from others. The archive holds these bytes, so any change
//! of the output needs a new cluster version.
//!
//! | first varint | meaning | what follows |
//! |---|---|---|
//! | 0 | equal to the base | nothing |
//! | 1 | other names | the count of pairs, and each name and value |
//! | 1 + mask | the values at the mask's bits differ | a text difference for each |

use super::Attributes;
use crate::packing::{
    Unpacker, append_bytes, append_text, append_text_difference, append_varint,
    count_common_prefix, take_bytes, take_varint,
};

const EQUAL: u64 = 0;
const LITERAL: u64 = 1;
const MAX_MASKED_COUNT: usize = 32;

impl Attributes {
    /// Appends what [`Self::unpack_delta`] needs besides `base`.
    pub fn pack_delta(&self, base: &Self, output: &mut Vec<u8>) {
        let start = output.len();
        output.push(0);
        let Some(mask) = self.append_changed_values(base, output) else {
            output.truncate(start);
            let pairs = self.list_pairs();
            append_varint(output, LITERAL);
            append_varint(output, pairs.len() as u64);
            for (name, value) in pairs {
                append_bytes(output, name);
                append_text(output, value);
            }
            return;
        };
        match if mask == 0 { EQUAL } else { LITERAL + mask } {
            header @ ..0x80 => output[start] = header as u8,
            header => {
                let differences = output.split_off(start);
                append_varint(output, header);
                output.extend_from_slice(&differences[1..]);
            }
        }
    }

    /// Reverses [`Self::pack_delta`]. Returns `None` for malformed input.
    pub fn unpack_delta(base: &Self, unpacker: &mut Unpacker<'_>) -> Option<Self> {
        let mask = match take_varint(&mut unpacker.input)? {
            EQUAL => return Some(base.clone()),
            LITERAL => return Self::unpack_literal(unpacker),
            header => header - LITERAL,
        };
        let base_pairs = base.list_pairs();
        if base_pairs.len() > MAX_MASKED_COUNT || mask >> base_pairs.len() != 0 {
            return None;
        }
        append_varint(&mut unpacker.pending, base_pairs.len() as u64);
        for (index, (name, base_value)) in base_pairs.enumerate() {
            append_bytes(&mut unpacker.pending, name);
            match mask >> index & 1 {
                0 => append_bytes(&mut unpacker.pending, base_value),
                _ => unpacker.copy_text_difference(base_value)?,
            }
        }
        Some(Self(unpacker.share_pending()))
    }

    fn unpack_literal(unpacker: &mut Unpacker<'_>) -> Option<Self> {
        let (pair_count, mut previous_name) = (take_varint(&mut unpacker.input)?, None);
        append_varint(&mut unpacker.pending, pair_count);
        for _ in 0..pair_count {
            let name = str::from_utf8(take_bytes(&mut unpacker.input)?).ok()?;
            if previous_name.replace(name) >= Some(name) {
                return None;
            }
            append_bytes(&mut unpacker.pending, name.as_bytes());
            unpacker.copy_text(&[], &[])?;
        }
        Some(Self(unpacker.share_pending()))
    }

    /// Appends the difference of each value from that of `base`, if it has one, and returns a bit for
    /// each. Returns `None` if the names differ.
    #[inline]
    fn append_changed_values(&self, base: &Self, output: &mut Vec<u8>) -> Option<u64> {
        let (mut input, mut base_input) = (self.as_encoded(), base.as_encoded());
        let (pair_count, mut mask) = (take_varint(&mut input)?, 0);
        if take_varint(&mut base_input)? != pair_count || pair_count > MAX_MASKED_COUNT as u64 {
            return None;
        }
        // The bytes of `input` from its first difference on.
        let count_rest =
            |input: &[u8], base_input| input.len() - count_common_prefix(input, base_input);
        let mut rest_len = count_rest(input, base_input);
        for index in 0..pair_count {
            take_bytes(&mut input).zip(take_bytes(&mut base_input))?;
            if input.len() < rest_len {
                return None;
            }
            let (value, base_value) = (take_bytes(&mut input)?, take_bytes(&mut base_input)?);
            if input.len() < rest_len {
                mask |= 1 << index;
                append_text_difference(output, base_value, value);
                rest_len = count_rest(input, base_input);
            }
        }
        Some(mask)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{decode, encode};

    fn generate_attributes() -> impl Strategy<Value = Attributes> {
        let pairs = prop::collection::vec(("[ab]", "[éèa]{0,3}[0-9a-f]{0,40}[éaA]{0,3}"), 0..4);
        pairs.prop_map(Attributes::from_iter)
    }

    fn pack(attributes: &Attributes, base: &Attributes) -> Vec<u8> {
        let mut output = Vec::new();
        attributes.pack_delta(base, &mut output);
        output
    }

    proptest! {
        #[test]
        fn unpacks_what_it_packed(base in generate_attributes(), attributes in generate_attributes()) {
            let delta = pack(&attributes, &base);
            let mut unpacker = Unpacker::new(&delta);
            prop_assert_eq!(Attributes::unpack_delta(&base, &mut unpacker), Some(attributes));
            prop_assert!(unpacker.input.is_empty());
        }

        #[test]
        fn unpacks_an_altered_delta_to_valid_attributes_or_none(
            base in generate_attributes(),
            attributes in generate_attributes(),
            (index, byte) in (any::<prop::sample::Index>(), prop_oneof![0..8u8, any::<u8>()]),
        ) {
            let mut delta = pack(&attributes, &base);
            *index.get_mut(&mut delta) = byte;
            if let Some(unpacked) = Attributes::unpack_delta(&base, &mut Unpacker::new(&delta)) {
                prop_assert_eq!(decode::<Attributes>(&encode(&unpacked)).unwrap(), unpacked);
            }
        }
    }

    #[test]
    fn stores_a_mask_of_two_bytes_before_the_differences() {
        let create =
            |value| Attributes::from_iter(('a'..='h').map(|name| (name.to_string(), value)));
        assert_eq!(
            pack(&create("y"), &create("x")),
            [&[0x80, 2][..], &b"\0\0\x02y".repeat(8)].concat()
        );
    }

    #[test]
    fn stores_only_the_middle_of_a_changed_value() {
        let create = |file| Attributes::from_iter([("commit", &*"a1".repeat(20)), ("file", file)]);
        let base = create("out/camera.bin");
        assert_eq!(pack(&base, &base), [0]);
        assert_eq!(pack(&create("out/lock.bin"), &base), b"\x03\x04\x04\x08lock");
        assert_eq!(pack(&base, &Attributes::default()).len(), 2 + (7 + 21) + (5 + 15));
    }
}
