//! Fields that release 0.2.0 does not send.

use std::marker::PhantomData;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// A field at the very end of a frame. An earlier release ignores it, since postcard ignores
/// trailing bytes, and a frame from that release decodes to the default.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize)]
#[serde(transparent)]
pub struct Appended<T>(pub T);

impl<'de, T: Default + Deserialize<'de>> Deserialize<'de> for Appended<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => T::deserialize(deserializer).map(Self),
            false => deserializer.deserialize_tuple(usize::MAX, RemainderVisitor(PhantomData)),
        }
    }
}

/// Reads the field from the rest of the frame, as an unbounded tuple.
struct RemainderVisitor<T>(PhantomData<T>);

impl<'de, T: Default + Deserialize<'de>> Visitor<'de> for RemainderVisitor<T> {
    type Value = Appended<T>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an appended field")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut remainder: A) -> Result<Self::Value, A::Error> {
        if let Ok(Some(value)) = remainder.next_element() {
            return Ok(Appended(value));
        }
        // A later appended field must not be decoded from the middle of this one.
        while let Ok(Some(_)) = remainder.next_element::<u8>() {}
        Ok(Appended::default())
    }
}

#[cfg(test)]
mod tests {
    use super::Appended;
    use crate::{decode, encode};

    #[test]
    fn decodes_frames_with_and_without_the_field() {
        type Frame = (u32, Appended<Option<u64>>);
        let frame = encode::<Frame>(&(7, Appended(Some(9))));
        assert_eq!(decode::<Frame>(&frame).unwrap(), (7, Appended(Some(9))));
        assert_eq!(decode::<u32>(&frame).unwrap(), 7);
        assert_eq!(decode::<Frame>(&encode(&7u32)).unwrap(), (7, Appended(None)));
    }
}
