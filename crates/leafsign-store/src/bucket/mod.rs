//! Objects in a bucket, with conditional reads and writes.

mod aws_profile;
mod client;
mod credentials;
mod http;

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use md5::{Digest, Md5};
use object_store::path::Path;
use object_store::{
    Error, GetOptions, ObjectStore, PutMode, PutOptions, PutResult, Result, RetryError,
    UpdateVersion,
};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

pub use self::client::open_bucket;
use self::http::{Connections, NewConnection};
use crate::error::find_response;
use crate::identity::{IDENTITY_PREFIX_LEN, IdentityCheck, ObjectOwner};
use crate::object::{
    BackendResult, Object, ObjectName, PROBE_NAME, RECORD_NAME, Route, Versioned, WriteOutcome,
    generate_id,
};
use crate::progress::TransferProgress;
use crate::store_url::{Bucket, Provider};

/// An object that exists only where a server has created it despite `If-Match`.
const ABSENT_PROBE_NAME: &str = "probe-absent";

pub(crate) struct BucketClient {
    store: Arc<dyn ObjectStore>,
    provider: Provider,
    prefix: Path,
    connections: Arc<Connections>,
    identity: Arc<IdentityCheck>,
    record_progress: Arc<TransferProgress>,
    /// See [`Self::probe_existence_check`].
    checks_existence: OnceCell<bool>,
}

struct BucketObject {
    client: Arc<BucketClient>,
    /// `None` for the probe.
    name: Option<ObjectName>,
    path: Path,
    /// Returned only after the store has confirmed its ETag, so any earlier copy is safe here.
    cache: Mutex<Option<CachedCopy>>,
}

#[derive(Clone)]
struct CachedCopy {
    etag: String,
    object: Versioned,
}

impl BucketClient {
    pub fn new(
        bucket: &Bucket,
        identity: &Arc<IdentityCheck>,
        record_progress: &Arc<TransferProgress>,
    ) -> Result<Arc<Self>, String> {
        let connections = Arc::<Connections>::default();
        Ok(Arc::new(Self {
            store: client::create_reservation_client(bucket, connections.clone())?,
            connections,
            identity: identity.clone(),
            record_progress: record_progress.clone(),
            provider: bucket.provider,
            prefix: bucket.prefix.clone(),
            checks_existence: OnceCell::new_with((bucket.provider != Provider::S3).then_some(true)),
        }))
    }

    /// `None` names the probe.
    pub fn create_object(self: &Arc<Self>, name: Option<ObjectName>) -> Arc<dyn Object> {
        let path = self.prefix.clone().join(name.map_or(PROBE_NAME.into(), |it| it.to_string()));
        Arc::new(BucketObject { client: self.clone(), name, path, cache: Mutex::new(None) })
    }

    pub async fn inspect_object(
        &self,
        name: ObjectName,
        route: Route,
    ) -> BackendResult<Option<Versioned>> {
        let mut options = GetOptions::default();
        if route == Route::NewConnection {
            options.extensions.insert(NewConnection);
        }
        let path = self.prefix.clone().join(name.to_string());
        let range = (name == ObjectName::Record).then(|| (0..IDENTITY_PREFIX_LEN as u64).into());
        let result = match self.store.get_opts(&path, GetOptions { range, ..options.clone() }).await
        {
            Err(error) if is_range_refused(&error) => self.store.get_opts(&path, options).await,
            result => result,
        };
        match result {
            Err(error) if is_object_absent(&error) => Ok(None),
            result => {
                let response = result?;
                let (etag, generation) =
                    (response.meta.e_tag.clone(), response.meta.version.clone());
                Ok(Some(self.create_copy(response.bytes().await?, etag, generation)?.object))
            }
        }
    }

    pub fn discard_connections(&self) {
        self.connections.discard_pool();
    }

    fn create_copy(
        &self,
        bytes: Bytes,
        etag: Option<String>,
        generation: Option<String>,
    ) -> BackendResult<CachedCopy> {
        let version = if self.provider == Provider::Google { generation } else { etag.clone() };
        let (etag, version) = etag.zip(version).ok_or("the response has no ETag or generation")?;
        Ok(CachedCopy { etag, object: Versioned { bytes, version } })
    }

