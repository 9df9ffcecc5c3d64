//! `leafsign audit tail`: prints the records after a saved cursor.
//!
//! The cursor is saved after the records before it are delivered, so a crash can repeat records, and never
//! skips one.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use leafsign_client::{Client, Error};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::audit::AuditPage;
use tokio::task::spawn_blocking;

use super::cursor::{AuditCursor, CursorFile, LogEnd, RestoreOptions};
use super::tail_output::TailOutput;
use crate::GlobalOptions;
use crate::audit_log::format_page_lines;
use crate::audit_search::PagePipeline;
use crate::connection::{find_error_code, load_client_config, run_on_runtime};
use crate::login::ClientSource;
use crate::output::reserve_standard_output;
use crate::signals::StopSignals;

/// Each poll is an entry of the ledger's log.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Keeps the position between runs; without this file, the first record is the log's first
    #[arg(long, value_name = "FILE")]
    cursor_file: PathBuf,
    /// Wait for new records, also through outages, until a signal ends the command
    #[arg(long, short)]
    follow: bool,
    /// If the cursor file does not exist yet, start after the log's last record
    #[arg(long)]
    from_end: bool,
    #[command(flatten)]
    restore: RestoreOptions,
}

struct Tail {
    args: Args,
    file: Arc<CursorFile>,
    output: Arc<TailOutput>,
    /// As in the file.
    cursor: Option<AuditCursor>,
    /// Whether the next request must check the cursor against the ledger's history first.
    needs_check: bool,
    signals: StopSignals,
}

pub fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    reserve_standard_output(Path::new("-"));
    let source = ClientSource::new(load_client_config(options)?)?;
    let (file, cursor) = CursorFile::open(&args.cursor_file)?;
    let signals = StopSignals::register()?;
    let output = TailOutput::open().context("cannot write to standard output")?.into();
    let mut tail = Tail { args, file: file.into(), output, cursor, needs_check: true, signals };
    run_on_runtime(async {
        let mut is_waiting = false;
        loop {
            let result = match tail.signals.run_until_signal(source.get_client()).await {
                Some(Ok(client)) => tail.print_to_end(&client).await,
                Some(Err(error)) => Err(error),
                None => Err(Interrupted.into()),
            };
            match result {
                Err(error) if tail.args.follow && error.is::<Interrupted>() => {}
                Err(error) if tail.args.follow && is_temporary(&error) => {
                    if !std::mem::replace(&mut is_waiting, true) {
                        eprintln!("waiting for the cluster: {error:#}");
                    }
                }
                Err(error) => return Err(error),
                Ok(()) if std::mem::take(&mut is_waiting) => eprintln!("the cluster answers again"),
                Ok(()) => {}
            }
            let delay = tokio::time::sleep(POLL_INTERVAL);
            if !tail.args.follow || tail.signals.run_until_signal(delay).await.is_none() {
                return Ok(ExitCode::SUCCESS);
            }
        }
    })
}

#[derive(Debug, thiserror::Error)]
#[error("a signal came before the end of the log; the cursor file is up to date")]
struct Interrupted;

impl Tail {
    /// Without `--follow`, the end is that at the first page, even if the log grows faster than it is read.
    async fn print_to_end(&mut self, client: &Client) -> anyhow::Result<()> {
        loop {
            let is_checked = std::mem::replace(&mut self.needs_check, true);
            if is_checked {
                self.check_cursor(client).await?;
            }
            match self.print_pages(client).await {
                Ok(true) => {
                    self.needs_check = false;
                    return Ok(());
                }
                Ok(false) => {}
                // After a restore, the cursor can be past the end of the log.
                Err(error)
                    if !is_checked
                        && find_error_code(&error) == Some(ErrorCode::InvalidRequest) => {}
                Err(error) => return Err(error),
            }
        }
    }

    async fn check_cursor(&mut self, client: &Client) -> anyhow::Result<()> {
        let end =
            self.signals.run_until_signal(LogEnd::fetch(client)).await.ok_or(Interrupted)??;
        let mut cursor = self.cursor.clone().unwrap_or_else(|| match self.args.from_end {
            true => AuditCursor::from_log_end(&end),
            false => AuditCursor::from_log_start(&end),
        });
        cursor.enter_history(&end, self.args.restore.accept_restore)?;
        self.write_and_save(Vec::new(), cursor).await
    }

    /// Returns false, before it prints such a page, if a page is of another history.
    async fn print_pages(&mut self, client: &Client) -> anyhow::Result<bool> {
        let mut cursor = self.cursor.clone().expect("the cursor was checked");
        let format_page = |page: AuditPage| (format_page_lines(&page), page);
        let mut pages = PagePipeline::start(client, cursor.create_query(), format_page);
        let mut last_offset = self.args.follow.then_some(u64::MAX);
        while last_offset.is_none_or(|offset| cursor.get_offset() < offset)
            && let Some((lines, page)) =
                self.signals.run_until_signal(pages.receive_page()).await.ok_or(Interrupted)??
        {
            let end = LogEnd::from_page(&page)?;
            if !cursor.is_in_history(&end.history) {
                return Ok(false);
            }
            last_offset.get_or_insert(end.history.end_cursor);
            cursor.pass_page(&page, &end)?;
            if let Some(gap) = page.gap {
                eprintln!(
                    "warning: records are missing: an operator has accepted the loss of {gap}"
                );
            }
            self.write_and_save(lines, cursor.clone()).await?;
        }
        Ok(true)
    }

    /// Runs on another thread, so that this one goes on fetching.
    async fn write_and_save(&mut self, lines: Vec<u8>, cursor: AuditCursor) -> anyhow::Result<()> {
        if self.cursor.as_ref() != Some(&cursor) {
            let (file, output) = (self.file.clone(), self.output.clone());
            let write = move || {
                output.deliver_lines(&lines).context("cannot write to standard output")?;
                file.save_cursor(&cursor).map(|()| cursor)
            };
            self.cursor = Some(spawn_blocking(write).await??);
        }
        Ok(())
    }
}

fn is_temporary(error: &anyhow::Error) -> bool {
    error.chain().filter_map(|cause| cause.downcast_ref()).any(|error| match error {
        Error::Unavailable { .. } => true,
        Error::Refused(problem) => problem.status >= 500 || problem.code == ErrorCode::RateLimited,
        _ => false,
    })
}
