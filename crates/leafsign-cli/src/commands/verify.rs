//! `leafsign verify`: offline verification of signatures.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{anyhow, ensure};
use leafsign_client::{Message, MessageFile};
use leafsign_lms::{
    HssPublicKey, HssSignature, KeyParams, MessageDigest, MessageHasher, VerifyError, VerifyJob,
    verify_hss_batch,
};
use leafsign_pkix::{CmsSignature, DocumentKind, SignedDocument};
use leafsign_protocol::{KeyLeafIndex, MAX_GENERATION, Sectors};
use rayon::prelude::*;
use serde::Serialize;

use crate::formats::{
    MESSAGE_FORMS, Prehash, SignatureFormat, convert_signature_to_hss, derive_message,
    finish_digest, is_stream, list_signed_files, read_public_key, read_signature, read_stream,
};
use crate::input::{is_standard_input, read_small_file};
use crate::output::print_result;
use crate::{GlobalOptions, UsageError};

/// Signatures of one batch share the hash kernel's lanes and the check of their upper levels.
const BATCH_FILE_COUNT: usize = 64;
const MAX_STREAM_COPY_BYTES: usize = 4 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The public key: raw HSS, bare LMS, DER, PEM or a certificate, also in Base64 or hexadecimal
    #[arg(long, value_name = "FILE")]
    public_key: PathBuf,
    /// The signature of a single file; FILE.sig by default
    #[arg(long, value_name = "FILE")]
    signature: Option<PathBuf>,
    /// Each file's digest is the message
    #[arg(long, value_name = "HASH", ignore_case = true)]
    prehash: Option<Prehash>,
    /// The signatures' format; by default their length decides
    #[arg(long, ignore_case = true)]
    format: Option<SignatureFormat>,
    /// The `--recovery-leaves` that the key was created with, for the reported generation
    #[arg(long, value_name = "N")]
    recovery_leaves: Option<u64>,
    /// The generation that created the key, for the reported generation
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=i64::from(MAX_GENERATION)))]
    key_generation: u8,
    /// The signed files; - is standard input. A file with only a certificate or a request needs no FILE.sig
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

#[derive(Serialize)]
struct Report {
    /// A single file's verdict, or else whether all files are valid.
    #[serde(flatten)]
    verdict: Verdict,
    /// `null` after a failure, as for any error that is not the API's.
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<()>,
    results: Vec<FileReport>,
}

#[derive(Serialize)]
struct FileReport {
    file: String,
    #[serde(flatten)]
    verdict: Verdict,
}

#[derive(Clone, Default, Serialize)]
struct Verdict {
    valid: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    leaf_index: Option<KeyLeafIndex>,
    /// A lower bound, unless `--key-generation` is right: a signature does not show which generation created its key.
    #[serde(skip_serializing_if = "Option::is_none")]
    generation: Option<u8>,
    /// What the file is, if its signature is inside it.
    #[serde(skip_serializing_if = "Option::is_none")]
    document: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

/// A well-formed HSS signature, and the digest of the message for the signature's leaf.
struct HashedFile {
    signature: Vec<u8>,
    /// It applies if the signature verifies.
    valid_verdict: Verdict,
    digest: MessageDigest,
    /// The other values of `--prehash` are tried on this, if the signature is invalid. `None` for a
    /// file that can be opened again, so that a batch holds no descriptors, and for a long stream.
    stream_copy: Option<Message>,
}

struct Verifier<'a> {
    args: &'a Args,
    public_key: &'a [u8],
    parsed_key: HssPublicKey<'a>,
}

pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    check_arguments(&args)?;
    let public_key = read_public_key(&args.public_key)?;
    let parsed_key = HssPublicKey::parse(&public_key)?;
    let verifier = Verifier { args: &args, public_key: &public_key, parsed_key };
    let paths = list_signed_files(&args.files);
    let results = match paths.as_slice() {
        // Starting the thread pool takes longer than one verification.
        [path] => verifier.verify_batch(&paths, vec![verifier.hash_file(path)]),
        _ => (paths.par_chunks(BATCH_FILE_COUNT))
            .flat_map_iter(|paths| {
                let files = paths.par_iter().map(|path| verifier.hash_file(path)).collect();
                verifier.verify_batch(paths, files)
            })
            .collect(),
    };
    report_results(results, options)
}

