//! `leafsign audit`: search, follow, export and verify the audit log.

mod cursor;
mod tail;
mod tail_output;

use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use bytes::Bytes;
use indicatif::{ProgressBar, ProgressFinish};
use leafsign_client::Client;
use leafsign_protocol::audit::{AuditHead, AuditQuery, AuditRecord};
use leafsign_protocol::limits::MAX_AUDIT_PAGE_ITEM_COUNT;
use rayon::prelude::*;
use serde_json::json;
use tokio::task::spawn_blocking;

use self::cursor::{AuditCursor, CursorFile, LogEnd, RestoreOptions};
use self::tail_output::TailOutput;
use crate::audit_log::{ExportWriter, FormattedRecords, TrustedHashes, verify_export};
use crate::audit_search::{
    MergedRecords, PagePipeline, SearchedFile, SignedLeaf, find_signed_leaf, list_record_digests,
};
use crate::connection::run_with_client;
use crate::input::open_input;
use crate::output::{print_bytes, print_result, start_array_document};
use crate::output_file::{Destination, OutputFile, find_destination, format_write_error};
use crate::time::{format_time, parse_time_ms};
use crate::tokens::resolve_token_id;
use crate::{GlobalOptions, UsageError};

/// Fewer records are formatted without starting the thread pool.
const FORMAT_TASK_RECORD_COUNT: usize = 2000;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Print the records that match every filter, oldest first
    Search(SearchArgs),
    /// Print the records after a saved cursor, as JSON Lines
    Tail(tail::Args),
    /// Write the log as JSON Lines, ending in the ledger's head
    Export {
        /// Standard output (-) by default
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
        /// Continue the export that last used this file, and save the new position in it
        #[arg(long, value_name = "FILE")]
        cursor_file: Option<PathBuf>,
        #[command(flatten)]
        restore: RestoreOptions,
    },
    /// Print the log's current record count and hash
    Head,
    /// Check an export offline for edited, missing or reordered records, and for a leaf that appears twice
    Verify {
        /// The export, and those that continue it, in order; - is standard input
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        /// The hash that `audit export` printed for the last file
        #[arg(long, value_name = "HEX", value_parser = parse_hash)]
        expected_hash: Option<[u8; 32]>,
        /// A hash from an earlier `audit head` or export, which this file must extend
        #[arg(long, value_name = "HEX", value_parser = parse_hash)]
        earlier_hash: Option<[u8; 32]>,
        /// The hash of the export that the first file continues, to check it without that export
        #[arg(long, value_name = "HEX", value_parser = parse_hash)]
        start_hash: Option<[u8; 32]>,
    },
}

#[derive(clap::Args)]
pub struct SearchArgs {
    /// The signed file, whether it was signed with or without --prehash; or a certificate or a request
    #[arg(long, value_name = "FILE", conflicts_with = "digest")]
    file: Option<PathBuf>,
    /// A signature, a certificate or a request; with --file, it is verified too
    #[arg(long, value_name = "FILE", conflicts_with = "leaf")]
    signature: Option<PathBuf>,
    /// SHA-256 of the signed file; or its SHA-384 or SHA-512, if it was signed with that --prehash
    #[arg(long, value_name = "HEX", value_parser = parse_file_digest)]
    digest: Option<Bytes>,
    #[arg(long)]
    team: Option<String>,
    #[arg(long)]
    key: Option<String>,
    /// The token that asked, or its ID; - reads it from standard input
    #[arg(long, value_name = "ID_OR_TOKEN", alias = "token")]
    credential: Option<String>,
    #[arg(long, value_name = "ID")]
    request_id: Option<String>,
    /// Index of the leaf within its key
    #[arg(long, value_name = "INDEX", alias = "leaf-index")]
    leaf: Option<u64>,
    /// Inclusive: 2027-01-07T09:30:00Z, a UTC date, or an age such as 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    since: Option<u64>,
    /// Exclusive
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    until: Option<u64>,
    /// Stop after this many records
    #[arg(long, value_name = "COUNT")]
    limit: Option<u64>,
}

