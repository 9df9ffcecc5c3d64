//! A simulated disk with power loss and injected faults.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};

use super::blocks::BLOCK_LEN;
use super::{File, FileSystem};
use crate::error::EIO;
use crate::{Result, StorageError};

/// A directory in memory that distinguishes synced from unsynced state. Clones share the directory.
#[derive(Clone, Default)]
pub struct MemoryFileSystem(Arc<Mutex<Disk>>);

impl MemoryFileSystem {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns an independent copy, with the unsynced state and without the injected faults.
    pub fn deep_copy(&self) -> Self {
        let mut disk = self.0.lock().clone();
        disk.faults = Faults::default();
        for inode in disk.inodes.values_mut() {
            (inode.handle_counter, inode.unreadable_blocks) = Default::default();
        }
        Self(Arc::new(Mutex::new(disk)))
    }

    /// Returns an independent copy that holds only what has been synced.
    pub fn copy_synced(&self) -> Self {
        let copy = self.deep_copy();
        copy.revert_unsynced(0, &mut Rng::with_seed(0));
        copy
    }

    /// Keeps, drops or tears each unsynced write, and keeps or drops each unsynced directory
    /// change, as `seed` decides. Open files fail afterwards, and injected faults are cleared.
    pub fn lose_power(&self, seed: u64) {
        let mut rng = Rng::with_seed(seed);
        self.revert_unsynced([0, 50, 90, 100][rng.usize(..4)], &mut rng);
    }

    fn revert_unsynced(&self, keep_percent: u32, rng: &mut Rng) {
        let disk = &mut *self.0.lock();
        for change in std::mem::take(&mut disk.unsynced_changes) {
            if rng.u32(..100) < keep_percent {
                change.apply_to(&mut disk.synced_entries);
            }
        }
        disk.entries = disk.synced_entries.clone();
        for inode in disk.inodes.values_mut() {
            for mut write in std::mem::take(&mut inode.unsynced_writes) {
                if rng.u32(..100) < keep_percent || write.tear(rng, keep_percent) {
                    write.apply_to(&mut inode.synced_data);
                }
            }
            inode.data.clone_from(&inode.synced_data);
        }
        disk.boot_count += 1;
        disk.faults = Faults::default();
    }

    /// While set, every sync fails. As on Linux, the affected writes stay readable, but no later
    /// sync makes them durable.
    pub fn set_sync_failure(&self, is_failing: bool) {
        self.0.lock().faults.is_sync_failing = is_failing;
    }

    /// Limits the sum of the file lengths. A write past `capacity` is cut short and fails.
    pub fn set_capacity(&self, capacity: Option<u64>) {
        self.0.lock().faults.capacity = capacity;
    }

    /// Lets `operation_count` more modifications and syncs succeed, and fails all later ones
    /// without effect. This stops a process at a chosen step.
    pub fn set_operation_limit(&self, operation_count: Option<u64>) {
        self.0.lock().faults.remaining_operations = operation_count;
    }

    /// Makes each read of the byte at `position` of the file `name` fail as at a bad sector, until
    /// a write covers it or the machine loses power.
    pub fn set_unreadable(&self, name: &str, position: u64) {
        let mut disk = self.0.lock();
        let inode_id = disk.entries[name];
        disk.faults.unreadable_bytes.push((inode_id, position));
    }

    /// Makes each read of the block at `position` of the file `name` fail, and each write to a part of that
    /// block, as a file system does. A write of the whole block ends the error, and a power loss does not.
    pub fn set_block_unreadable(&self, name: &str, position: u64) {
        let mut disk = self.0.lock();
        let inode_id = disk.entries[name];
        disk.get_inode(inode_id).unreadable_blocks.insert(position / BLOCK_LEN);
    }

    /// Ends the errors of [`Self::set_block_unreadable`]. The blocks have their earlier bytes.
    pub fn clear_unreadable_blocks(&self) {
        self.0.lock().inodes.values_mut().for_each(|inode| inode.unreadable_blocks.clear());
    }

