//! Two writers of one store without a lock, as in a bucket.

use super::*;

/// The steps of one run, in order.
#[derive(Clone, Copy, Debug)]
enum Step {
    Open,
    Upload,
    Commit,
    RemoveExpired,
}

const STEPS: [Step; 4] = [Step::Open, Step::Upload, Step::Commit, Step::RemoveExpired];

#[derive(Default)]
struct Writer {
    backup: Option<Backup>,
    step_count: usize,
    /// The number and the archive length of its restore point, if its commit has succeeded.
    committed: Option<(u64, u64)>,
}

impl Writer {
    fn run_next_step(&mut self, disk: &MemoryFileSystem, max_len: usize) {
        let backup = self.backup.get_or_insert_with(|| open_backup(disk).unwrap());
        let archive_len = get_whole_records_len(&STREAM[..max_len]) as u64;
        match STEPS[self.step_count] {
            Step::Open => {}
            Step::Upload => {
                let archive_len = archive_len.max(backup.get_archive_len());
                let records = &STREAM[backup.get_archive_len() as usize..archive_len as usize];
                backup.append_archive(records).unwrap();
                backup.write_buffer().unwrap();
            }
            Step::Commit => {
                let checkpoint = decode_checkpoint(VERSION_1_FILES[1].1.to_vec()).unwrap().unwrap();
                let archive_len = backup.get_archive_len();
                let result = backup.commit_checkpoint(&Checkpoint { archive_len, ..checkpoint });
                self.committed = result.ok().map(|number| (number, archive_len));
            }
            Step::RemoveExpired if self.committed.is_none() => {}
            Step::RemoveExpired => backup.remove_expired_restore_points(1).unwrap(),
        }
        self.step_count += 1;
    }
}

#[test]
fn every_committed_restore_point_survives_any_interleaving_of_two_writers() {
    // Bit `n` of a schedule selects the writer of step `n`.
    for schedule in (0..=u8::MAX).filter(|bits| bits.count_ones() as usize == STEPS.len()) {
        let (disk, mut writers) = (MemoryFileSystem::new(), <[Writer; 2]>::default());
        add_restore_point(&disk, STREAM.len() / 4, 0).unwrap();
        for index in (0..8).map(|step| usize::from(schedule >> step & 1)) {
            writers[index].run_next_step(&disk, STREAM.len() * (2 + index) / 4);
        }
        let committed = Vec::from_iter(writers.iter().filter_map(|writer| writer.committed));
        assert!(!committed.is_empty(), "schedule {schedule:08b}");
        for (number, archive_len) in committed {
            let result = restore_restore_point(&disk, Some(number)).map_err(|it| it.to_string());
            assert_eq!(result, Ok(archive_len), "schedule {schedule:08b}");
        }
        // The next run continues from whatever they have left.
        let archive_len = add_restore_point(&disk, STREAM.len(), 0).unwrap();
        assert_eq!(restore_restore_point(&disk, None).unwrap(), archive_len);
    }
}

#[test]
fn keeps_a_manifest_that_another_writer_has_reported_and_continued() {
    let (disk, max_len) = (MemoryFileSystem::new(), STREAM.len() / 2);
    let [mut first, mut second] = <[Writer; 2]>::default();
    second.run_next_step(&disk, max_len);
    STEPS.iter().for_each(|_| first.run_next_step(&disk, max_len));
    add_restore_point(&disk, STREAM.len(), 0).unwrap();
    STEPS[1..].iter().for_each(|_| second.run_next_step(&disk, max_len));
    assert_eq!(second.committed, None);
    let (number, archive_len) = first.committed.unwrap();
    assert_eq!(restore_restore_point(&disk, Some(number)).unwrap(), archive_len);
}

#[test]
fn takes_no_object_for_damage_that_another_writer_has_expired() {
    let disk = create_backup_disk(3);
    let (stale, mut damage) = (open_backup(&disk).unwrap(), Damage::default());
    for day_count in 10..14 {
        add_restore_point(&disk, STREAM.len(), day_count * DAY_MS).unwrap();
    }
    let first_piece = stale.pieces[0];
    disk.flip_bit(&first_piece.get_name(), 0);
    stale.scrub_objects(&mut ScrubPass::default(), 1000, &mut damage).unwrap();
    assert!(damage.pieces.len() > 1 && !damage.other_names.is_empty(), "{damage:?}");
    open_backup(&disk).unwrap().retain_needed_damage(&mut damage);
    assert_eq!(damage, Damage { pieces: [first_piece].into(), ..Damage::default() });
}