    /// Returns whether the server is MinIO, by its headers, or by the fault of its release 2025.01.
    /// A role that may not write the probe's object may not write a barrier either.
    fn needs_barrier(&self) -> bool {
        let checks_existence = self.checks_existence.get();
        checks_existence.is_some_and(|checks| !checks || self.connections.is_minio())
    }

    /// Returns whether the server refuses `If-Match` on an absent object; MinIO 2025.01 applies it.
    async fn probe_existence_check(&self) -> Result<bool> {
        let path = self.prefix.clone().join(ABSENT_PROBE_NAME);
        let version = format!("\"{}\"", generate_id());
        if self.put_object(&path, Bytes::from_static(b"created"), Some(&version)).await?.is_some() {
            return Ok(false);
        }
        match self.store.get_opts(&path, GetOptions::default()).await {
            Err(error) if is_object_absent(&error) => {}
            result => return result.map(|_| false),
        }
        // A gateway replaces the header `Server`, but not the `X-Minio-Error-Code` of this response.
        match self.store.get_opts(&path, GetOptions { head: true, ..GetOptions::default() }).await {
            Err(error) if is_transient(&error) => Err(error),
            _ => Ok(true),
        }
    }

    /// Returns the extensions of a request that transfers the object at `path`.
    fn create_extensions(&self, path: &Path) -> ::http::Extensions {
        let mut extensions = ::http::Extensions::new();
        if path.filename() == Some(RECORD_NAME) {
            extensions.insert(self.record_progress.clone());
        }
        extensions
    }

    /// Returns `None` if the condition failed.
    async fn put_object(
        &self,
        path: &Path,
        bytes: Bytes,
        expected_version: Option<&str>,
    ) -> Result<Option<PutResult>> {
        // Each provider reads only its own field.
        let mode = expected_version.map_or(PutMode::Create, |version| {
            let version = Some(version.to_owned());
            PutMode::Update(UpdateVersion { e_tag: version.clone(), version })
        });
        let options = PutOptions { extensions: self.create_extensions(path), ..mode.into() };
        match self.store.put_opts(path, bytes.into(), options).await {
            Err(error) if is_failed_condition(&error, expected_version.is_some()) => Ok(None),
            result => result.map(Some),
        }
    }
}

#[async_trait]
impl Object for BucketObject {
    async fn read(self: Arc<Self>) -> BackendResult<Option<Versioned>> {
        let cached = self.cache.lock().clone();
        self.fetch_object(cached).await
    }

    async fn write(
        self: Arc<Self>,
        bytes: Bytes,
        expected_version: Option<&str>,
    ) -> BackendResult<WriteOutcome> {
        let client = &self.client;
        // The additional reads would hide from the probe that the server ignores a condition.
        let is_probe = self.name.is_none();
        let probe = client.checks_existence.get_or_try_init(|| client.probe_existence_check());
        let checks_existence = match probe.await {
            // The policy of release 0.2.0 names only `record` and `probe`. The next write asks again.
            Err(Error::PermissionDenied { .. }) => false,
            result => *result?,
        };
        // This leaves only a deletion between the read and the write; see journal/store-backends.md.
        if let Some(expected_version) = expected_version
            && !checks_existence
            && !is_probe
            && self.clone().read().await?.is_none_or(|object| object.version != expected_version)
        {
            return Ok(WriteOutcome::Conflict);
        }
        let Some(response) = client.put_object(&self.path, bytes.clone(), expected_version).await?
        else {
            // On GCS, a rewrite of the same bytes changes the generation but not the ETag.
            *self.cache.lock() = None;
            return Ok(WriteOutcome::Conflict);
        };
        let object = if is_probe || response.e_tag == Some(compute_content_etag(&bytes)) {
            self.cache_copy(bytes, response.e_tag, response.version).await?
        } else {
            // Only a response with a body names the bytes, so this read has no condition.
            let stored = self.fetch_object(None).await?.filter(|object| object.bytes == bytes);
            stored.ok_or("the write was acknowledged, but the object does not hold its bytes")?
        };
        Ok(WriteOutcome::Written { version: object.version })
    }
}

