//! The packed form of the requests that a signer submits, and of their results.

use super::{BoundLeaf, SignRequest, SignResult};
use crate::packing::{
    Packable, Unpacker, append_text_difference, append_value, append_varint, take_bytes,
    take_varint,
};
use crate::{Attributes, MessageDigest, RequestId, TokenHash};

const IS_ID_DEFAULT: u8 = 1;
const IS_ID_QUOTED: u8 = 2;
/// The bits from this one on are those of [`RequestFields::pack`]'s caller.
const FIRST_CALLER_BIT: u32 = 2;

const HAS_TOKEN: u8 = 1;
const HAS_KEY_NAME: u8 = 2;
const HAS_EXPECTED_KEY: u8 = 4;

/// What a request has on every link and in the log. `Id` and `Map` are borrowed for packing.
pub struct RequestFields<Id, Map> {
    pub request_id: Id,
    pub is_id_quoted: bool,
    pub message_digest: MessageDigest,
    pub annotations: Map,
}

impl RequestFields<&RequestId, &Attributes> {
    /// Also stores the low 6 bits of `flags`. `packed` has these fields for the same `base`.
    #[inline]
    pub fn pack(self, base: Option<Self>, packed: Option<&[u8]>, flags: u8, output: &mut Vec<u8>) {
        if let Some(packed @ [packed_flags, rest @ ..]) = packed {
            debug_assert!(self.is_packed_as(packed, base), "`packed` is of another request");
            output.push(flags << FIRST_CALLER_BIT | packed_flags & (IS_ID_DEFAULT | IS_ID_QUOTED));
            return output.extend_from_slice(rest);
        }
        let is_id_default = self.request_id.is_default_for(&self.message_digest);
        output.push(
            flags << FIRST_CALLER_BIT
                | (u8::from(is_id_default) * IS_ID_DEFAULT)
                | (u8::from(self.is_id_quoted) * IS_ID_QUOTED),
        );
        output.extend_from_slice(&self.message_digest.0);
        if !is_id_default {
            let base_id = base.as_ref().map_or("", |base| base.request_id);
            append_text_difference(output, base_id.as_bytes(), self.request_id.as_bytes());
        }
        match base {
            Some(base) => self.annotations.pack_delta(base.annotations, output),
            None => self.annotations.pack_delta(&Attributes::default(), output),
        }
    }

    fn is_packed_as(&self, packed: &[u8], base: Option<Self>) -> bool {
        RequestFields::unpack(base, &mut Unpacker::new(packed)).is_some_and(|(fields, _)| {
            (&fields.request_id, fields.is_id_quoted, fields.message_digest, &fields.annotations)
                == (self.request_id, self.is_id_quoted, self.message_digest, self.annotations)
        })
    }
}

impl RequestFields<RequestId, Attributes> {
    /// Reverses [`RequestFields::pack`], and also returns its `flags`.
    #[inline]
    pub fn unpack(
        base: Option<RequestFields<&RequestId, &Attributes>>,
        unpacker: &mut Unpacker<'_>,
    ) -> Option<(Self, u8)> {
        let input_len = unpacker.input.len();
        let [flags] = unpacker.take_array()?;
        let message_digest = MessageDigest(unpacker.take_array()?);
        let request_id = if flags & IS_ID_DEFAULT != 0 {
            RequestId::from_digest(&message_digest)
        } else {
            let base_id = base.as_ref().map_or("", |base| base.request_id);
            unpacker.copy_text_difference(base_id.as_bytes())?;
            let request_id = str::from_utf8(take_bytes(&mut &unpacker.pending[..])?).ok()?.into();
            unpacker.pending.clear();
            request_id
        };
        let annotations = match base {
            Some(base) => Attributes::unpack_delta(base.annotations, unpacker),
            None => Attributes::unpack_delta(&Attributes::default(), unpacker),
        }?;
        unpacker.fields_len = input_len - unpacker.input.len();
        let is_id_quoted = flags & IS_ID_QUOTED != 0;
        let fields = Self { request_id, is_id_quoted, message_digest, annotations };
        Some((fields, flags >> FIRST_CALLER_BIT))
    }
}

impl SignRequest {
    fn get_fields(&self) -> RequestFields<&RequestId, &Attributes> {
        let Self { ref request_id, is_id_quoted, message_digest, ref annotations, .. } = *self;
        RequestFields { request_id, is_id_quoted, message_digest, annotations }
    }
}

impl Packable for SignRequest {
    const KEEPS_FIELDS: bool = true;

