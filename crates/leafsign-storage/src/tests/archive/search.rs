use std::ops::{ControlFlow, Range};

use super::*;
use crate::{EVENT_BLOB_KIND, SearchFilter};

/// A binding or an event, as the archive must return it.
struct Row {
    offset: u64,
    time_ms: u64,
    binding: Option<BindingRecord>,
}

/// Returns small values more often, so that some terms are dense and others rare.
fn generate_skewed(rng: &mut Rng, bit_count: u32) -> u64 {
    let bit_count = rng.u32(..=bit_count);
    rng.u64(..1 << bit_count)
}

fn generate_binding(rng: &mut Rng, wall_time_ms: u64) -> BindingRecord {
    let attribution = Attribution {
        credential_id: !generate_skewed(rng, 8),
        data: vec![1; rng.usize(..9)].into(),
    };
    BindingRecord {
        team_id: generate_skewed(rng, 6) as u32,
        // Some keys share the low bits, and some all but the top one.
        key_id: generate_skewed(rng, 6).rotate_right(2),
        leaf_index: generate_skewed(rng, 12).rotate_right(1),
        wall_time_ms,
        message_digest: [generate_skewed(rng, 8) as u8; 32],
        request_id: generate_skewed(rng, 12).to_string().into(),
        attribution: Some(attribution).filter(|_| rng.bool()),
    }
}

fn create_random_archive(rng: &mut Rng, segment_len: u64, row_count: u64) -> (Archive, Vec<Row>) {
    let options = StorageOptions { archive_segment_len: segment_len, ..create_options() };
    let mut archive = Archive::open(Arc::new(MemoryFileSystem::new()), &options, 0).unwrap();
    let mut rows = Vec::new();
    for number in 0..row_count {
        // The clock sometimes steps back.
        let time_ms = if rng.u16(..500) == 0 { rng.u64(..row_count) } else { number };
        if rng.u16(..1000) == 0 {
            archive.append_blob(1, &vec![0; rng.usize(..400_000)]).unwrap();
        }
        let binding = (rng.u8(..20) > 0).then(|| generate_binding(rng, time_ms));
        let offset = archive.len();
        let event = leafsign_protocol::encode(&(1u32, time_ms, "action"));
        match &binding {
            Some(binding) => archive.append_binding(binding).unwrap(),
            None => _ = archive.append_blob(EVENT_BLOB_KIND, &event).unwrap(),
        }
        rows.push(Row { offset, time_ms, binding });
    }
    archive.flush().unwrap();
    (archive, rows)
}

fn generate_filter(rng: &mut Rng, rows: &[Row]) -> SearchFilter {
    let stored = rng.choice(rows).and_then(|row| row.binding.clone());
    let binding = stored.unwrap_or_else(|| generate_binding(rng, 0));
    let times = [(); 2].map(|()| rng.u64(..=rows.len() as u64));
    let mut is_set = || rng.u8(..5) == 0;
    SearchFilter {
        team_id: is_set().then_some(binding.team_id),
        key_id: is_set().then_some(binding.key_id),
        request_id: is_set().then(|| binding.request_id.to_string()),
        message_digest: is_set().then_some(binding.message_digest),
        leaf_index: is_set().then_some(binding.leaf_index),
        credential_id: binding.attribution.filter(|_| is_set()).map(|by| by.credential_id),
        since_ms: is_set().then_some(times[0]),
        until_ms: is_set().then_some(times[1]),
    }
}

fn is_match(filter: &SearchFilter, row: &Row) -> bool {
    fn is_met<T: PartialEq>(condition: &Option<T>, actual: Option<T>) -> bool {
        condition.is_none() || *condition == actual
    }
    let binding = row.binding.as_ref();
    (filter.since_ms.unwrap_or(0)..filter.until_ms.unwrap_or(u64::MAX)).contains(&row.time_ms)
        && is_met(&filter.team_id, binding.map(|b| b.team_id))
        && is_met(&filter.key_id, binding.map(|b| b.key_id))
        && is_met(&filter.leaf_index, binding.map(|b| b.leaf_index))
        && is_met(&filter.message_digest, binding.map(|b| b.message_digest))
        && is_met(
            &filter.credential_id,
            binding.and_then(|b| Some(b.attribution.as_ref()?.credential_id)),
        )
        && is_met(&filter.request_id.as_deref(), binding.map(|b| &*b.request_id))
}

