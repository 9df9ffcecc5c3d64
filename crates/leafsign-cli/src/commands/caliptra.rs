//! `leafsign caliptra`: sign and verify Caliptra's firmware bundles.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail};
use leafsign_client::Signature;
use leafsign_formats::{convert_signature_to_lms, decode_bytes};
use leafsign_lms::{HssPublicKey, KeyParams};
use leafsign_protocol::{DeviceProfile, ErrorCode};
use serde_json::json;
use sha2::{Digest, Sha384};

use super::sign::create_annotations;
use crate::GlobalOptions;
use crate::caliptra::{Bundle, Role};
use crate::connection::{find_error_code, run_with_client};
use crate::formats::read_public_key;
use crate::input::{is_standard_input, read_small_file};
use crate::output::{print_result, reserve_standard_output};
use crate::output_file::{check_outputs, write_file};
use crate::sign_approvals::{ApprovalArgs, sign_with_approval};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Write the bytes that a role signs, for the ECDSA signer
    Header {
        #[arg(long, ignore_case = true)]
        role: Role,
        /// - is standard output
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
        bundle: PathBuf,
    },
    /// Add a role's ECDSA and LMS signatures to a bundle
    Sign(SignArgs),
    /// Verify a bundle's digests and signatures offline, with the keys that it contains
    Verify {
        /// Verify only this role's signatures
        #[arg(long, ignore_case = true)]
        role: Option<Role>,
        /// Also require that the role's LMS key is this one
        #[arg(long, value_name = "FILE", requires = "role")]
        public_key: Option<PathBuf>,
        bundle: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct SignArgs {
    #[arg(long, ignore_case = true)]
    role: Role,
    /// The LMS key, which must be the one that the bundle selects for the role
    #[arg(long, value_name = "NAME")]
    key: String,
    /// The role's ECDSA signature of its header [default: the one in the bundle]
    #[arg(long, value_name = "FILE")]
    ecdsa_signature: Option<PathBuf>,
    /// Where the signed bundle goes, which may be BUNDLE itself; - is standard output
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    approval: ApprovalArgs,
    bundle: PathBuf,
}

pub fn run(action: Action, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    match action {
        Action::Header { role, output, bundle } => {
            reserve_standard_output(&output);
            let bundle = read_bundle(&bundle)?;
            let header = bundle.get_signed_bytes(role);
            write_file(&output, header)?;
            let document = json!({ "output": output.to_string_lossy(), "sha384": hex::encode(Sha384::digest(header)) });
            print_result(options, &document, |_| {
                format!("wrote {} ({} bytes)", output.display(), header.len())
            })
        }
        Action::Sign(args) => sign_bundle(args, options),
        Action::Verify { role, public_key, bundle: path } => {
            let bundle = read_bundle(&path)?;
            let roles = role.map_or(vec![Role::Vendor, Role::Owner], |role| vec![role]);
            for &role in &roles {
                bundle.verify_ecdsa_signature(role)?;
                bundle.verify_lms_signature(role)?;
                if let Some(path) = &public_key
                    && read_public_key(path)? != bundle.get_public_key(role)?
                {
                    bail!(
                        "the {}'s LMS key in the bundle differs from {}",
                        role.as_str(),
                        path.display()
                    );
                }
            }
            let names = Vec::from_iter(roles.iter().map(|role| role.as_str())).join(" and the ");
            print_result(options, &json!({ "valid": true, "roles": roles }), |_| {
                format!("{}: valid ECDSA and LMS signatures of the {names}", path.display())
            })
        }
    }
}

/// Checks everything that the ROM would refuse before a leaf is spent.
fn sign_bundle(args: SignArgs, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let SignArgs { role, key, ecdsa_signature, output, approval, bundle: path } = args;
    reserve_standard_output(&output);
    let mut bundle = read_bundle(&path)?;
    match ecdsa_signature {
        Some(path) => (read_small_file(&path))
            .and_then(|bytes| bundle.set_ecdsa_signature(role, &decode_bytes(&bytes)?))
            .and_then(|()| bundle.verify_ecdsa_signature(role))
            .with_context(|| format!("ECDSA signature {}", path.display()))?,
        None => bundle.verify_ecdsa_signature(role).context("pass --ecdsa-signature")?,
    }
    let public_key = bundle.get_public_key(role)?;
    let params = HssPublicKey::parse(&public_key).context("the bundle's LMS key")?.top().params();
    DeviceProfile::Caliptra
        .check_params(KeyParams::new(params, None)?)
        .context("the bundle's LMS key")?;
    check_outputs([output.as_path()])?;
    let annotations =
        create_annotations(Some(&*path).filter(|path| !is_standard_input(path)), &[])?;

    run_with_client(options, async |client| {
        client.pin_public_key(&key, public_key);
        let digest = Sha384::digest(bundle.get_signed_bytes(role));
        let client = client.with_annotations(annotations)?;
        let name = format!("the {}'s header of {}", role.as_str(), path.display());
        let Signature { bytes, leaf_index, replayed } =
            match sign_with_approval(&client, &key, &digest, &name, &approval).await {
                Err(error) if find_error_code(&error) == Some(ErrorCode::PublicKeyMismatch) => {
                    let cause = format!(
                        "the bundle selects another LMS key than {key:?} for the {}",
                        role.as_str()
                    );
                    return Err(error.context(cause));
                }
                result => result?,
            };
        bundle.set_lms_signature(role, convert_signature_to_lms(&bytes)?)?;
        write_file(&output, bundle.as_bytes())?;
        let document = json!({ "output": output.to_string_lossy(), "leaf_index": leaf_index, "replayed": replayed });
        let suffix = if replayed { ", replayed" } else { "" };
        print_result(options, &document, |_| {
            format!("wrote {} (leaf {leaf_index}{suffix})", output.display())
        })
    })
}

/// A bundle has at most 256 KiB.
fn read_bundle(path: &Path) -> anyhow::Result<Bundle> {
    read_small_file(path)
        .and_then(Bundle::parse)
        .with_context(|| format!("bundle {}", path.display()))
}
