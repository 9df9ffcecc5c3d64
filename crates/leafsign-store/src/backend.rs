//! The client of one store, whatever its kind.

use std::path::PathBuf;
use std::sync::Arc;

use crate::bucket::BucketClient;
use crate::directory::{LogFile, SwapFile};
use crate::identity::IdentityCheck;
use crate::object::{BackendResult, Object, ObjectName, PROBE_NAME, Route, Versioned};
use crate::postgres::DatabaseClient;
use crate::progress::TransferProgress;
use crate::store_url::Location;

pub(crate) enum Backend {
    Bucket(Arc<BucketClient>),
    Database(Arc<DatabaseClient>),
    Directory(PathBuf),
}

impl Backend {
    pub fn new(
        location: &Location,
        identity: &Arc<IdentityCheck>,
        progress: &Arc<TransferProgress>,
    ) -> Result<Self, String> {
        Ok(match location {
            Location::Bucket(bucket) => {
                Self::Bucket(BucketClient::new(bucket, identity, progress)?)
            }
            Location::Database(database) => {
                Self::Database(DatabaseClient::new(database, identity, progress))
            }
            Location::Directory(directory) => Self::Directory(directory.clone()),
        })
    }

    pub fn create_object(&self, name: ObjectName) -> Arc<dyn Object> {
        match (self, name) {
            (Self::Bucket(client), _) => client.create_object(Some(name)),
            (Self::Database(client), _) => client.create_object(&name.to_string()),
            (Self::Directory(directory), ObjectName::Head(_)) => {
                Arc::new(LogFile::new(directory, &name.to_string()))
            }
            (Self::Directory(directory), ObjectName::Record) => {
                Arc::new(SwapFile::new(directory, &name.to_string()))
            }
        }
    }

    pub fn create_probe(&self) -> Arc<dyn Object> {
        match self {
            Self::Bucket(client) => client.create_object(None),
            Self::Database(client) => client.create_object(PROBE_NAME),
            Self::Directory(directory) => Arc::new(SwapFile::new(directory, PROBE_NAME)),
        }
    }

    /// Reads `name` on `route`, without a write to the server. The bytes may not be durable yet.
    /// A record may be cut off after [`IDENTITY_PREFIX_LEN`](crate::IDENTITY_PREFIX_LEN) bytes.
    /// `object` is the result of [`Self::create_object`] for `name`.
    pub async fn inspect_object(
        &self,
        name: ObjectName,
        object: Arc<dyn Object>,
        route: Route,
    ) -> BackendResult<Option<Versioned>> {
        match self {
            Self::Bucket(client) => client.inspect_object(name, route).await,
            Self::Database(client) => client.inspect_object(name, route).await,
            Self::Directory(_) => object.read().await,
        }
    }

    /// Makes the next request look the host name up, and connect again.
    pub fn discard_connections(&self) {
        match self {
            Self::Bucket(client) => client.discard_connections(),
            Self::Database(client) => client.discard_connections(),
            Self::Directory(_) => {}
        }
    }
}
