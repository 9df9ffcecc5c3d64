//! The leaf hashes of the trees that are not spent yet, in one local file per tree.
//!
//! A file has each subtree's hashes and a checksum, at a position that the subtree's index gives. The
//! checksum also covers the tree and the archive offset of the slice, so a hole, a misplaced block and
//! a slice of another history all read as missing.
//!
//! No write can change a part of an unreadable block, and its other slices may be readable again later.
//! So such a file is *retained* under another name, a new one takes the writes, and reads try both.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use leafsign_protocol::{KeyId, TreeId};
use parking_lot::Mutex;

use crate::file_system::blocks::splits_unreadable_block;
use crate::sync_job::FailureLatch;
use crate::{File, FileSystem, Result, StorageError};

const FILE_PREFIX: &str = "leaves-";
const RETAINED_INFIX: &str = "-retained-";
const CHECKSUM_LEN: usize = 4;

pub struct LeafFiles {
    file_system: Arc<dyn FileSystem>,
    /// Held to create or remove a file.
    state: Mutex<State>,
    latch: Mutex<FailureLatch>,
}

#[derive(Default)]
struct State {
    /// For each file, the first subtree of each slice that this process has written or read whole.
    intact_slices: BTreeMap<TreeId, Vec<u32>>,
    unsynced: BTreeSet<TreeId>,
}

/// Where the hashes of one slice are.
#[derive(Clone, Debug)]
pub struct SliceAddress {
    pub tree_id: TreeId,
    /// Of the slice's roots in the archive.
    pub slice_offset: u64,
    pub subtrees: Range<u32>,
    /// Of the hashes of one subtree.
    pub subtree_len: usize,
}

impl LeafFiles {
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<Self> {
        let names = file_system.list_files()?;
        let tree_ids = names.iter().filter_map(|name| parse_file_name(name));
        let intact_slices = tree_ids.map(|tree_id| (tree_id, Vec::new())).collect();
        let state = Mutex::new(State { intact_slices, ..State::default() });
        Ok(Self { file_system, state, latch: Mutex::default() })
    }

    pub fn is_own_file(name: &str) -> bool {
        parse_file_name(name).is_some()
    }

    /// Returns the trees that have a file.
    pub fn list_trees(&self) -> Vec<TreeId> {
        self.state.lock().intact_slices.keys().copied().collect()
    }

    /// Writes the hashes of a whole slice. Does not sync.
    pub fn write_slice(&self, slice: &SliceAddress, leaf_hashes: &[u8]) -> Result<()> {
        let mut bytes = Vec::with_capacity(slice.subtrees.len() * slice.get_record_len());
        for (index, hashes) in slice.subtrees.clone().zip(leaf_hashes.chunks(slice.subtree_len)) {
            bytes.extend_from_slice(hashes);
            bytes.extend(slice.compute_checksum(index, hashes));
        }
        let (name, mut state) = (format_file_name(slice.tree_id), self.state.lock());
        let position = slice.locate_subtree(slice.subtrees.start);
        let file = match self.file_system.open_file(&name)? {
            Some(file)
                if splits_unreadable_block(&*file, position..position + bytes.len() as u64)? =>
            {
                let number = self.open_retained_files(slice.tree_id)?.len() + 1;
                tracing::warn!(
                    name,
                    "replacing a file of leaf hashes that has an unreadable block"
                );
                file.sync()?;
                self.file_system
                    .rename_file(&name, &format_retained_name(slice.tree_id, number))?;
                self.file_system.sync_directory()?;
                self.file_system.create_file(&name)?
            }
            Some(file) => file,
            None => self.file_system.create_file(&name)?,
        };
        file.write_at(position, &bytes)?;
        state.unsynced.insert(slice.tree_id);
        state.intact_slices.entry(slice.tree_id).or_default();
        state.set_intact(slice, true);
        Ok(())
    }

    /// Returns the hashes of `subtrees`, which are in `slice`, unless one is missing or damaged.
    pub fn read_subtrees(
        &self,
        slice: &SliceAddress,
        subtrees: Range<u32>,
    ) -> Result<Option<Vec<u8>>> {
        let file = self.file_system.open_file(&format_file_name(slice.tree_id))?;
        let mut leaf_hashes =
            file.map_or(Ok(None), |file| slice.read_subtrees(&*file, &subtrees))?;
        if leaf_hashes.is_none() {
            let files = self.open_retained_files(slice.tree_id)?;
            let mut results = files.iter().map(|file| slice.read_subtrees(&**file, &subtrees));
            leaf_hashes = results.find_map(Result::transpose).transpose()?;
        }
        if leaf_hashes.is_none() || subtrees == slice.subtrees {
            self.state.lock().set_intact(slice, leaf_hashes.is_some());
        }
        Ok(leaf_hashes)
    }

