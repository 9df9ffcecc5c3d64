//! Records without anchors, once their blocks have hashes.

mod neighbours;

use std::ops::Range;

use super::damage::scrub_once;
use super::misplacement::{count_matches, write_stream};
use super::placeholders::insert_placeholders;
use super::*;
use crate::{BlockHashes, IndexCheck, IndexCheckStep, SearchFilter, compute_block_hash};

/// Their records have equal lengths, and no blob lies between them.
const NUMBERS: Range<u64> = 401..500;
const ANCHORED_NUMBERS: Range<u64> = 501..520;
const RECORD_LEN: u64 = 79;
const PREFIX_LEN: u64 = (NUMBERS.end - NUMBERS.start) * RECORD_LEN;
/// The longer one leaves every record without a run.
const SEGMENT_LENS: [u64; 2] = [SEGMENT_LEN, 1 << 20];
const HASHES_FILE: &str = "archive-block-hashes";

struct Replica {
    disk: MemoryFileSystem,
    options: StorageOptions,
    archive: Archive,
    check: IndexCheck,
}

impl Replica {
    /// Appends `NUMBERS` without anchors, and then `ANCHORED_NUMBERS`.
    fn new(archive_segment_len: u64) -> Self {
        let (disk, options) =
            (MemoryFileSystem::new(), StorageOptions { archive_segment_len, ..create_options() });
        let mut archive = Archive::open(share_disk(&disk), &options, 0).unwrap();
        assert_eq!(fill_archive(&mut archive, NUMBERS), PREFIX_LEN);
        archive.set_history_hash(Some([1; 4]));
        fill_archive(&mut archive, ANCHORED_NUMBERS);
        Self { disk, options, archive, check: IndexCheck::default() }
    }

    fn create_verified(archive_segment_len: u64) -> Self {
        let mut replica = Self::new(archive_segment_len);
        replica.archive.install_hashes(replica.compute_hashes(), false).unwrap();
        assert_eq!(replica.check_index(), IndexCheckStep::Finished);
        replica
    }

    /// Restarts without the files whose names start with one of `removed_prefixes`.
    fn restart(&mut self, removed_prefixes: &[&str]) {
        self.disk = self.disk.deep_copy();
        for name in removed_prefixes.iter().flat_map(|prefix| list_files(&self.disk, prefix)) {
            self.disk.remove_file(&name).unwrap();
        }
        self.archive =
            Archive::open(share_disk(&self.disk), &self.options, self.archive.len()).unwrap();
        self.check = IndexCheck::default();
    }

    /// Builds the indexes and the checksums from the present bytes, as if they had been appended.
    fn rebuild_indexes(&mut self) {
        self.restart(&["archive-index", "archive-checksums"]);
    }

    fn read_prefix(&self) -> Vec<u8> {
        let reader = self.archive.create_reader();
        reader.read_block_copy(reader.get_block_layout(PREFIX_LEN), 0).unwrap()
    }

    fn compute_hashes(&self) -> BlockHashes {
        let (layout, bytes) =
            (self.archive.create_reader().get_block_layout(PREFIX_LEN), self.read_prefix());
        let hashes =
            layout.split_blocks(0, &bytes).flat_map(|(index, it)| compute_block_hash(index, it));
        BlockHashes::from_bytes(layout, hashes.collect()).unwrap()
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) {
        write_stream(&self.disk, self.options.archive_segment_len, offset, bytes);
    }

    fn misplace_records(&self, source_index: u64, target_index: u64, record_count: u64) {
        let block = &self.read_prefix()[(source_index * RECORD_LEN) as usize..];
        self.write_bytes(target_index * RECORD_LEN, &block[..(record_count * RECORD_LEN) as usize]);
    }

    /// Returns `Finished` once the prefix is verified, or the step that stops the check.
    fn check_index(&mut self) -> IndexCheckStep {
        while !self.archive.is_prefix_verified() {
            match self.archive.create_reader().check_index(&mut self.check).unwrap() {
                IndexCheckStep::Advanced => {}
                IndexCheckStep::Finished => {
                    self.archive.finish_index_check(&mut self.check).unwrap()
                }
                step => return step,
            }
        }
        IndexCheckStep::Finished
    }

    fn repair_from(&self, peer: &ArchiveReader) {
        let reader = self.archive.create_reader();
        scrub_once(&reader);
        for offset in reader.list_damage().unwrap().into_iter().filter(|it| *it < PREFIX_LEN) {
            let blocks = peer.read_block_copy(peer.get_block_layout(PREFIX_LEN), offset).unwrap();
            let result = reader.repair_from_unverified(offset, &blocks);
            assert!(result.is_ok() || is_invalid_argument(result));
        }
    }

