//! `leafsign sign`: sign files, verify the signatures and write them.

use std::collections::{HashMap, HashSet};
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use indicatif::HumanCount;
use leafsign_client::Client;
use leafsign_pkix::CmsSigner;
use leafsign_protocol::limits::{ATTEMPT_TIMEOUT, MAX_ANNOTATION_VALUE_LEN};
use leafsign_protocol::request_id::check_id_text;
use leafsign_protocol::{Attributes, DeviceProfile, ErrorCode};
use serde_json::json;

use crate::approval_waiter::ApprovalWaiter;
use crate::connection::run_with_client;
use crate::formats::{
    Prehash, PrehashOption, SignatureFormat, is_stream, list_signed_files, read_public_key,
};
use crate::input::{is_standard_input, parse_pair, read_file};
use crate::output::{is_standard_output, print_result, reserve_standard_output};
use crate::output_file::check_outputs;
use crate::platform::is_mount_point;
use crate::profiles::{ResolvedKey, SignSettings, resolve_key};
use crate::sign_approvals::{ApprovalArgs, request_approvals};
use crate::sign_jobs::{FileJob, FileResult, MAX_GROUP_BYTE_COUNT, SignOptions, sign_files};
use crate::{GlobalOptions, UsageError};

/// The variables in which GitHub Actions and GitLab CI name the commit.
const COMMIT_VARIABLES: [&str; 2] = ["GITHUB_SHA", "CI_COMMIT_SHA"];

/// A key is low once less than this fraction of it is unspent, as in the alert `LeafsignKeyCapacityLow`.
const LOW_CAPACITY_DIVISOR: u64 = 5;

#[derive(clap::Args)]
pub struct Args {
    /// The key to sign with
    #[arg(long, value_name = "NAME")]
    key: String,
    /// The files to sign; each signature goes to FILE.sig, and that of - to standard output
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Where the signature of a single file goes; - is standard output
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The request ID of a single file; by default it derives from the message
    #[arg(long, value_name = "ID", value_parser = |id: &str| check_id_text(id).map(|()| id.to_owned()))]
    request_id: Option<String>,
    /// Sign each file's digest instead of its bytes [default: none, or that of the key's profile]
    #[arg(long, value_name = "HASH", ignore_case = true)]
    prehash: Option<PrehashOption>,
    /// The format of the signatures [default: hss, or that of the key's profile]
    #[arg(long, ignore_case = true)]
    format: Option<FormatOption>,
    /// For --format cms: the key's certificate, which those of its issuers may follow
    #[arg(long, value_name = "FILE", required_if_eq("format", "cms"), conflicts_with_all = ["prehash", "public_key"])]
    certificate: Option<PathBuf>,
    /// Verify against this public key instead of the one that the cluster reports
    #[arg(long, value_name = "FILE")]
    public_key: Option<PathBuf>,
    /// A note for the audit log; `file`, and in CI `commit`, are set by default. An empty VALUE
    /// removes one
    #[arg(long = "annotation", value_name = "NAME=VALUE", value_parser = parse_pair)]
    annotations: Vec<(String, String)>,
    #[command(flatten)]
    approval: ApprovalArgs,
}

#[derive(Clone, Copy, Eq, PartialEq, clap::ValueEnum)]
enum FormatOption {
    /// HSS signature of RFC 8554
    Hss,
    /// Bare LMS signature, for keys with one level
    Lms,
    /// Detached CMS signature of RFC 9708, in DER
    Cms,
}

pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    args.output.as_deref().inspect(|path| reserve_standard_output(path));
    let jobs = create_jobs(&args)?;
    let cms_options =
        args.certificate.as_deref().map(|path| create_cms_options(&args, path)).transpose()?;
    run_with_client(options, async |client| {
        let mut results = sign_jobs(&client, &jobs, &args, cms_options.clone()).await?;
        let mut waiter = ApprovalWaiter::default();
        let mut approval_ids =
            request_approvals(&client, &args.key, &args.approval, &jobs, &mut results).await?;
        // An approval can lose a vote before its messages are signed.
        while args.approval.wait && !approval_ids.is_empty() {
            let (waiting_jobs, old_results): (Vec<_>, Vec<_>) = (jobs
                .iter()
                .cloned()
                .zip(&mut results))
            .filter(|(_, result)| result.as_ref().is_err_and(|error| error.approval_id.is_some()))
            .unzip();
            for id in &approval_ids {
                waiter.wait_for_approval(&client, id).await?;
            }
            let new_results = sign_jobs(&client, &waiting_jobs, &args, cms_options.clone()).await?;
            old_results.into_iter().zip(new_results).for_each(|(old, new)| *old = new);
            approval_ids =
                request_approvals(&client, &args.key, &args.approval, &jobs, &mut results).await?;
        }
        let exit_code = report_results(&jobs, &results, options);
        if let Some(warning) = describe_low_key(&client, &args.key, &results).await {
            eprintln!("warning: {warning}");
        }
        exit_code
    })
}

/// `cms_options` are those of [`create_cms_options`].
async fn sign_jobs(
    client: &Client,
    jobs: &[FileJob],
    args: &Args,
    cms_options: Option<(SignOptions, Vec<u8>)>,
) -> anyhow::Result<Vec<FileResult>> {
    if let Some((sign_options, public_key)) = cms_options {
        client.pin_public_key(&args.key, public_key);
        return Ok(sign_files(client, jobs, sign_options).await);
    }
    if let Some(results) = sign_without_profile(client, jobs, args).await {
        return Ok(results);
    }
    let sign_options = create_sign_options(args, resolve_profile(client, args).await?);
    check_sign_options(client, jobs, &sign_options).await?;
    Ok(sign_files(client, jobs, sign_options).await)
}

/// Checks every path before any leaf is spent.
fn create_jobs(args: &Args) -> anyhow::Result<Vec<FileJob>> {
    if args.files.len() > 1 && (args.output.is_some() || args.request_id.is_some()) {
        let message = format!(
            "--output and --request-id need exactly one FILE, but got {}",
            args.files.len()
        );
        return Err(UsageError(message).into());
    }
    let inputs = list_signed_files(&args.files).into_iter();
    let jobs = inputs.map(|input| create_job(input, args)).collect::<anyhow::Result<Vec<_>>>()?;
    check_outputs_are_distinct(&jobs, args)?;
    check_outputs(jobs.iter().map(|job| job.output.as_path()))?;
    Ok(jobs)
}

fn create_job(input: &Path, args: &Args) -> anyhow::Result<FileJob> {
    let (mut len, mut version) = (None, None);
    if !is_stream(input) {
        let metadata = input.metadata().with_context(|| input.display().to_string())?;
        ensure!(!metadata.is_dir(), "{} is a directory: list the files in it", input.display());
        (len, version) = (Some(metadata.len()), Some((&metadata).into()));
    }
    if args.approval.wait && len.is_none() {
        let message =
            format!("--wait reads each file twice, but {} is not a regular file", input.display());
        return Err(UsageError(message).into());
    }
    let output = match &args.output {
        Some(output) => output.clone(),
        None if len.is_some() => input.with_added_extension("sig"),
        None if is_standard_input(input)
            && args.files.len() == 1
            && !std::io::stdout().is_terminal() =>
        {
            reserve_standard_output(Path::new("-"));
            "-".into()
        }
        None => {
            let message = format!("{} is not a regular file: pass --output", input.display());
            return Err(UsageError(message).into());
        }
    };
    let annotations = create_annotations(len.map(|_| input), &args.annotations)?;
    Ok(FileJob { input: input.into(), output, len, version, annotations })
}

/// `file` is `None` for a stream.
pub fn create_annotations(
    file: Option<&Path>,
    pairs: &[(String, String)],
) -> Result<Attributes, UsageError> {
    let file_name = file.and_then(Path::file_name).map(|name| name.to_string_lossy().into_owned());
    let commit = COMMIT_VARIABLES.iter().find_map(|name| std::env::var(name).ok());
    let defaults =
        [("file", file_name), ("commit", commit)].into_iter().filter_map(|(name, value)| {
            let mut value = value?;
            value.truncate(value.floor_char_boundary(MAX_ANNOTATION_VALUE_LEN));
            Some((name.to_owned(), value))
        });
    let merged: Attributes = defaults.chain(pairs.iter().cloned()).collect();
    let annotations: Attributes = merged.iter().filter(|(_, value)| !value.is_empty()).collect();
    annotations.check_annotations().map_err(|refusal| {
        UsageError(format!("--annotation, with the default `file` and `commit`: {refusal}"))
    })?;
    Ok(annotations)
}

