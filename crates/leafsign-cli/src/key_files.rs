//! Turns the key files of another signer into the request for an import.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use leafsign_formats::{PrivateKey, decode_public_key};
use leafsign_lms::{Checkpoints, HssPublicKey, HssSignature, LmsSignature, Subtree, TreeSecret};
use leafsign_protocol::key_import::ImportKeyBody;
use zeroize::Zeroizing;

use crate::formats::{convert_signature_to_hss, has_valid_certificates, read_signature};
use crate::input::{read_file, read_small_file};
use crate::profiles::ProfileName;

#[derive(clap::Args)]
pub struct ImportArgs {
    pub name: String,
    /// The program that wrote the private key
    #[arg(long, ignore_case = true)]
    format: PrivateKeyFormat,
    /// The latest private key file, with its state; - is standard input
    #[arg(long, value_name = "FILE")]
    private_key: PathBuf,
    /// The public key that the devices have, in any format of `verify`
    #[arg(long, value_name = "FILE")]
    public_key: PathBuf,
    /// The former signer's newest signature; the import is refused if it would use that leaf again
    #[arg(long, value_name = "FILE")]
    last_signature: Option<PathBuf>,
    /// Skip more leaves than the file has used. With two levels it is rounded up to a whole lower tree
    /// [default: the file's first unused leaf]
    #[arg(long, value_name = "N")]
    first_leaf: Option<u64>,
    /// Leaves per second; `key update` changes it [default: capacity / 40000, at least 1]
    #[arg(long, value_name = "N")]
    max_rate: Option<u64>,
    /// The device that verifies; it sets the defaults of `sign` and `key public`
    #[arg(long, ignore_case = true)]
    profile: Option<ProfileName>,
    /// The last leaves, which sign nothing until `key release` [default: as in `key create`]
    #[arg(long, value_name = "N")]
    held_leaves: Option<u64>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum PrivateKeyFormat {
    /// Cisco's hash-sigs
    HashSigs,
    Pyhsslms,
}

impl ImportArgs {
    /// Reads both files, and checks everything that needs no tree.
    pub fn create_body(&self) -> anyhow::Result<ImportKeyBody> {
        let PrivateKey { params, top_secret, first_unused_leaf } = (self.read_private_key())
            .with_context(|| format!("private key {}", self.private_key.display()))?;
        let public_key = read_file("public key", &self.public_key, decode_public_key)?;
        let first_leaf = self.first_leaf.unwrap_or(first_unused_leaf);
        ensure!(
            first_leaf >= first_unused_leaf,
            "--first-leaf {first_leaf} is too low: the private key's first unused leaf is {first_unused_leaf}"
        );
        let top_key = HssPublicKey::parse(&public_key)?.top();
        ensure!(
            (top_key.identifier(), top_key.params()) == (top_secret.identifier(), params.top()),
            "the public key does not match the private key: their identifiers or parameters differ"
        );
        let body = ImportKeyBody {
            params: params.to_string(),
            seed: hex::encode(&top_secret.seed()[..params.hash().output_len()]).into(),
            public_key: hex::encode(&public_key),
            first_leaf,
            max_rate: self.max_rate,
            profile: self.profile.map(Into::into),
            held_leaves: self.held_leaves,
        };
        body.to_spec(&self.name)?;
        if let Some(path) = &self.last_signature {
            let last_leaf = read_leaf_index(path, &public_key, &top_secret)?;
            ensure!(
                last_leaf < first_leaf,
                "the private key file is out of date: it would start at leaf {first_leaf}, but {} has \
                 used leaf {last_leaf}; find the latest file, or pass a --first-leaf above every used leaf",
                path.display()
            );
        }
        Ok(body)
    }

    fn read_private_key(&self) -> anyhow::Result<PrivateKey> {
        let bytes = Zeroizing::new(read_small_file(&self.private_key)?);
        Ok(match self.format {
            PrivateKeyFormat::HashSigs => PrivateKey::from_hash_sigs(&bytes)?,
            PrivateKeyFormat::Pyhsslms => PrivateKey::from_pyhsslms(&bytes)?,
        })
    }
}

/// Returns the leaf that the signature in `path` names. Without its message, only its certificate and
/// its path are checked.
fn read_leaf_index(path: &Path, public_key: &[u8], top_secret: &TreeSecret) -> anyhow::Result<u64> {
    let public_key = HssPublicKey::parse(public_key)?;
    let bytes = convert_signature_to_hss(read_signature(path)?.hss_signature, None, &public_key)?;
    let signature = HssSignature::parse(&public_key, &bytes)
        .with_context(|| format!("signature {}", path.display()))?;
    ensure!(
        has_valid_certificates(&signature),
        "signature {} is from another key, or damaged: --public-key has not certified its lower tree",
        path.display()
    );
    ensure!(
        has_sibling_hash(&signature.levels()[0].signature, top_secret),
        "signature {} is from another key, or damaged: its path does not match the private key",
        path.display()
    );
    Ok(signature.compute_key_leaf_index().expect("two levels have at most 2^50 leaves"))
}

/// Returns whether the path of `signature` starts with the hash of its leaf's sibling in the tree of `secret`.
fn has_sibling_hash(signature: &LmsSignature<'_>, secret: &TreeSecret) -> bool {
    let (params, sibling_index) = (secret.params(), signature.leaf_index() ^ 1);
    let subtree =
        Subtree::compute(secret, sibling_index >> params.subtree_height(), Checkpoints::None);
    let mut hashes = subtree.leaf_hashes().chunks(params.hash().output_len());
    let hash = hashes.nth((sibling_index % params.subtree_leaf_count()) as usize);
    hash.is_some_and(|hash| signature.path().starts_with(hash))
}