    /// Overlays the damage as the scrub does once every peer has failed.
    fn overlay_damage(&self) {
        let reader = self.archive.create_reader();
        scrub_once(&reader);
        for offset in reader.list_damage().unwrap() {
            reader.insert_placeholders(offset).unwrap();
        }
    }

    /// Returns the indexes of the bindings whose lookup fails.
    fn list_lost_indexes(&self) -> Vec<u64> {
        self.assert_hides_nothing();
        let numbers = NUMBERS.filter(|number| find_number(&self.archive, *number).is_err());
        numbers.map(|number| number - NUMBERS.start).collect()
    }

    /// A verified prefix may fail a lookup or a search, but gives no wrong result.
    fn assert_hides_nothing(&self) {
        for number in NUMBERS.filter(|_| self.archive.is_prefix_verified()) {
            let result = find_number(&self.archive, number);
            let expected = Some(create_binding(number, number));
            assert!(
                result.map_or_else(|error| error.is_corruption(), |found| found == expected),
                "{number}"
            );
        }
    }

    fn assert_intact(&self) {
        assert!(self.archive.is_prefix_verified());
        for number in NUMBERS.chain(ANCHORED_NUMBERS) {
            assert_eq!(
                find_number(&self.archive, number).unwrap(),
                Some(create_binding(number, number))
            );
            let filter = SearchFilter { leaf_index: Some(number), ..SearchFilter::default() };
            assert_eq!(count_matches(&self.archive, &filter).unwrap(), 1);
        }
        let reader = self.archive.create_reader();
        scrub_once(&reader);
        assert_eq!(reader.list_damage().unwrap().pop_first(), None);
    }

    /// Installs `intact`'s hashes, and asserts that only a repair lets the verification finish.
    fn assert_verifies_after_a_repair(&mut self, intact: &Self) {
        assert!(!self.archive.is_prefix_verified());
        self.archive.install_hashes(intact.compute_hashes(), false).unwrap();
        assert_eq!(self.check_index(), IndexCheckStep::Damaged);
        assert!(!self.archive.is_prefix_verified());
        self.repair_from(&intact.archive.create_reader());
        assert_eq!(self.check_index(), IndexCheckStep::Finished);
        self.assert_intact();
        self.archive.create_reader().save_installed_hashes().unwrap();
        self.restart(&[]);
        self.assert_intact();
    }
}

/// Returns the result of repairs between three verified replicas, after `damage` has changed each.
fn repairs_three_replicas(damage: impl Fn(usize, &Replica)) -> bool {
    let replicas = [(); 3].map(|()| Replica::create_verified(SEGMENT_LEN));
    let expected = replicas[0].read_prefix();
    replicas.iter().enumerate().for_each(|(index, replica)| damage(index, replica));
    for (index, peer_index) in [(0, 1), (0, 2), (1, 2), (1, 0), (2, 0), (2, 1)].repeat(2) {
        replicas[index].repair_from(&replicas[peer_index].archive.create_reader());
        replicas[index].assert_hides_nothing();
    }
    let is_repaired = replicas.iter().all(|replica| replica.read_prefix() == expected);
    replicas.iter().filter(|_| is_repaired).for_each(Replica::assert_intact);
    is_repaired
}

#[test]
fn index_that_was_built_from_overwritten_records_hides_no_binding() {
    let cases = [(0, 8), (8, 0), (1, 4), (90, 20), (20, 96), (96, 20)];
    for (segment_len, (source_index, target_index)) in
        SEGMENT_LENS.into_iter().flat_map(|len| cases.map(|it| (len, it)))
    {
        let mut replica = Replica::new(segment_len);
        replica.misplace_records(source_index, target_index, 3);
        replica.rebuild_indexes();
        assert_eq!(find_number(&replica.archive, NUMBERS.start + target_index).unwrap(), None);
        replica.assert_verifies_after_a_repair(&Replica::new(segment_len));
    }
}

#[test]
fn copy_of_overwritten_records_hides_no_binding() {
    let (mut source, mut copy) = (Replica::new(SEGMENT_LEN), Replica::new(SEGMENT_LEN));
    source.misplace_records(0, 49, 1);
    source.rebuild_indexes();
    copy.archive.truncate(0).unwrap();
    copy.archive.append_raw(&read_stream(&source.archive.create_reader())).unwrap();
    copy.assert_verifies_after_a_repair(&Replica::new(SEGMENT_LEN));
}

