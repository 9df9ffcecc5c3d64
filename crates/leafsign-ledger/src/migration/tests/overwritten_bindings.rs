//! Replays of a log of release 0.1.0 that retries a request whose binding is overwritten.

use std::ops::Range;

use leafsign_protocol::{LogPosition, encode};

use super::*;
use crate::storage::BindingRecord;

/// A directory whose log ends with a retry and then a new request, both of which the release applied.
struct RetriedDirectory {
    files: MemoryFileSystem,
    /// The state and the records that the release had.
    expected: Disk,
    /// The retried binding, and another of its length.
    retried_range: Range<usize>,
    other_range: Range<usize>,
    /// The binding of the new request.
    new_range: Range<usize>,
}

impl RetriedDirectory {
    fn new() -> Self {
        let files = load_replica("killed");
        let bindings = list_bindings(&read_old_archive(&files));
        let is_same_len = |pair: &&[(Range<usize>, _)]| pair[0].0.len() == pair[1].0.len();
        let [(other_range, _), (retried_range, retried)] =
            bindings.windows(2).find(is_same_len).unwrap()
        else {
            unreachable!("a window has two bindings")
        };
        assert!(retried_range.end as u64 <= get_checkpoint(&files).archive_len);
        let new_id = "n".repeat(retried.request_id.len());
        append_request(&files, retried, &retried.request_id);
        append_request(&files, retried, &new_id);

        let expected = open_disk(&files.deep_copy()).unwrap();
        let records = read_archive(&expected.archive);
        let all_bindings = list_bindings(&records);
        let is_retried = |binding: &BindingRecord| {
            (binding.key_id, &binding.request_id) == (retried.key_id, &retried.request_id)
        };
        assert_eq!(all_bindings.iter().filter(|(_, binding)| is_retried(binding)).count(), 1);
        let (new_range, new_binding) = all_bindings.last().unwrap().clone();
        assert_eq!(new_binding.request_id, new_id);
        let (retried_range, other_range) = (retried_range.clone(), other_range.clone());
        let directory = Self { files, expected, retried_range, other_range, new_range };
        directory.write_records(0, &records);
        directory
    }

    fn write_records(&self, offset: usize, records: &[u8]) {
        let file = self.files.open_file("archive").unwrap().unwrap();
        file.write_at((ARCHIVE_HEADER_LEN + offset) as u64, records).unwrap();
        file.sync().unwrap();
    }

    fn overwrite_retried_binding(&self) {
        let records = read_old_archive(&self.files);
        self.write_records(self.retried_range.start, &records[self.other_range.clone()]);
    }

    /// The release did not sync the records after its checkpoint.
    fn lose_new_binding(&self) {
        self.write_records(self.new_range.start, &vec![0; self.new_range.len()]);
    }

    fn assert_released_leaves(&self, files: &MemoryFileSystem) {
        let (disk, start) = (open_disk(files).unwrap(), self.retried_range.end);
        assert_eq!(disk.metadata, self.expected.metadata);
        assert!(disk.state.encode() == self.expected.state.encode(), "the states differ");
        let expected_records = read_archive(&self.expected.archive);
        assert!(read_archive(&disk.archive)[start..] == expected_records[start..]);
        assert!(files.open_file("released-tail").unwrap().is_none());
    }

    /// Passes the files to `check` after a power loss at each step of the migration, and after its end.
    fn interrupt_migration(&self, check: impl Fn(&MemoryFileSystem)) {
        for operation_count in 0.. {
            let files = self.files.deep_copy();
            files.set_operation_limit(Some(operation_count));
            let result = migrate_directory(&(Arc::new(files.clone()) as _), &Default::default());
            files.set_operation_limit(None);
            files.lose_power(operation_count);
            check(&files);
            if result.is_ok() {
                break;
            }
        }
    }
}

fn list_bindings(records: &[u8]) -> Vec<(Range<usize>, BindingRecord)> {
    let bindings = parse_records_at(records, 0).filter_map(|item| match item.unwrap() {
        (range, ArchiveRecord::Binding(binding)) => Some((range, binding)),
        _ => None,
    });
    bindings.collect()
}

/// Logs the request of `binding` again, under `request_id`, which has the same length.
fn append_request(files: &MemoryFileSystem, binding: &BindingRecord, request_id: &str) {
    let mut log = open_log(files);
    let entries = (0..log.get_next_index()).map(|it| Entry::parse(&log.read(it).unwrap()).unwrap());
    let entries = Vec::from_iter(entries);
    let position = entries.last().unwrap().position;
    let position = LogPosition { index: position.index + 1, ..position };
    let ticks = Vec::from_iter(entries.into_iter().filter_map(|entry| entry.payload.tick));
    let pattern = [binding.request_id.as_bytes(), &binding.message_digest].concat();
    let mut proposals = ticks.iter().flat_map(|tick| &tick.proposals);
    let proposal = proposals.find(|proposal| proposal.command.ends_with(&pattern)).unwrap();
    let mut command = proposal.command.to_vec();
    let start = command.len() - pattern.len();
    command[start..][..request_id.len()].copy_from_slice(request_id.as_bytes());

    let last_tick = ticks.last().unwrap();
    let proposals = vec![(proposal.origin, 1_000_000 + position.index, command)];
    let tick = (last_tick.wall_time_ms, 0u64, last_tick.committed_index, None::<()>, proposals);
    log.append(position.index, &encode(&(position, Some(tick), None::<()>, None::<()>))).unwrap();
    log.create_sync_job().run().unwrap();
}

fn assert_quarantined(files: &MemoryFileSystem) {
    let disk = open_disk(files).unwrap();
    assert_eq!(
        (disk.metadata.damage, disk.metadata.is_quorum_eligible, disk.state.history.get_mark()),
        (Damage::Quarantined, false, None)
    );
}

/// The release gave that leaf to the next request.
#[test]
fn replay_spends_no_leaf_on_the_retry_of_an_overwritten_binding() {
    let directory = RetriedDirectory::new();
    directory.overwrite_retried_binding();
    directory.interrupt_migration(|files| directory.assert_released_leaves(files));
}

#[test]
fn quarantines_a_disk_that_cannot_tell_a_retry_from_a_new_request() {
    let directory = RetriedDirectory::new();
    directory.overwrite_retried_binding();
    directory.lose_new_binding();
    directory.interrupt_migration(assert_quarantined);
}

#[test]
fn quarantines_a_disk_whose_later_records_are_misplaced_too() {
    let directory = RetriedDirectory::new();
    directory.overwrite_retried_binding();
    let records = read_old_archive(&directory.files);
    directory.write_records(directory.new_range.start, &records[directory.other_range.clone()]);
    assert_quarantined(&directory.files);
}

#[test]
fn replay_over_an_intact_archive_needs_no_later_record() {
    let directory = RetriedDirectory::new();
    directory.lose_new_binding();
    directory.assert_released_leaves(&directory.files);
}