    fn get_group_id(&self) -> u64 {
        self.token_hash.get_prefix()
    }

    fn get_text_len(&self) -> usize {
        self.key_name.len() + self.request_id.len() + self.annotations.as_encoded().len()
    }

    fn pack(&self, base: Option<&Self>, fields: Option<&[u8]>, output: &mut Vec<u8>) {
        let has_token = base.is_none_or(|base| base.token_hash != self.token_hash);
        let has_key_name = base.is_none_or(|base| base.key_name != self.key_name);
        let has_expected_key = base.is_none_or(|base| base.expected_key != self.expected_key);
        let flags = (u8::from(has_token) * HAS_TOKEN)
            | (u8::from(has_key_name) * HAS_KEY_NAME)
            | (u8::from(has_expected_key) * HAS_EXPECTED_KEY);
        self.get_fields().pack(base.map(Self::get_fields), fields, flags, output);
        if has_token {
            output.extend_from_slice(&self.token_hash.0);
        }
        if has_key_name {
            append_value(output, &self.key_name);
        }
        if has_expected_key {
            append_value(output, &self.expected_key);
        }
    }

    fn unpack(base: Option<&Self>, unpacker: &mut Unpacker<'_>) -> Option<Self> {
        let (RequestFields { request_id, is_id_quoted, message_digest, annotations }, flags) =
            RequestFields::unpack(base.map(Self::get_fields), unpacker)?;
        Some(Self {
            token_hash: match flags & HAS_TOKEN {
                0 => base?.token_hash,
                _ => TokenHash(unpacker.take_array()?),
            },
            key_name: match flags & HAS_KEY_NAME {
                0 => base?.key_name.clone(),
                _ => unpacker.take_value()?,
            },
            expected_key: match flags & HAS_EXPECTED_KEY {
                0 => base?.expected_key,
                _ => unpacker.take_value()?,
            },
            request_id,
            is_id_quoted,
            message_digest,
            annotations,
        })
    }
}

/// The request is followed by the increase of the leaf index over the base's, or by 0 and the result.
impl Packable for SignResult {
    fn get_group_id(&self) -> u64 {
        self.request.get_group_id()
    }

    fn get_text_len(&self) -> usize {
        self.request.get_text_len()
    }

    fn pack(&self, base: Option<&Self>, fields: Option<&[u8]>, output: &mut Vec<u8>) {
        self.request.pack(base.map(|base| &base.request), fields, output);
        match (&self.result, base.map(|base| &base.result)) {
            (Ok(leaf), Some(Ok(base_leaf)))
                if leaf.leaf_index > base_leaf.leaf_index
                    && *leaf == (BoundLeaf { leaf_index: leaf.leaf_index, ..*base_leaf }) =>
            {
                append_varint(output, (leaf.leaf_index - base_leaf.leaf_index).into())
            }
            (result, _) => append_value(output, &(0u8, result)),
        }
    }