fn check_arguments(args: &Args) -> Result<(), UsageError> {
    let paths = args.files.iter().chain(&args.signature).chain([&args.public_key]);
    let message = if args.signature.is_some() && args.files.len() > 1 {
        format!("--signature needs exactly one FILE, but got {}", args.files.len())
    } else if paths.filter(|path| is_standard_input(path)).count() > 1 {
        "only one argument can be standard input".into()
    } else if args.signature.is_none() && args.files.iter().any(|path| is_standard_input(path)) {
        "FILE is standard input: pass --signature".into()
    } else {
        return Ok(());
    };
    Err(UsageError(message))
}

impl Verifier<'_> {
    fn hash_file(&self, path: &Path) -> anyhow::Result<HashedFile> {
        let mut file =
            (!is_stream(path)).then(|| MessageFile::open(path)).transpose()?.map(Message::from);
        let default_path = path.with_added_extension("sig");
        let mut document_name = None;
        // A dangling link, or a name that cannot be examined, may stand for a signature.
        let lacks_signature_file = || {
            self.args.signature.is_none()
                && default_path.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound)
        };
        let (signature, signed_attributes) =
            match read_signature(self.args.signature.as_ref().unwrap_or(&default_path)) {
                Ok(CmsSignature { hss_signature, signed_attributes }) => {
                    (hss_signature, signed_attributes)
                }
                Err(error) if !lacks_signature_file() => return Err(error),
                Err(error) => {
                    let document = read_document(path, error)?;
                    let name = match document.kind {
                        DocumentKind::Certificate => "certificate",
                        DocumentKind::Request => "certificate request",
                    };
                    ensure!(self.args.prehash.is_none(), "a {name} takes no --prehash");
                    let (signed_part, signature) = document.split_signature()?;
                    (file, document_name) = (Some(signed_part.into()), Some(name));
                    (signature, None)
                }
            };
        ensure!(
            signed_attributes.is_none() || self.args.prehash.is_none(),
            "a CMS signature takes no --prehash"
        );
        let signature = convert_signature_to_hss(signature, self.args.format, &self.parsed_key)?;
        let parsed_signature = HssSignature::parse(&self.parsed_key, &signature)
            .map_err(|error| anyhow!("invalid signature: {error}"))?;
        let valid_verdict = Verdict {
            valid: true,
            leaf_index: parsed_signature.compute_key_leaf_index(),
            generation: find_generation(&parsed_signature, self.args)?,
            document: document_name,
            error: None,
        };
        let mut hasher = MessageHasher::for_hss_signature(self.public_key, &signature)?;
        let mut prehasher = (signed_attributes.as_ref().map(|_| Prehash::Sha256))
            .or(self.args.prehash)
            .map(Prehash::create_hasher);
        let mut consume = |chunk: &[u8]| match &mut prehasher {
            Some(prehasher) => prehasher.update(chunk),
            None => hasher.update(chunk),
        };
        let mut stream_copy = file.is_none().then(Vec::new);
        match file {
            Some(file) => file.read_chunks(consume)?,
            None => read_stream(path, |chunk| {
                consume(chunk);
                stream_copy.take_if(|copy| copy.len() + chunk.len() > MAX_STREAM_COPY_BYTES);
                if let Some(copy) = &mut stream_copy {
                    copy.extend_from_slice(chunk);
                }
            })?,
        }
        match (prehasher.map(finish_digest), signed_attributes) {
            (Some(digest), Some((attributes, signed_digest))) => {
                ensure!(
                    digest == signed_digest,
                    "invalid signature: the CMS signature has another file's digest"
                );
                hasher.update(&attributes);
            }
            (Some(digest), None) => hasher.update(&digest),
            (None, _) => {}
        }
        let stream_copy = stream_copy.map(Message::from);
        Ok(HashedFile { signature, valid_verdict, digest: hasher.finish(), stream_copy })
    }

    fn verify_batch(
        &self,
        paths: &[&PathBuf],
        files: Vec<anyhow::Result<HashedFile>>,
    ) -> Vec<FileReport> {
        let jobs = files.iter().flatten().map(|file| VerifyJob {
            public_key: self.public_key,
            message: leafsign_lms::Message::Digest(&file.digest),
            signature: &file.signature,
        });
        let mut outcomes = verify_hss_batch(&jobs.collect::<Vec<_>>()).into_iter();
        let create_report = |(path, file): (&&PathBuf, anyhow::Result<HashedFile>)| {
            let result = file.map_err(|error| format!("{error:#}")).and_then(|file| {
                let outcome = outcomes.next().expect("each hashed file has a job");
                outcome
                    .map(|()| file.valid_verdict.clone())
                    .map_err(|error| self.explain_error(path, file, error))
            });
            let verdict =
                result.unwrap_or_else(|error| Verdict { error: Some(error), ..Verdict::default() });
            FileReport { file: path.to_string_lossy().into_owned(), verdict }
        };
        paths.iter().zip(files).map(create_report).collect()
    }

    /// Names the value of `--prehash` with which the signature is valid, if there is one.
    fn explain_error(&self, path: &Path, file: HashedFile, error: VerifyError) -> String {
        let content = file.stream_copy.or_else(|| MessageFile::open(path).ok().map(Message::from));
        let is_valid = |form: &Option<Prehash>| {
            let message = content.as_ref().and_then(|content| derive_message(content, *form).ok());
            message.is_some_and(|message| {
                matches!(message.verify_signature(self.public_key, &file.signature), Ok(Ok(())))
            })
        };
        let advice = match MESSAGE_FORMS
            .into_par_iter()
            .filter(|&form| form != self.args.prehash)
            .find_any(is_valid)
        {
            Some(None) => "; it signs the file's own bytes, so remove --prehash".into(),
            Some(Some(prehash)) => {
                format!("; it signs the file's digest, so pass --prehash {}", prehash.as_str())
            }
            None => String::new(),
        };
        format!("invalid signature: {error}{advice}")
    }
}

