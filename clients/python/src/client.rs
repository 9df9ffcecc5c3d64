//! The native side of `leafsign.Client`.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_cli::formats::{
    PrehashOption, PublicKeyFormatOption, SignatureFormat, derive_message,
};
use leafsign_cli::profiles::{ResolvedKey, SignSettings, resolve_key};
use leafsign_client::{ClientConfig, Error, Message, MessageFile};
use leafsign_protocol::Attributes;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{PyBytes, PyIterator};
use tokio::task::spawn_blocking;

use crate::errors::convert_error;
use crate::session::Session;
use crate::stream::SignatureStream;
use crate::{parse_choice, parse_public_key};

/// The Python side passes a file as `pathlib.Path`.
#[derive(FromPyObject)]
pub enum MessageSource {
    Bytes(PyBackedBytes),
    File(PathBuf),
}

impl MessageSource {
    pub fn open(self) -> Result<Message, Error> {
        Ok(match self {
            Self::Bytes(bytes) => bytes[..].into(),
            Self::File(path) => MessageFile::open(path)?.into(),
        })
    }
}

/// The keyword arguments that all signing methods share.
#[derive(FromPyObject)]
struct SignArguments {
    key: String,
    public_key: Option<PyBackedBytes>,
    prehash: Option<String>,
    format: Option<String>,
    annotations: BTreeMap<String, String>,
}

/// What signs with one key, under one call's arguments.
#[derive(Clone)]
pub struct KeySigner {
    pub session: Arc<Session>,
    pub key: String,
    pub settings: SignSettings,
    public_key: Bytes,
    annotations: Attributes,
}

impl KeySigner {
    pub async fn get_client(&self) -> anyhow::Result<leafsign_client::Client> {
        let client = self.session.get_client().await?;
        Ok(client
            .with_public_key(&self.key, self.public_key.clone())
            .with_annotations(self.annotations.clone())?)
    }
}

/// A key's name, and the public key that the caller has pinned.
type KeyReference = (String, Option<Vec<u8>>);

#[pyclass(frozen)]
pub struct Client {
    session: Mutex<Arc<Session>>,
    keys: Mutex<HashMap<KeyReference, ResolvedKey>>,
}

#[pymethods]
impl Client {
    #[new]
    fn new(path: PathBuf, token: Option<String>) -> PyResult<Self> {
        let mut config = ClientConfig::load(path).map_err(convert_error)?;
        // A forked child reads the file again, perhaps in another working directory.
        if !config.ca_file.as_os_str().is_empty() {
            config.ca_file = std::path::absolute(&config.ca_file)?;
        }
        config.token = token.unwrap_or(config.token);
        Ok(Self { session: Mutex::new(Session::new(config)?.into()), keys: Mutex::default() })
    }

    fn sign<'py>(
        &self,
        py: Python<'py>,
        arguments: SignArguments,
        message: MessageSource,
        request_id: Option<String>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let message = message.open().map_err(convert_error)?;
        let signer = self.create_signer(py, arguments)?;
        let settings = signer.settings;
        let signature = signer.session.wait_for(py, async {
            settings.check_input_len("the message", message.get_len())?;
            let message = match settings.prehash {
                None => message,
                prehash => spawn_blocking(move || derive_message(&message, prehash)).await??,
            };
            Ok(signer.get_client().await?.sign(&signer.key, request_id.as_deref(), message).await?)
        })?;
        Ok(PyBytes::new(py, settings.encode_signature(&signature.bytes).map_err(convert_error)?))
    }

    /// `requests` yields each message with its request ID.
    fn start_stream(
        &self,
        py: Python<'_>,
        arguments: SignArguments,
        requests: Py<PyIterator>,
    ) -> PyResult<SignatureStream> {
        let signer = self.create_signer(py, arguments)?;
        let client = signer.session.wait_for(py, signer.get_client())?;
        Ok(SignatureStream::new(signer, client, requests))
    }

    fn get_public_key(&self, py: Python<'_>, key: &str, format: Option<&str>) -> PyResult<Vec<u8>> {
        let format = format.map(|text| parse_choice("format", text)).transpose()?;
        let session = self.get_session()?;
        session.wait_for(py, async {
            let info = session.get_client().await?.fetch_public_key(key).await?;
            let format = format.unwrap_or(PublicKeyFormatOption::from(info.profile));
            Ok(format.encode_public_key(key, &info.public_key)?)
        })
    }
}

impl Client {
    fn get_session(&self) -> PyResult<Arc<Session>> {
        let mut session = self.session.lock();
        if session.is_inherited() {
            *session = Session::new(session.get_config().clone())?.into();
        }
        Ok(session.clone())
    }

    fn create_signer(&self, py: Python<'_>, arguments: SignArguments) -> PyResult<KeySigner> {
        let SignArguments { key, public_key, prehash, format, annotations } = arguments;
        let prehash: Option<PrehashOption> =
            prehash.map(|it| parse_choice("prehash", &it)).transpose()?;
        let format: Option<SignatureFormat> =
            format.map(|it| parse_choice("format", &it)).transpose()?;
        let reference = (key.clone(), public_key.as_deref().map(parse_public_key).transpose()?);
        let session = self.get_session()?;
        let cached_key = self.keys.lock().get(&reference).cloned();
        let ResolvedKey { public_key, profile, .. } = match cached_key {
            Some(cached_key) if cached_key.has_final_defaults => cached_key,
            cached_key => session.wait_for(py, async {
                // The first public key stays pinned.
                let pinned_key = cached_key.map(|it| it.public_key.into()).or(reference.1.clone());
                let resolved_key =
                    resolve_key(&session.get_client().await?, &key, pinned_key).await?;
                self.keys.lock().insert(reference, resolved_key.clone());
                Ok(resolved_key)
            })?,
        };
        let settings = SignSettings::new(prehash, format, profile);
        settings.check_public_key(&public_key).map_err(convert_error)?;
        Ok(KeySigner {
            session,
            key,
            settings,
            public_key,
            annotations: annotations.into_iter().collect(),
        })
    }
}
