//! The record in a reservation store: a header of fixed length, then the keys.
//!
//! Each part ends with an HMAC of everything before, so release 0.2.0, which reads the header alone,
//! names the version that it does not support.

mod old_formats;

use std::collections::BTreeSet;
use std::sync::Arc;

use aws_lc_rs::hmac;
use bytes::Bytes;
use leafsign_protocol::{Appended, Ballot, Epoch, Mark, ReplicaSet, SlotSet, decode, encode};
use serde::{Deserialize, Serialize};

use super::ceiling_id::CeilingId;
use super::commit_gaps::RecordedGaps;
use super::envelope::{
    FormatError, TAG_BYTES, append_tag, split_version, start_object, verify_tag,
};
use super::lineage::Format2Fields;
use super::membership::{MembershipRevision, StoreMembership, list_member_urls, list_store_ids};
use super::recorded_keys::{RecordedKey, RecordedKeys};

/// The number that format 3 is stored with if it has an abandoned generation. Release 0.5.0 refuses such a
/// record, since it would drop that field (G5).
const ABANDONMENT_FORMAT: u8 = 4;
const HEADER_BYTES: usize = 640;
const _: () = assert!(HEADER_BYTES == leafsign_store::IDENTITY_PREFIX_LEN);

/// Returns the slots that have a store in `head_urls`.
pub(super) fn get_head_slots(head_urls: &[String]) -> SlotSet {
    SlotSet::from_flags(head_urls.iter().map(|url| !url.is_empty()))
}

/// The derived encoding is the header, which all formats share.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct StoreRecord {
    /// The epoch of the bootstrap, which identifies the cluster.
    pub origin: Epoch,
    /// The store that this copy was written to, so that a copied bucket counts as empty.
    pub store_id: u64,
    /// The stores of its set; in a joint membership, the destination. Empty in a stub record.
    pub store_ids: BTreeSet<u64>,
    /// No earlier epoch writes the record. Its generation is that of the ceilings.
    pub owner: Epoch,
    /// Only a ledger without heads has written it, like `term`.
    pub mark: Option<RecordedMark>,
    pub term: Option<RecordedTerm>,
    /// A restore that has claimed the record, and whose leader has not written it yet.
    pub pending_restore: Option<Epoch>,
    /// The latest skip by time of an earlier release. In generation 0, the ceilings cover only its
    /// descendants.
    pub lost_epoch: Option<Epoch>,
    #[serde(skip)]
    pub format: RecordFormat,
    #[serde(skip)]
    pub keys: RecordedKeys,
    /// See [`MembershipRevision::set_number`]. Without a membership, a record with a lower number counts as empty.
    #[serde(skip)]
    pub set_number: u64,
    /// The stores that replace this set, if an earlier release or a fence has retired it. Only format 2 has it.
    #[serde(skip)]
    pub successor_urls: Option<Vec<String>>,
    /// See [`StoreMember::nonce`](super::StoreMember::nonce). No write changes it but an enrolment.
    #[serde(skip)]
    pub nonce: u64,
    /// Exactly format 3 has it. Set it with [`Self::with_membership`].
    #[serde(skip)]
    pub membership: Option<Arc<StoreMembership>>,
    /// If `owner` is a cold start that loses no entry and has not led yet: the epoch that it continues.
    #[serde(skip)]
    pub resumed_epoch: Option<Epoch>,
    /// By slot, where the search for the voters' heads starts. Empty in format 1. Its slots with a
    /// store are the cluster's replicas.
    #[serde(skip)]
    pub head_urls: Vec<String>,
    /// The epoch whose history has logged those replicas. A claim does not raise it. Only format 3 has it.
    #[serde(skip)]
    pub replicas_epoch: Epoch,
    /// The latest mark that proved a rollback of the stores. It is never cleared, and refuses every
    /// restore in its generation. Read it with [`Self::find_lost_mark`].
    #[serde(skip)]
    pub lost_mark: Option<Mark>,
    /// See [`Header::abandoned_generation`](crate::state::Header::abandoned_generation). No write lowers
    /// it. Only format 3 has it, and only unless it is 0, so other records keep the bytes of release 0.5.0.
    #[serde(skip)]
    pub abandoned_generation: u8,
    /// Only format 3 has them, and only unless they are empty. Release 0.5.0 ignores and drops them.
    #[serde(skip)]
    pub gaps: RecordedGaps,
}

/// No write lowers a record's format.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub enum RecordFormat {
    /// Of release 0.2.0. Only the ceilings follow the header.
    V1,
    /// Of cluster versions 3 and 4. It has no sectors.
    V2(Arc<Format2Fields>),
    /// No release without sectors reads it, so none can raise a ceiling past one.
    #[default]
    V3,
}

/// A committed entry, with the ledger's clocks after it.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct RecordedMark {
    pub mark: Mark,
    pub elapsed_us: u64,
    pub wall_time_ms: u64,
}