/// Returns each match's binding, or `None` for an event, from pages with random limits.
fn read_pages(
    reader: &ArchiveReader,
    filter: &SearchFilter,
    range: Range<u64>,
    rng: &mut Rng,
) -> Vec<Option<BindingRecord>> {
    let (mut found, mut cursor) = (Vec::new(), Some(range.start));
    while let Some(start) = cursor {
        let max_count = found.len() + 1 + generate_skewed(rng, 12) as usize;
        let mut visit = |record: ArchiveRecord<'_>| {
            if found.len() == max_count {
                return ControlFlow::Break(());
            }
            found.push(if let ArchiveRecord::Binding(binding) = record {
                Some(binding)
            } else {
                None
            });
            ControlFlow::Continue(())
        };
        let max_read_len = generate_skewed(rng, 24);
        cursor = reader.search(filter, start..range.end, max_read_len, &mut visit).unwrap();
        assert!(cursor.is_none_or(|cursor| cursor > start), "no progress from {start}");
    }
    found
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..ProptestConfig::default() })]

    #[test]
    fn returns_what_a_full_scan_returns(
        seed: u64,
        segment_len in prop_oneof![2000..20_000u64, 100_000..400_000u64],
        row_count in 0..8000u64,
    ) {
        let rng = &mut Rng::with_seed(seed);
        let (archive, rows) = create_random_archive(rng, segment_len, row_count);
        for _ in 0..60 {
            let filter = generate_filter(rng, &rows);
            let start = if rng.bool() { 0 } else { rng.u64(..=archive.len()) };
            let end = if rng.bool() { archive.len() } else { rng.u64(start..=archive.len()) };
            let expected = (rows.iter())
                .filter(|row| (start..end).contains(&row.offset) && is_match(&filter, row))
                .map(|row| row.binding.clone());
            let found = read_pages(&archive.create_reader(), &filter, start..end, rng);
            prop_assert!(expected.eq(found), "{:?} in {}..{}", filter, start, end);
        }
    }
}

#[test]
fn finds_one_record_without_scanning_the_archive() {
    let (archive, rows) = create_random_archive(&mut Rng::with_seed(1), 20_000, 60_000);
    let (mut archive, mut binding) = (archive, create_binding(0, 1 << 40));
    (binding.team_id, binding.key_id, binding.message_digest[1]) = (1000, 1000, 7);
    binding.attribution = Some(Attribution { credential_id: 1000, data: "".into() });
    archive.append_binding(&binding).unwrap();
    archive.append_blob(1, &[0; 20_000]).unwrap();
    archive.flush().unwrap();
    assert!(archive.len() > 5_000_000 && rows.len() == 60_000);
    let unset = SearchFilter::default;
    for filter in [
        SearchFilter { team_id: Some(1000), ..unset() },
        SearchFilter { key_id: Some(1000), ..unset() },
        SearchFilter { request_id: Some("request-0".into()), ..unset() },
        SearchFilter { message_digest: Some(binding.message_digest), ..unset() },
        SearchFilter { leaf_index: Some(1 << 40), ..unset() },
        SearchFilter { credential_id: Some(1000), ..unset() },
        SearchFilter { since_ms: Some(binding.wall_time_ms), ..unset() },
    ] {
        let mut match_count = 0;
        let mut visit = |record: ArchiveRecord<'_>| {
            assert_eq!(record, ArchiveRecord::Binding(binding.clone()));
            match_count += 1;
            ControlFlow::Continue(())
        };
        let reader = archive.create_reader();
        let cursor = reader.search(&filter, 0..archive.len(), 200_000, &mut visit);
        assert_eq!((cursor.unwrap(), match_count), (None, 1), "{filter:?}");
    }
}

#[test]
fn stops_at_the_first_read_beyond_its_budget() {
    let (archive, _) = create_random_archive(&mut Rng::with_seed(1), 200_000, 20_000);
    let filter = SearchFilter::default();
    let visit = &mut |_: ArchiveRecord<'_>| ControlFlow::Continue(());
    let cursor = archive.create_reader().search(&filter, 0..archive.len(), 100_000, visit).unwrap();
    assert!(cursor.is_some_and(|cursor| (100_000..archive.len() / 2).contains(&cursor)));
}

#[test]
fn fails_on_damaged_index_until_the_next_flush() {
    let (disk, len) = create_filled_disk(500);
    let mut archive = open_archive(&disk, len).unwrap();
    // The first page of the request table.
    disk.flip_bit(&list_files(&disk, RUN_PREFIX)[0], 8 * 100);
    let reader = archive.create_reader();
    let search = |number| {
        let filter =
            SearchFilter { request_id: Some(format!("request-{number}")), ..Default::default() };
        reader.search(&filter, 0..len, u64::MAX, &mut |_| ControlFlow::Continue(()))
    };
    assert!((0..50).any(|number| is_corrupt(search(number))));
    archive.flush().unwrap();
    assert!((0..50).all(|number| search(number).is_ok()));
}
