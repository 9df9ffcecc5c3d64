//! The `leafsign` binary: the nodes, the operator's commands and the users' commands.

#![forbid(unsafe_code)]
// These macros of the standard library panic on a write error; use `output` or `eprintln!` below.
#![deny(clippy::print_stderr, clippy::print_stdout)]

/// Shadows [`std::eprintln`] in every module, and ignores write errors. A full disk or a closed
/// pipe on standard error must neither interrupt a command nor change its exit status.
macro_rules! eprintln {
    ($($arguments:tt)*) => {
        $crate::output::print_diagnostic(format_args!("{}\n", format_args!($($arguments)*)))
    };
}

mod commands;
mod deployment;
mod exit;
mod files;
mod input;
mod node;
mod operator;
mod output;
mod receipt_file;
mod secrets;
mod time;
mod user;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::LazyLock;

use clap::Parser;
use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_protocol::{
    MIN_SECRET_DIGIT_COUNT, MIN_WIRE_VERSION, RELEASE, TOKEN_PREFIX, WIRE_VERSION,
};

/// A replica frees most memory on another thread than the one that allocated it, which costs the
/// system's allocator a quarter of the leader's loop (journal/capacity.md).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static VERSION: LazyLock<String> = LazyLock::new(|| {
    format!(
        "{RELEASE}\nwire version {WIRE_VERSION} (oldest accepted: {MIN_WIRE_VERSION})\ncluster version {CLUSTER_VERSION}"
    )
});

/// Highly available HSS/LMS signing that never reuses a leaf.
#[derive(Parser)]
#[command(name = "leafsign", version = VERSION.as_str())]
struct Cli {
    #[command(flatten)]
    options: GlobalOptions,
    #[command(subcommand)]
    command: commands::Command,
}

/// Options that every command accepts.
#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// The client file; for `ledger` and `signer`, the node's configuration file
    #[arg(long, global = true, env = "LEAFSIGN_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Print one JSON document instead of text
    #[arg(long, global = true)]
    pub json: bool,
}

/// An invalid command line that clap cannot detect; the exit status is 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);

fn main() {
    let Cli { options, command } = Cli::try_parse().unwrap_or_else(|error| {
        let original_text = error.render().to_string();
        let text = redact_token_arguments(original_text.clone());
        // The parser stops at its first error, which may precede the option.
        let mut options = std::env::args_os().take_while(|argument| argument != "--");
        if error.use_stderr() && options.any(|option| option == "--json") {
            let cause = text.split("\n\n").next().unwrap_or_default();
            output::print_error_document(cause.trim_start_matches("error: "), None);
        }
        if text == original_text {
            error.exit()
        }
        eprintln!("{}", text.trim_end());
        exit::exit_process(ExitCode::from(2))
    });
    let exit_code = command.run(&options).unwrap_or_else(|error| {
        let text = redact_token_arguments(format!("{error:#}"));
        eprintln!("error: {text}");
        if options.json {
            output::print_error_document(&text, user::find_error_code(&error));
        }
        ExitCode::from(if error.is::<UsageError>() { 2 } else { 1 })
    });
    exit::exit_process(exit_code)
}

/// Removes from `text` each token or secret that is on the command line. Other tokens stay: the error
/// of a restore can hold the only copy of the new admin token.
///
/// A secret without [`TOKEN_PREFIX`] has the format of a digest, so its first digits stay. All of them
/// stay if they are part of an argument that is an existing path.
fn redact_token_arguments(mut text: String) -> String {
    const KEPT_DIGIT_COUNT: usize = 8;
    let arguments = Vec::from_iter(std::env::args_os().map(|it| it.to_string_lossy().into_owned()));
    let runs = arguments.iter().flat_map(|it| it.split(|it: char| !it.is_ascii_hexdigit()));
    for digits in runs.filter(|digits| digits.len() >= MIN_SECRET_DIGIT_COUNT) {
        if !text.contains(digits) {
            continue;
        }
        let token = format!("{TOKEN_PREFIX}{digits}");
        if arguments.iter().any(|argument| argument.contains(&token)) {
            text = text.replace(digits, "[redacted]");
        } else if !arguments.iter().any(|it| it.contains(digits) && Path::new(it).exists()) {
            text = text.replace(digits, &format!("{}[redacted]", &digits[..KEPT_DIGIT_COUNT]));
        }
    }
    text
}