/// A leader whose log continues `previous`.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct RecordedTerm {
    pub ballot: Ballot,
    pub previous: Mark,
}

impl RecordFormat {
    /// Returns the format that a ledger at `cluster_version` writes.
    pub fn from_cluster_version(cluster_version: u32) -> Self {
        if cluster_version >= 5 { Self::V3 } else { Self::V2(Arc::default()) }
    }

    /// Returns the higher of both formats, and in a tie `self` with its fields.
    pub fn raise_to(&self, other: &Self) -> Self {
        if other.get_number() > self.get_number() { other.clone() } else { self.clone() }
    }

    fn get_number(&self) -> u8 {
        match self {
            Self::V1 => 1,
            Self::V2(_) => 2,
            Self::V3 => 3,
        }
    }
}

impl StoreRecord {
    pub fn find_key(&self, id: CeilingId) -> Option<&RecordedKey> {
        self.keys.find_key(id)
    }

    pub fn find_ceiling(&self, id: CeilingId) -> Option<u64> {
        self.find_key(id).map(|key| key.ceiling)
    }

    /// Returns this record with `membership`, as far as its format holds that.
    pub fn with_membership(self, membership: &StoreMembership) -> Self {
        let is_format_3 = self.format == RecordFormat::V3;
        Self {
            store_ids: list_store_ids(&membership.stores),
            set_number: membership.revision.set_number,
            successor_urls: self.successor_urls.filter(|_| !is_format_3),
            membership: is_format_3.then(|| membership.clone().into()),
            ..self
        }
    }

    pub fn get_revision(&self) -> MembershipRevision {
        let first =
            MembershipRevision { set_number: self.set_number, ..MembershipRevision::default() };
        self.membership.as_ref().map_or(first, |membership| membership.revision)
    }

    /// The set number of an earlier release counts in every epoch.
    pub fn is_later_than(&self, revision: MembershipRevision) -> bool {
        match &self.membership {
            Some(membership) => membership.revision > revision,
            None => self.set_number > revision.set_number,
        }
    }

    /// Returns false if its store is only enrolled, and so has no ceilings yet.
    pub fn is_member(&self) -> bool {
        self.membership.as_ref().is_none_or(|it| it.contains(self.store_id, self.nonce))
    }

    /// Returns the stores in use that it knows, if they may be others than those of its own set.
    pub fn find_successor_urls(&self) -> Option<Vec<String>> {
        let member_urls = self.membership.as_ref().map(|it| list_member_urls(&it.stores));
        member_urls.or(self.successor_urls.clone())
    }

    /// Returns the latest epoch that a history must have reached to rely on this record.
    pub fn get_required_epoch(&self) -> Epoch {
        match self.format {
            // Any other cold start of release 0.2.0 signed only after it had written a mark.
            RecordFormat::V1 => self.pending_restore.unwrap_or_default(),
            _ => self.resumed_epoch.unwrap_or(self.owner),
        }
    }

    /// Returns whether `owner` has only claimed the record, and no leader has written it since.
    pub fn is_only_claimed(&self) -> bool {
        self.pending_restore.is_some() || self.resumed_epoch.is_some()
    }

    /// Returns the replicas, unless a release with a fixed set of them wrote the record.
    pub fn find_replicas(&self) -> Option<ReplicaSet> {
        let replicas = ReplicaSet::new(self.replicas_epoch, get_head_slots(&self.head_urls));
        replicas.is_logged().then_some(replicas)
    }

    pub fn get_replicas_rank(&self) -> Option<(Epoch, usize)> {
        self.find_replicas().map(|replicas| replicas.get_rank())
    }

    /// Takes the replicas of `stored` if they are later, so that no write lowers them (C2).
    pub fn keep_later_replicas(&mut self, stored: &Self) {
        if stored.get_replicas_rank() <= self.get_replicas_rank() {
            return;
        }
        self.replicas_epoch = stored.replicas_epoch;
        if get_head_slots(&self.head_urls) != get_head_slots(&stored.head_urls) {
            self.head_urls.clone_from(&stored.head_urls);
        }
    }

    /// Returns the URL of every store that it names.
    pub fn list_urls(&self) -> impl Iterator<Item = &String> {
        let urls = self.head_urls.iter().chain(self.successor_urls.iter().flatten());
        urls.chain(self.list_former_urls()).filter(|url| !url.is_empty())
    }

    /// Returns the stores in which release 0.4.0 has left a record that it has not retired, and its own.
    pub fn list_former_urls(&self) -> &[String] {
        match &self.format {
            RecordFormat::V2(fields) => &fields.known_urls,
            _ => &[],
        }
    }