impl BucketObject {
    /// Transfers the bytes unless the object has the ETag of `cached`.
    async fn fetch_object(&self, cached: Option<CachedCopy>) -> BackendResult<Option<Versioned>> {
        let if_none_match = cached.as_ref().map(|copy| copy.etag.clone());
        let extensions = self.client.create_extensions(&self.path);
        let options = GetOptions { if_none_match, extensions, ..GetOptions::default() };
        match (self.client.store.get_opts(&self.path, options).await, cached) {
            (Ok(response), _) => {
                let (etag, generation) =
                    (response.meta.e_tag.clone(), response.meta.version.clone());
                self.cache_copy(response.bytes().await?, etag, generation).await.map(Some)
            }
            (Err(Error::NotModified { .. }), Some(copy)) => Ok(Some(copy.object)),
            (Err(error), _) if is_object_absent(&error) => Ok(None),
            (Err(error), _) => Err(error.into()),
        }
    }

    /// MinIO syncs an object's data, but not the rename that publishes it. The sync of a later object
    /// commits the file system's journal, and so the rename of the version `etag`.
    async fn write_barrier(&self, etag: &str) -> BackendResult<()> {
        let (store, path) = (&self.client.store, Path::parse(format!("{}-barrier", self.path))?);
        let write = store.put_opts(&path, etag.to_owned().into(), PutMode::Overwrite.into());
        let Err(error) = write.await else { return Ok(()) };
        // Only the response may be lost, or another process may have written the barrier.
        let read = async { store.get_opts(&path, GetOptions::default()).await?.bytes().await };
        read.await.is_ok_and(|bytes| bytes == etag).then_some(()).ok_or(error.into())
    }

    /// Returns the object once it is durable.
    async fn cache_copy(
        &self,
        bytes: Bytes,
        etag: Option<String>,
        generation: Option<String>,
    ) -> BackendResult<Versioned> {
        let (client, copy) = (&self.client, self.client.create_copy(bytes, etag, generation)?);
        // Any other object may be in another store, which must not be written to.
        let is_own =
            |name| client.identity.find_owner(name, &copy.object.bytes) == ObjectOwner::ThisStore;
        if client.needs_barrier() && self.name.is_some_and(is_own) {
            self.write_barrier(&copy.etag).await?;
        }
        *self.cache.lock() = Some(copy.clone());
        Ok(copy.object)
    }
}

/// Returns the ETag that names `bytes`: their MD5 digest. Azure, S3 Express and buckets with SSE-KMS
/// have opaque ETags instead.
pub fn compute_content_etag(bytes: &[u8]) -> String {
    format!("\"{}\"", hex::encode(Md5::digest(bytes)))
}

/// Returns whether the store itself reports that the object is absent. A 404 from a gateway, or for
/// a missing bucket, says nothing about the object.
pub fn is_object_absent(error: &Error) -> bool {
    has_error_code(error, "NoSuchKey") || has_error_code(error, "BlobNotFound")
}

/// S3's status 409 only asks for a retry, whereas Azure's reports an existing object.
fn is_failed_condition(error: &Error, expects_version: bool) -> bool {
    let status = find_response(error).and_then(RetryError::status);
    matches!(status.map(u16::from), Some(304 | 412))
        || has_error_code(error, "BlobAlreadyExists")
        || expects_version && is_object_absent(error)
}

/// Returns whether the object ends before the request's range, or the server has ignored that range.
pub fn is_range_refused(error: &Error) -> bool {
    find_response(error).and_then(RetryError::status).map(u16::from) == Some(416)
        || error.to_string().contains("non-partial response")
}

/// Returns whether the request got no response, or one that asks for a retry.
fn is_transient(error: &Error) -> bool {
    let status = find_response(error).and_then(RetryError::status).map(u16::from);
    matches!(status, None | Some(408 | 429 | 500 | 502..))
}

fn has_error_code(error: &Error, code: &str) -> bool {
    let body = find_response(error).and_then(RetryError::body);
    body.is_some_and(|body| body.contains(&format!("<Code>{code}</Code>")))
}
