//! The packed form of the requests in an entry, since cluster version 5.

use leafsign_protocol::packing::{Packable, Unpacker, append_value, append_varint, take_varint};
use leafsign_protocol::signer::RequestFields;
use leafsign_protocol::{Attributes, RequestId};

use super::decision::{SignItem, Verdict};

const HAS_CREDENTIAL: u8 = 1;
const HAS_TEAM_AND_KEY: u8 = 2;

impl SignItem {
    fn get_fields(&self) -> RequestFields<&RequestId, &Attributes> {
        let Self { ref request_id, is_id_quoted, message_digest, ref annotations, .. } = *self;
        RequestFields { request_id, is_id_quoted, message_digest, annotations }
    }
}

/// An item ends with the increase of its bound leaf over the base's, or with 0 and its verdict.
impl Packable for SignItem {
    fn get_group_id(&self) -> u64 {
        self.credential_id ^ u64::from(self.key_index.0)
    }

    fn get_text_len(&self) -> usize {
        self.request_id.len() + self.annotations.as_encoded().len()
    }

    fn pack(&self, base: Option<&Self>, fields: Option<&[u8]>, output: &mut Vec<u8>) {
        let subjects = (self.team_id, self.key_index);
        let has_credential = base.is_none_or(|base| base.credential_id != self.credential_id);
        let has_subjects = base.is_none_or(|base| (base.team_id, base.key_index) != subjects);
        let flags = (u8::from(has_credential) * HAS_CREDENTIAL)
            | (u8::from(has_subjects) * HAS_TEAM_AND_KEY);
        self.get_fields().pack(base.map(Self::get_fields), fields, flags, output);
        if has_credential {
            output.extend_from_slice(&self.credential_id.to_le_bytes());
        }
        if has_subjects {
            append_value(output, &subjects);
        }
        match (&self.verdict, base.map(|base| &base.verdict)) {
            (Verdict::Bind(leaf), Some(Verdict::Bind(base_leaf))) if leaf > base_leaf => {
                append_varint(output, leaf - base_leaf)
            }
            (verdict, _) => append_value(output, &(0u8, verdict)),
        }
    }

    fn unpack(base: Option<&Self>, unpacker: &mut Unpacker<'_>) -> Option<Self> {
        let (RequestFields { request_id, is_id_quoted, message_digest, annotations }, flags) =
            RequestFields::unpack(base.map(Self::get_fields), unpacker)?;
        let credential_id = match flags & HAS_CREDENTIAL {
            0 => base?.credential_id,
            _ => u64::from_le_bytes(unpacker.take_array()?),
        };
        let (team_id, key_index) = match flags & HAS_TEAM_AND_KEY {
            0 => (base?.team_id, base?.key_index),
            _ => unpacker.take_value()?,
        };
        let verdict = match (take_varint(&mut unpacker.input)?, base.map(|base| &base.verdict)) {
            (0, _) => unpacker.take_value()?,
            (increase, Some(Verdict::Bind(leaf))) => Verdict::Bind(leaf.checked_add(increase)?),
            _ => return None,
        };
        Some(Self {
            team_id,
            key_index,
            credential_id,
            request_id,
            is_id_quoted,
            message_digest,
            annotations,
            verdict,
            id_hash: Default::default(),
        })
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::packing::PackedList;
    use leafsign_protocol::{MessageDigest, Refusal, TeamId, decode, encode};
    use proptest::prelude::*;

    use super::*;
    use crate::state::KeyIndex;

    prop_compose! {
        fn generate_item()(
            [team, key, credential, verdict] in [0..2u32, 0..2, 0..3, 0..8],
            (digest, is_id_quoted) in any::<([u8; 32], bool)>(),
            leaf in prop_oneof![0..4u64, any::<u64>()],
            request_id in prop::option::of("[a-c]{0,5}"),
            annotations in prop::collection::vec(("[ab]", "[0-1]{0,20}"), 0..3),
        ) -> SignItem {
            let message_digest = MessageDigest(digest);
            SignItem {
                team_id: TeamId(team),
                key_index: KeyIndex(key),
                credential_id: credential.into(),
                request_id: request_id.unwrap_or(message_digest.to_default_request_id()).into(),
                is_id_quoted,
                id_hash: Default::default(),
                message_digest,
                annotations: annotations.into_iter().collect(),
                verdict: match verdict {
                    0 => Verdict::Replay,
                    1 => Verdict::Replace { leaf, replaced_leaf: 1 },
                    2 => Verdict::Refuse(Box::new(Refusal::KeyFrozen)),
                    _ => Verdict::Bind(leaf),
                },
            }
        }
    }

    proptest! {
        #[test]
        fn unpacks_the_items_that_it_packed(items in prop::collection::vec(generate_item(), 0..40)) {
            let frame = encode(&PackedList::new(items.clone(), true));
            prop_assert_eq!(encode(&*decode::<PackedList<SignItem>>(&frame).unwrap()), encode(&items));
        }
    }
}