    /// Returns whether this process has written or read the slice that starts at `first_subtree`, and has
    /// not found it damaged since.
    pub fn is_slice_intact(&self, tree_id: TreeId, first_subtree: u32) -> bool {
        self.state.lock().intact_slices.get(&tree_id).is_some_and(|it| it.contains(&first_subtree))
    }

    /// Does not sync, since the caller removes a file again that a power loss brings back.
    pub fn remove_tree(&self, tree_id: TreeId) -> Result<()> {
        let name = format_file_name(tree_id);
        // The file system frees the blocks when this handle closes, after the lock's release.
        let _file = self.file_system.open_file(&name)?;
        let mut state = self.state.lock();
        state.intact_slices.remove(&tree_id);
        for number in (1..=self.open_retained_files(tree_id)?.len()).rev() {
            self.file_system.remove_file(&format_retained_name(tree_id, number))?;
        }
        self.file_system.remove_file(&name)
    }

    /// Makes all completed writes durable.
    pub fn sync(&self) -> Result<()> {
        self.latch.lock().run_sync("the leaf hashes", || {
            let unsynced = std::mem::take(&mut self.state.lock().unsynced);
            let names = Vec::from_iter(unsynced.into_iter().map(format_file_name));
            if names.is_empty() { Ok(()) } else { self.file_system.sync_files(&names) }
        })
    }

    fn open_retained_files(&self, tree_id: TreeId) -> Result<Vec<Arc<dyn File>>> {
        let names = (1..).map(|number| format_retained_name(tree_id, number));
        names.map_while(|name| self.file_system.open_file(&name).transpose()).collect()
    }
}

impl State {
    fn set_intact(&mut self, slice: &SliceAddress, is_intact: bool) {
        if let Some(starts) = self.intact_slices.get_mut(&slice.tree_id) {
            starts.retain(|start| *start != slice.subtrees.start);
            starts.extend(is_intact.then_some(slice.subtrees.start));
        }
    }
}

impl SliceAddress {
    fn read_subtrees(&self, file: &dyn File, subtrees: &Range<u32>) -> Result<Option<Vec<u8>>> {
        let (position, record_len) = (self.locate_subtree(subtrees.start), self.get_record_len());
        let result = file.read_range(position, subtrees.len() * record_len);
        let bytes = match result.map_err(StorageError::classify_read_error) {
            Err(error) if error.is_corruption() => return Ok(None),
            result => result?,
        };
        let records = subtrees.clone().zip(bytes.chunks(record_len)).map(|(index, record)| {
            let (hashes, checksum) = record.split_at(self.subtree_len);
            (checksum == self.compute_checksum(index, hashes)).then_some(hashes)
        });
        Ok(records.collect::<Option<Vec<_>>>().map(|records| records.concat()))
    }

    fn get_record_len(&self) -> usize {
        self.subtree_len + CHECKSUM_LEN
    }

    fn locate_subtree(&self, index: u32) -> u64 {
        u64::from(index) * self.get_record_len() as u64
    }

    fn compute_checksum(&self, subtree_index: u32, hashes: &[u8]) -> [u8; CHECKSUM_LEN] {
        let TreeId { key_id, tree_index } = self.tree_id;
        let fields = [key_id.0, tree_index.into(), subtree_index.into(), self.slice_offset];
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(fields.map(u64::to_le_bytes).as_flattened());
        hasher.update(hashes);
        hasher.finalize().to_le_bytes()
    }
}

fn format_file_name(TreeId { key_id, tree_index }: TreeId) -> String {
    format!("{FILE_PREFIX}{:016x}-{tree_index:08}", key_id.0)
}

fn format_retained_name(tree_id: TreeId, number: usize) -> String {
    format!("{}{RETAINED_INFIX}{number}", format_file_name(tree_id))
}