#[test]
fn rebuilt_index_hides_no_binding_that_a_blob_overwrote() {
    // The longer blob moves the end of a chunk.
    for (segment_len, record_count) in SEGMENT_LENS.into_iter().flat_map(|len| [(len, 1), (len, 9)])
    {
        let mut source = open_archive(&MemoryFileSystem::new(), 0).unwrap();
        source.append_blob(1, &vec![0; record_count * RECORD_LEN as usize - 9]).unwrap();
        source.flush().unwrap();
        let mut replica = Replica::new(segment_len);
        replica.write_bytes(0, &read_stream(&source.create_reader()));
        replica.rebuild_indexes();
        replica.assert_verifies_after_a_repair(&Replica::new(segment_len));
    }
}

#[test]
fn repairs_damage_before_a_misplaced_record_without_hashes() {
    let [mut replica, peer] = [(); 2].map(|()| Replica::new(1 << 20));
    replica.misplace_records(0, 60, 1);
    replica.write_bytes(20 * RECORD_LEN + 20, &[0xff]);
    replica.rebuild_indexes();
    let (reader, misplaced) =
        (replica.archive.create_reader(), replica.read_prefix().split_off(4096));
    let offset = reader.list_damage().unwrap().pop_first().unwrap();
    reader
        .repair(offset, &peer.archive.create_reader().read_copy(offset..PREFIX_LEN).unwrap())
        .unwrap();
    assert!(find_number(&replica.archive, NUMBERS.start + 20).unwrap().is_some());
    assert!(replica.read_prefix().ends_with(&misplaced));
}

#[test]
fn intact_index_is_kept() {
    let mut replica = Replica::new(SEGMENT_LEN);
    replica.options.hash_seed = [7; 16];
    replica.restart(&[]);
    let runs = read_files(&replica.disk, RUN_PREFIX);
    replica.archive.install_hashes(replica.compute_hashes(), false).unwrap();
    assert_eq!(replica.check_index(), IndexCheckStep::Finished);
    assert!(!runs.is_empty() && read_files(&replica.disk, RUN_PREFIX) == runs);
}

#[test]
fn reads_and_copies_pass_no_block_that_lacks_its_hash() {
    for segment_len in SEGMENT_LENS {
        let replica = Replica::create_verified(segment_len);
        let (reader, intact) = (replica.archive.create_reader(), replica.read_prefix());
        replica.misplace_records(0, 60, 3);
        assert!(is_corrupt(find_number(&replica.archive, NUMBERS.start + 60)));
        assert!(is_corrupt(count_matches(&replica.archive, &SearchFilter::default())));
        let filter = SearchFilter { key_id: Some(0), ..SearchFilter::default() };
        assert!(is_corrupt(count_matches(&replica.archive, &filter)));
        assert!(is_corrupt(reader.read_unverified(0, PREFIX_LEN as usize)));
        assert!(intact.starts_with(&reader.read_copy(0..PREFIX_LEN).unwrap()));
    }
}

#[test]
fn repairs_copies_of_which_each_pair_lacks_a_record() {
    assert!(repairs_three_replicas(|index, replica| {
        [[20, 50], [50, 80], [20, 80]][index]
            .into_iter()
            .for_each(|it| replica.misplace_records(0, it, 1))
    }));
}

#[test]
fn repairs_copies_that_differ_in_many_adjacent_blocks() {
    let block_len = SEGMENT_LEN / 8;
    assert!(repairs_three_replicas(|index, replica| {
        let block = &replica.read_prefix()[..block_len as usize];
        for block_index in (1 + index as u64..PREFIX_LEN / block_len).step_by(3) {
            replica.write_bytes(block_index * block_len, block);
        }
    }));
}

/// The first block has the records below index 51.
fn create_replicas_with_one_block<const COUNT: usize>() -> [Replica; COUNT] {
    [(); COUNT].map(|()| Replica::create_verified(1 << 20))
}