/// Returns the certificate or the request that is the whole file. Any other file fails with
/// `missing_signature`, since a document that it quotes says nothing about the rest of it.
fn read_document(path: &Path, missing_signature: anyhow::Error) -> anyhow::Result<SignedDocument> {
    let Some(Ok(bytes)) = (!is_stream(path)).then(|| read_small_file(path)) else {
        return Err(missing_signature);
    };
    SignedDocument::parse_whole_file(&bytes).ok_or_else(|| {
        match SignedDocument::parse_file(&bytes).len() {
            0 => missing_signature,
            1 => anyhow!(
                "{missing_signature:#}. The file quotes a certificate or a request, which does not \
                 cover the rest of it; to verify that document, save it alone as PEM or DER"
            ),
            count => {
                anyhow!("the file has {count} certificates or requests; verify each by itself")
            }
        }
    })
}

/// Returns `None` for a key whose shape no cluster has.
fn find_generation(signature: &HssSignature<'_>, args: &Args) -> anyhow::Result<Option<u8>> {
    let params = match signature.levels() {
        [top] => KeyParams::new(top.public_key.params(), None).ok(),
        [top, lower] => {
            KeyParams::new(top.public_key.params(), Some(lower.public_key.params())).ok()
        }
        _ => None,
    };
    let Some((params, leaf_index)) = params.zip(signature.compute_key_leaf_index()) else {
        return Ok(None);
    };
    let sectors = Sectors::for_new_key(params, args.key_generation, args.recovery_leaves)
        .map_err(anyhow::Error::msg)?;
    Ok(sectors.find_generation(params, leaf_index))
}

fn report_results(
    mut results: Vec<FileReport>,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    for FileReport { file, verdict } in &mut results {
        if let Some(error) = verdict.error.take() {
            verdict.error = Some(crate::redaction::redact_token_arguments(error));
            *file = crate::redaction::redact_token_arguments(std::mem::take(file));
        }
    }
    let (mut text, mut failure_count) = (String::new(), 0);
    for FileReport { file, verdict } in &results {
        if let Some(error) = &verdict.error {
            // An error from opening the file names it already.
            eprintln!("error: {file}: {}", error.trim_start_matches(&format!("{file}: ")));
            failure_count += 1;
            continue;
        }
        text += &format!("{file}: valid signature");
        if let Some(document) = verdict.document {
            text += &format!(" inside this {document}");
        }
        if let Some(generation @ 1..) = verdict.generation {
            text += &format!(", generation {generation} or later");
        }
        text.push('\n');
    }
    let verdict = match results.as_slice() {
        [result] => result.verdict.clone(),
        _ => {
            let error = (failure_count > 0)
                .then(|| {
                    format!("{failure_count} of {} files have no valid signature", results.len())
                })
                .inspect(|error| eprintln!("error: {error}"));
            Verdict { valid: error.is_none(), error, ..Verdict::default() }
        }
    };
    let code = (!verdict.valid).then_some(());
    print_result(options, &Report { verdict, code, results }, |_| text)?;
    Ok(if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
