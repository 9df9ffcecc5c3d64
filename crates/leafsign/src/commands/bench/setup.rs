//! `leafsign bench setup`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use leafsign_bench::workload::{Workload, WorkloadSpec};
use leafsign_client::{Client, ClientConfig};
use leafsign_protocol::http::DEFAULT_PARAMS;
use serde_json::json;

use crate::GlobalOptions;
use crate::output::{is_standard_output, print_bytes, print_result, reserve_standard_output};
use crate::output_file::check_outputs;
use crate::time::parse_duration_seconds;

#[derive(clap::Args)]
#[group(id = "setup")]
pub struct Args {
    /// The workload file to write; it holds the teams' tokens
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// When the teams' tokens expire
    #[arg(long, value_name = "DURATION", default_value = "1d", value_parser = parse_duration_seconds)]
    token_lifetime: u64,
    #[command(flatten)]
    workload: WorkloadArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadArgs {
    /// Number of keys; those of an earlier set-up are used again
    #[arg(long, value_name = "COUNT", default_value = "4")]
    keys: NonZeroUsize,
    /// Number of teams
    #[arg(long, value_name = "COUNT", default_value = "300")]
    teams: NonZeroUsize,
    /// Levels of each key, top first; `mixed` gives three default keys, and smaller ones of several kinds
    #[arg(long, default_value = DEFAULT_PARAMS)]
    params: String,
    /// Leaves per second that each key may spend
    #[arg(long, value_name = "RATE", default_value_t = 250_000)]
    max_rate: u64,
    /// The start of the names of the keys and teams
    #[arg(long, value_name = "TEXT", default_value = "bench")]
    name_prefix: String,
    /// Keys to create at the same time
    #[arg(long, value_name = "COUNT", default_value = "16")]
    concurrency: NonZeroUsize,
}

pub async fn run(args: Args, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    reserve_standard_output(&args.output);
    check_outputs([args.output.as_path()])?;
    let mut config = super::load_config(options, None)?;
    config.regions = [("all".into(), config.endpoints.clone())].into();
    let lifetime = Duration::from_secs(args.token_lifetime);
    let workload = args.workload.create_workload(config, lifetime).await?;
    if is_standard_output(&args.output) {
        print_bytes(serde_json::to_vec(&workload)?)?;
    } else {
        workload.save(&args.output)?;
    }
    let (key_count, team_count) = (workload.keys.len(), workload.teams.len());
    print_result(options, &json!({ "keys": key_count, "teams": team_count }), |_| {
        format!("{}: {key_count} keys, {team_count} teams", args.output.display())
    })
}

impl WorkloadArgs {
    pub async fn create_workload(
        self,
        config: ClientConfig,
        token_lifetime: Duration,
    ) -> anyhow::Result<Workload> {
        let spec = WorkloadSpec {
            name_prefix: self.name_prefix,
            key_count: self.keys.get(),
            team_count: self.teams.get(),
            params: self.params.to_ascii_lowercase(),
            max_rate: self.max_rate,
            concurrency: self.concurrency.get(),
            token_lifetime,
        };
        eprintln!(
            "setting up {} {} keys and {} teams",
            spec.key_count, spec.params, spec.team_count
        );
        let progress_bar = indicatif::ProgressBar::new(spec.key_count as u64);
        let workload = Workload::create(&Client::new(config)?, &spec, || progress_bar.inc(1)).await;
        progress_bar.finish_and_clear();
        workload
    }
}