#[test]
fn combines_two_copies_of_a_block_unless_both_lack_one_record() {
    let cases: [(&[u64], &[u64], bool); 4] = [
        (&[20], &[22], true),
        (&[22], &[20], true),
        (&[10, 30], &[20, 40], true),
        (&[20], &[21], false),
    ];
    for (local_indexes, peer_indexes, is_repairable) in cases {
        let [local, peer] = create_replicas_with_one_block();
        let intact = local.read_prefix();
        local_indexes.iter().for_each(|index| local.misplace_records(0, *index, 2));
        peer_indexes.iter().for_each(|index| peer.misplace_records(0, *index, 2));
        let expected = if is_repairable { intact } else { local.read_prefix() };
        local.repair_from(&peer.archive.create_reader());
        assert!(local.read_prefix() == expected, "{local_indexes:?} and {peer_indexes:?}");
        local.assert_hides_nothing();
    }
}

#[test]
fn combines_three_copies_of_a_block() {
    let cases: [fn(usize, &Replica); 3] = [
        // Each pair of copies lacks a record.
        |index, replica| {
            let targets = [[10, 20], [20, 30], [10, 30]][index];
            targets.into_iter().for_each(|target| replica.misplace_records(0, target, 1))
        },
        // Adjacent sectors leave no gap between the differences.
        |index, replica| replica.write_bytes(512 * (1 + index as u64), &[0xa5; 512]),
        // The copies differ in more parts than a search combines.
        |index, replica| {
            (1 + index as u64..50).step_by(3).for_each(|it| replica.misplace_records(0, it, 1))
        },
    ];
    for (case_index, damage) in cases.into_iter().enumerate() {
        let replicas = create_replicas_with_one_block::<3>();
        let expected = replicas[0].read_prefix();
        replicas.iter().enumerate().for_each(|(index, replica)| damage(index, replica));
        replicas[1..].iter().for_each(|it| replicas[0].repair_from(&it.archive.create_reader()));
        assert!(replicas[0].read_prefix() == expected, "case {case_index}");
        replicas[0].assert_intact();
    }
}

#[test]
fn no_repair_replaces_a_block_that_every_copy_lacks() {
    assert!(!repairs_three_replicas(|index, replica| replica.misplace_records(
        index as u64,
        50,
        1
    )));
}

#[test]
fn misplaced_record_of_a_peer_replaces_no_placeholder_or_intact_record() {
    let [replica, peer, intact] = [(); 3].map(|()| Replica::create_verified(SEGMENT_LEN));
    let (reader, offset) = (replica.archive.create_reader(), 20 * RECORD_LEN);
    peer.misplace_records(0, 20, 1);
    let records = &peer.read_prefix()[offset as usize..];
    reader.report_misplaced(offset);
    reader.repair(offset, records).unwrap();
    replica.assert_intact();

    replica.write_bytes(offset + 20, &[0xff]);
    scrub_once(&reader);
    assert!(
        reader.insert_placeholders(reader.list_damage().unwrap().pop_first().unwrap()).unwrap()
    );
    assert!(is_invalid_argument(reader.repair(offset, records)));
    replica.repair_from(&peer.archive.create_reader());
    assert!(
        reader.is_placeholder(offset)
            && is_corrupt(find_number(&replica.archive, NUMBERS.start + 20))
    );
    assert!(find_number(&replica.archive, NUMBERS.start + 30).unwrap().is_some());
    replica.repair_from(&intact.archive.create_reader());
    replica.assert_intact();
}

/// Returns a verified replica that has saved its hashes and its tail index.
fn create_saved_replica(segment_len: u64) -> Replica {
    let mut replica = Replica::create_verified(segment_len);
    replica.archive.create_reader().save_installed_hashes().unwrap();
    replica.archive.create_sync_job().unwrap().run().unwrap();
    replica
}

/// Returns the record of `binding`, without an anchor.
fn encode_unanchored(binding: &BindingRecord) -> Vec<u8> {
    let mut archive = open_archive(&MemoryFileSystem::new(), 0).unwrap();
    archive.append_binding(binding).unwrap();
    archive.flush().unwrap();
    read_stream(&archive.create_reader())
}

