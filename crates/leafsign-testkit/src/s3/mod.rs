//! S3 servers on loopback: MinIO, a proxy that injects faults in front of it, and a mock.
//!
//! Every URL names its endpoint and its credentials, so no client asks a metadata service.

mod mock;
mod proxy;
mod responses;
mod server;

pub use self::mock::{S3Mock, ServiceClass};
pub use self::proxy::{FaultProxy, ProxyCounters, StoreFault};
pub use self::responses::create_error_response;
pub use self::server::{
    ACCESS_KEY_ID, BUCKET, S3Server, SECRET_ACCESS_KEY, format_store_url, write_credentials,
};
