//! `leafsign token rotate`. Once the request may have been sent, every exit delivers the new token.

use std::io::Write;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, anyhow};
use leafsign_client::{Client, Error};
use leafsign_protocol::http::NewToken;
use serde_json::json;

use super::format_expiry;
use crate::GlobalOptions;
use crate::files::{create_file_beside, persist_file};
use crate::output::{is_standard_output, print_result};
use crate::output_file::format_write_error;
use crate::platform::clone_standard_output;
use crate::signals::StopSignals;

pub async fn rotate_token(
    client: &Client,
    output: Option<&Path>,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let output = output.filter(|path| !is_standard_output(path));
    let (successor, signals) = (client.generate_successor(), StopSignals::register()?);
    let token = successor.format_token();
    if let Some(path) = output {
        save_token(path, &token).with_context(|| format_write_error(path))?;
    }
    let error = match signals.run_until_signal(client.rotate_own_token(&successor)).await {
        Some(Ok(new_token)) => return report_rotation(&new_token, output, options),
        Some(Err(error @ Error::Refused(_))) => {
            // The file's token is invalid, and would block the next run.
            output.into_iter().for_each(|path| _ = std::fs::remove_file(path));
            return Err(error.into());
        }
        Some(Err(error)) => error.into(),
        None => anyhow!("a signal has interrupted the command"),
    };
    let location = output.map_or(token, |path| format!("in {}", path.display()));
    Err(error.context(format!(
        "the rotation may still take effect, so keep both tokens, and try each with `leafsign token \
         status`; the new token is {location} (outcome unknown)"
    )))
}

/// Creates `path` for its owner alone. An existing file may have the only copy of a valid token.
fn save_token(path: &Path, token: &str) -> std::io::Result<()> {
    let mut file = create_file_beside(path, tempfile::Builder::new())?;
    writeln!(file, "{token}")?;
    persist_file(file, path, |file| file.persist_noclobber(path))
}

fn report_rotation(
    new_token: &NewToken,
    output: Option<&Path>,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let NewToken { id, token, expires_at_ms } = new_token;
    if !options.json {
        let expiry = format_expiry(*expires_at_ms);
        eprintln!("revoked the old token, and created token {id}; expires: {expiry}");
    }
    if output.is_some() {
        let document = json!({ "id": id, "expires_at_ms": expires_at_ms });
        return print_result(options, &document, |_| String::new());
    }
    let text = if options.json { serde_json::to_string_pretty(new_token)? } else { token.clone() };
    print_durably(&text).with_context(|| {
        format!("the old token is revoked, and the new token is {token} (cannot write to standard output)")
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Unlike [`print_result`], it reports a closed pipe, and an error that a file system delays.
fn print_durably(text: &str) -> std::io::Result<()> {
    let mut file = clone_standard_output()?;
    file.write_all(format!("{text}\n").as_bytes())?;
    if file.metadata().is_ok_and(|metadata| metadata.is_file()) { file.sync_all() } else { Ok(()) }
}