#[test]
fn loses_only_the_changed_record_of_a_block_that_no_peer_has() {
    const INDEX: u64 = 20;
    fn replace_binding(replica: &Replica, change: fn(&mut BindingRecord)) {
        let mut binding = create_binding(NUMBERS.start + INDEX, NUMBERS.start + INDEX);
        change(&mut binding);
        replica.write_bytes(INDEX * RECORD_LEN, &encode_unanchored(&binding));
    }
    let changes: [fn(&Replica); 6] = [
        |replica| replica.write_bytes(INDEX * RECORD_LEN + 20, &[0xff]),
        // This is the length in the frame's header.
        |replica| replica.write_bytes(INDEX * RECORD_LEN + 4, &[0xff]),
        |replica| replica.misplace_records(0, INDEX, 1),
        // Another history has bound the same request at the same offset.
        |replica| replace_binding(replica, |binding| binding.leaf_index += 1),
        |replica| replace_binding(replica, |binding| binding.message_digest[0] ^= 1),
        |replica| replace_binding(replica, |binding| binding.key_id += 1 << 16),
    ];
    for (segment_len, restarts) in SEGMENT_LENS.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for (case_index, change) in changes.into_iter().enumerate() {
            let mut replica = create_saved_replica(segment_len);
            change(&replica);
            if restarts {
                replica.restart(&[]);
            }
            replica.overlay_damage();
            assert_eq!(replica.list_lost_indexes(), [INDEX], "{segment_len}, case {case_index}");
            let damaged_offsets = replica.archive.create_reader().list_damage().unwrap();
            assert_eq!(damaged_offsets, [INDEX * RECORD_LEN].into());

            replica.repair_from(&Replica::new(segment_len).archive.create_reader());
            replica.assert_intact();
        }
    }
}

#[test]
fn unverified_run_proves_no_record() {
    let (mut replica, hashes) =
        (Replica::new(SEGMENT_LEN), Replica::new(SEGMENT_LEN).compute_hashes());
    replica.misplace_records(0, 20, 1);
    replica.rebuild_indexes();
    let reader = replica.archive.create_reader();
    for is_accepted in [false, true] {
        replica.archive.install_hashes(hashes.clone(), is_accepted).unwrap();
        replica.overlay_damage();
        assert!(reader.is_placeholder(20 * RECORD_LEN));
        replica.check_index();
    }
    assert!(replica.archive.is_prefix_verified());
    replica.archive.create_reader().save_installed_hashes().unwrap();
    replica.restart(&[]);
    replica.overlay_damage();
    assert!(replica.archive.create_reader().is_placeholder(20 * RECORD_LEN));
}

#[test]
fn placeholder_from_an_unverified_index_needs_an_acceptance() {
    for segment_len in SEGMENT_LENS {
        let (mut replica, hashes) =
            (Replica::new(segment_len), Replica::new(segment_len).compute_hashes());
        replica.misplace_records(0, 60, 1);
        replica.rebuild_indexes();
        replica.archive.create_sync_job().unwrap().run().unwrap();
        replica.archive.install_hashes(hashes.clone(), false).unwrap();
        assert_eq!(replica.check_index(), IndexCheckStep::Damaged);
        let reader = replica.archive.create_reader();
        assert!(
            reader.insert_placeholders(reader.list_damage().unwrap().pop_first().unwrap()).unwrap()
        );
        assert!(matches!(replica.check_index(), IndexCheckStep::Lost { .. }));
        replica.archive.install_hashes(hashes, true).unwrap();
        assert_eq!(replica.check_index(), IndexCheckStep::Finished);
    }
}

#[test]
fn repair_of_an_accepted_prefix_keeps_the_replaced_block() {
    let [mut replica, accepted] = [(); 2].map(|()| Replica::new(1 << 20));
    let original = replica.read_prefix();
    accepted.misplace_records(0, 60, 1);
    replica.archive.install_hashes(accepted.compute_hashes(), true).unwrap();
    replica.repair_from(&accepted.archive.create_reader());
    assert!(replica.read_prefix() == accepted.read_prefix());
    assert!(read_file(&replica.disk, "replaced-block-4096") == original[4096..]);
}

#[test]
fn hashes_outlast_a_restart_but_no_damage_or_truncation() {
    let mut replica = Replica::create_verified(SEGMENT_LEN);
    replica.archive.create_reader().save_installed_hashes().unwrap();
    replica.misplace_records(0, 60, 1);
    replica.rebuild_indexes();
    assert!(replica.archive.is_prefix_verified());
    assert!(is_corrupt(find_number(&replica.archive, NUMBERS.start + 60)));

    let file = read_file(&replica.disk, HASHES_FILE);
    replica.disk.flip_bit(HASHES_FILE, 8 * 30);
    replica.restart(&[]);
    assert!(!replica.archive.is_prefix_verified());

    replace_file(&replica.disk, HASHES_FILE, &file);
    replica.restart(&[]);
    replica.archive.truncate(RECORD_LEN).unwrap();
    assert!(
        !replica.archive.is_prefix_verified() && list_files(&replica.disk, HASHES_FILE).is_empty()
    );
}

