//! `leafsign sign-batch`: sign a stream of messages, from JSON Lines to JSON Lines.

use std::path::PathBuf;
use std::process::ExitCode;

use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use leafsign_client::{BatchPipeline, ClientConfig};

use super::sign::create_annotations;
use crate::bulk::{LineCounts, RequestReader, ResultWriter, sign_lines};
use crate::connection::{load_client_config, run_on_runtime};
use crate::formats::{PrehashOption, SignatureFormat, read_public_key};
use crate::input::parse_pair;
use crate::login::ClientSource;
use crate::output::{print_result, reserve_standard_output};
use crate::profiles::{ResolvedKey, SignSettings, resolve_key};
use crate::{GlobalOptions, UsageError};

#[derive(clap::Args)]
pub struct Args {
    /// The key to sign with
    #[arg(long, value_name = "NAME")]
    key: String,
    /// One JSON object per line, with `message` in Base64 or `text`, and optionally `request_id` and
    /// `annotations`; - is standard input
    #[arg(value_name = "FILE")]
    input: PathBuf,
    /// Gets one line per request, in order; - is standard output. An existing file is verified and continued
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Sign each message's digest instead of its bytes [default: none, or that of the key's profile]
    #[arg(long, value_name = "HASH", ignore_case = true)]
    prehash: Option<PrehashOption>,
    /// The format of the signatures [default: hss, or that of the key's profile]
    #[arg(long, ignore_case = true)]
    format: Option<SignatureFormat>,
    /// Verify against this public key instead of the one that the cluster reports
    #[arg(long, value_name = "FILE")]
    public_key: Option<PathBuf>,
    /// A note for every audit record; in CI `commit` is set by default. An empty VALUE removes it
    #[arg(long = "annotation", value_name = "NAME=VALUE", value_parser = parse_pair)]
    annotations: Vec<(String, String)>,
    /// Use the other regions of the client file only if signers of this one fail
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
}

pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    reserve_standard_output(&args.output);
    let annotations = create_annotations(None, &args.annotations)?;
    let pinned_key = args.public_key.as_deref().map(read_public_key).transpose()?;
    let config = load_client_config(options)?;
    let pipeline = BatchPipeline::new(&args.key, list_endpoints(&config, args.region.as_deref())?);
    let source = ClientSource::new(config)?;
    run_on_runtime(async {
        let client = source.get_client().await?;
        let ResolvedKey { public_key, profile, .. } =
            resolve_key(&client, &args.key, pinned_key).await?;
        let settings = SignSettings::new(args.prehash, args.format, profile);
        settings.check_public_key(&public_key)?;
        let mut reader = RequestReader::open(&args.input, settings)?;
        let mut writer = ResultWriter::open(&args.output, settings)?;
        let progress_bar = create_progress_bar(reader.find_len());
        progress_bar.set_prefix("verifying");
        writer.resume_output(&mut reader, &public_key, &progress_bar)?;
        progress_bar.set_prefix("signing");
        progress_bar.reset_eta();
        let client = client.with_public_key(&args.key, public_key).with_annotations(annotations)?;
        let (counts, result) = sign_lines(&client, pipeline, reader, writer, &progress_bar).await;
        progress_bar.finish_and_clear();
        if result.is_err() {
            eprintln!("{}; running it again spends no second leaf", format_counts(&counts));
        }
        result.and_then(|()| print_result(options, &counts, format_counts))
    })
}

/// Returns the indexes of the endpoints in `region`, or of all.
fn list_endpoints(config: &ClientConfig, region: Option<&str>) -> Result<Vec<usize>, UsageError> {
    let urls = region.map_or(Some(&config.endpoints), |region| config.regions.get(region));
    let is_selected = |index: &usize| urls.is_some_and(|it| it.contains(&config.endpoints[*index]));
    match Vec::from_iter((0..config.endpoints.len()).filter(is_selected)) {
        indexes if indexes.is_empty() => Err(UsageError(format!(
            "--region {}: the client file has no endpoint in it; its regions are {:?}",
            region.unwrap_or_default(),
            Vec::from_iter(config.regions.keys())
        ))),
        indexes => Ok(indexes),
    }
}

fn create_progress_bar(input_len: Option<u64>) -> ProgressBar {
    let (progress_bar, template) = match input_len {
        Some(len) => (ProgressBar::new(len), "{prefix} {wide_bar} {percent}% ({eta}), {msg} lines"),
        None => (ProgressBar::no_length(), "{prefix} {spinner} {elapsed}, {msg} lines"),
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    progress_bar.with_style(style).with_message("0").with_finish(ProgressFinish::AndClear)
}

fn format_counts(counts: &LineCounts) -> String {
    let &LineCounts { signed_count, replayed_count, kept_count } = counts;
    format!(
        "signatures in the output: {} ({} new, {} replayed, {} kept)",
        HumanCount(signed_count + replayed_count + kept_count),
        HumanCount(signed_count),
        HumanCount(replayed_count),
        HumanCount(kept_count)
    )
}
