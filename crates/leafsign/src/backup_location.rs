//! The directory or bucket that a backup command names, and that a restored replica can read.

use std::fmt;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures_util::TryStreamExt;
use leafsign_ledger::ReplicaError;
use leafsign_ledger::backup::{Backup, BackupStore, DirectoryStore, RestorePoint};
use leafsign_ledger::storage::{OsFileSystem, Result, StorageError};
use leafsign_store::object_store::path::Path;
use leafsign_store::object_store::{self, GetOptions, ObjectStore, ObjectStoreExt};
use leafsign_store::{StoreUrl, describe_error, is_object_absent, is_range_refused, open_bucket};
use tokio::runtime::Handle;
use tokio::sync::SetOnce;

use crate::UsageError;
use crate::time::format_time;

/// Sorts after a backup's many pieces, and before its checkpoints and manifests.
const PROBE_LISTING_START: &str = "b";
/// The other objects that are read after a failed read, since they can be damaged too.
const MAX_PROBE_COUNT: usize = 3;

#[derive(Clone)]
pub enum BackupLocation {
    Directory(PathBuf),
    Bucket(Arc<BucketStore>),
}

/// Its calls block, so they must run outside the runtime's tasks.
pub struct BucketStore {
    url: StoreUrl,
    /// With its query, which selects the endpoint and the credentials.
    argument: String,
    client: Arc<dyn ObjectStore>,
    prefix: Path,
    runtime: Handle,
    cancellation: SetOnce<()>,
}

/// The options that select a restore point to read.
#[derive(clap::Args)]
pub struct SourceOptions {
    /// A directory, or an s3://, gs:// or az:// URL, written by `cluster backup`
    #[arg(long, value_name = "PATH_OR_URL")]
    backup: PathBuf,
    /// The number of the restore point to read, instead of the latest; `cluster verify-backup` lists them
    #[arg(long, value_name = "NUMBER")]
    generation: Option<u64>,
}

impl BackupLocation {
    pub fn parse(argument: &std::path::Path) -> anyhow::Result<Self> {
        ensure!(
            argument.as_os_str() != "-",
            UsageError("a backup is a directory or a bucket, so it cannot be `-`".into())
        );
        let Some(text) = argument.to_str().filter(|text| text.contains("://")) else {
            return Ok(Self::Directory(argument.to_owned()));
        };
        let url = StoreUrl::parse(text)?;
        if let Some(directory) = url.get_directory() {
            return Ok(Self::Directory(directory.to_owned()));
        }
        let (client, prefix) = open_bucket(text)?;
        let (runtime, cancellation) = (Handle::current(), SetOnce::new());
        let argument = text.to_owned();
        Ok(Self::Bucket(Arc::new(BucketStore {
            url,
            argument,
            client,
            prefix,
            runtime,
            cancellation,
        })))
    }

    /// Fails the current and all later requests to a bucket.
    pub fn cancel_requests(&self) {
        if let Self::Bucket(store) = self {
            let _ = store.cancellation.set(());
        }
    }

    pub fn is_cancelled(&self) -> bool {
        matches!(self, Self::Bucket(store) if store.cancellation.initialized())
    }

    /// Creates a missing directory, and locks it against other writers until the store is dropped.
    pub fn open_for_writing(&self) -> Result<Arc<dyn BackupStore>> {
        Ok(match self {
            Self::Directory(path) => Arc::new(DirectoryStore(Arc::new(OsFileSystem::open(path)?))),
            Self::Bucket(store) => store.clone(),
        })
    }

    /// Returns an argument that names this location from any working directory.
    pub fn format_absolute(&self) -> anyhow::Result<String> {
        match self {
            Self::Directory(path) => {
                (std::path::absolute(path)?.into_os_string().into_string().ok())
                    .context("the backup's path is not UTF-8")
            }
            Self::Bucket(store) => Ok(store.argument.clone()),
        }
    }

    fn open_for_reading(&self) -> anyhow::Result<Backup> {
        Ok(Backup::open_store(self.open_store()?, Default::default())?)
    }

    /// Opens the store for reading, without a lock.
    pub fn open_store(&self) -> anyhow::Result<Arc<dyn BackupStore>> {
        Ok(match self {
            Self::Directory(path) => {
                ensure!(path.is_dir(), "it is not a directory");
                Arc::new(DirectoryStore(Arc::new(OsFileSystem::open_read_only(path)?)))
            }
            Self::Bucket(store) => store.clone(),
        })
    }
}

impl SourceOptions {
    /// Opens the backup, which may be live or read-only, and selects the restore point. Blocks.
    pub fn open_backup(&self) -> anyhow::Result<(BackupLocation, Backup, RestorePoint)> {
        let location = BackupLocation::parse(&self.backup)?;
        let describe_failure = || format!("cannot open the backup {location}");
        let mut backup = location.open_for_reading().with_context(describe_failure)?;
        for name in backup.reconstruct_restore_points().with_context(describe_failure)? {
            eprintln!(
                "warning: skipping {name}, which has no manifest, and is damaged or lacks records"
            );
        }
        let selection = backup.select_restore_point(self.generation);
        let later_epoch = backup.find_later_epoch(selection.as_ref().ok().copied());
        if let Some(epoch) = later_epoch.with_context(describe_failure)? {
            eprintln!(
                "warning: other objects of this backup are of recovery generation {}, so that number is used",
                epoch.get_generation()
            );
        }
        let restore_point = selection
            .map_err(|error| suggest_restore_point(&backup, error))
            .with_context(describe_failure)?
            .clone();
        for later in backup
            .list_restore_points()
            .filter(|later| later.get_order() > restore_point.get_order())
        {
            if let (None, Some(name)) = (self.generation, backup.find_missing_object(later)) {
                let (number, time) = (later.number, format_time(later.wall_time_ms));
                eprintln!("warning: skipping restore point {number} of {time}, which lacks {name}");
            }
        }
        Ok((location, backup, restore_point))
    }
}

