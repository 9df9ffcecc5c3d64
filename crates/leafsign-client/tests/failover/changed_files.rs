//! Files that change after they were opened, and keep their length and modification time.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use leafsign_client::MessageFile;

#[test]
fn detects_an_overwrite_that_restores_the_modification_time() {
    assert_change_is_detected(|path| {
        let get_change_time =
            || path.metadata().map(|metadata| (metadata.ctime(), metadata.ctime_nsec())).unwrap();
        // A file system's clock advances in ticks.
        let earlier_time = get_change_time();
        while get_change_time() == earlier_time {
            write_version(path, "new");
        }
    });
}

#[test]
fn detects_another_file_at_the_path() {
    assert_change_is_detected(|path| {
        let directory = path.parent().unwrap();
        std::fs::rename(directory, directory.with_file_name("replaced")).unwrap();
        write_version(path, "new");
    });
}

fn assert_change_is_detected(change_file: fn(&Path)) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("dist/image");
    write_version(&path, "old");
    let file = MessageFile::open(&path).unwrap();
    file.read_chunks(|_| {}).unwrap();
    change_file(&path);
    let error = file.read_chunks(|_| {}).unwrap_err();
    assert!(error.to_string().ends_with("changed while it was being read"), "{error}");
}

fn write_version(path: &Path, content: &str) {
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(path, content).unwrap();
    File::open(path).unwrap().set_modified(UNIX_EPOCH).unwrap();
}
