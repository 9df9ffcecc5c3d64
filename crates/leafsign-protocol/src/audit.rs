//! Audit records: every binding and admin action, in ledger order.

mod history;

use std::fmt;

use compact_str::CompactString;
use serde::ser::SerializeStructVariant;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};
use utoipa::{IntoParams, ToSchema};

pub use self::history::{AuditHistory, RestoreBoundary, find_divergence};
use crate::{Attributes, Refusal, format_token_id};

/// Filters of one page of a search; a record must match all that are set.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AuditQuery {
    /// SHA-256 of the signed message, in hexadecimal.
    pub digest: Option<String>,
    pub team: Option<String>,
    pub key: Option<String>,
    pub request_id: Option<String>,
    pub leaf_index: Option<u64>,
    /// The ID of the token that asked for the signature.
    pub credential: Option<String>,
    /// Unix time in milliseconds, inclusive.
    pub since_ms: Option<u64>,
    /// Unix time in milliseconds, exclusive.
    pub until_ms: Option<u64>,
    /// `next_cursor` of the previous page.
    pub cursor: Option<u64>,
    /// Most records in the page; 1,000 by default and 20,000 at most.
    pub limit: Option<u32>,
}

/// One page of a search. A page can be empty although `next_cursor` is set.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct AuditPage {
    pub records: Vec<AuditRecord>,
    /// Null once the search has reached the end of the log.
    pub next_cursor: Option<u64>,
    /// For admins, the head of the whole log at the time of this page.
    pub head: Option<AuditHead>,
    /// Lost records that follow this page's, and that may have matched. Absent if there are none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gap: Option<AuditGap>,
    /// From cluster version 5 on. Only an admin gets the `head` of each restore; for others it is empty.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<AuditHistory>,
}

/// Records that every replica has lost, and whose loss an operator has accepted.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AuditGap {
    /// In the archive.
    pub offset: u64,
    pub byte_count: u64,
}

/// The postcard encoding of a page's `next_cursor`, `gap` and `history`. With only the first it has the bytes of an
/// `Option`, which wire version 5 expects.
#[derive(Serialize, Deserialize)]
enum Continuation {
    End,
    Next(u64),
    Extended(Option<u64>, Option<AuditGap>, Option<AuditHistory>),
}

#[derive(Clone, Debug, Eq, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum AuditRecord {
    Binding {
        time_ms: u64,
        #[schema(value_type = String)]
        team: CompactString,
        #[schema(value_type = String)]
        key: CompactString,
        #[schema(value_type = String)]
        request_id: CompactString,
        leaf_index: u64,
        #[serde(with = "hex_or_bytes")]
        #[schema(value_type = String)]
        digest: [u8; 32],
        /// The ID of the token that asked; absent in a record of release 0.1.0.
        #[serde(default)]
        #[schema(value_type = String)]
        credential: Option<CredentialId>,
        /// What the caller stated; nothing has verified it.
        #[serde(default)]
        #[schema(value_type = BTreeMap<String, String>)]
        annotations: Attributes,
        /// The verified claims of the OIDC login that created the token.
        #[serde(default)]
        #[schema(value_type = BTreeMap<String, String>)]
        claims: Attributes,
    },
    Admin {
        time_ms: u64,
        /// A token ID, `operator` or `ledger`.
        actor: String,
        action: String,
    },
}

/// The public ID of a token: hexadecimal in JSON, and 8 bytes in postcard.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct CredentialId(pub u64);

/// Count and hash chain of all audit records so far. The ledger keeps it in its replicated state.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AuditHead {
    pub record_count: u64,
    #[serde(with = "hex_or_bytes")]
    #[schema(value_type = String)]
    pub hash: [u8; 32],
}