    /// Returns the sum of the file lengths.
    pub fn get_used_len(&self) -> u64 {
        self.0.lock().get_used_len()
    }

    /// Inverts bit `bit_index`, modulo the length in bits, of the file `name`.
    /// Returns false if the file is missing or empty.
    pub fn flip_bit(&self, name: &str, bit_index: u64) -> bool {
        let mut disk = self.0.lock();
        let Some(&inode_id) = disk.entries.get(name) else { return false };
        let inode = disk.get_inode(inode_id);
        let Some(index) = (bit_index / 8).checked_rem(inode.data.len() as u64) else {
            return false;
        };
        for data in [&mut inode.data, &mut inode.synced_data] {
            if let Some(byte) = data.get_mut(index as usize) {
                *byte ^= 1 << (bit_index % 8);
            }
        }
        true
    }

    fn create_handle(&self, disk: &mut Disk, name: &str, inode_id: InodeId) -> Arc<dyn File> {
        Arc::new(MemoryFile {
            disk: self.0.clone(),
            name: name.to_owned(),
            inode_id,
            boot_count: disk.boot_count,
            _handle_counter: disk.get_inode(inode_id).handle_counter.clone(),
        })
    }
}

impl FileSystem for MemoryFileSystem {
    fn get_free_bytes(&self) -> Result<u64> {
        Ok(self.0.lock().get_free_len())
    }

    fn list_files(&self) -> Result<Vec<String>> {
        Ok(self.0.lock().entries.keys().cloned().collect())
    }

    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn File>>> {
        let mut disk = self.0.lock();
        let inode_id = disk.entries.get(name).copied();
        Ok(inode_id.map(|inode_id| self.create_handle(&mut disk, name, inode_id)))
    }

    fn create_file(&self, name: &str) -> Result<Arc<dyn File>> {
        if let Some(file) = self.open_file(name)? {
            return file.set_len(0).map(|()| file);
        }
        let mut disk = self.0.lock();
        disk.faults.count_operation("create", name)?;
        let inode_id = disk.next_inode_id;
        disk.next_inode_id += 1;
        disk.inodes.insert(inode_id, Inode::default());
        disk.change_directory(None, Some((name, inode_id)));
        Ok(self.create_handle(&mut disk, name, inode_id))
    }

    fn rename_file(&self, from: &str, to: &str) -> Result<()> {
        let mut disk = self.0.lock();
        disk.faults.count_operation("rename", from)?;
        let inode_id = disk.entries.get(from).copied();
        let inode_id = inode_id
            .ok_or_else(|| StorageError::from_io("rename", from, ErrorKind::NotFound.into()))?;
        disk.change_directory(Some(from), Some((to, inode_id)));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        let mut disk = self.0.lock();
        disk.faults.count_operation("remove", name)?;
        disk.change_directory(Some(name), None);
        Ok(())
    }

    fn sync_directory(&self) -> Result<()> {
        let disk = &mut *self.0.lock();
        disk.faults.count_operation("sync", "the directory")?;
        disk.faults.check_sync("the directory")?;
        disk.unsynced_changes.clear();
        disk.synced_entries.clone_from(&disk.entries);
        disk.inodes.retain(|inode_id, inode| {
            Arc::strong_count(&inode.handle_counter) > 1
                || disk.entries.values().any(|linked_id| linked_id == inode_id)
        });
        Ok(())
    }
}

struct MemoryFile {
    disk: Arc<Mutex<Disk>>,
    name: String,
    inode_id: InodeId,
    boot_count: u64,
    _handle_counter: Arc<()>,
}