/// Adds the range of restore points to an `error` that another restore point may not have.
pub fn suggest_restore_point(backup: &Backup, error: ReplicaError) -> anyhow::Error {
    let is_damage = matches!(&error, ReplicaError::Storage(cause) if cause.is_corruption());
    let mut numbers = backup.list_restore_points().map(|restore_point| restore_point.number);
    match (numbers.next(), numbers.next_back()) {
        (Some(first), Some(last)) if is_damage => anyhow::anyhow!(
            "{error}; it has restore points between {first} and {last}, which --generation selects"
        ),
        _ => error.into(),
    }
}

impl fmt::Display for BackupLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::Bucket(store) => store.url.fmt(formatter),
        }
    }
}

impl BucketStore {
    fn run_request<T>(
        &self,
        operation: &'static str,
        name: &str,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let result = self.runtime.block_on(async {
            tokio::select! {
                biased;
                _ = self.cancellation.wait() => Err(io::ErrorKind::Interrupted.into()),
                result = request => result.map_err(|error| io::Error::other(describe_error(&error))),
            }
        });
        result.map_err(|cause| StorageError::Io { operation, file: name.to_owned(), cause })
    }

    fn request_object(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Vec<u8>>> {
        let options = GetOptions { range: range.clone().map(Into::into), ..GetOptions::default() };
        let path = self.prefix.clone().join(name);
        self.run_request("read", name, async {
            match self.client.get_opts(&path, options).await {
                Err(error) if is_object_absent(&error) => Ok(None),
                Err(error)
                    if let Some(range) = range
                        && is_range_refused(&error) =>
                {
                    let bytes = self.client.get(&path).await?.bytes().await?;
                    let [start, end] =
                        [range.start, range.end].map(|it| bytes.len().min(it as usize));
                    Ok(Some(bytes[start..end].into()))
                }
                response => Ok(Some(response?.bytes().await?.into())),
            }
        })
    }

    /// Tells the damage of the object `name` from an outage of the bucket.
    fn can_read_other_object(&self, name: &str) -> bool {
        let mut names = self.list_objects(PROBE_LISTING_START).unwrap_or_default();
        names.retain(|other| other != name);
        let mut probes = names.iter().rev().take(MAX_PROBE_COUNT);
        probes.any(|other| matches!(self.request_object(other, None), Ok(Some(_))))
    }
}

impl BackupStore for BucketStore {
    fn list_objects(&self, start: &str) -> Result<Vec<String>> {
        let offset = self.prefix.clone().join(start);
        let request = async {
            match start {
                "" => Ok(self.client.list_with_delimiter(Some(&self.prefix)).await?.objects),
                _ => self.client.list_with_offset(Some(&self.prefix), &offset).try_collect().await,
            }
        };
        let objects = self.run_request("list", "the bucket", request)?;
        // A provider's console creates a prefix as an empty object of that name.
        let objects = objects.iter().filter(|object| {
            object.location.prefix_match(&self.prefix).is_some_and(|parts| parts.count() == 1)
        });
        Ok(objects.filter_map(|object| Some(object.location.filename()?.into())).collect())
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Vec<u8>>> {
        let result = self.request_object(name, range.clone());
        if result.is_ok() || !self.can_read_other_object(name) {
            return result;
        }
        // An outage can have ended before the other read, or begun after it.
        self.request_object(name, range).map_err(|error| match self.can_read_other_object(name) {
            true => {
                eprintln!("warning: the bucket serves other objects, but not this one: {error}");
                StorageError::from_unreadable(name)
            }
            false => error,
        })
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let path = self.prefix.clone().join(name);
        self.run_request("write", name, self.client.put(&path, bytes.into())).map(drop)
    }

    fn remove_object(&self, name: &str) -> Result<()> {
        self.run_request("remove", name, async {
            match self.client.delete(&self.prefix.clone().join(name)).await {
                Err(error) if is_object_absent(&error) => Ok(()),
                result => result,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use leafsign_testkit::s3::S3Server;

    use super::*;

    #[test]
    fn reads_fewer_bytes_of_a_range_that_passes_the_end_of_a_buckets_object() {
        let (server, runtime) = (S3Server::start(), tokio::runtime::Runtime::new().unwrap());
        let url = server.get_store_url("backup");
        let location = runtime.block_on(async { BackupLocation::parse(url.as_ref()) }).unwrap();
        let store = location.open_for_writing().unwrap();
        for (bytes, range, expected) in
            [("abc", 1..9, "bc"), ("abc", 3..9, ""), ("abc", 8..9, ""), ("", 0..9, "")]
        {
            store.write_object("object", bytes.into()).unwrap();
            assert_eq!(
                store.read_object("object", Some(range)).unwrap().unwrap(),
                expected.as_bytes()
            );
        }
    }
}