fn parse_file_name(name: &str) -> Option<TreeId> {
    let retained = name.split_once(RETAINED_INFIX).filter(|(_, it)| it.parse::<usize>().is_ok());
    let name = retained.map_or(name, |(name, _)| name);
    let (key_id, tree_index) = name.strip_prefix(FILE_PREFIX)?.split_once('-')?;
    let key_id = KeyId(u64::from_str_radix(key_id, 16).ok()?);
    Some(TreeId { key_id, tree_index: tree_index.parse().ok()? })
        .filter(|tree_id| name == format_file_name(*tree_id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryFileSystem;

    const TREE_ID: TreeId = TreeId { key_id: KeyId(7), tree_index: 1 };

    fn create_address(slice_index: u32) -> SliceAddress {
        let (slice_offset, subtrees) =
            (1000 * u64::from(slice_index), 4 * slice_index..4 * (slice_index + 1));
        SliceAddress { tree_id: TREE_ID, slice_offset, subtrees, subtree_len: 2 }
    }

    #[test]
    fn writes_a_slice_beside_an_unreadable_block_and_keeps_its_other_slices() {
        let disk = MemoryFileSystem::new();
        let files = LeafFiles::open(Arc::new(disk.clone())).unwrap();
        files.write_slice(&create_address(0), b"aabbccdd").unwrap();
        for _ in 0..2 {
            disk.set_block_unreadable(&format_file_name(TREE_ID), 0);
            files.write_slice(&create_address(1), b"eeffgghh").unwrap();
            assert_eq!(files.read_subtrees(&create_address(1), 4..6).unwrap().unwrap(), b"eeff");
        }
        assert_eq!(files.read_subtrees(&create_address(0), 0..2).unwrap(), None);
        disk.clear_unreadable_blocks();
        assert_eq!(files.read_subtrees(&create_address(0), 0..2).unwrap().unwrap(), b"aabb");
        assert!(disk.list_files().unwrap().iter().all(|name| LeafFiles::is_own_file(name)));
        files.remove_tree(TREE_ID).unwrap();
        assert!(disk.list_files().unwrap().is_empty());
    }

    /// The last name is a directory, so a sync that opens each file fails.
    #[test]
    #[cfg(target_os = "linux")]
    fn syncs_thousands_of_new_files_without_a_call_for_each() {
        // On a disk, the sync would wait for the writes of other tests.
        let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let disk = crate::OsFileSystem::open(directory.path()).unwrap();
        let files = LeafFiles::open(Arc::new(disk)).unwrap();
        let tree_ids = Vec::from_iter((0..1100).map(|tree_index| TreeId { tree_index, ..TREE_ID }));
        for &tree_id in &tree_ids {
            files.write_slice(&SliceAddress { tree_id, ..create_address(0) }, b"aabbccdd").unwrap();
        }
        let path = directory.path().join(format_file_name(tree_ids[1099]));
        std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path)).unwrap();
        files.sync().unwrap();
    }

    #[test]
    fn keeps_thousands_of_synced_files_after_a_power_loss() {
        let disk = MemoryFileSystem::new();
        let files = LeafFiles::open(Arc::new(disk.clone())).unwrap();
        let slices = Vec::from_iter((0..1100).map(|tree_index| SliceAddress {
            tree_id: TreeId { tree_index, ..TREE_ID },
            ..create_address(0)
        }));
        slices.iter().for_each(|slice| files.write_slice(slice, b"aabbccdd").unwrap());
        files.sync().unwrap();
        let files = LeafFiles::open(Arc::new(disk.copy_synced())).unwrap();
        for slice in &slices {
            assert_eq!(files.read_subtrees(slice, 0..4).unwrap(), Some(b"aabbccdd".to_vec()));
        }
    }

    #[test]
    fn reads_only_the_intact_subtrees_of_the_same_slice() {
        let disk = MemoryFileSystem::new();
        let files = LeafFiles::open(Arc::new(disk.clone())).unwrap();
        files.write_slice(&create_address(1), b"aabbccdd").unwrap();
        files.sync().unwrap();
        let disk = disk.copy_synced();
        let files = LeafFiles::open(Arc::new(disk.clone())).unwrap();
        let read = |slice, subtrees| files.read_subtrees(&slice, subtrees).unwrap();
        assert_eq!(read(create_address(1), 5..7).unwrap(), b"bbcc");
        assert_eq!(read(create_address(0), 0..1), None, "a hole");
        assert_eq!(read(create_address(2), 8..9), None, "beyond the end");
        assert_eq!(read(SliceAddress { slice_offset: 5, ..create_address(1) }, 5..7), None);
        assert!(read(create_address(1), 4..8).is_some());
        assert!(files.is_slice_intact(TREE_ID, 4));

        disk.flip_bit(&format_file_name(TREE_ID), 8 * 6 * 6);
        assert_eq!(read(create_address(1), 5..7), None);
        assert!(!files.is_slice_intact(TREE_ID, 4));
        files.remove_tree(TREE_ID).unwrap();
        assert!(files.list_trees().is_empty() && disk.list_files().unwrap().is_empty());
    }
}
