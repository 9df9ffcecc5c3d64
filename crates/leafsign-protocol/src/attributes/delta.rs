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
    Unpacker, append_bytes, append_text, append_text_difference, append_varint, take_bytes,
    take_varint,
};

const EQUAL: u64 = 0;
const LITERAL: u64 = 1;
const MAX_MASKED_COUNT: usize = 32;

impl Attributes {
    /// Appends what [`Self::unpack_delta`] needs besides `base`.
    pub fn pack_delta(&self, base: &Self, output: &mut Vec<u8>) {
        let (pairs, base_pairs) = (self.list_pairs(), base.list_pairs());
        let Some(mask) = self.compute_change_mask(base) else {
            append_varint(output, LITERAL);
            append_varint(output, pairs.len() as u64);
            for (name, value) in pairs {
                append_bytes(output, name);
                append_text(output, value);
            }
            return;
        };
        append_varint(output, if mask == 0 { EQUAL } else { LITERAL + mask });
        for (index, ((_, value), (_, base_value))) in pairs.zip(base_pairs).enumerate() {
            if mask >> index & 1 != 0 {
                append_text_difference(output, base_value, value);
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

    /// Returns a bit for each value that differs from that of `base`, unless the names differ.
    fn compute_change_mask(&self, base: &Self) -> Option<u64> {
        let (pairs, base_pairs) = (self.list_pairs(), base.list_pairs());
        if pairs.len() != base_pairs.len() || pairs.len() > MAX_MASKED_COUNT {
            return None;
        }
        pairs.zip(base_pairs).enumerate().try_fold(0, |mask, (index, (pair, base_pair))| {
            (pair.0 == base_pair.0).then(|| mask | u64::from(pair.1 != base_pair.1) << index)
        })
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
    fn stores_only_the_middle_of_a_changed_value() {
        let create = |file| Attributes::from_iter([("commit", &*"a1".repeat(20)), ("file", file)]);
        let base = create("out/camera.bin");
        assert_eq!(pack(&base, &base), [0]);
        assert_eq!(pack(&create("out/lock.bin"), &base), b"\x03\x04\x04\x08lock");
        assert_eq!(pack(&base, &Attributes::default()).len(), 2 + (7 + 21) + (5 + 15));
    }
}
