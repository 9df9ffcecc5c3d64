//! The native side of `Client.sign_stream`.

use leafsign_cli::formats::derive_message;
use leafsign_client::{BatchPipeline, BatchRequest, Client, Message};
use leafsign_protocol::Attributes;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{PyBytes, PyIterator};

use crate::client::KeySigner;
use crate::errors::convert_error;

#[pyclass]
pub struct SignatureStream {
    signer: KeySigner,
    client: Client,
    /// `None` after its end or its first error.
    requests: Option<Py<PyIterator>>,
    /// The error of `requests`, which follows the signatures of the earlier messages.
    input_error: Option<PyErr>,
    pipeline: BatchPipeline,
}

impl SignatureStream {
    pub fn new(signer: KeySigner, client: Client, requests: Py<PyIterator>) -> Self {
        let pipeline =
            BatchPipeline::new(&signer.key, 0..signer.session.get_config().endpoints.len());
        Self { signer, client, requests: Some(requests), input_error: None, pipeline }
    }

    fn fill_pipeline(&mut self, py: Python<'_>) -> PyResult<()> {
        let session = self.signer.session.clone();
        let client = self.client.clone();
        while self.requests.is_some() && !self.pipeline.is_full() {
            let request = self.read_request(py);
            // The iterator above may use another client, so the runtime is entered only afterwards.
            let _guard = session.get_runtime().enter();
            match request {
                Ok(Some(request)) => self.pipeline.push(&client, request, Attributes::default()),
                Err(error) if !error.is_instance_of::<pyo3::exceptions::PyException>(py) => {
                    return Err(error);
                }
                end => {
                    (self.requests, self.input_error) = (None, end.err());
                    self.pipeline.flush(&client);
                }
            }
        }
        Ok(())
    }

    fn read_request(&self, py: Python<'_>) -> PyResult<Option<BatchRequest>> {
        let Some(item) = self.requests.as_ref().and_then(|it| it.bind(py).clone().next()) else {
            return Ok(None);
        };
        let (message, request_id): (PyBackedBytes, Option<String>) = item?.extract()?;
        let settings = self.signer.settings;
        settings.check_input_len("the message", message.len() as u64).map_err(convert_error)?;
        match derive_message(&message[..].into(), settings.prehash).map_err(convert_error)? {
            Message::Bytes(message) => Ok(Some(BatchRequest { request_id, message })),
            Message::File(_) => unreachable!("the message is in memory"),
        }
    }
}

#[pymethods]
impl SignatureStream {
    /// Returns the next signatures, and the error of the message after them. At the end both are empty.
    fn take_signatures<'py>(
        &mut self,
        py: Python<'py>,
    ) -> PyResult<(Vec<Bound<'py, PyBytes>>, Option<PyErr>)> {
        let session = self.signer.session.clone();
        if session.is_inherited() {
            return Err(PyRuntimeError::new_err("a stream cannot continue after a fork"));
        }
        let results = loop {
            self.fill_pipeline(py)?;
            match session.wait_for(py, async { Ok(self.pipeline.take_results().await) })? {
                None => return Ok((Vec::new(), self.input_error.take())),
                Some(results) if results.is_empty() => {}
                Some(results) => break results,
            }
        };
        let mut signatures = Vec::with_capacity(results.len());
        for result in results {
            let signature = match result {
                Ok(signature) => signature.bytes,
                Err(error) => return Ok((signatures, Some(convert_error(error)))),
            };
            let bytes = self.signer.settings.encode_signature(&signature).map_err(convert_error)?;
            signatures.push(PyBytes::new(py, bytes));
        }
        Ok((signatures, None))
    }
}