impl Serialize for AuditPage {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let continuation = match (self.gap, self.history.clone()) {
            (None, None) => self.next_cursor.map_or(Continuation::End, Continuation::Next),
            (gap, history) => Continuation::Extended(self.next_cursor, gap, history),
        };
        (&self.records, continuation, self.head).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for AuditPage {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (records, continuation, head) = Deserialize::deserialize(deserializer)?;
        let (next_cursor, gap, history) = match continuation {
            Continuation::End => (None, None, None),
            Continuation::Next(cursor) => (Some(cursor), None, None),
            Continuation::Extended(next_cursor, gap, history) => (next_cursor, gap, history),
        };
        Ok(Self { records, next_cursor, head, gap, history })
    }
}

impl fmt::Display for AuditGap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offset, byte_count } = self;
        write!(formatter, "{byte_count} bytes of records at archive offset {offset}")
    }
}

impl AuditRecord {
    /// Returns whether this is the record of a restore or a seal.
    pub fn is_rollback(&self) -> bool {
        let prefixes = ["recover --restored", "seal "];
        matches!(self, Self::Admin { action, .. } if prefixes.iter().any(|prefix| action.starts_with(prefix)))
    }
}

impl AuditHead {
    /// Sets `hash` to SHA-256(`hash` || postcard encoding of `record`). A binding without an
    /// attribution is hashed up to its `digest`, as in release 0.1.0.
    pub fn append_record(&mut self, record: &AuditRecord) {
        let (mut hasher, record) = (Sha256::new_with_prefix(self.hash), HashedRecord(record));
        match postcard::to_slice(&record, &mut [0; 256]) {
            Ok(encoding) => hasher.update(encoding),
            Err(_) => hasher.update(crate::encode(&record)),
        }
        self.hash = hasher.finalize().into();
        self.record_count += 1;
    }
}

struct HashedRecord<'a>(&'a AuditRecord);

#[derive(Serialize)]
struct RecordDigest<'a>(#[serde(with = "hex_or_bytes")] &'a [u8; 32]);

impl AuditRecord {
    /// JSON omits each empty field of the attribution. Postcard is positional, so it has all three
    /// fields, or with `is_hashed` none if all are empty.
    fn serialize_fields<S: Serializer>(
        &self,
        serializer: S,
        is_hashed: bool,
    ) -> Result<S::Ok, S::Error> {
        match self {
            Self::Binding {
                time_ms,
                team,
                key,
                request_id,
                leaf_index,
                digest,
                credential,
                annotations,
                claims,
            } => {
                let mut is_present =
                    [credential.is_some(), !annotations.is_empty(), !claims.is_empty()];
                if !serializer.is_human_readable() {
                    is_present = [!is_hashed || is_present.contains(&true); 3];
                }
                let field_count = 6 + is_present.map(usize::from).iter().sum::<usize>();
                let mut fields = serializer.serialize_struct_variant(
                    "AuditRecord",
                    0,
                    "binding",
                    field_count,
                )?;
                fields.serialize_field("time_ms", time_ms)?;
                fields.serialize_field("team", team)?;
                fields.serialize_field("key", key)?;
                fields.serialize_field("request_id", request_id)?;
                fields.serialize_field("leaf_index", leaf_index)?;
                fields.serialize_field("digest", &RecordDigest(digest))?;
                if is_present[0] {
                    fields.serialize_field("credential", credential)?;
                }
                if is_present[1] {
                    fields.serialize_field("annotations", annotations)?;
                }
                if is_present[2] {
                    fields.serialize_field("claims", claims)?;
                }
                fields.end()
            }
            Self::Admin { time_ms, actor, action } => {
                let mut fields =
                    serializer.serialize_struct_variant("AuditRecord", 1, "admin", 3)?;
                fields.serialize_field("time_ms", time_ms)?;
                fields.serialize_field("actor", actor)?;
                fields.serialize_field("action", action)?;
                fields.end()
            }
        }
    }
}

impl Serialize for AuditRecord {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.serialize_fields(serializer, false)
    }
}

impl Serialize for HashedRecord<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize_fields(serializer, true)
    }
}