    /// Returns the latest mark that proved a rollback of the stores. `time_skip` is the latest skip by
    /// time in the reader's history, which has ended the earlier seals of format 2.
    pub fn find_lost_mark(&self, time_skip: Option<Epoch>) -> Option<Mark> {
        match &self.format {
            RecordFormat::V2(fields) => fields.find_lost_mark(self.lost_epoch.max(time_skip)),
            _ => self.lost_mark,
        }
    }

    /// Records that `mark` has sealed the history of `epoch`. Format 1 cannot hold that.
    pub(super) fn add_lost_mark(&mut self, epoch: Epoch, mark: Mark) {
        match &mut self.format {
            RecordFormat::V1 => {}
            RecordFormat::V2(fields) => Arc::make_mut(fields).add_lost_mark(epoch, mark),
            RecordFormat::V3 => self.lost_mark = self.lost_mark.max(Some(mark)),
        }
    }

    /// Raises each ceiling to at least that in `keys`, keeps the sectors of the highest epoch, the strictest
    /// controls and all other keys, and returns whether that changed the record's bytes.
    pub fn merge_keys(&mut self, keys: impl IntoIterator<Item = RecordedKey>) -> bool {
        self.merge_key_chunks(&keys.into_iter().collect())
    }

    /// Like [`Self::merge_keys`]. It skips the chunks that this record shares with `keys`.
    pub(super) fn merge_key_chunks(&mut self, keys: &RecordedKeys) -> bool {
        let changes = self.keys.merge_keys(keys);
        changes.has_ceilings
            || (changes.has_names_or_seeds && self.format != RecordFormat::V1)
            || (changes.has_sectors_or_controls && self.format == RecordFormat::V3)
    }

    pub(super) fn encode(&self, key: &hmac::Key) -> Bytes {
        let has_abandonment = self.format == RecordFormat::V3 && self.abandoned_generation > 0;
        let number = if has_abandonment { ABANDONMENT_FORMAT } else { self.format.get_number() };
        let mut bytes = start_object(number, &encode(self));
        assert!(bytes.len() <= HEADER_BYTES - TAG_BYTES, "a header has {} bytes", bytes.len());
        bytes.resize(HEADER_BYTES - TAG_BYTES, 0);
        append_tag(&mut bytes, key);
        bytes.extend_from_slice(&match &self.format {
            RecordFormat::V1 => old_formats::encode_format_1(self),
            RecordFormat::V2(fields) => old_formats::encode_format_2(self, fields),
            RecordFormat::V3 => {
                let membership = self.membership.as_ref().expect("format 3 has a membership");
                let Self {
                    keys, nonce, resumed_epoch, head_urls, lost_mark, replicas_epoch, ..
                } = self;
                encode(&(
                    keys,
                    nonce,
                    membership,
                    resumed_epoch,
                    head_urls,
                    lost_mark,
                    replicas_epoch,
                ))
            }
        });
        if self.format == RecordFormat::V3 && self.gaps != RecordedGaps::default() {
            bytes.extend_from_slice(&encode(&(self.abandoned_generation, &self.gaps)));
        } else if has_abandonment {
            bytes.extend_from_slice(&encode(&self.abandoned_generation));
        }
        append_tag(&mut bytes, key);
        bytes.into()
    }

    /// Returns the store that an authentic `header` of a known format names.
    pub(crate) fn find_store_id(header: &[u8], key: &hmac::Key) -> Option<u64> {
        let (number, fields) = split_version(verify_tag(header, key).ok()?).ok()?;
        let record = decode::<Self>(fields).ok()?;
        (1..=ABANDONMENT_FORMAT).contains(&number).then_some(record.store_id)
    }

    pub(super) fn decode(bytes: &[u8], key: &hmac::Key) -> Result<Self, FormatError> {
        let content = verify_tag(bytes, key)?;
        // A header alone shows an unsupported version.
        let (header, body) = content.split_at(HEADER_BYTES.min(content.len()));
        let find_body =
            || (header.len() == HEADER_BYTES).then_some(body).ok_or(FormatError::Unauthentic);
        match split_version(header)? {
            (1, fields) => Ok(old_formats::decode_format_1(decode(fields)?, find_body()?)?),
            (2, fields) => Ok(old_formats::decode_format_2(decode(fields)?, find_body()?)?),
            (3 | ABANDONMENT_FORMAT, fields) => {
                let (first_fields, Appended(abandoned_generation), Appended(gaps)) =
                    decode(find_body()?)?;
                let (keys, nonce, membership, resumed_epoch, head_urls, lost_mark, replicas_epoch) =
                    first_fields;
                let record = Self {
                    keys,
                    nonce,
                    resumed_epoch,
                    head_urls,
                    lost_mark,
                    replicas_epoch,
                    abandoned_generation,
                    gaps,
                    ..decode(fields)?
                };
                Ok(record.with_membership(&membership))
            }
            (version, _) => Err(FormatError::UnsupportedVersion(version)),
        }
    }
}
