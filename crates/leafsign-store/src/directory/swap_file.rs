//! A file with atomic, durable compare-and-swap across the processes of one machine.
//!
//! The file is a header line, `leafsign-store 1 VERSION`, and then the bytes. A writer
//!
//! 1. syncs its file as `NAME.VERSION.staged`,
//! 2. links it as `NAME.VERSION.pending`,
//! 3. removes every other pending link,
//! 4. compares the current version with the expected one, and
//! 5. renames its link to `NAME`, or returns to step 2 if the link is gone.
//!
//! Of two writers between steps 2 and 5, the later one either removes the other's link in step 3 or
//! sees its version in step 4. So no rename falls between a comparison and a successful rename.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use parking_lot::Mutex;

use super::file_object::FileObject;
use crate::object::{ID_BYTES, Versioned, WriteOutcome, generate_version};

const HEADER_PREFIX: &str = "leafsign-store 1 ";
pub(super) const HEADER_BYTES: usize = HEADER_PREFIX.len() + 2 * ID_BYTES + 1;
const STAGED_SUFFIX: &str = ".staged";
const PENDING_SUFFIX: &str = ".pending";

pub(crate) struct SwapFile {
    directory: PathBuf,
    name: String,
    pub(super) path: PathBuf,
    /// A version that is known to be durable.
    cache: Mutex<Option<Versioned>>,
}

impl FileObject for SwapFile {
    fn get_path(&self) -> &Path {
        &self.path
    }

    /// An unchanged file costs one `open` and one short `read`, which the page cache serves faster
    /// than another thread could wake.
    fn find_cached(&self) -> io::Result<Option<Versioned>> {
        let current = self.open_current(File::options().read(true))?;
        let Some((_, version)) = current else { return Ok(None) };
        Ok(self.cache.lock().as_ref().filter(|copy| copy.version == version).cloned())
    }

    fn read_blocking(&self) -> io::Result<Option<Versioned>> {
        let current = self.open_current(File::options().read(true))?;
        let Some((mut file, version)) = current else { return Ok(None) };
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        self.make_durable(Versioned { bytes: bytes.into(), version }).map(Some)
    }

    fn write_blocking(&self, bytes: Bytes, expected: Option<&str>) -> io::Result<WriteOutcome> {
        if !self.has_version(expected)? {
            return Ok(WriteOutcome::Conflict);
        }
        create_directory(&self.directory)?;
        let version = generate_version(&bytes);
        let [staged_path, pending_path] = [STAGED_SUFFIX, PENDING_SUFFIX]
            .map(|suffix| self.directory.join(format!("{}.{version}{suffix}", self.name)));
        let result = stage_file(&staged_path, &version, &bytes)
            .and_then(|()| self.swap_file(&staged_path, &pending_path, expected));
        remove_files([&staged_path, &pending_path])?;
        if !result? {
            return Ok(WriteOutcome::Conflict);
        }
        let Versioned { version, .. } = self.make_durable(Versioned { bytes, version })?;
        Ok(WriteOutcome::Written { version })
    }
}

impl SwapFile {
    pub fn new(directory: &Path, name: &str) -> Self {
        let path = directory.join(name);
        Self { directory: directory.into(), name: name.into(), path, cache: None.into() }
    }

    /// Runs steps 2 to 5, and returns whether the file was replaced.
    fn swap_file(
        &self,
        staged_path: &Path,
        pending_path: &Path,
        expected: Option<&str>,
    ) -> io::Result<bool> {
        while ignore_not_found(fs::hard_link(staged_path, pending_path))?.is_some() {
            let pending_paths = self.list_files(PENDING_SUFFIX)?;
            remove_files(pending_paths.iter().filter(|path| *path != pending_path))?;
            let staged_paths = self.list_files(STAGED_SUFFIX)?;
            if !self.has_version(expected)? {
                break;
            }
            if ignore_not_found(fs::rename(pending_path, &self.path))?.is_some() {
                // Their writers have crashed, or expect a version from before this rename.
                remove_files(&staged_paths)?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A rename is visible before it is durable, so readers sync a new version too.
    fn make_durable(&self, object: Versioned) -> io::Result<Versioned> {
        self.sync_directory()?;
        *self.cache.lock() = Some(object.clone());
        Ok(object)
    }

    pub(super) fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }

    fn has_version(&self, expected: Option<&str>) -> io::Result<bool> {
        Ok(self.open_current(File::options().read(true))?.map(|(_, version)| version).as_deref()
            == expected)
    }

    /// Returns the file, positioned after its header, and its version.
    pub(super) fn open_current(&self, options: &OpenOptions) -> io::Result<Option<(File, String)>> {
        let Some(file) = ignore_not_found(options.open(&self.path))? else { return Ok(None) };
        let mut header = Vec::with_capacity(HEADER_BYTES);
        (&file).take(HEADER_BYTES as u64).read_to_end(&mut header)?;
        let version = (str::from_utf8(&header).ok())
            .and_then(|header| header.strip_prefix(HEADER_PREFIX)?.strip_suffix('\n'))
            .ok_or_else(|| {
                let path = self.path.display();
                io::Error::other(format!("{path} has no header \"{HEADER_PREFIX}VERSION\""))
            })?;
        Ok(Some((file, version.to_owned())))
    }

    fn list_files(&self, suffix: &str) -> io::Result<Vec<PathBuf>> {
        let prefix = format!("{}.", self.name);
        let mut paths = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let name = entry?.file_name();
            if name.to_str().is_some_and(|name| name.starts_with(&prefix) && name.ends_with(suffix))
            {
                paths.push(self.directory.join(name));
            }
        }
        Ok(paths)
    }
}

fn stage_file(path: &Path, version: &str, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create_new(path)?;
    file.write_all(&[format!("{HEADER_PREFIX}{version}\n").as_bytes(), bytes].concat())?;
    file.sync_all()
}

/// Creates `directory` and its missing ancestors durably.
fn create_directory(directory: &Path) -> io::Result<()> {
    let missing: Vec<_> = directory.ancestors().take_while(|path| !path.exists()).collect();
    fs::create_dir_all(directory)?;
    let mut parents = missing.iter().filter_map(|path| path.parent());
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

fn remove_files<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> io::Result<()> {
    paths.into_iter().try_for_each(|path| ignore_not_found(fs::remove_file(path)).map(drop))
}

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
