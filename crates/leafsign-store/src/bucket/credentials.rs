//! Credentials that are refreshed outside the requests.
//!
//! `object_store` refreshes them inside a request from five minutes before they expire, and fails
//! that request if the refresh fails, although they are still valid.

use std::fmt::{self, Debug};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use object_store::CredentialProvider;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tokio::sync::watch;

use crate::connections::REQUEST_TIMEOUT;
use crate::error::describe_error;

type Provider<C> = Arc<dyn CredentialProvider<Credential = C>>;
/// The last credentials, or the last error while there never were any.
type Latest<C> = Option<Result<Arc<C>, String>>;

/// Returns the last credentials that `source` gave. The server refuses them once they expire.
#[derive(Debug)]
pub(super) struct BackgroundCredentials<C> {
    source: Provider<C>,
    latest: OnceLock<watch::Receiver<Latest<C>>>,
}

impl<C: Debug + Send + Sync + 'static> BackgroundCredentials<C> {
    /// The first request starts the refresh task, and dropping the provider ends it.
    pub fn wrap_provider(source: &Provider<C>) -> Provider<C> {
        Arc::new(Self { source: source.clone(), latest: OnceLock::new() })
    }
}

#[async_trait]
impl<C: Debug + Send + Sync + 'static> CredentialProvider for BackgroundCredentials<C> {
    type Credential = C;

    async fn get_credential(&self) -> object_store::Result<Arc<C>> {
        let start_task = || {
            let (sender, receiver) = watch::channel(None);
            tokio::spawn(refresh_credentials(self.source.clone(), sender));
            receiver
        };
        let mut receiver = self.latest.get_or_init(start_task).clone();
        let latest =
            receiver.wait_for(Option::is_some).await.ok().and_then(|latest| latest.clone());
        latest.unwrap_or_else(|| Err("the runtime has stopped".into())).map_err(|problem| {
            let source = format!("cannot obtain credentials: {problem}").into();
            object_store::Error::Generic { store: "bucket", source }
        })
    }
}

/// Creates its provider anew whenever a file has changed, since `object_store` reads it only once.
pub(super) struct FileCredentials<C> {
    paths: Vec<PathBuf>,
    create_provider: Box<dyn Fn() -> object_store::Result<Provider<C>> + Send + Sync>,
    /// The digest of the files, and the provider that was created from them.
    current: Mutex<([u8; 32], Provider<C>)>,
}

impl<C: Debug + Send + Sync + 'static> FileCredentials<C> {
    pub fn create_provider(
        paths: Vec<PathBuf>,
        create_provider: impl Fn() -> object_store::Result<Provider<C>> + Send + Sync + 'static,
    ) -> object_store::Result<Provider<C>> {
        let current = Mutex::new((compute_digest(&paths), create_provider()?));
        Ok(Arc::new(Self { paths, create_provider: Box::new(create_provider), current }))
    }
}

#[async_trait]
impl<C: Debug + Send + Sync + 'static> CredentialProvider for FileCredentials<C> {
    type Credential = C;

    async fn get_credential(&self) -> object_store::Result<Arc<C>> {
        let digest = compute_digest(&self.paths);
        if self.current.lock().0 != digest {
            *self.current.lock() = (digest, (self.create_provider)()?);
        }
        let provider = self.current.lock().1.clone();
        provider.get_credential().await
    }
}

impl<C> Debug for FileCredentials<C> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("FileCredentials").field(&self.paths).finish()
    }
}

/// The provider reports a file that cannot be read.
fn compute_digest(paths: &[PathBuf]) -> [u8; 32] {
    let contents = paths.iter().map(|path| std::fs::read(path).unwrap_or_default());
    contents.fold(Sha256::new(), Sha256::chain_update).finalize().into()
}

/// `source` answers from its own cache until the credentials are about to expire.
async fn refresh_credentials<C>(source: Provider<C>, sender: watch::Sender<Latest<C>>) {
    let mut has_warned = false;
    while !sender.is_closed() {
        let result = source.get_credential().await.map_err(|error| describe_error(&error));
        let has_credentials = matches!(*sender.borrow(), Some(Ok(_)));
        match result {
            Err(problem) if has_credentials => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        problem,
                        "cannot refresh a bucket's credentials; using the previous ones"
                    );
                }
            }
            result => {
                has_warned = false;
                sender.send_replace(Some(result));
            }
        }
        tokio::time::sleep(REQUEST_TIMEOUT).await;
    }
}