pub fn run(action: Action, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    match action {
        Action::Search(args) => {
            run_with_client(options, async |client| search_log(&client, args, options).await)
        }
        Action::Tail(args) => tail::run(args, options),
        Action::Export { output: None, .. } if options.json => {
            Err(UsageError("with --json, `audit export` needs --output FILE".into()).into())
        }
        Action::Export { output, cursor_file: Some(cursor_path), restore } => {
            let output = output.as_deref().unwrap_or(Path::new("-"));
            run_with_client(options, async |client| {
                let head = continue_export(&client, output, &cursor_path, &restore).await?;
                print_result(options, &head, format_head)
            })
        }
        Action::Export { output, .. } => {
            let file = OutputFile::create(output.as_deref().unwrap_or(Path::new("-")))?;
            run_with_client(options, async |client| {
                let head = get_head(&client).await?;
                write_export(&client, file, Default::default(), head).await?;
                print_result(options, &head, format_head)
            })
        }
        Action::Head => run_with_client(options, async |client| {
            print_result(options, &get_head(&client).await?, format_head)
        }),
        Action::Verify {
            files,
            expected_hash: expected,
            earlier_hash: earlier,
            start_hash: start,
        } => verify_files(&files, &TrustedHashes { expected, earlier, start }, options),
    }
}