    fn unpack(base: Option<&Self>, unpacker: &mut Unpacker<'_>) -> Option<Self> {
        let request = SignRequest::unpack(base.map(|base| &base.request), unpacker)?;
        let result = match take_varint(&mut unpacker.input)? {
            0 => unpacker.take_value()?,
            increase => {
                let base_leaf = base?.result.as_ref().ok()?;
                let leaf_index = base_leaf.leaf_index.checked_add(increase.try_into().ok()?)?;
                Ok(BoundLeaf { leaf_index, ..*base_leaf })
            }
        };
        Some(Self { request, result })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::packing::PackedList;
    use crate::{ExpectedKey, KeyId, Refusal, TeamId, TreeId, decode, encode};

    prop_compose! {
        fn generate_result()(
            [token, key, expected_key, digest, tree_index, team, outcome] in prop::array::uniform7(0..3u8),
            request_id in prop::option::of("(sha256:)?[0-1é]{0,64}"),
            (is_id_quoted, leaf_index) in (any::<bool>(), prop_oneof![0..4u32, any::<u32>()]),
            annotations in prop::collection::vec(("[ab]", "[0-1é]{0,20}"), 0..3),
        ) -> SignResult {
            let message_digest = MessageDigest([digest; 32]);
            let request = SignRequest {
                token_hash: TokenHash([token; 32]),
                key_name: format!("key-{key}").into(),
                request_id: request_id.unwrap_or(message_digest.to_default_request_id()).into(),
                message_digest,
                expected_key: if expected_key == 0 { ExpectedKey::Any } else { ExpectedKey::Sha256([expected_key; 32]) },
                is_id_quoted,
                annotations: annotations.into_iter().collect(),
            };
            let tree_id = TreeId { key_id: KeyId(7), tree_index: u32::from(tree_index / 2) };
            let team_id = TeamId(u32::from(team / 2));
            let leaf = BoundLeaf { team_id, tree_id, leaf_index, is_replayed: outcome == 1 };
            SignResult { request, result: if outcome == 2 { Err(Refusal::KeyFrozen) } else { Ok(leaf) } }
        }
    }

    proptest! {
        #[test]
        fn decodes_both_encodings_to_the_same_results(
            results in prop::collection::vec(generate_result(), 0..30),
            is_packed: bool,
        ) {
            let frame = encode(&(PackedList::new(results.clone(), is_packed), 9u8));
            prop_assert_eq!(frame == encode(&(&results, 9u8)), !is_packed);
            let (decoded, next_field): (PackedList<SignResult>, u8) = decode(&frame).unwrap();
            prop_assert_eq!((decoded.is_packed, next_field), (is_packed, 9));
            prop_assert_eq!(encode(&*decoded), encode(&results));
        }

        #[test]
        fn reuses_the_received_fields_until_an_item_changes(
            results in prop::collection::vec(generate_result(), 1..30),
        ) {
            let requests = Vec::from_iter(results.iter().map(|result| result.request.clone()));
            let frame = encode(&PackedList::new(requests, true));
            let mut requests = decode::<PackedList<SignRequest>>(&frame).unwrap();
            prop_assert_eq!(encode(&requests), frame);

            let mut reply = PackedList::new(results, true);
            let expected = encode(&reply);
            reply.set_packed_fields(Some(requests.find_packed_fields().unwrap()));
            prop_assert_eq!(encode(&reply), expected);

            requests[0].message_digest.0[0] ^= 8;
            let decoded = decode::<PackedList<SignRequest>>(&encode(&requests)).unwrap();
            prop_assert_eq!(encode(&*decoded), encode(&*requests));
        }

        #[test]
        fn sends_an_altered_list_on_with_the_same_requests(
            results in prop::collection::vec(generate_result(), 0..5),
            changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
        ) {
            let requests = results.into_iter().map(|result| result.request).collect();
            let mut frame = encode(&PackedList::new(requests, true)).to_vec();
            changes.into_iter().for_each(|(index, byte)| *index.get_mut(&mut frame) = byte % 4);
            if let Ok(received) = decode::<PackedList<SignRequest>>(&frame) {
                let forwarded = decode::<PackedList<SignRequest>>(&encode(&received)).unwrap();
                prop_assert_eq!(encode(&*forwarded), encode(&*received));
            }
        }

        #[test]
        fn decodes_an_altered_list_without_a_panic(
            results in prop::collection::vec(generate_result(), 0..5),
            changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
        ) {
            let mut frame = encode(&PackedList::new(results, true)).to_vec();
            changes.into_iter().for_each(|(index, byte)| *index.get_mut(&mut frame) = byte);
            if let Ok(decoded) = decode::<PackedList<SignResult>>(&frame) {
                prop_assert!(decode::<Vec<SignResult>>(&encode(&*decoded)).is_ok());
            }
        }
    }

    #[test]
    fn does_not_pack_a_list_with_an_oversized_request() {
        let requests =
            vec![SignRequest { key_name: "k".repeat(5000).into(), ..Default::default() }];
        assert_eq!(encode(&PackedList::new(requests.clone(), true)), encode(&requests));
    }

    #[test]
    fn packs_the_requests_of_interleaved_jobs_into_under_50_bytes_each() {
        let create_request = |index: usize| {
            let (message_digest, job) =
                (MessageDigest::from_message(&index.to_le_bytes()), index % 8);
            let (commit, file) = (job.to_string().repeat(40), format!("out/image-{index}.bin"));
            SignRequest {
                token_hash: TokenHash([job as u8; 32]),
                key_name: "firmware".into(),
                request_id: message_digest.to_default_request_id().into(),
                message_digest,
                expected_key: ExpectedKey::Sha256([1; 32]),
                is_id_quoted: false,
                annotations: [("commit", commit), ("file", file)].into_iter().collect(),
            }
        };
        let len = encode(&PackedList::new((0..100).map(create_request).collect(), true)).len();
        assert!(len < 100 * 50, "100 requests take {len} bytes");
    }
}
