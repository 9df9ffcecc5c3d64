//! The native module of the Python package. The package's Python files define its public interface.

#![forbid(unsafe_code)]

mod client;
mod errors;
mod session;
mod stream;

use std::ffi::OsString;

use clap::ValueEnum;
use leafsign_cli::formats::{
    Prehash, PrehashOption, convert_signature_to_hss, derive_message, parse_signature,
};
use leafsign_lms::HssPublicKey;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

use crate::client::MessageSource;
use crate::errors::{convert_error, create_signature_error};

/// Runs the command line, and ends the process.
#[pyfunction]
fn run_program(py: Python<'_>, arguments: Vec<OsString>) {
    py.detach(|| leafsign_cli::run_client_program(arguments))
}

#[pyfunction]
fn verify(
    py: Python<'_>,
    public_key: PyBackedBytes,
    message: MessageSource,
    signature: PyBackedBytes,
    prehash: &str,
) -> PyResult<()> {
    let prehash: Option<Prehash> = parse_choice::<PrehashOption>("prehash", prehash)?.into();
    let public_key = parse_public_key(&public_key)?;
    let parsed_key = HssPublicKey::parse(&public_key).expect("decoding has parsed the key");
    let parsed = parse_signature(&signature).map_err(create_signature_error)?;
    let signature = convert_signature_to_hss(parsed.hss_signature, None, &parsed_key)
        .map_err(create_signature_error)?;
    let message = message.open().map_err(convert_error)?;
    let message = match parsed.signed_attributes {
        None => py.detach(|| derive_message(&message, prehash)).map_err(convert_error)?,
        Some(_) if prehash.is_some() => {
            return Err(PyValueError::new_err("a CMS signature takes no prehash"));
        }
        Some((attributes, signed_digest)) => {
            let digest = py.detach(|| Prehash::Sha256.compute_digest(&message));
            if digest.map_err(convert_error)? != signed_digest {
                return Err(create_signature_error(
                    "the CMS signature has another message's digest",
                ));
            }
            attributes.into()
        }
    };
    let verdict = py.detach(|| message.verify_signature(&public_key, &signature));
    verdict.map_err(convert_error)?.map_err(create_signature_error)
}

fn parse_public_key(bytes: &[u8]) -> PyResult<Vec<u8>> {
    leafsign_cli::formats::parse_public_key(bytes)
        .map_err(|error| PyValueError::new_err(format!("public_key: {error}")))
}

/// Parses `value` like the command line's option of the same `name`.
fn parse_choice<T: ValueEnum>(name: &str, value: &str) -> PyResult<T> {
    T::from_str(value, true).map_err(|_| {
        let choices = T::value_variants().iter().filter_map(T::to_possible_value);
        let names = Vec::from_iter(choices.map(|choice| choice.get_name().to_owned()));
        PyValueError::new_err(format!("{name} is {value:?}, expected one of {names:?}"))
    })
}

#[pymodule(name = "_native")]
fn register_module(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add("VERSION", leafsign_protocol::RELEASE)?;
    module.add_class::<client::Client>()?;
    module.add_function(wrap_pyfunction!(run_program, module)?)?;
    module.add_function(wrap_pyfunction!(verify, module)?)
}