/// Through a symbolic link or a mount, an output can be an input, or the output of another input.
fn check_outputs_are_distinct(jobs: &[FileJob], args: &Args) -> Result<(), UsageError> {
    let get_inode = |path: &Path| file_id::get_file_id(path).ok();
    let mounted_outputs = jobs.iter().map(|job| &job.output).filter(|path| is_mount_point(path));
    let overwritten_inodes: HashSet<_> =
        mounted_outputs.filter_map(|path| get_inode(path)).collect();
    // An overwrite changes an inode under all of its names, and a rename only one directory entry.
    let resolve_file = |path: &Path| {
        let path =
            path.canonicalize().ok().filter(|_| !is_stream(path) && !is_standard_output(path))?;
        match get_inode(&path).filter(|inode| overwritten_inodes.contains(inode)) {
            Some(inode) => Some((inode, None)),
            None => Some((get_inode(path.parent()?)?, Some(path.file_name()?.to_owned()))),
        }
    };
    let paths = jobs.iter().map(|job| &job.input).chain(&args.public_key).chain(&args.certificate);
    let inputs: HashMap<_, _> =
        paths.filter_map(|path| Some((resolve_file(path)?, path))).collect();
    let option = if args.output.is_some() { "--output " } else { "" };
    let mut writers = HashMap::new();
    for job in jobs {
        let Some(target) = resolve_file(&job.output) else { continue };
        let output = job.output.display();
        if let Some(input) = inputs.get(&target) {
            return Err(UsageError(format!(
                "{option}{output} would overwrite the input {}",
                input.display()
            )));
        }
        let first = *writers.entry(target).or_insert(job);
        if resolve_file(&first.input) != resolve_file(&job.input) {
            return Err(UsageError(format!(
                "{output} and {} are one file, but their inputs are not: remove the link or mount",
                first.output.display()
            )));
        }
    }
    Ok(())
}

/// Signs in one round trip, as if the key had no profile; the ledger refuses if that is wrong. Returns
/// `None` then, or if that would waste an upload, or if the options need the key first.
async fn sign_without_profile(
    client: &Client,
    jobs: &[FileJob],
    args: &Args,
) -> Option<Vec<FileResult>> {
    let byte_count: u64 = jobs.iter().map(|job| job.len).sum::<Option<_>>()?;
    let is_profile_unused = args.prehash.is_some() && args.format.is_some();
    if byte_count > MAX_GROUP_BYTE_COUNT
        || is_profile_unused
        || args.public_key.is_some()
        || args.format == Some(FormatOption::Lms)
    {
        return None;
    }
    let options = create_sign_options(args, None);
    let results = sign_files(&client.with_hss_key_check(), jobs, options).await;
    // A signer checks the length before the ledger checks the key, and a digest may suffice.
    let is_guess_unconfirmed = results.iter().all(Result::is_err) && args.prehash.is_none();
    let needs_profile = |code| {
        code == ErrorCode::PublicKeyMismatch
            || code == ErrorCode::MessageTooLarge && is_guess_unconfirmed
    };
    let mut codes = results.iter().filter_map(|result| result.as_ref().err()?.code);
    (!codes.any(needs_profile)).then_some(results)
}

/// Pins the public key. Asks for the key's status only if the options and `--public-key` leave a
/// default open.
async fn resolve_profile(client: &Client, args: &Args) -> anyhow::Result<Option<DeviceProfile>> {
    let pinned_key = args.public_key.as_deref().map(read_public_key).transpose()?;
    let (public_key, profile) = if args.prehash.is_none() || args.format.is_none() {
        let ResolvedKey { public_key, profile, .. } =
            resolve_key(client, &args.key, pinned_key).await?;
        (Some(public_key), profile)
    } else {
        (pinned_key.map(Into::into), None)
    };
    if let Some(public_key) = public_key {
        client.pin_public_key(&args.key, public_key);
    }
    Ok(profile)
}

