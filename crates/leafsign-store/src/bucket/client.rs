//! Clients for S3, Google Cloud Storage and Azure Blob Storage.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::path::Path;
use object_store::{BackoffConfig, ClientConfigKey, ObjectStore, RetryConfig};

use super::aws_profile::AwsProfile;
use super::credentials::{BackgroundCredentials, FileCredentials};
use super::http::{Connections, Connector, Timeout};
use crate::connections::REQUEST_TIMEOUT;
use crate::error::{StoreError, describe_error};
use crate::store_url::{Bucket, Location, Provider, StoreUrl};

const RETRY_DELAY: Duration = Duration::from_millis(10);
/// Where `object_store` looks for Google's application default credentials, in the home directory.
const GOOGLE_DEFAULT_FILE: &str = ".config/gcloud/application_default_credentials.json";

/// Returns a client for large objects in the bucket of `url`, and the URL's prefix. The client
/// retries a stalled or throttled request. Its errors can contain credentials: print them with
/// [`describe_error`].
pub fn open_bucket(url: &str) -> Result<(Arc<dyn ObjectStore>, Path), StoreError> {
    let url = StoreUrl::parse(url)?;
    let create_error = |problem| StoreError::from_configuration(&url, problem);
    let Location::Bucket(bucket) = &url.location else {
        return Err(create_error("it is not a bucket; use s3://, gs:// or az://".into()));
    };
    let client = create_client(bucket, Timeout::Stall, RetryConfig::default(), Arc::default());
    Ok((client.map_err(create_error)?, bucket.prefix.clone()))
}

/// Returns a client with a short timeout and one retry, since its caller has timers of its own.
pub(super) fn create_reservation_client(
    bucket: &Bucket,
    connections: Arc<Connections>,
) -> Result<Arc<dyn ObjectStore>, String> {
    create_client(bucket, Timeout::Request, create_single_retry_config(), connections)
}

/// The URL's parameters override the provider's environment variables.
fn create_client(
    bucket: &Bucket,
    timeout: Timeout,
    retry_config: RetryConfig,
    connections: Arc<Connections>,
) -> Result<Arc<dyn ObjectStore>, String> {
    let ca_file = bucket.get_parameter("ca_file").map(String::from);
    let create_connector =
        |timeout, connections| Connector { ca_file: ca_file.clone(), timeout, connections };
    // The three builders have these methods in common, but no trait. `$find_provider` overrides the
    // provider of `object_store`. The choice is repeated when `$default_path` or a `$file_key` changes.
    macro_rules! build_client {
        ($builder:expr, $find_provider:expr, $default_path:expr, $key:ident, $endpoint_key:ident,
         [$($name:literal => $name_key:ident),*], [$($file_key:ident),*]) => {{
            let mut builder = $builder;
            for (name, key) in [("endpoint", $key::$endpoint_key), $(($name, $key::$name_key)),*] {
                if let Some(value) = bucket.get_parameter(name) {
                    builder = builder.with_config(key, value);
                }
            }
            let endpoint = builder.get_config_value(&$key::$endpoint_key);
            if endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")) {
                builder = builder.with_config($key::Client(ClientConfigKey::AllowHttp), "true");
            }
            let find_provider = $find_provider;
            let credentials = match find_provider() {
                Some(credentials) => credentials,
                // Only a built client exposes the provider that the environment selects.
                None => {
                    let paths: &[Option<String>] = &[$(builder.get_config_value(&$key::$file_key)),*];
                    let source = (builder.clone().with_retry(create_single_retry_config()))
                        .with_http_connector(create_connector(Timeout::Stall, Arc::default()));
                    let provider = FileCredentials::create_provider(
                        paths.iter().flatten().map(PathBuf::from).chain($default_path).collect(),
                        move || match find_provider() {
                            Some(provider) => Ok(provider),
                            None => Ok(source.clone().build()?.credentials().clone()),
                        },
                    );
                    let provider = provider.map_err(|error| describe_error(&error))?;
                    BackgroundCredentials::wrap_provider(&provider)
                }
            };
            builder = (builder.with_credentials(credentials).with_retry(retry_config))
                .with_http_connector(create_connector(timeout, connections));
            Arc::new(builder.build().map_err(|error| describe_error(&error))?)
        }};
    }
    Ok(match bucket.provider {
        Provider::S3 => {
            let builder = create_s3_builder(bucket);
            let profile = select_profile(bucket, &builder)?;
            let profile_path = profile.as_ref().map(|profile| profile.get_path().to_owned());
            build_client!(
                builder,
                move || profile.as_ref()?.find_provider(),
                profile_path,
                AmazonS3ConfigKey,
                S3Endpoint,
                ["region" => Region],
                []
            )
        }
        Provider::Google => build_client!(
            GoogleCloudStorageBuilder::from_env().with_bucket_name(&bucket.name),
            || None,
            std::env::var_os("HOME").map(|home| PathBuf::from(home).join(GOOGLE_DEFAULT_FILE)),
            GoogleConfigKey,
            BaseUrl,
            ["credentials_file" => ServiceAccount],
            [ServiceAccount, ApplicationCredentials]
        ),
        Provider::Azure => build_client!(
            MicrosoftAzureBuilder::from_env().with_container_name(&bucket.name),
            || None,
            None::<PathBuf>,
            AzureConfigKey,
            Endpoint,
            ["account" => AccountName],
            []
        ),
    })
}

fn create_s3_builder(bucket: &Bucket) -> AmazonS3Builder {
    // Not every S3-compatible server has DeleteObjects.
    let builder =
        AmazonS3Builder::from_env().with_bucket_name(&bucket.name).with_disable_bulk_delete(true);
    // `S3Endpoint` takes precedence over `Endpoint`, so the caller needs to know only that key.
    match (builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint))
        .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Endpoint))
    {
        Some(endpoint) => builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint),
        None => builder,
    }
}

/// Fails for half of a credential form, which `object_store` would replace by the instance's role.
fn select_profile(
    bucket: &Bucket,
    builder: &AmazonS3Builder,
) -> Result<Option<AwsProfile>, String> {
    use AmazonS3ConfigKey as Key;
    let is_set = |key: &Key| builder.get_config_value(key).is_some();
    let profile =
        AwsProfile::select(bucket, is_set(&Key::AccessKeyId) || is_set(&Key::WebIdentityTokenFile));
    if profile.as_ref().and_then(AwsProfile::find_provider).is_some()
        || is_set(&Key::AccessKeyId)
        || is_set(&Key::ContainerCredentialsRelativeUri)
    {
        return Ok(profile);
    }
    for keys in [
        [Key::WebIdentityTokenFile, Key::RoleArn],
        [Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
    ] {
        if is_set(&keys[0]) && !is_set(&keys[1]) {
            let [present, missing] = keys.map(|key| key.as_ref().to_uppercase());
            return Err(format!("{present} is set, but {missing} is not"));
        }
    }
    Ok(profile)
}

/// Retries a quick failure, such as a closed idle connection, and never a timeout.
fn create_single_retry_config() -> RetryConfig {
    let backoff =
        BackoffConfig { init_backoff: RETRY_DELAY, max_backoff: RETRY_DELAY, ..Default::default() };
    RetryConfig { backoff, max_retries: 1, retry_timeout: REQUEST_TIMEOUT / 2 }
}