#[test]
fn view_reads_substitutes_and_changes_no_file() {
    let [replica, intact] = [(); 2].map(|()| Replica::new(1 << 20));
    replica.misplace_records(0, 60, 1);
    let (reader, original, expected) =
        (replica.archive.create_reader(), replica.read_prefix(), intact.read_prefix());
    let read_view = |substitutes| {
        reader.create_view(intact.compute_hashes(), substitutes).read_raw(0, PREFIX_LEN, usize::MAX)
    };
    assert!(is_corrupt(read_view([].into())));
    assert!(read_view([(1, expected[4096..].to_vec().into())].into()).unwrap() == expected);
    assert!(replica.read_prefix() == original && !reader.has_suspected_damage());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Writes of any alignment come before the index's build, before the installation, and after it.
    #[test]
    fn verified_prefix_hides_no_binding(seed: u64) {
        let rng = &mut Rng::with_seed(seed);
        let segment_len = rng.choice(SEGMENT_LENS).unwrap();
        let (mut replica, intact) = (Replica::new(segment_len), Replica::new(segment_len));
        let misplace_bytes = |replica: &Replica, rng: &mut Rng| {
            let unit_len = if rng.bool() { RECORD_LEN } else { 1 };
            let mut draw_len = |max_len: u64| rng.u64(..max_len / unit_len) * unit_len;
            let len = draw_len(1000);
            let [source, target] = [(); 2].map(|()| draw_len(PREFIX_LEN - len));
            replica.write_bytes(target, &intact.read_prefix()[source as usize..][..len as usize]);
        };
        misplace_bytes(&replica, rng);
        replica.rebuild_indexes();
        misplace_bytes(&replica, rng);
        replica.archive.install_hashes(intact.compute_hashes(), false).unwrap();
        for round in 0..8 {
            match rng.u8(..4) {
                0 if round < 4 => misplace_bytes(&replica, rng),
                1 => {
                    replica.archive.create_reader().save_installed_hashes().unwrap();
                    replica.restart(if rng.bool() { &["archive-index"] } else { &[] });
                }
                _ => {}
            }
            replica.check_index();
            replica.assert_hides_nothing();
            if round >= 4 || rng.bool() {
                replica.repair_from(&intact.archive.create_reader());
            }
        }
        prop_assert_eq!(replica.check_index(), IndexCheckStep::Finished);
        replica.assert_intact();
    }
}

/// The scrub asks each peer for such a record, and then gives it a placeholder.
#[test]
fn keeps_listing_a_damaged_record_of_an_accepted_prefix_after_a_peer_s_equal_copy() {
    let mut replica = Replica::new(SEGMENT_LEN);
    assert!(replica.disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + RECORD_LEN + 20)));
    replica.archive.install_hashes(replica.compute_hashes(), true).unwrap();
    let reader = replica.archive.create_reader();
    scrub_once(&reader);
    assert_eq!(reader.list_damage().unwrap(), [RECORD_LEN].into());
    let blocks = reader.read_block_copy(reader.get_block_layout(PREFIX_LEN), RECORD_LEN).unwrap();
    reader.repair(0, &blocks).unwrap();
    assert_eq!(reader.list_damage().unwrap(), [RECORD_LEN].into());
}

/// No index lists a blob, so one placeholder covers all three.
#[test]
fn loses_only_the_damaged_blob_once_its_block_is_accepted() {
    let disk = MemoryFileSystem::new();
    let mut archive = open_archive(&disk, 0).unwrap();
    let offsets = [1, 2, 3].map(|byte| archive.append_blob(1, &[byte; 50]).unwrap());
    let (len, reader) = (fill_archive(&mut archive, 0..0), archive.create_reader());
    let compute_hashes = || {
        let layout = reader.get_block_layout(len);
        let hash = compute_block_hash(0, &reader.read_block_copy(layout, 0).unwrap());
        BlockHashes::from_bytes(layout, hash.to_vec().into()).unwrap()
    };
    archive.install_hashes(compute_hashes(), false).unwrap();
    assert!(disk.flip_bit(FIRST_SEGMENT, 8 * (SEGMENT_HEADER_LEN + offsets[2] + 20)));
    insert_placeholders(&archive);
    assert!(archive.read_blob(offsets[1]).is_err());
    archive.install_hashes(compute_hashes(), true).unwrap();
    insert_placeholders(&archive);
    assert_eq!(archive.read_blob(offsets[1]).unwrap(), [2; 50]);
    assert!(reader.is_placeholder(offsets[2]));
}
