//! `leafsign completions`.

use std::process::ExitCode;

use clap::CommandFactory;

use crate::output::print_bytes;
use crate::{Cli, GlobalOptions};

#[derive(clap::Args)]
pub struct Args {
    /// The shell that will load the script
    shell: clap_complete::Shell,
}

pub fn run(args: Args, _options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    // `generate` panics on a write error, such as a closed pipe, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut Cli::command(), "leafsign", &mut script);
    print_bytes(script)?;
    Ok(ExitCode::SUCCESS)
}