/// Prints each page as it arrives, so memory does not grow with the result.
async fn search_log(
    client: &Client,
    args: SearchArgs,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let (limit, mut record_count) = (args.limit.unwrap_or(u64::MAX), 0);
    let is_sha256_only = args.digest.as_ref().is_some_and(|digest| digest.len() == 32);
    let file = args.file.as_deref().map(SearchedFile::read).transpose()?;
    let advice = file.as_ref().and_then(|file| file.advice);
    let mut search = MergedRecords::new(client, create_queries(client, args, file).await?);
    let mut fetch_records = async |record_count| match record_count < limit {
        true => search.fetch_records().await,
        false => Ok(Vec::new()),
    };
    let mut records = fetch_records(record_count).await?;
    if options.json {
        start_array_document("records")?;
    }
    while !records.is_empty() {
        records.truncate(usize::try_from(limit - record_count).unwrap_or(usize::MAX));
        let (is_json, first_index) = (options.json, record_count);
        record_count += records.len() as u64;
        // On another thread, so that this one goes on fetching.
        let print_page = move || print_bytes(format_page(&records, first_index, is_json));
        spawn_blocking(print_page).await??;
        records = fetch_records(record_count).await?;
    }
    match search.list_gaps() {
        [] if options.json => print_bytes("\n]}\n")?,
        gaps if options.json => print_bytes(format!("\n], \"gaps\": {}}}\n", json!(gaps)))?,
        [] if record_count == 0 => eprintln!("no record matches"),
        _ => {}
    }
    for gap in search.list_gaps() {
        eprintln!(
            "warning: the result may be incomplete: an operator has accepted the loss of {gap}"
        );
    }
    if let Some(advice) = advice.filter(|_| record_count == 0) {
        eprintln!("{advice}");
    }
    if record_count == 0 && is_sha256_only {
        eprintln!(
            "a SHA-256 cannot find a file that was signed with --prehash sha384 or sha512: pass --file"
        );
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns one query for each `digest` that a matching record can have.
async fn create_queries(
    client: &Client,
    args: SearchArgs,
    file: Option<SearchedFile>,
) -> anyhow::Result<Vec<AuditQuery>> {
    let mut query = AuditQuery {
        credential: args.credential.as_deref().map(resolve_token_id).transpose()?,
        team: args.team,
        key: args.key,
        request_id: args.request_id,
        leaf_index: args.leaf,
        since_ms: args.since,
        until_ms: args.until,
        limit: args.limit.map(|limit| limit.min(MAX_AUDIT_PAGE_ITEM_COUNT.into()) as u32),
        ..AuditQuery::default()
    };
    if let Some(path) = &args.signature {
        let keys = match &query.key {
            Some(key) => vec![client.get_key(key).await?],
            None => client.list_keys().await?,
        };
        let SignedLeaf { key, leaf_index } = find_signed_leaf(path, file.as_ref(), keys)?;
        if file.is_none() {
            eprintln!(
                "the signature names leaf {leaf_index} of key {key}; pass --file to verify it"
            );
        }
        (query.key, query.leaf_index) = (Some(key), Some(leaf_index));
    }
    let digests = match (file, args.digest) {
        (Some(file), _) => file.list_record_digests(),
        (None, Some(digest)) => list_record_digests(&digest),
        (None, None) => return Ok(vec![query]),
    };
    let create_query = |digest| AuditQuery { digest: Some(digest), ..query.clone() };
    Ok(digests.into_iter().map(create_query).collect())
}

/// Saves the cursor after the export, so that a crash between the two loses no record.
async fn continue_export(
    client: &Client,
    output: &Path,
    cursor_path: &Path,
    restore: &RestoreOptions,
) -> anyhow::Result<AuditHead> {
    let (cursor_file, cursor) = CursorFile::open(cursor_path)?;
    // No later export has the records of that file.
    ensure!(
        cursor.is_none()
            || !matches!(find_destination(output)?, Destination::File(it) if it.exists()),
        "{} exists, and a continued export lacks the earlier records; give it a new name",
        output.display()
    );
    let mut file = OutputFile::create(output)?;
    let stream = file.take_stream()?.map(TailOutput::from_file).transpose()?;
    let end = LogEnd::fetch(client).await?;
    let mut cursor = cursor.unwrap_or_else(|| AuditCursor::from_log_start(&end));
    cursor.enter_history(&end, restore.accept_restore)?;
    let start_head = cursor.get_head().context(
        "`audit tail` left this cursor behind lost records; run it again to the end of the log",
    )?;
    write_export(client, file, (cursor.create_query(), start_head), end.head).await?;
    stream
        .as_ref()
        .map(TailOutput::wait_for_delivery)
        .transpose()
        .with_context(|| format_write_error(output))?;
    cursor_file.save_cursor(&AuditCursor::from_log_end(&end))?;
    Ok(end.head)
}

/// Writes the records of `query`, which follow `start_head`. Stops at `head`, so the export ends even if
/// the log grows faster than it is read.
async fn write_export(
    client: &Client,
    file: OutputFile,
    (query, start_head): (AuditQuery, AuditHead),
    head: AuditHead,
) -> anyhow::Result<()> {
    let mut pages = PagePipeline::start(client, query, FormattedRecords::new);
    let runtime = tokio::runtime::Handle::current();
    let write_pages = move || {
        let mut writer = ExportWriter::new(file, head);
        writer.write_start(start_head)?;
        let progress_bar =
            ProgressBar::new(head.record_count).with_finish(ProgressFinish::AndClear);
        while !writer.is_complete()
            && let Some(page) = runtime.block_on(pages.receive_page())?
        {
            writer.write_records(&page)?;
            progress_bar.set_position(writer.get_record_count());
        }
        for gap in writer.list_gaps() {
            eprintln!(
                "warning: the export is incomplete: an operator has accepted the loss of {gap}"
            );
        }
        writer.write_head()?.commit()
    };
    spawn_blocking(write_pages).await?
}

async fn get_head(client: &Client) -> anyhow::Result<AuditHead> {
    let page = client.search_audit(&AuditQuery { limit: Some(1), ..AuditQuery::default() }).await?;
    page.head.context("this needs an admin token; `audit search` shows a team its own records")
}

/// An error's line number counts the lines of all files.
fn verify_files(
    paths: &[PathBuf],
    trusted: &TrustedHashes,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let open_file = |path: &PathBuf| {
        open_input(path).map(BufReader::new).with_context(|| path.display().to_string())
    };
    let readers = paths.iter().map(open_file).collect::<Result<_, _>>()?;
    let names = Vec::from_iter(paths.iter().map(|path| path.display().to_string()));
    let summary = verify_export(readers, trusted).context(names.join(" + "))?;
    let mut document = json!(summary);
    document["valid"] = true.into();
    print_result(options, &document, |_| {
        let mut text = format!(
            "valid: {}\n{} bindings of {} keys, no leaf twice in this file; a trusted hash covers {} records",
            format_head(&summary.head),
            summary.binding_count,
            summary.key_count,
            summary.trusted_record_count
        );
        if summary.start_record_count > 0 {
            let count = summary.start_record_count;
            text += &format!(
                "\nThe first {count} records are in earlier exports, and were not checked."
            );
        }
        if !summary.rollbacks.is_empty() {
            text += "\nThe ledger was rolled back. The signatures of its lost histories are not in this file, and were not checked:\n";
            text.extend(summary.rollbacks.iter().map(format_record));
        }
        text
    })
}

/// `first_index` counts the records that are printed already.
fn format_page(records: &[AuditRecord], first_index: u64, is_json: bool) -> String {
    let format_entry = |(index, record): (usize, &AuditRecord)| {
        if !is_json {
            return format_record(record);
        }
        let separator = if first_index == 0 && index == 0 { "" } else { "," };
        let json = serde_json::to_string(record).expect("a record has a JSON encoding");
        format!("{separator}\n  {json}")
    };
    if records.len() < FORMAT_TASK_RECORD_COUNT {
        return records.iter().enumerate().map(format_entry).collect();
    }
    records
        .par_iter()
        .enumerate()
        .with_min_len(FORMAT_TASK_RECORD_COUNT)
        .map(format_entry)
        .collect()
}

fn format_head(head: &AuditHead) -> String {
    format!("{} records, hash {}", head.record_count, hex::encode(head.hash))
}

fn format_record(record: &AuditRecord) -> String {
    match record {
        AuditRecord::Binding {
            time_ms,
            team,
            key,
            request_id,
            leaf_index,
            digest,
            credential,
            annotations,
            claims,
        } => {
            let mut line = format!(
                "{}  sign   team={team} key={key} leaf={leaf_index} digest={} request_id={request_id}",
                format_time(*time_ms),
                hex::encode(digest)
            );
            line.extend(credential.map(|id| format!(" credential={id}")));
            for (kind, attributes) in [("annotation", annotations), ("claim", claims)] {
                let format_pair = |(name, value)| format!(" {kind}.{name}={value:?}");
                line.extend(attributes.iter().map(format_pair));
            }
            line + "\n"
        }
        AuditRecord::Admin { time_ms, actor, action } => {
            format!("{}  admin  actor={actor} {action}\n", format_time(*time_ms))
        }
    }
}

fn parse_file_digest(text: &str) -> Result<Bytes, String> {
    let text = text.trim().to_ascii_lowercase();
    let digest =
        ["sha256:", "sha384:", "sha512:"].iter().find_map(|prefix| text.strip_prefix(prefix));
    let digest = hex::decode(digest.unwrap_or(&text)).ok();
    let digest = digest.filter(|digest| matches!(digest.len(), 32 | 48 | 64));
    digest.map(Bytes::from).ok_or_else(|| "expected 64, 96 or 128 hexadecimal digits".into())
}

fn parse_hash(text: &str) -> Result<[u8; 32], String> {
    let text = text.trim().to_ascii_lowercase();
    hex::FromHex::from_hex(text.trim_start_matches("sha256:"))
        .map_err(|_| "expected 64 hexadecimal digits".into())
}
