//! Small files that are replaced as a whole.

use bytes::{Buf, BufMut};

use super::{File, FileSystem, Result, StorageError};

const MAGIC: &[u8; 8] = b"leafsign";
/// Bytes that [`encode_document`] adds: magic, version and checksum.
pub(super) const ENVELOPE_LEN: usize = 16;
const MAX_WRITE_LEN: usize = 4 << 20;

/// Replaces the file `name` atomically and durably. Calls for one `name` must not overlap.
pub fn write_document(
    file_system: &dyn FileSystem,
    name: &str,
    version: u32,
    payload: &[u8],
) -> Result<()> {
    write_document_parts(file_system, name, version, &[payload])
}

/// Like [`write_document`], for the concatenation of `parts`. It copies at most [`MAX_WRITE_LEN`] of them at once.
pub fn write_document_parts(
    file_system: &dyn FileSystem,
    name: &str,
    version: u32,
    parts: &[&[u8]],
) -> Result<()> {
    replace_file_with(file_system, name, |file| {
        let mut buffer = [&MAGIC[..], &version.to_le_bytes()].concat();
        let (mut hasher, mut offset) = (crc32fast::Hasher::new(), 0);
        for chunk in parts.iter().flat_map(|part| part.chunks(MAX_WRITE_LEN)) {
            if buffer.len() + chunk.len() > MAX_WRITE_LEN {
                hasher.update(&buffer);
                file.write_at(offset, &buffer)?;
                offset += buffer.len() as u64;
                buffer.clear();
            }
            buffer.put_slice(chunk);
        }
        hasher.update(&buffer);
        buffer.put_u32_le(hasher.finalize());
        file.write_at(offset, &buffer)
    })
}

/// Like [`write_document`], but writes nothing if the file has this payload.
pub(crate) fn update_document(
    file_system: &dyn FileSystem,
    name: &str,
    version: u32,
    payload: &[u8],
) -> Result<()> {
    match read_document(file_system, name, version) {
        Ok(Some(stored)) if stored == payload => Ok(()),
        _ => write_document(file_system, name, version, payload),
    }
}

/// Replaces the file `name` with `bytes`, atomically and durably.
pub fn replace_file(file_system: &dyn FileSystem, name: &str, bytes: &[u8]) -> Result<()> {
    replace_file_with(file_system, name, |file| file.write_at(0, bytes))
}

fn replace_file_with(
    file_system: &dyn FileSystem,
    name: &str,
    write_content: impl FnOnce(&dyn File) -> Result<()>,
) -> Result<()> {
    let temporary_name = format!("{name}.tmp");
    let file = file_system.create_file(&temporary_name)?;
    write_content(&*file)?;
    file.sync()?;
    file_system.rename_file(&temporary_name, name)?;
    file_system.sync_directory()
}

/// Returns the durable payload of the file `name`, or `None` if there is no such file.
pub fn read_document(
    file_system: &dyn FileSystem,
    name: &str,
    version: u32,
) -> Result<Option<Vec<u8>>> {
    let Some(file) = file_system.open_file(name)? else { return Ok(None) };
    // A writer may have been killed before its sync. Without this one, a power loss could bring
    // the previous payload back after the caller has acted on the new one.
    file_system.sync_directory()?;
    Ok(Some(decode_document(name, version, &file.read_all()?)?.to_vec()))
}

/// Returns whether the file `name` is missing, unreadable or corrupt, and logs that.
pub fn is_document_damaged(file_system: &dyn FileSystem, name: &str, version: u32) -> Result<bool> {
    let bytes = file_system.open_file(name)?.map_or(Ok(Vec::new()), |file| file.read_all());
    let result = bytes.and_then(|bytes| decode_document(name, version, &bytes).map(drop));
    match result.map_err(StorageError::classify_read_error) {
        Err(error) if error.is_corruption() => {
            tracing::error!(%error, "the scrub has found damage");
            Ok(true)
        }
        result => result.map(|()| false),
    }
}

/// Returns the name that the file `name` has, or gets once it is complete.
pub fn get_final_name(name: &str) -> &str {
    name.strip_suffix(".tmp").unwrap_or(name)
}

pub fn encode_document(version: u32, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(ENVELOPE_LEN + payload.len());
    bytes.put_slice(MAGIC);
    bytes.put_u32_le(version);
    bytes.put_slice(payload);
    bytes.put_u32_le(crc32fast::hash(&bytes));
    bytes
}

pub fn decode_document<'a>(name: &str, version: u32, bytes: &'a [u8]) -> Result<&'a [u8]> {
    if bytes.len() < ENVELOPE_LEN || !bytes.starts_with(MAGIC) {
        return Err(StorageError::from_corruption(name, "the header is missing"));
    }
    let (content, mut checksum) = bytes.split_at(bytes.len() - 4);
    if crc32fast::hash(content) != checksum.get_u32_le() {
        return Err(StorageError::from_corruption(name, "the checksum does not match"));
    }
    let mut payload = &content[MAGIC.len()..];
    let found = payload.get_u32_le();
    if found != version {
        let file = name.to_owned();
        return Err(StorageError::UnsupportedVersion { file, found, supported: version });
    }
    Ok(payload)
}
