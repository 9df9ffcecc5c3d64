//! `leafsign certificate`: X.509 certificates and certificate requests.

use std::path::PathBuf;
use std::process::ExitCode;

use leafsign_client::{Client, Signature};
use leafsign_pkix::{CertificateTemplate, Issuer, Subject, UnsignedDocument, create_request};
use leafsign_protocol::MessageDigest;
use serde_json::json;

use super::sign::create_annotations;
use crate::input::read_file;
use crate::output::{is_standard_output, print_result, reserve_standard_output};
use crate::output_file::{check_outputs, write_file};
use crate::sign_approvals::{ApprovalArgs, sign_with_approval};
use crate::time::parse_time_ms;
use crate::{GlobalOptions, UsageError};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Create a certificate request (CSR) for a key
    #[command(alias = "csr")]
    Request {
        #[command(flatten)]
        common: CommonArgs,
        /// Such as "CN=Firmware,O=Example"
        #[arg(long, value_name = "NAME")]
        subject: String,
    },
    /// Create the root certificate of a key, which by default never expires
    SelfSign {
        #[command(flatten)]
        common: CommonArgs,
        /// Such as "CN=Firmware Root,O=Example"
        #[arg(long, value_name = "NAME")]
        subject: String,
        #[command(flatten)]
        validity: ValidityArgs,
    },
    /// Issue a code-signing certificate for a request
    Issue {
        #[command(flatten)]
        common: CommonArgs,
        /// The certificate of --key
        #[arg(long, value_name = "FILE")]
        issuer: PathBuf,
        /// The request of an HSS/LMS, ECDSA, RSA or Ed25519 key
        #[arg(long, value_name = "FILE")]
        csr: PathBuf,
        /// Let the subject issue certificates too
        #[arg(long)]
        ca: bool,
        #[command(flatten)]
        validity: ValidityArgs,
    },
}

#[derive(clap::Args)]
pub struct CommonArgs {
    /// The key that signs
    #[arg(long, value_name = "NAME")]
    key: String,
    /// - is standard output
    #[arg(long, short, value_name = "FILE", default_value = "-")]
    output: PathBuf,
    #[arg(long, ignore_case = true, default_value = "pem")]
    format: Encoding,
    /// Sign nothing, and write the DER that the key would sign, for `approval approve ID FILE`
    #[arg(long, conflicts_with_all = ["format", "wait", "reason"])]
    unsigned: bool,
    #[command(flatten)]
    approval: ApprovalArgs,
}

#[derive(clap::Args)]
pub struct ValidityArgs {
    /// A date or a time, such as 2027-01-31 [default: that of the issuer, or the key's creation]
    #[arg(long, value_name = "TIME", value_parser = parse_absolute_time)]
    not_before: Option<u64>,
    /// [default: that of the issuer]
    #[arg(long, value_name = "TIME", value_parser = parse_absolute_time)]
    not_after: Option<u64>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Encoding {
    Pem,
    Der,
}

/// A time relative to now would give each retry other bytes, and so another leaf.
fn parse_absolute_time(text: &str) -> Result<u64, String> {
    match text.parse::<jiff::civil::Date>().is_ok() || text.parse::<jiff::Timestamp>().is_ok() {
        true => parse_time_ms(text),
        false => {
            Err("expected a date or a time, such as 2027-01-31 or 2027-01-31T12:00:00Z".into())
        }
    }
}

pub async fn run(
    client: &Client,
    action: Action,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let (Action::Request { common, .. }
    | Action::SelfSign { common, .. }
    | Action::Issue { common, .. }) = &action;
    let CommonArgs { key, output, format, unsigned, approval } = common;
    reserve_standard_output(output);
    check_outputs([output.as_path()])?;
    let document = create_document(client, key, &action).await?;
    if *unsigned {
        write_file(output, &document.signed_part)?;
        let digest = hex::encode(MessageDigest::from_message(&document.signed_part).0);
        let report = json!({ "output": output.to_string_lossy(), "sha256": digest });
        return print_result(options, &report, |_| match is_standard_output(output) {
            true => String::new(),
            false => format!("wrote {} (SHA-256 {digest})", output.display()),
        });
    }

    let name = match &action {
        Action::Request { subject, .. } => format!("certificate request of {subject}"),
        Action::SelfSign { subject, .. } => format!("root certificate of {subject}"),
        Action::Issue { csr, ca: true, .. } => format!("CA certificate for {}", csr.display()),
        Action::Issue { csr, ca: false, .. } => format!("certificate for {}", csr.display()),
    };
    let annotations =
        create_annotations(Some(&**output).filter(|path| !is_standard_output(path)), &[])?;
    let client = client.with_annotations(annotations)?;
    let Signature { bytes, leaf_index, replayed } =
        sign_with_approval(&client, key, &document.signed_part, &name, approval).await?;
    let document = document.attach_signature(&bytes)?;
    let bytes = match format {
        Encoding::Pem => document.encode_pem()?,
        Encoding::Der => document.encode_der()?,
    };
    write_file(output, &bytes)?;
    let report = json!({ "output": output.to_string_lossy(), "leaf_index": leaf_index, "replayed": replayed });
    print_result(options, &report, |_| match (is_standard_output(output), replayed) {
        (true, _) => String::new(),
        (_, true) => format!("wrote {} (leaf {leaf_index}, replayed)", output.display()),
        (_, false) => format!("wrote {} (leaf {leaf_index})", output.display()),
    })
}

/// Also pins the public key that the document names as its signer's.
async fn create_document(
    client: &Client,
    key: &str,
    action: &Action,
) -> anyhow::Result<UnsignedDocument> {
    let create_usage_error = |error: leafsign_pkix::Error| UsageError(error.to_string());
    let (subject, issuer, is_authority, validity) = match action {
        Action::Request { subject, .. } => {
            let subject = Subject::new(subject, &client.get_public_key(key).await?);
            return Ok(create_request(subject.map_err(create_usage_error)?)?);
        }
        Action::SelfSign { subject, validity, .. } => {
            let status = client.get_key(key).await?;
            let subject = Subject::new(subject, &hex::decode(status.public_key)?)
                .map_err(create_usage_error)?;
            let issuer = Issuer::from_subject(
                &subject,
                validity.not_before.unwrap_or(status.created_at_ms),
            )?;
            (subject, issuer, true, validity)
        }
        Action::Issue { common, issuer, csr, ca, validity } => {
            let output = common.output.canonicalize().ok();
            if output.is_some() && issuer.canonicalize().ok() == output {
                return Err(
                    UsageError("--output would overwrite the issuer's certificate".into()).into()
                );
            }
            let subject = read_file("request", csr, Subject::from_request)?;
            (subject, read_file("issuer", issuer, Issuer::from_certificate)?, *ca, validity)
        }
    };
    client.pin_public_key(key, issuer.get_public_key().to_vec());
    let (not_before_ms, not_after_ms) = (validity.not_before, validity.not_after);
    Ok(CertificateTemplate { subject, issuer, is_authority, not_before_ms, not_after_ms }
        .encode()?)
}
