//! Fields that release 0.2.0 does not send.

use serde::{Deserialize, Deserializer, Serialize};

/// A field at the very end of a frame. An earlier release ignores it, since postcard ignores
/// trailing bytes, and a frame from that release decodes to the default.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize)]
#[serde(transparent)]
pub struct Appended<T>(pub T);

impl<'de, T: Default + Deserialize<'de>> Deserialize<'de> for Appended<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(deserializer).unwrap_or_default()))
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
