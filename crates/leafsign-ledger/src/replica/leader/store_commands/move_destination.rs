//! Checks the destination of a move, and writes a placeholder to each of its new stores (S9).
//!
//! So nothing is retired for a destination that refuses writes, and a restore can tell a destination
//! that was never filled from one that was used and then emptied.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::replica::leader::Context;
use crate::replica::leader::entry::EntryBuilder;
use crate::reservations::{Content, Record, RecordSet, compute_store_ids};
use crate::state::Header;

/// Returns `None` until every store of `records` is ready, by observations from `read_sequence` on.
pub fn prepare_destination(
    entry: &EntryBuilder,
    context: &mut Context<'_>,
    records: &RecordSet,
    read_sequence: u64,
) -> Option<Result<(), String>> {
    let (state, now) = (entry.get_state(), entry.get_now().monotonic);
    let (objects, header) = (context.stores.get_objects(), &state.header);
    // An uncommitted placement must not replace a record.
    let placement = context.summary.placement.as_ref();
    let placement = placement.filter(|_| placement == state.stores.placement.as_ref())?;
    let current_ids = compute_store_ids(&placement.layout.record_urls);
    let head_ids = compute_store_ids(&placement.layout.head_urls);
    let used_ids = &(&current_ids | &head_ids) | records.get_store_ids();
    records.refresh_records(now, objects, read_sequence, Duration::MAX);
    let mut writes = Vec::new();
    for (store_id, address) in records.list_stores() {
        let object = objects.find_object(address)?;
        let stored = match object.find_content_since(read_sequence) {
            _ if object.has_failed_since(read_sequence) => Err(object.get_error()?.into()),
            Some(Content::Record(record)) => {
                check_record(record, store_id, &used_ids, header, placement.set_number)
            }
            Some(Content::Missing) => Ok(None),
            Some(_) => Err(object.get_error()?.into()),
            None => return None,
        };
        let stored = match stored {
            Ok(stored) => stored,
            Err(problem) => {
                let (slot, url) = (context.config.slot, &address.url);
                let cause =
                    format!("nothing was moved, because {slot} cannot use {url}: {problem}");
                return Some(Err(cause));
            }
        };
        let empty = Record { origin: header.origin?, store_id, ..Record::default() };
        let placeholder = placement.create_placeholder(stored.unwrap_or(&empty), header.epoch);
        if !current_ids.contains(&store_id) && stored != Some(&placeholder) {
            writes.push((address, placeholder));
        }
    }
    let is_prepared = writes.is_empty();
    for (address, placeholder) in writes {
        objects.write_record(now, address, placeholder);
    }
    is_prepared.then_some(Ok(()))
}

/// Returns `record` unless it is a copy, or else why the move must not replace it.
fn check_record<'a>(
    record: &'a Record,
    store_id: u64,
    used_ids: &BTreeSet<u64>,
    header: &Header,
    set_number: u64,
) -> Result<Option<&'a Record>, String> {
    if record.store_id != store_id && used_ids.contains(&record.store_id) {
        Err("it holds the record of another URL of this move or of the current stores, so both URLs may \
             name one store. Name another store; only if this one is a separate copy, empty it"
            .into())
    } else if record.store_id != store_id {
        Ok(None)
    } else if Some(record.origin) != header.origin {
        Err(format!("it holds the record of cluster {}", record.origin))
    } else if record.owner > header.epoch || record.set_number > set_number {
        Err("another history of this ledger has used it. Name another store; only if that history has \
             stopped permanently, empty this one"
            .into())
    } else {
        Ok(Some(record))
    }
}