impl CredentialId {
    /// The error does not quote `text`, which may be the token itself, passed by mistake.
    pub fn parse(text: &str) -> Result<Self, Refusal> {
        let bytes = hex::FromHex::from_hex(text).map_err(|_| {
            Refusal::InvalidRequest(
                "the token ID is invalid: use the 16 hexadecimal digits from `leafsign token list`"
                    .into(),
            )
        })?;
        Ok(Self(u64::from_be_bytes(bytes)))
    }
}

impl fmt::Display for CredentialId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_token_id(self.0))
    }
}

impl Serialize for CredentialId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex_or_bytes::serialize(&self.0.to_be_bytes(), serializer)
    }
}

impl<'de> Deserialize<'de> for CredentialId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        hex_or_bytes::deserialize(deserializer).map(|bytes| Self(u64::from_be_bytes(bytes)))
    }
}

/// Hexadecimal in JSON and raw bytes in postcard. With the `hex` crate, digests took a quarter of
/// the time of `audit verify`.
mod hex_or_bytes {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer, const N: usize>(
        bytes: &[u8; N],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(const_hex::Buffer::<N>::new().format(bytes))
        } else {
            serializer.serialize_bytes(bytes)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
        deserializer: D,
    ) -> Result<[u8; N], D::Error> {
        if deserializer.is_human_readable() {
            const_hex::deserialize(deserializer)
        } else {
            <&[u8]>::deserialize(deserializer)?.try_into().map_err(serde::de::Error::custom)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_a_binding_of_release_0_1_0_as_before_and_covers_each_new_field() {
        let digest = "07".repeat(32);
        let create_line = |attribution: &str| {
            format!(
                r#"{{"binding":{{"time_ms":1,"team":"t","key":"k","request_id":"r","leaf_index":2,"digest":"{digest}"{attribution}}}}}"#
            )
        };
        let attributions = [
            "",
            r#","credential":"00000000000000ff""#,
            r#","credential":"00000000000000fe""#,
            r#","annotations":{"a":"b"}"#,
            r#","claims":{"a":"b"}"#,
        ];
        let hashes = attributions.map(create_line).map(|line| {
            let record: AuditRecord = serde_json::from_str(&line).unwrap();
            assert_eq!(serde_json::to_string(&record).unwrap(), line);
            assert_eq!(crate::decode::<AuditRecord>(&crate::encode(&record)).unwrap(), record);
            let mut head = AuditHead::default();
            head.append_record(&record);
            head.hash
        });
        let old_input = [&[0; 32][..], b"\0\x01\x01t\x01k\x01r\x02\x20", &[7; 32]].concat();
        assert_eq!(hashes[0], <[u8; 32]>::from(Sha256::digest(old_input)));
        assert_eq!(std::collections::BTreeSet::from(hashes).len(), hashes.len());
    }

    #[test]
    fn page_without_a_gap_keeps_its_encodings() {
        for next_cursor in [None, Some(300)] {
            let mut page = AuditPage {
                records: Vec::new(),
                next_cursor,
                head: None,
                gap: None,
                history: None,
            };
            assert_eq!(
                crate::encode(&page),
                crate::encode(&(&page.records, next_cursor, page.head))
            );
            assert!(!serde_json::to_string(&page).unwrap().contains("gap"));
            for gap in [None, Some(AuditGap { offset: 200, byte_count: 100 })] {
                page.gap = gap;
                assert_eq!(crate::decode::<AuditPage>(&crate::encode(&page)).unwrap(), page);
                let json = serde_json::to_string(&page).unwrap();
                assert_eq!(serde_json::from_str::<AuditPage>(&json).unwrap(), page);
            }
        }
    }

    #[test]
    fn encodes_and_hashes_records_of_any_length() {
        let mut head = AuditHead::default();
        for len in 0..5000 {
            let record =
                AuditRecord::Admin { time_ms: 1, actor: "ledger".into(), action: "a".repeat(len) };
            let encoding = postcard::to_stdvec(&record).unwrap();
            assert_eq!(crate::encode(&record), encoding);
            let expected: [u8; 32] = Sha256::digest([&head.hash[..], &encoding].concat()).into();
            head.append_record(&record);
            assert_eq!(head.hash, expected);
        }
    }
}
