use super::*;

/// Written by version 0.1.0: two keys, and 41 bindings.
const VERSION_1_FILE: &[u8] = include_bytes!("../../../tests/data/archive-version-1");
const STREAM: &[u8] = VERSION_1_FILE.split_at(16).1;

fn create_version_1_disk(file: &[u8]) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new();
    replace_file(&disk, "archive", file);
    replace_file(&disk, "archive-index", b"never read");
    disk.open_file("archive").unwrap().unwrap().sync().unwrap();
    disk.sync_directory().unwrap();
    disk
}

#[test]
fn migrates_version_1_through_a_crash_at_every_step() {
    let (len, expected_disk) = (STREAM.len() as u64, MemoryFileSystem::new());
    open_archive(&expected_disk, 0).unwrap().append_raw(STREAM).unwrap();
    let bindings = parse_records_at(STREAM, 0).filter_map(|item| match item.unwrap().1 {
        ArchiveRecord::Binding(binding) => Some(binding),
        _ => None,
    });
    let bindings = Vec::from_iter(bindings);
    assert_eq!(bindings.len(), 41);
    for operation_count in 0.. {
        let mut is_finished = false;
        for seed in 0..8 {
            let rng = &mut Rng::with_seed(operation_count << 8 | seed);
            // The bytes beyond the checkpoint's length are discarded.
            let disk = create_version_1_disk(&[VERSION_1_FILE, &[7; 3000]].concat());
            for limit in [operation_count, rng.u64(..20)] {
                disk.set_operation_limit(Some(limit));
                is_finished |= open_archive(&disk, len).is_ok() && limit == operation_count;
                restart_machine(&disk, rng);
            }
            let archive = open_archive(&disk, len).unwrap();
            for binding in &bindings {
                let found =
                    archive.find_binding(binding.team_id, binding.key_id, &binding.request_id);
                assert_eq!(found.unwrap().as_ref(), Some(binding));
            }
            assert!(read_files(&disk, "archive-0") == read_files(&expected_disk, "archive-0"));
            let names = disk.list_files().unwrap();
            assert!(!names.iter().any(|name| name == "archive" || name == "archive-index"));
        }
        if is_finished {
            break;
        }
    }
}

#[test]
fn migration_needs_free_space_for_one_segment() {
    let disk = create_version_1_disk(VERSION_1_FILE);
    let headers_len = (STREAM.len() as u64).div_ceil(SEGMENT_LEN) * SEGMENT_HEADER_LEN;
    disk.set_capacity(Some(disk.get_used_len() + SEGMENT_LEN + headers_len));
    // The indexes need more.
    _ = open_archive(&disk, STREAM.len() as u64);
    assert!(disk.open_file("archive").unwrap().is_none());
}

#[test]
fn rejects_short_version_1_file() {
    for file_len in [3, 16, 16 + SEGMENT_LEN as usize, VERSION_1_FILE.len() - 1] {
        let disk = create_version_1_disk(&VERSION_1_FILE[..file_len]);
        assert!(is_corrupt(open_archive(&disk, STREAM.len() as u64)), "file_len {file_len}");
    }
}

#[test]
fn migrates_damaged_record_for_later_repair() {
    let disk = create_version_1_disk(VERSION_1_FILE);
    disk.flip_bit("archive", 8 * 5000);
    let reader = open_archive(&disk, STREAM.len() as u64).unwrap().create_reader();
    let offset =
        reader.list_damage().unwrap().pop_first().expect("the indexing has found the damage");
    reader.repair(offset, &STREAM[offset as usize..]).unwrap();
    assert!(read_stream(&reader) == STREAM);
}
