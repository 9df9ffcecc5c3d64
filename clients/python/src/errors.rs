//! Converts errors to the exceptions of `leafsign.errors`.

use leafsign_cli::UsageError;
use leafsign_cli::connection::find_error_code;
use leafsign_client::Error;
use leafsign_formats::FormatError;
use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::prelude::*;

pyo3::import_exception!(leafsign.errors, LeafsignError);
pyo3::import_exception!(leafsign.errors, ConfigError);
pyo3::import_exception!(leafsign.errors, RefusedError);
pyo3::import_exception!(leafsign.errors, UnavailableError);
pyo3::import_exception!(leafsign.errors, InvalidSignatureError);

pub fn convert_error(error: impl Into<anyhow::Error>) -> PyErr {
    let error: anyhow::Error = error.into();
    let text = format!("{error:#}");
    let code = find_error_code(&error).map(|code| serde_json::json!(code));
    let arguments = (text.clone(), code.and_then(|code| code.as_str().map(String::from)));
    match error.chain().find_map(|cause| cause.downcast_ref()) {
        Some(Error::Config(_)) => ConfigError::new_err(arguments),
        Some(Error::Refused(problem)) if problem.status < 500 => RefusedError::new_err(arguments),
        Some(Error::Refused(_) | Error::Unavailable { .. } | Error::InvalidReply(_)) => {
            UnavailableError::new_err(arguments)
        }
        Some(Error::InvalidSignature { .. }) => InvalidSignatureError::new_err(arguments),
        Some(Error::File { .. }) => PyOSError::new_err(text),
        None if error.is::<UsageError>() || error.is::<FormatError>() => {
            PyValueError::new_err(text)
        }
        None => LeafsignError::new_err(arguments),
    }
}

pub fn create_signature_error(cause: impl std::fmt::Display) -> PyErr {
    InvalidSignatureError::new_err(format!("invalid signature: {cause}"))
}
