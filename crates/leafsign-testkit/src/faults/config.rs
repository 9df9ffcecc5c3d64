//! The settings of a run.

use std::path::PathBuf;

use clap::builder::RangedU64ValueParser;
use leafsign_bench::traffic::TrafficOptions;
use leafsign_protocol::http::DEFAULT_PARAMS;

use super::StoreKind;
use super::network::Loss;

/// The cluster and its load.
#[derive(Clone, Debug, clap::Args)]
pub struct RunConfig {
    /// The `leafsign` binary
    #[arg(long, default_value = "target/release/leafsign")]
    pub binary: PathBuf,
    /// Of the arrivals and of the choice of faults and nodes; timing is not reproducible
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// With six, each replica has its own store; otherwise each region has one
    #[arg(long, default_value_t = 3, value_parser = RangedU64ValueParser::<usize>::from(3..))]
    pub replicas: usize,
    /// At least one per region
    #[arg(long, default_value_t = 6, value_parser = RangedU64ValueParser::<usize>::from(3..))]
    pub signers: usize,
    #[arg(long, default_value_t = 2)]
    pub signer_threads: usize,
    /// Give each signer one core per thread, and keep everything else off those cores
    #[arg(long = "pin-signers")]
    pub has_pinned_signers: bool,
    /// Signatures per second from all regions together
    #[arg(long, default_value_t = 12_000.0)]
    pub rate: f64,
    #[arg(long, default_value_t = 16)]
    pub keys: usize,
    #[arg(long, default_value = DEFAULT_PARAMS)]
    pub params: String,
    /// Seconds after which a cold key becomes the hottest
    #[arg(long, default_value_t = 100)]
    pub hot_key_period: u64,
    #[command(flatten)]
    pub traffic: TrafficOptions,
    /// Share of the calls that open a new connection
    #[arg(long, default_value_t = 0.1)]
    pub new_connection_share: f64,
    /// Before the load, have each key build the leaves that it will use in this many seconds; a
    /// binary of 0.4.0 ignores it
    #[arg(long, default_value_t = 0)]
    pub prebuilt_seconds: u64,
    /// With --prebuilt-seconds, start the load only once the nodes have also built the margin and
    /// checked the trees. Without it, the first faults overlap that work
    #[arg(long = "wait-until-idle")]
    pub waits_until_idle: bool,
    /// Keep the whole signature of one request in this many
    #[arg(long, default_value_t = 200)]
    pub keep_every: u64,
    /// A line for each replica's configuration, such as 'follower_commit = false'
    #[arg(long, default_value = "")]
    pub ledger_toml: String,
    #[arg(long, default_value = "s3")]
    pub stores: StoreKind,
    #[command(flatten)]
    pub loss: Loss,
    /// Save report.json, faults.json and the nodes' logs here
    #[arg(long)]
    pub output_directory: Option<PathBuf>,
}

impl RunConfig {
    /// Returns a cluster and a load that two cores can carry.
    pub fn for_test(binary: impl Into<PathBuf>, seed: u64) -> Self {
        Self {
            binary: binary.into(),
            seed,
            replicas: 3,
            signers: 6,
            signer_threads: 1,
            has_pinned_signers: false,
            rate: 150.0,
            keys: 3,
            params: "h10w2/h10w2".into(),
            hot_key_period: 10,
            traffic: TrafficOptions::MINIMAL,
            new_connection_share: 0.0,
            prebuilt_seconds: 0,
            waits_until_idle: false,
            keep_every: 1,
            ledger_toml: String::new(),
            stores: StoreKind::Directory,
            loss: Loss { loss_percent: 0.1, ..Loss::default() },
            output_directory: None,
        }
    }
}
