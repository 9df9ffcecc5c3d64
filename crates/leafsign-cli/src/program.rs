//! Parses a command line, runs its command, and reports the outcome.

use std::ffi::OsString;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches};
use leafsign_protocol::RELEASE;

use crate::commands::ClientCommand;
use crate::connection::find_error_code;
use crate::exit::exit_process;
use crate::output::{print_bytes, print_error_document};
use crate::redaction::redact_token_arguments;
use crate::{GlobalOptions, UsageError};

/// The commands of one build of the program.
pub trait Commands: clap::Subcommand {
    /// Runs the command. The caller reports an error; a command that has reported its own failure
    /// returns `Ok(ExitCode::FAILURE)`.
    fn run(self, options: &GlobalOptions) -> anyhow::Result<ExitCode>;
}

/// Highly available HSS/LMS signing that never reuses a leaf.
#[derive(clap::Parser)]
#[command(name = "leafsign", bin_name = "leafsign")]
struct Cli<C: Commands> {
    #[command(flatten)]
    options: GlobalOptions,
    #[command(subcommand)]
    command: Command<C>,
}

#[derive(clap::Subcommand)]
enum Command<C: Commands> {
    #[command(flatten)]
    Other(C),
    /// Print a shell completion script
    Completions {
        /// The shell that will load the script
        shell: clap_complete::Shell,
    },
}

impl Commands for ClientCommand {
    fn run(self, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
        ClientCommand::run(self, options)
    }
}

/// Like [`run_program`], for the build that has no server commands.
pub fn run_client_program(arguments: Vec<OsString>) -> ! {
    run_program::<ClientCommand>(format!("{RELEASE} (client only)"), arguments)
}

/// Runs the command in `arguments`, which start with the program's name, and ends the process.
pub fn run_program<C: Commands>(version: String, arguments: Vec<OsString>) -> ! {
    let version: &str = version.leak();
    let create_parser = || Cli::<C>::command().version(version);
    let Cli::<C> { options, command } = (create_parser().try_get_matches_from(&arguments))
        .and_then(|mut matches| Cli::from_arg_matches_mut(&mut matches))
        .unwrap_or_else(|error| exit_with_parser_error(&error, &arguments));
    let result = match command {
        Command::Other(command) => command.run(&options),
        Command::Completions { shell } => print_completions(shell, create_parser()),
    };
    exit_process(result.unwrap_or_else(|error| {
        let text = redact_token_arguments(format!("{error:#}"));
        eprintln!("error: {text}");
        if options.json {
            print_error_document(&text, find_error_code(&error));
        }
        ExitCode::from(if error.is::<UsageError>() { 2 } else { 1 })
    }))
}

fn exit_with_parser_error(error: &clap::Error, arguments: &[OsString]) -> ! {
    let original_text = error.render().to_string();
    let text = redact_token_arguments(original_text.clone());
    // The parser stops at its first error, which may precede the option.
    let mut options = arguments.iter().take_while(|&argument| argument != "--");
    if error.use_stderr() && options.any(|option| option == "--json") {
        let cause = text.split("\n\n").next().unwrap_or_default();
        print_error_document(cause.trim_start_matches("error: "), None);
    }
    if text == original_text {
        error.exit()
    }
    eprintln!("{}", text.trim_end());
    exit_process(ExitCode::from(2))
}

fn print_completions(
    shell: clap_complete::Shell,
    mut parser: clap::Command,
) -> anyhow::Result<ExitCode> {
    // `generate` panics on a write error, such as a closed pipe, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut parser, "leafsign", &mut script);
    print_bytes(script)?;
    Ok(ExitCode::SUCCESS)
}
