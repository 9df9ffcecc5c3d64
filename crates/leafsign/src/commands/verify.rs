//! `leafsign verify`: offline verification of one signature.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use leafsign_client::Message;
use leafsign_lms::{HssPublicKey, HssSignature, encode_hss_prefix};
use leafsign_protocol::formats::FormatError;
use serde_json::json;

use crate::GlobalOptions;
use crate::output::print_result;
use crate::user::formats::{
    Prehash, SignatureFormat, open_message_file, read_public_key, read_small_file,
};

#[derive(clap::Args)]
pub struct Args {
    /// The public key: raw HSS, bare LMS, DER or PEM
    #[arg(long, value_name = "FILE")]
    public_key: PathBuf,
    /// The signature; FILE.sig by default
    #[arg(long, value_name = "FILE")]
    signature: Option<PathBuf>,
    /// The file's digest is the message
    #[arg(long, value_name = "HASH", ignore_case = true)]
    prehash: Option<Prehash>,
    /// The signature's format; by default its length decides
    #[arg(long, ignore_case = true)]
    format: Option<SignatureFormat>,
    /// The signed file
    file: PathBuf,
}

pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let public_key = read_public_key(&args.public_key)?;
    let parsed_key = HssPublicKey::parse(&public_key)?;
    let signature_path = args.signature.unwrap_or_else(|| args.file.with_added_extension("sig"));
    let signature = read_small_file(&signature_path)
        .with_context(|| format!("signature {}", signature_path.display()))?;
    let signature = convert_signature_to_hss(signature, args.format, &parsed_key)?;
    let mut message = Message::from(open_message_file(&args.file)?);
    if let Some(prehash) = args.prehash {
        message = prehash.compute_digest(&message)?.into();
    }

    let file = args.file.display();
    if let Err(error) = message.verify_signature(&public_key, &signature)? {
        eprintln!("error: {file}: invalid signature: {error}");
        print_result(options, &json!({ "valid": false, "error": error.to_string() }), |_| {
            String::new()
        })?;
        return Ok(ExitCode::FAILURE);
    }
    let leaf_index = HssSignature::parse(&parsed_key, &signature)?.compute_key_leaf_index();
    print_result(options, &json!({ "valid": true, "leaf_index": leaf_index }), |_| {
        format!("{file}: valid signature")
    })
}

fn convert_signature_to_hss(
    signature: Vec<u8>,
    format: Option<SignatureFormat>,
    public_key: &HssPublicKey<'_>,
) -> Result<Vec<u8>, FormatError> {
    let has_one_level = public_key.level_count() == 1;
    let has_bare_len = signature.len() == public_key.top().params().signature_len();
    match format.map_or(has_one_level && has_bare_len, |format| format == SignatureFormat::Lms) {
        false => Ok(signature),
        true if has_one_level => Ok([encode_hss_prefix(None), signature].concat()),
        true => Err(FormatError::MultipleLevels),
    }
}