impl MemoryFile {
    fn lock_disk(&self, operation: &'static str) -> Result<MutexGuard<'_, Disk>> {
        let disk = self.disk.lock();
        if disk.boot_count != self.boot_count {
            let cause = io::Error::other("the file was opened before a power loss");
            return Err(StorageError::from_io(operation, &self.name, cause));
        }
        Ok(disk)
    }

    /// Returns whether a byte is among the `len` bytes of this file from `offset`.
    fn create_range_filter(&self, offset: u64, len: usize) -> impl Fn(&(InodeId, u64)) -> bool {
        move |(inode_id, position)| {
            *inode_id == self.inode_id && (offset..offset + len as u64).contains(position)
        }
    }

    fn create_device_error(&self, operation: &'static str) -> StorageError {
        StorageError::from_io(operation, &self.name, io::Error::from_raw_os_error(EIO))
    }

    fn start_modification(&self, operation: &'static str) -> Result<MutexGuard<'_, Disk>> {
        let mut disk = self.lock_disk(operation)?;
        disk.faults.count_operation(operation, &self.name)?;
        Ok(disk)
    }
}

impl File for MemoryFile {
    fn get_len(&self) -> Result<u64> {
        Ok(self.lock_disk("stat")?.get_inode(self.inode_id).data.len() as u64)
    }

    fn set_len(&self, len: u64) -> Result<()> {
        let mut disk = self.start_modification("truncate")?;
        let inode = disk.get_inode(self.inode_id);
        inode.unreadable_blocks.split_off(&len.div_ceil(BLOCK_LEN));
        inode.add_write(Write::SetLen(len as usize));
        Ok(())
    }

    fn read_at(&self, offset: u64, output: &mut [u8]) -> Result<()> {
        let mut disk = self.lock_disk("read")?;
        let blocks = offset / BLOCK_LEN..(offset + output.len() as u64).div_ceil(BLOCK_LEN);
        if disk.faults.unreadable_bytes.iter().any(self.create_range_filter(offset, output.len()))
            || disk.get_inode(self.inode_id).unreadable_blocks.range(blocks).next().is_some()
        {
            return Err(self.create_device_error("read"));
        }
        let data = &disk.get_inode(self.inode_id).data;
        let Some(bytes) = data.get(offset as usize..offset as usize + output.len()) else {
            return Err(StorageError::from_io("read", &self.name, ErrorKind::UnexpectedEof.into()));
        };
        output.copy_from_slice(bytes);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let mut disk = self.start_modification("write")?;
        let range = offset..offset + bytes.len() as u64;
        let blocks = &mut disk.get_inode(self.inode_id).unreadable_blocks;
        let is_split =
            |edge: u64| !edge.is_multiple_of(BLOCK_LEN) && blocks.contains(&(edge / BLOCK_LEN));
        if is_split(range.start) || is_split(range.end) {
            return Err(self.create_device_error("write"));
        }
        blocks.retain(|index| !range.contains(&(index * BLOCK_LEN)));
        let is_overwritten = self.create_range_filter(offset, bytes.len());
        disk.faults.unreadable_bytes.retain(|byte| !is_overwritten(byte));
        let free_len = disk.get_free_len();
        let inode = disk.get_inode(self.inode_id);
        let max_len = free_len.saturating_add(inode.data.len() as u64).saturating_sub(offset);
        let written = &bytes[..bytes.len().min(max_len as usize)];
        if !written.is_empty() {
            inode.add_write(Write::Data { offset: offset as usize, bytes: written.to_vec() });
        }
        if written.len() < bytes.len() {
            return Err(StorageError::from_io("write", &self.name, ErrorKind::StorageFull.into()));
        }
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        let mut disk = self.start_modification("sync")?;
        let writes = std::mem::take(&mut disk.get_inode(self.inode_id).unsynced_writes);
        disk.faults.check_sync(&self.name)?;
        let synced_data = &mut disk.get_inode(self.inode_id).synced_data;
        writes.iter().for_each(|write| write.apply_to(synced_data));
        Ok(())
    }
}

type InodeId = u64;
type Entries = BTreeMap<String, InodeId>;

#[derive(Clone, Default)]
struct Disk {
    entries: Entries,
    synced_entries: Entries,
    unsynced_changes: Vec<DirectoryChange>,
    inodes: BTreeMap<InodeId, Inode>,
    next_inode_id: InodeId,
    boot_count: u64,
    faults: Faults,
}

impl Disk {
    fn get_inode(&mut self, inode_id: InodeId) -> &mut Inode {
        self.inodes.get_mut(&inode_id).expect("a linked or open inode is retained")
    }

    fn get_free_len(&self) -> u64 {
        self.faults
            .capacity
            .map_or(u64::MAX, |capacity| capacity.saturating_sub(self.get_used_len()))
    }

    fn get_used_len(&self) -> u64 {
        self.entries.values().map(|inode_id| self.inodes[inode_id].data.len() as u64).sum()
    }

    fn change_directory(&mut self, removed: Option<&str>, added: Option<(&str, InodeId)>) {
        let change = DirectoryChange {
            removed: removed.map(str::to_owned),
            added: added.map(|(name, inode_id)| (name.to_owned(), inode_id)),
        };
        change.apply_to(&mut self.entries);
        self.unsynced_changes.push(change);
    }
}

#[derive(Clone, Default)]
struct Faults {
    is_sync_failing: bool,
    capacity: Option<u64>,
    remaining_operations: Option<u64>,
    unreadable_bytes: Vec<(InodeId, u64)>,
}

impl Faults {
    fn count_operation(&mut self, operation: &'static str, name: &str) -> Result<()> {
        let Some(remaining) = &mut self.remaining_operations else { return Ok(()) };
        *remaining = remaining.checked_sub(1).ok_or_else(|| {
            StorageError::from_io(operation, name, io::Error::other("injected operation limit"))
        })?;
        Ok(())
    }

    fn check_sync(&self, name: &str) -> Result<()> {
        if self.is_sync_failing {
            return Err(StorageError::from_io("sync", name, io::Error::other("injected failure")));
        }
        Ok(())
    }
}

/// A creation, removal or rename; atomic under power loss.
#[derive(Clone)]
struct DirectoryChange {
    removed: Option<String>,
    added: Option<(String, InodeId)>,
}

impl DirectoryChange {
    fn apply_to(&self, entries: &mut Entries) {
        if let Some(name) = &self.removed {
            entries.remove(name);
        }
        entries.extend(self.added.clone());
    }
}

#[derive(Clone, Default)]
struct Inode {
    data: Vec<u8>,
    synced_data: Vec<u8>,
    unsynced_writes: Vec<Write>,
    /// By index.
    unreadable_blocks: BTreeSet<u64>,
    /// Every open handle holds a clone.
    handle_counter: Arc<()>,
}

impl Inode {
    fn add_write(&mut self, write: Write) {
        write.apply_to(&mut self.data);
        self.unsynced_writes.push(write);
    }
}

#[derive(Clone)]
enum Write {
    Data { offset: usize, bytes: Vec<u8> },
    SetLen(usize),
}

impl Write {
    fn apply_to(&self, data: &mut Vec<u8>) {
        match self {
            Self::SetLen(len) => data.resize(*len, 0),
            Self::Data { offset, bytes } => {
                let end = offset + bytes.len();
                data.resize(data.len().max(end), 0);
                data[*offset..end].copy_from_slice(bytes);
            }
        }
    }

    /// With probability `percent`, cuts the write to a random prefix or suffix and returns true.
    fn tear(&mut self, rng: &mut Rng, percent: u32) -> bool {
        let Self::Data { offset, bytes } = self else { return false };
        let split_index = rng.usize(..bytes.len());
        if rng.bool() {
            bytes.truncate(split_index);
        } else {
            bytes.drain(..split_index);
            *offset += split_index;
        }
        rng.u32(..100) < percent
    }
}
