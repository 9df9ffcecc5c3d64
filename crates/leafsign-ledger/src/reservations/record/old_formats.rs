//! What follows the header of a store's record in formats 1 and 2, and the states that only those have.

use std::sync::Arc;

use bytes::Bytes;
use compact_str::CompactString;
use leafsign_protocol::{Appended, DecodeError, Epoch, decode, encode};

use super::{RecordFormat, StoreRecord};
use crate::reservations::membership::list_store_ids;
use crate::reservations::{
    CeilingId, Format2Fields, Lineage, RecordedKey, SeedId, StoreMembership,
};

/// What release 0.3.0 writes: the keys, `set_number`, `successor_urls`, `resumed_epoch` and `head_urls`.
type Format2Body =
    (Vec<(CeilingId, u64, CompactString)>, u64, Option<Vec<String>>, Option<Epoch>, Vec<String>);
/// What release 0.4.0 appends. The list of epochs served only its option `--stopped-at`.
type Format2Suffix =
    (Vec<Option<SeedId>>, Lineage, Vec<Epoch>, Vec<String>, Appended<Option<Epoch>>);

impl StoreRecord {
    /// Returns whether it belongs to no set. A fence writes it, and release 0.4.0 does before a move.
    pub fn is_stub(&self) -> bool {
        self.store_ids.is_empty()
    }

    /// Returns whether a write of `value` continues this record, although a move has retired it. Either
    /// that move goes on, or a later epoch has claimed a majority that was not retired, so it never ends.
    pub(in crate::reservations) fn can_replace_retired_record(
        &self,
        value: &Self,
        membership: &StoreMembership,
    ) -> bool {
        self.store_ids == list_store_ids(&membership.stores)
            && (self.successor_urls == value.successor_urls || self.owner < value.owner)
    }
}

pub fn encode_format_1(record: &StoreRecord) -> Bytes {
    encode(&Vec::from_iter(record.keys.iter().map(|key| (key.id, key.ceiling))))
}

pub fn decode_format_1(header: StoreRecord, body: &[u8]) -> Result<StoreRecord, DecodeError> {
    let create_key = |(id, ceiling)| RecordedKey::from_ceiling(id, ceiling);
    let keys = decode::<Vec<_>>(body)?.into_iter().map(create_key).collect();
    Ok(StoreRecord { format: RecordFormat::V1, keys, ..header })
}

pub fn encode_format_2(record: &StoreRecord, fields: &Format2Fields) -> Bytes {
    let Format2Fields { lineage, known_urls, committed_time_skip } = fields.clone();
    let keys = record.keys.iter().map(|key| (key.id, key.ceiling, key.name.clone())).collect();
    let seed_ids = record.keys.iter().map(|key| key.seed_id).collect();
    let (successor_urls, head_urls) = (record.successor_urls.clone(), record.head_urls.clone());
    encode::<(Format2Body, Format2Suffix)>(&(
        (keys, record.set_number, successor_urls, record.resumed_epoch, head_urls),
        (seed_ids, lineage, Vec::new(), known_urls, Appended(committed_time_skip)),
    ))
}

pub fn decode_format_2(header: StoreRecord, body: &[u8]) -> Result<StoreRecord, DecodeError> {
    let ((keys, set_number, successor_urls, resumed_epoch, head_urls), Appended(suffix)) =
        decode::<(Format2Body, Appended<Format2Suffix>)>(body)?;
    let (seed_ids, lineage, _, known_urls, Appended(committed_time_skip)) = suffix;
    let create_key = |(index, (id, ceiling, name))| RecordedKey {
        name,
        seed_id: seed_ids.get::<usize>(index).copied().flatten(),
        ..RecordedKey::from_ceiling(id, ceiling)
    };
    let fields = Format2Fields { lineage, known_urls, committed_time_skip };
    Ok(StoreRecord {
        format: RecordFormat::V2(Arc::new(fields)),
        keys: keys.into_iter().enumerate().map(create_key).collect(),
        set_number,
        successor_urls,
        resumed_epoch,
        head_urls,
        ..header
    })
}
