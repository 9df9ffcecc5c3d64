//! Backups whose manifests name pages.

use super::*;
use crate::state::LedgerState;

const PAGE_LEN: u64 = 2 * SEGMENT_LEN;

fn open_paged_backup(disk: &MemoryFileSystem, cache: ManifestCache) -> Backup {
    let backup = Backup::open_store(Arc::new(DirectoryStore(Arc::new(disk.clone()))), cache);
    Backup { segment_len: SEGMENT_LEN, page_segment_count: 2, ..backup.unwrap() }
}

fn commit_records(backup: &mut Backup, max_len: usize, cluster_version: u32, wall_time_ms: u64) {
    let len = get_whole_records_len(&STREAM[..max_len.min(STREAM.len())]);
    backup.append_archive(&STREAM[backup.get_archive_len() as usize..len]).unwrap();
    let mut state = LedgerState::default();
    state.header.cluster_version = cluster_version;
    let checkpoint = decode_checkpoint(VERSION_1_FILES[1].1.to_vec()).unwrap().unwrap();
    let (archive_len, state) = (len as u64, state.encode());
    backup
        .commit_checkpoint(&Checkpoint { archive_len, wall_time_ms, state, ..checkpoint })
        .unwrap();
    backup.remove_expired_restore_points(1).unwrap();
}

/// Runs a continuous backup for 40 days, and returns its directory and its cache.
fn run_continuous_backup() -> (MemoryFileSystem, ManifestCache) {
    let (disk, mut cache) = (MemoryFileSystem::new(), ManifestCache::default());
    for day in 1..=40 {
        let mut backup = open_paged_backup(&disk, cache);
        backup.remove_unfinished_objects().unwrap();
        // The first restore points are from before the upgrade.
        commit_records(&mut backup, day * 2500, if day < 12 { 4 } else { 5 }, day as u64 * DAY_MS);
        assert_eq!(restore_restore_point(&disk, None).unwrap(), backup.get_archive_len());
        let has_page = disk.list_files().unwrap().iter().any(|name| name.starts_with("index-"));
        assert_eq!(has_page, day >= 12);
        cache = backup.close();
    }
    (disk, cache)
}

fn scrub_whole_backup(backup: &Backup) -> Damage {
    let mut damage = Damage::default();
    backup.scrub_objects(&mut ScrubPass::default(), 1000, &mut damage).unwrap();
    damage
}

#[test]
fn lists_only_the_pieces_after_the_pages_and_leaves_no_other_object() {
    let (disk, cache) = run_continuous_backup();
    let backup = open_paged_backup(&disk, cache);
    assert_eq!(backup.listed_offset, STREAM.len() as u64 / PAGE_LEN * PAGE_LEN);
    assert!(backup.names.iter().filter_map(|name| Piece::parse_name(name)).count() <= 4);
    assert!(backup.select_restore_point(None).unwrap().pieces.len() <= 4);
    assert_eq!(backup.list_needed_names(0), BTreeSet::from_iter(disk.list_files().unwrap()));
}

#[test]
fn finds_repairs_and_keeps_a_piece_that_it_has_not_listed() {
    let (disk, cache) = run_continuous_backup();
    let mut backup = open_paged_backup(&disk, cache);
    let piece = backup.pieces[0];
    disk.remove_file(&piece.get_name()).unwrap();
    assert_eq!(scrub_whole_backup(&backup).pieces, [piece].into());
    assert!(backup.repair_piece(piece, STREAM[..SEGMENT_LEN as usize].to_vec()).unwrap());
    commit_records(&mut backup, STREAM.len(), 5, 41 * DAY_MS);
    assert_eq!(restore_restore_point(&disk, None).unwrap(), STREAM.len() as u64);
}

#[test]
fn restores_without_a_page_and_writes_it_again() {
    let (intact_disk, cache) = run_continuous_backup();
    assert!(cache.pages.len() >= 3);
    for (page, is_removed) in cache.pages.keys().flat_map(|page| [(*page, false), (*page, true)]) {
        let disk = intact_disk.deep_copy();
        // A replacement of records leaves such pieces.
        for byte in [0, 1] {
            let other = Piece::new(page.get_range().start, &[byte; SEGMENT_LEN as usize]);
            disk.create_file(&other.get_name()).unwrap();
        }
        match is_removed {
            true => disk.remove_file(&page.get_name()).unwrap(),
            false => assert!(disk.flip_bit(&page.get_name(), 9)),
        }
        assert_eq!(restore_restore_point(&disk, None).unwrap(), STREAM.len() as u64);
        let mut backup = open_paged_backup(&disk, ManifestCache::default());
        assert_eq!(scrub_whole_backup(&backup).pages, [page].into());
        backup.write_page(page).unwrap();
        assert!(scrub_whole_backup(&backup).pages.is_empty());
    }
}

#[test]
fn gives_replaced_records_a_new_page_and_keeps_the_earlier_one() {
    let (disk, cache) = run_continuous_backup();
    let mut backup = open_paged_backup(&disk, cache);
    let ranges = Vec::from_iter(parse_records_at(STREAM, 0).map(|item| item.unwrap().0));
    let pair = ranges.windows(2).find(|pair| pair[0].len() == pair[1].len()).unwrap();
    assert!(backup.replace_records(pair[1].start as u64, &STREAM[pair[0].clone()]).unwrap());
    commit_records(&mut backup, STREAM.len(), 5, 41 * DAY_MS);
    assert_eq!(restore_restore_point(&disk, Some(40)).unwrap(), STREAM.len() as u64);
    let backup = open_paged_backup(&disk, ManifestCache::default());
    let range = pair[1].start as u64..pair[1].end as u64;
    assert!(backup.read_unverified_range(range).unwrap() == STREAM[pair[0].clone()]);
}

#[test]
fn lists_everything_after_another_backup_has_replaced_it() {
    let (_, cache) = run_continuous_backup();
    let disk = create_backup_disk(1);
    assert_eq!(open_paged_backup(&disk, cache).names.len(), disk.list_files().unwrap().len());
}
