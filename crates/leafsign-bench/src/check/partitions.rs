//! Groups more records than fit in memory, through temporary files.

use std::fs::File;
use std::hash::{BuildHasher, Hash, RandomState};
use std::io::{BufWriter, Read, Seek, Write};
use std::marker::PhantomData;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Records in partitions, of which only one at a time is in memory.
pub struct Partitions<T> {
    files: Vec<BufWriter<File>>,
    hasher: RandomState,
    encoded: Vec<u8>,
    record_type: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Partitions<T> {
    pub fn create(partition_count: usize) -> Result<Self> {
        let files = (0..partition_count)
            .map(|_| tempfile::tempfile().map(|file| BufWriter::with_capacity(1 << 16, file)))
            .collect::<Result<_, _>>()
            .context("cannot create a temporary file")?;
        Ok(Self {
            files,
            hasher: RandomState::new(),
            encoded: Vec::new(),
            record_type: PhantomData,
        })
    }

    pub fn get_partition_count(&self) -> usize {
        self.files.len()
    }

    /// Adds `record` to the partition of `group`.
    pub fn push(&mut self, group: impl Hash, record: &T) -> Result<()> {
        let index = self.hasher.hash_one(group) as usize % self.files.len();
        self.encoded.clear();
        self.encoded = postcard::to_extend(record, std::mem::take(&mut self.encoded))?;
        self.files[index].write_all(&self.encoded).context("cannot write a temporary file")
    }

    /// Returns each partition's records, in the order in which they were added.
    pub fn into_partitions(self) -> impl Iterator<Item = Result<Vec<T>>> {
        self.files.into_iter().map(|writer| {
            let mut file = writer.into_inner()?;
            let mut bytes = Vec::new();
            file.rewind()?;
            file.read_to_end(&mut bytes)?;
            let (mut records, mut rest) = (Vec::new(), bytes.as_slice());
            while !rest.is_empty() {
                let record;
                (record, rest) = postcard::take_from_bytes(rest)?;
                records.push(record);
            }
            Ok(records)
        })
    }
}
