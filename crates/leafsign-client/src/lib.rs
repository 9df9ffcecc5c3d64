//! Client for the leafsign HTTP API, with retries, failover and local verification.
//!
//! ```no_run
//! # async fn sign_manifest() -> Result<(), leafsign_client::Error> {
//! use leafsign_client::{Client, ClientConfig};
//!
//! let client = Client::new(ClientConfig::load("client.toml")?)?;
//! let signature = client.sign("firmware", Some("build-1742"), b"manifest".to_vec()).await?;
//! println!("leaf {}: {} bytes", signature.leaf_index, signature.bytes.len());
//! # Ok(())
//! # }
//! ```
//!
//! Every call needs a tokio runtime. Every attempt of a call carries the same request ID, so
//! retries spend no further leaf.

#![forbid(unsafe_code)]

mod addresses;
mod admin;
mod attempt_history;
mod audit;
mod batch;
mod change;
mod config;
mod connection;
mod cork;
mod credentials;
mod dialer;
mod encoding;
mod endpoints;
mod error;
mod job_token;
mod key_exchange;
mod leaf_budget;
mod link_window;
mod login;
mod message;
mod ping_timer;
mod pipeline;
pub mod policy;
mod progress;
mod reply_kind;
mod retry;
mod signing;
mod tls;
mod upload_window;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use leafsign_protocol::Attributes;
use parking_lot::Mutex;

pub use admin::own_token::SuccessorToken;
pub use audit::{AuditPages, EncodedAuditPage};
pub use batch::BatchRequest;
pub use config::{ClientConfig, TOKEN_VARIABLE};
pub use credentials::JobIdentity;
pub use error::Error;
pub use leafsign_resolver::Lookup;
pub use message::{FileVersion, Message, MessageFile};
pub use pipeline::{BatchPipeline, GroupResults};
pub use retry::{Attempt, AttemptOutcome};
pub use signing::{Signature, UnverifiedReply};
pub use tls::create_tls_config;
pub use upload_window::UploadWindow;

use credentials::{Credentials, Token};
use endpoints::EndpointPool;
use signing::LastSignatureTime;

/// A handle to one cluster. Clones share connections, endpoint health, the retry budget and public
/// keys.
#[derive(Clone)]
pub struct Client {
    pool: Arc<EndpointPool>,
    public_keys: Arc<Mutex<HashMap<String, bytes::Bytes>>>,
    credentials: Credentials,
    timeout: Duration,
    avoided_endpoint: Option<usize>,
    first_endpoint: Option<usize>,
    preferred_endpoint: Option<usize>,
    /// Of the calls with which this client's compete for a rate limit.
    last_signature_time: Option<LastSignatureTime>,
    /// Counts the attempts of this client's requests to sign.
    attempt_counter: Option<Arc<AtomicUsize>>,
    annotations: Attributes,
    expects_hss_key: bool,
    stall_handler: Option<Arc<dyn Fn() + Send + Sync>>,
}

impl Client {
    /// Checks `config` and reads its `ca_file` and the proxy variables. Connections are opened on
    /// first use.
    pub fn new(config: ClientConfig) -> Result<Self, Error> {
        Self::with_lookup(config, Arc::new(leafsign_resolver::look_up_host))
    }

    /// Like [`new`](Self::new), with `look_up` in place of the system's resolver, for example to ask
    /// a service registry for the addresses of the endpoints' host names.
    pub fn with_lookup(config: ClientConfig, look_up: Lookup) -> Result<Self, Error> {
        config.check_fields().map_err(Error::Config)?;
        let credentials = Credentials::Fixed(Token::parse(&config.token)?);
        Ok(Self {
            pool: EndpointPool::new(&config, &look_up)?,
            public_keys: Arc::default(),
            credentials,
            timeout: Duration::from_millis(config.timeout_ms),
            avoided_endpoint: None,
            first_endpoint: None,
            preferred_endpoint: None,
            last_signature_time: None,
            attempt_counter: None,
            annotations: Attributes::default(),
            expects_hss_key: false,
            stall_handler: None,
        })
    }

    /// Returns a client that presents `token` and shares everything else with this one.
    pub fn with_token(&self, token: &str) -> Result<Self, Error> {
        Ok(Self { credentials: Credentials::Fixed(Token::parse(token)?), ..self.clone() })
    }

    /// Returns a client that attaches `annotations` to the audit record of each new signature.
    pub fn with_annotations(&self, annotations: Attributes) -> Result<Self, Error> {
        annotations.check_annotations()?;
        Ok(Self { annotations, ..self.clone() })
    }

    /// Returns a client whose signing calls fail with `public_key_mismatch`, and spend no leaf, if the
    /// key's profile takes bare LMS. This replaces the cluster's check of a pinned public key.
    pub fn with_hss_key_check(&self) -> Self {
        Self { expects_hss_key: true, ..self.clone() }
    }

    /// Like [`pin_public_key`](Self::pin_public_key), but only for the returned client and its clones.
    pub fn with_public_key(&self, key: &str, public_key: bytes::Bytes) -> Self {
        let public_keys = Arc::new(Mutex::new([(key.into(), public_key)].into()));
        Self { public_keys, ..self.clone() }
    }

    /// Returns a client whose calls stop retrying after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns a client whose calls make their first attempt at another endpoint than
    /// `endpoints[index]`, if there is another.
    pub fn with_avoided_endpoint(&self, index: usize) -> Self {
        Self { avoided_endpoint: (self.pool.get_url_count() > 1).then_some(index), ..self.clone() }
    }

    /// Returns a client that calls `handler` whenever one of its calls starts another attempt because
    /// the earlier ones make no progress.
    pub fn with_stall_handler(&self, handler: impl Fn() + Send + Sync + 'static) -> Self {
        Self { stall_handler: Some(Arc::new(handler)), ..self.clone() }
    }

    /// Connects to every address of every endpoint ahead of a load, and returns how many are ready.
    pub async fn probe_endpoints(&self) -> usize {
        self.pool.probe_all().await
    }
}
