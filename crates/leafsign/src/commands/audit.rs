//! `leafsign audit`: search, export and verify the audit log.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use leafsign_client::Client;
use leafsign_protocol::audit::{AuditHead, AuditQuery, AuditRecord};
use leafsign_protocol::limits::MAX_AUDIT_PAGE_LEN;
use serde_json::json;

use crate::output::{OutputFile, StandardOutput, print_bytes, print_result};
use crate::time::{format_time, parse_time_ms};
use crate::user::audit_log::{ExportWriter, TrustedHashes, verify_export};
use crate::user::run_with_client;
use crate::{GlobalOptions, UsageError};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Print the records that match every filter, oldest first
    Search(SearchArgs),
    /// Write the whole log as JSON Lines, ending in the ledger's head
    Export {
        /// Standard output by default
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Print the log's current record count and hash
    Head,
    /// Check an export offline for edited, missing or reordered records and reused leaves
    Verify {
        file: PathBuf,
        /// The hash that `audit export` printed for this file
        #[arg(long, value_name = "HEX", value_parser = parse_hash)]
        expected_hash: Option<[u8; 32]>,
        /// A hash from an earlier `audit head` or export, which this file must extend
        #[arg(long, value_name = "HEX", value_parser = parse_hash)]
        earlier_hash: Option<[u8; 32]>,
    },
}

#[derive(clap::Args)]
pub struct SearchArgs {
    /// SHA-256 of the signed message
    #[arg(long, value_name = "HEX", value_parser = parse_hash)]
    digest: Option<[u8; 32]>,
    #[arg(long)]
    team: Option<String>,
    #[arg(long)]
    key: Option<String>,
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
        Action::Export { output: None } if options.json => {
            Err(UsageError("with --json, `audit export` needs --output FILE".into()).into())
        }
        Action::Export { output } => run_with_client(options, async |client| {
            export_log(&client, output.as_deref(), options).await
        }),
        Action::Head => run_with_client(options, async |client| {
            print_result(options, &get_head(&client).await?, format_head)
        }),
        Action::Verify { file, expected_hash, earlier_hash } => verify_file(
            &file,
            &TrustedHashes { expected: expected_hash, earlier: earlier_hash },
            options,
        ),
    }
}

/// Prints each page as it arrives, so memory does not grow with the result.
async fn search_log(
    client: &Client,
    args: SearchArgs,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let (limit, mut record_count) = (args.limit.unwrap_or(u64::MAX), 0);
    let mut pages = client.list_audit_pages(AuditQuery {
        digest: args.digest.map(hex::encode),
        team: args.team,
        key: args.key,
        request_id: args.request_id,
        leaf_index: args.leaf,
        since_ms: args.since,
        until_ms: args.until,
        limit: Some(limit.min(MAX_AUDIT_PAGE_LEN.into()) as u32),
        cursor: None,
    });
    let mut text = String::from(if options.json { "{\"records\": [" } else { "" });
    while record_count < limit
        && let Some(page) = pages.fetch_page().await?
    {
        for (_, record) in (record_count..limit).zip(&page.records) {
            if options.json {
                text += if record_count == 0 { "\n  " } else { ",\n  " };
                text += &serde_json::to_string(record)?;
            } else {
                text += &format_record(record);
            }
            record_count += 1;
        }
        print_bytes(std::mem::take(&mut text))?;
    }
    if options.json {
        print_bytes(text + "\n]}\n")?;
    } else if record_count == 0 {
        eprintln!("no record matches");
    }
    Ok(ExitCode::SUCCESS)
}

async fn export_log(
    client: &Client,
    output: Option<&Path>,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let head = get_head(client).await?;
    let Some(path) = output else {
        write_export(client, BufWriter::new(StandardOutput), head).await?;
        eprintln!("{}", format_head(&head));
        return Ok(ExitCode::SUCCESS);
    };
    write_export(client, OutputFile::create(path)?, head).await?.commit()?;
    print_result(options, &head, format_head)
}

/// Stops at `head`, so the export ends even if the log grows faster than it is read.
async fn write_export<W: Write>(client: &Client, writer: W, head: AuditHead) -> anyhow::Result<W> {
    let mut writer = ExportWriter::new(writer, head);
    let mut pages = client.list_audit_pages(AuditQuery::default());
    let progress_bar = indicatif::ProgressBar::new(head.record_count);
    while !writer.is_complete()
        && let Some(page) = pages.fetch_page().await?
    {
        page.records.iter().try_for_each(|record| writer.write_record(record))?;
        progress_bar.set_position(writer.get_record_count());
    }
    progress_bar.finish_and_clear();
    writer.write_head()
}

async fn get_head(client: &Client) -> anyhow::Result<AuditHead> {
    let page = client.search_audit(&AuditQuery { limit: Some(1), ..AuditQuery::default() }).await?;
    page.head.context("this needs an admin token; `audit search` shows a team its own records")
}

fn verify_file(
    path: &Path,
    trusted: &TrustedHashes,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let verify = || verify_export(BufReader::new(File::open(path)?), trusted);
    let summary = verify().with_context(|| path.display().to_string())?;
    let mut document = json!(summary);
    document["valid"] = true.into();
    print_result(options, &document, |_| {
        format!(
            "valid: {}\n{} bindings of {} keys, no leaf reused; a trusted hash covers {} records",
            format_head(&summary.head),
            summary.binding_count,
            summary.key_count,
            summary.trusted_record_count
        )
    })
}

fn format_head(head: &AuditHead) -> String {
    format!("{} records, hash {}", head.record_count, hex::encode(head.hash))
}

fn format_record(record: &AuditRecord) -> String {
    match record {
        AuditRecord::Binding { time_ms, team, key, request_id, leaf_index, digest } => format!(
            "{}  sign   team={team} key={key} leaf={leaf_index} digest={} request_id={request_id}\n",
            format_time(*time_ms),
            hex::encode(digest)
        ),
        AuditRecord::Admin { time_ms, actor, action } => {
            format!("{}  admin  actor={actor} {action}\n", format_time(*time_ms))
        }
    }
}

fn parse_hash(text: &str) -> Result<[u8; 32], String> {
    let text = text.trim().to_ascii_lowercase();
    hex::FromHex::from_hex(text.trim_start_matches("sha256:"))
        .map_err(|_| "expected 64 hexadecimal digits".into())
}