fn create_sign_options(args: &Args, profile: Option<DeviceProfile>) -> SignOptions {
    let format = args.format.map(|format| match format {
        FormatOption::Hss | FormatOption::Cms => SignatureFormat::Hss,
        FormatOption::Lms => SignatureFormat::Lms,
    });
    SignOptions {
        key: args.key.clone(),
        request_id: args.request_id.clone(),
        settings: SignSettings::new(args.prehash, format, profile),
        cms_signer: None,
        public_key_path: args.public_key.clone(),
    }
}

/// Also returns the public key of the certificate at `path`.
fn create_cms_options(args: &Args, path: &Path) -> anyhow::Result<(SignOptions, Vec<u8>)> {
    if args.format != Some(FormatOption::Cms) {
        return Err(UsageError("--certificate needs --format cms".into()).into());
    }
    let signer = read_file("certificate", path, CmsSigner::from_certificates)?;
    let public_key = signer.public_key.clone();
    let mut options = create_sign_options(args, None);
    options.settings.prehash = Some(Prehash::CmsAttributes);
    (options.cms_signer, options.public_key_path) = (Some(signer.into()), Some(path.into()));
    Ok((options, public_key))
}

/// Refuses an input that may be a digest already, and a format that the key lacks.
async fn check_sign_options(
    client: &Client,
    jobs: &[FileJob],
    options: &SignOptions,
) -> anyhow::Result<()> {
    for job in jobs {
        job.len.map_or(Ok(()), |len| options.settings.check_input_len(job.input.display(), len))?;
    }
    if options.settings.format == SignatureFormat::Lms {
        options.settings.check_public_key(&client.get_public_key(&options.key).await?)?;
    }
    Ok(())
}

/// Leaves are spent roughly in order, so only a signature from the key's second half costs a
/// request for its status. The files are signed, so a failure of that request is no error.
async fn describe_low_key(client: &Client, key: &str, results: &[FileResult]) -> Option<String> {
    results.iter().flatten().find(|signed| signed.is_in_second_half)?;
    let status = client.with_timeout(ATTEMPT_TIMEOUT).get_key(key).await.ok()?;
    let unspent = status.leased - status.recovery_leaves + status.remaining;
    (unspent * LOW_CAPACITY_DIVISOR < status.capacity).then(|| {
        format!(
            "key {key} has {} of {} leaves left, of which {} are held back; roll over to a successor key",
            HumanCount(unspent),
            HumanCount(status.capacity),
            HumanCount(status.held_leaves.min(unspent))
        )
    })
}

fn report_results(
    jobs: &[FileJob],
    results: &[FileResult],
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let (mut text, mut items, mut failure_count) = (String::new(), Vec::new(), 0);
    let mut last_error = None;
    for (job, result) in jobs.iter().zip(results) {
        let (file, output) = (job.input.to_string_lossy(), job.output.to_string_lossy());
        match result {
            Ok(signed) if options.json => items.push(
                json!({ "file": file, "output": output, "leaf_index": signed.leaf_index, "replayed": signed.replayed }),
            ),
            Ok(_) if is_standard_output(&job.output) => {}
            Ok(signed) => {
                let suffix = if signed.replayed { ", replayed" } else { "" };
                text += &format!("wrote {output} (leaf {}{suffix})\n", signed.leaf_index);
            }
            Err(error) => {
                failure_count += 1;
                if last_error.replace(&error.text) != Some(&error.text) {
                    eprintln!("error: cannot sign {file}: {}", error.text);
                }
                let mut item = json!({ "file": file, "error": error.text, "code": error.code });
                error.approval_id.iter().for_each(|id| item["approval"] = json!(id));
                items.push(item);
            }
        }
    }
    let mut document = json!({ "results": items });
    if let Some(error) = results.iter().find_map(|result| result.as_ref().err()) {
        (document["error"], document["code"]) = (json!(error.text), json!(error.code));
    }
    print_result(options, &document, |_| text)?;
    if failure_count > 0 && jobs.len() > 1 {
        eprintln!(
            "error: {failure_count} of {} files are unsigned; a rerun spends no new leaf on the others",
            jobs.len()
        );
    }
    Ok(if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
