//! One module per command group, each with `Args` and `run`.

mod completions;

use std::process::ExitCode;

use crate::GlobalOptions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a shell completion script
    Completions(completions::Args),
}

impl Command {
    /// Runs the command. `main` reports an error; a command that has reported its own failure
    /// returns `Ok(ExitCode::FAILURE)`.
    pub fn run(self, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
        match self {
            Self::Completions(args) => completions::run(args, options),
        }
    }
}
