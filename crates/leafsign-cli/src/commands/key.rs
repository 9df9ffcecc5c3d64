//! `leafsign key`: create, import, inspect, freeze and retire keys.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use indicatif::{HumanCount, HumanDuration, ProgressBar};
use leafsign_client::Client;
use leafsign_lms::{HashFamily, KeyParams};
use leafsign_protocol::DeviceProfile;
use leafsign_protocol::admin::{KeyState, KeyStatus, KeyUpdate};
use leafsign_protocol::http::CreateKeyBody;
use serde_json::json;

use crate::formats::PublicKeyFormatOption;
use crate::key_files::ImportArgs;
use crate::output::{
    format_table, format_table_with_header, is_standard_output, print_bytes, print_result,
    reserve_standard_output,
};
use crate::output_file::write_file;
use crate::profiles::{ProfileName, format_next_steps};
use crate::time::{format_time, parse_duration_seconds};
use crate::{GlobalOptions, UsageError};

const SUSPECT_ADVICE: &str = ": two histories may have used one leaf; see \"A key is suspect\" in docs/operating/recovery.md";
const CAPACITY_BAR_LEN: u64 = 40;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Create a key, and wait until it can sign
    Create(CreateArgs),
    /// Continue a key of hash-sigs or pyhsslms, which must never sign with it again; it starts frozen
    Import(ImportArgs),
    /// List the keys that the token may use
    List,
    /// Show a key's capacity, rate and forecast
    Status { name: String },
    /// Write a key's public key
    Public(PublicArgs),
    /// Stop new signatures with a key on every signer
    Freeze { name: String },
    /// Let a frozen key sign again
    Unfreeze { name: String },
    /// Set a key's profile, its rate, its required approvals, or how many of its leaves are held back or built in advance
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Update {
        name: String,
        /// The device that verifies; it sets the defaults of `sign` and `key public`, so a key that has
        /// signed refuses one that changes them
        #[arg(long, ignore_case = true, group = "change")]
        profile: Option<ProfileName>,
        /// The last leaves, which sign nothing until `key release`
        #[arg(long, value_name = "N", group = "change")]
        held_leaves: Option<u64>,
        /// Leaves per second; the burst becomes 10 seconds of that, and at least 1024
        #[arg(long, value_name = "N", group = "change")]
        max_rate: Option<u64>,
        /// How many unspent leaves to keep built, such as for a campaign; `auto` follows the key's busiest
        /// recent day
        #[arg(long, value_name = "N", group = "change", value_parser = parse_prebuilt_leaves)]
        prebuilt_leaves: Option<PrebuiltLeaves>,
        /// How many people must approve each signature; lowering it needs their approval too
        #[arg(long, value_name = "N", group = "change")]
        require_approvals: Option<u32>,
        /// The team whose people with the role approver approve [default: admin]
        #[arg(long, value_name = "TEAM", group = "change")]
        approver_team: Option<String>,
    },
    /// Freeze a key now, and for good after a waiting period; it still answers retries
    Retire {
        name: String,
        /// The waiting period [default: 30d]
        #[arg(long, value_name = "DURATION", value_parser = parse_duration_seconds)]
        after: Option<u64>,
        /// Cancel the retirement within its waiting period; the key stays frozen
        #[arg(long, conflicts_with = "after")]
        cancel: bool,
    },
    /// Let a key sign with the leaves that it holds back for the rollover update
    Release {
        name: String,
        /// Go on holding this many
        #[arg(long, value_name = "N", default_value_t = 0)]
        keep: u64,
    },
}

#[derive(clap::Args)]
pub struct CreateArgs {
    name: String,
    /// One or two levels, top first: heights 5, 10, 15, 20, 25; w 1, 2, 4, 8. Permanent; OpenSSL and
    /// CNSA 2.0 allow only one level (docs/using/devices.md) [default: h15w8/h15w8]
    #[arg(long, value_parser = parse_params)]
    params: Option<String>,
    /// sha256, sha256-192, shake256 or shake256-192 [default: sha256]
    #[arg(long)]
    hash: Option<HashFamily>,
    /// Leaves per second; `key update` changes it [default: capacity / 40000, at least 1]
    #[arg(long, value_name = "N")]
    max_rate: Option<u64>,
    /// Use the parameters that a device's verifier accepts, and its formats in `sign` and `key public`
    #[arg(long, ignore_case = true)]
    profile: Option<ProfileName>,
    /// The last leaves, which sign nothing until `key release` [default: capacity / 16 with a
    /// profile and at most 32768 leaves, else 0]
    #[arg(long, value_name = "N")]
    held_leaves: Option<u64>,
    /// Leaves set aside for recoveries without the reservation stores, each of which gets half of
    /// the rest. Permanent, and rounded up to whole lower trees; with 0, such a recovery ends the key
    /// [default: capacity / 8 with at least 1024 leaves, else 0]
    #[arg(long, value_name = "N")]
    recovery_leaves: Option<u64>,
    /// How many unspent leaves to keep built [default: as many as the key's busiest recent day used]
    #[arg(long, value_name = "N")]
    prebuilt_leaves: Option<u64>,
}

/// `None` is `auto`.
#[derive(Clone, Copy)]
pub struct PrebuiltLeaves(Option<u64>);

fn parse_prebuilt_leaves(text: &str) -> Result<PrebuiltLeaves, &'static str> {
    let leaf_count = (text != "auto").then(|| text.parse()).transpose();
    leaf_count.map(PrebuiltLeaves).map_err(|_| "expected a count of leaves, or `auto`")
}

#[derive(clap::Args)]
pub struct PublicArgs {
    name: String,
    /// [default: raw, or the profile's format; pem on a terminal]
    #[arg(long, ignore_case = true)]
    format: Option<PublicKeyFormatOption>,
    /// Standard output (-) by default
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub async fn run(
    client: &Client,
    action: Action,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let print_state = |status: KeyStatus| {
        print_status(options, &status, |key| format!("{} is {}", key.name, format_state(key)))
    };
    match action {
        Action::Create(args) => create_key(client, args, options).await,
        Action::Import(args) => import_key(client, args, options).await,
        Action::List => {
            let keys = client.list_keys().await?;
            let documents = Vec::from_iter(keys.iter().map(convert_to_json));
            print_result(options, &json!({ "keys": documents }), |_| format_keys(&keys))
        }
        Action::Status { name } => {
            print_status(options, &client.get_key(&name).await?, format_status)
        }
        Action::Public(args) => write_public_key(client, args, options).await,
        Action::Update {
            name,
            profile,
            held_leaves,
            max_rate,
            prebuilt_leaves,
            require_approvals,
            approver_team,
        } => {
            let update = KeyUpdate {
                profile: profile.map(Into::into),
                held_leaves,
                max_rate,
                prebuilt_leaves: prebuilt_leaves.and_then(|leaves| leaves.0),
                reset_prebuilt_leaves: matches!(prebuilt_leaves, Some(PrebuiltLeaves(None))),
                required_approvals: require_approvals,
                approver_team,
            };
            print_status(options, &client.update_key(&name, &update).await?, format_status)
        }
        Action::Release { name, keep } => {
            let update = KeyUpdate { held_leaves: Some(keep), ..KeyUpdate::default() };
            print_status(options, &client.update_key(&name, &update).await?, format_status)
        }
        Action::Retire { name, cancel: true, .. } => {
            print_state(client.cancel_retirement(&name).await?)
        }
        Action::Retire { name, after, .. } => print_state(client.retire_key(&name, after).await?),
        Action::Freeze { name } => print_state(client.set_key_frozen(&name, true).await?),
        Action::Unfreeze { name } => print_state(client.set_key_frozen(&name, false).await?),
    }
}

async fn create_key(
    client: &Client,
    args: CreateArgs,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let CreateArgs {
        name,
        params,
        hash,
        max_rate,
        profile,
        held_leaves,
        recovery_leaves,
        prebuilt_leaves,
    } = args;
    let (hash, profile) = (hash.map(|hash| hash.to_string()), profile.map(DeviceProfile::from));
    let body = CreateKeyBody {
        name,
        params,
        hash,
        max_rate,
        profile,
        held_leaves,
        recovery_leaves,
        prebuilt_leaves,
    };
    body.parse_params().map_err(|refusal| UsageError(refusal.to_string()))?;
    let result = wait_for_build(client.create_key(&body)).await;
    print_status(options, &result?, |key| {
        format_status(key)
            + &profile.map(|profile| format_next_steps(profile, &key.name)).unwrap_or_default()
    })
}

async fn import_key(
    client: &Client,
    args: ImportArgs,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let status = wait_for_build(client.import_key(&args.name, &args.create_body()?)).await?;
    print_status(options, &status, |key| {
        format!(
            "{}\n\nThe key starts at leaf {}. Take a backup, make sure that no other copy of it can sign, \
             and run `leafsign key unfreeze {}`.",
            format_status(key).trim_end(),
            key.skipped_by_import,
            key.name
        )
    })
}

/// Shows a spinner while `request` runs.
async fn wait_for_build<T>(request: impl Future<Output = T>) -> T {
    let spinner = ProgressBar::new_spinner().with_message("building the key's first trees");
    spinner.enable_steady_tick(Duration::from_millis(100));
    let result = request.await;
    spinner.finish_and_clear();
    result
}

async fn write_public_key(
    client: &Client,
    args: PublicArgs,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    args.output.as_deref().inspect(|path| reserve_standard_output(path));
    let is_terminal = args.output.as_deref().is_none_or(is_standard_output)
        && !options.json
        && std::io::IsTerminal::is_terminal(&std::io::stdout());
    let key = client.fetch_public_key(&args.name).await?;
    let format = args.format.unwrap_or(if is_terminal {
        PublicKeyFormatOption::Pem
    } else {
        key.profile.into()
    });
    let bytes = format.encode_public_key(&args.name, &key.public_key)?;
    match &args.output {
        Some(path) => write_file(path, &bytes)?,
        None if !options.json => print_bytes(&bytes)?,
        None => {}
    }
    print_result(
        options,
        &json!({ "name": args.name, "public_key_base64": BASE64.encode(&bytes) }),
        |_| String::new(),
    )
}

fn format_keys(keys: &[KeyStatus]) -> String {
    let rows = keys.iter().map(|key| {
        [
            key.name.clone(),
            format_state(key),
            key.params.clone(),
            key.hash.clone(),
            HumanCount(key.spent).to_string(),
            format_share(key.remaining, key.capacity),
        ]
    });
    format_table_with_header(["KEY", "STATE", "PARAMS", "HASH", "SPENT", "REMAINING"], rows)
}

fn print_status(
    options: &GlobalOptions,
    key: &KeyStatus,
    format_text: impl FnOnce(&KeyStatus) -> String,
) -> anyhow::Result<ExitCode> {
    match key.is_complete() {
        true => print_result(options, key, format_text),
        false => print_result(options, &convert_to_json(key), |_| format_text(key)),
    }
}

/// Omits the fields that the signer has not reported.
fn convert_to_json(key: &KeyStatus) -> serde_json::Value {
    let mut document = json!(key);
    if let Some(fields) = document.as_object_mut().filter(|_| !key.is_complete()) {
        fields.retain(|name, _| !KeyStatus::ADDED_FIELD_NAMES.contains(&name.as_str()));
    }
    document
}

fn format_status(key: &KeyStatus) -> String {
    let forecast = match (key.state, key.exhaustion_forecast_ms) {
        (KeyState::Exhausted, _) => "exhausted; roll over to a successor key".into(),
        (_, Some(time_ms)) => format!("exhausted {} at the recent rate", format_time(time_ms)),
        (_, None) => "none: no recent signatures".into(),
    };
    let (by_restore, by_faulty_tree) =
        (HumanCount(key.skipped_by_restore), HumanCount(key.skipped_by_faulty_tree));
    let by_import = match key.skipped_by_import {
        0 => String::new(),
        leaf_count => format!("{} by the import, ", HumanCount(leaf_count)),
    };
    let backup = if key.backed_up {
        "a backup holds this key"
    } else {
        "NONE: no backup holds this key yet"
    };
    let restore_cost = format_share(key.hour_old_restore_cost, key.capacity);
    let rows = [
        ("key", format!("{} ({}, {})", key.name, key.params, key.hash)),
        ("profile", key.profile.map_or("none", DeviceProfile::as_str).into()),
        ("state", format_state(key) + if key.reuse_suspected { SUSPECT_ADVICE } else { "" }),
        ("approvals", format_quorum(key)),
        ("capacity", format!("{} {} leaves", format_capacity_bar(key), HumanCount(key.capacity))),
        ("  # spent", HumanCount(key.spent).to_string()),
        (
            "  x skipped",
            format!(
                "{} ({by_import}{by_restore} by restores, {by_faulty_tree} in faulty trees)",
                HumanCount(key.skipped)
            ),
        ),
        ("  + leased", HumanCount(key.leased - key.recovery_leaves).to_string()),
        ("  . remaining", format_share(key.remaining, key.capacity)),
        (
            "  r recovery",
            format!("{} for later generations", format_share(key.recovery_leaves, key.capacity)),
        ),
        ("held back", format!("{} leaves", HumanCount(key.held_leaves))),
        ("usable", format!("{} signatures left", HumanCount(key.count_usable_leaves()))),
        (
            "max_rate",
            format!(
                "{} leaves per second, burst {}",
                HumanCount(key.max_rate),
                HumanCount(key.burst)
            ),
        ),
        ("recent rate", format!("{} leaves per hour", HumanCount(key.recent_leaves_per_hour))),
        ("built", format_built_leaves(key)),
        ("forecast", forecast),
        ("backup", backup.into()),
        (
            "reserved",
            format!(
                "{} unspent below the ceiling in the stores",
                format_share(key.reserved, key.capacity)
            ),
        ),
        ("restore cost", format!("{restore_cost} skipped by a restore of any age")),
        ("created", format_time(key.created_at_ms)),
    ];
    format_table(rows.map(|(label, value)| match label {
        "approvals" | "  r recovery" | "usable" if !key.is_complete() => {
            [label.into(), "unknown: this signer's release does not report it".into()]
        }
        _ => [label.into(), value],
    }))
}

fn format_quorum(key: &KeyStatus) -> String {
    match (key.required_approvals, &key.approver_team) {
        (0, _) => "none required".into(),
        (count, Some(team)) => format!("{count} by the approvers of team {team}"),
        (count, None) => format!(
            "{count} by approvers that the operator issues, since a restore; see docs/using/approvals.md"
        ),
    }
}

fn format_built_leaves(key: &KeyStatus) -> String {
    let mut text = format!("{} leaves", HumanCount(key.built_leaves));
    if let Some(seconds) = key.built_leaves.checked_div(key.peak_leaves_per_second) {
        let (duration, rate) =
            (HumanDuration(Duration::from_secs(seconds)), key.peak_leaves_per_second);
        text += &format!(", for {duration} at the peak of {} per second", HumanCount(rate));
    }
    let source = if key.prebuilt_leaves_fixed { "fixed" } else { "auto" };
    format!("{text}; prebuilt_leaves {} ({source})", HumanCount(key.prebuilt_leaves))
}

/// Rounds the used part up, so the bar never overstates what remains.
fn format_capacity_bar(key: &KeyStatus) -> String {
    let recovery_len = (key.recovery_leaves * CAPACITY_BAR_LEN).div_ceil(key.capacity) as usize;
    let (mut bar, mut used_count) = (String::new(), 0);
    let leased = key.leased - key.recovery_leaves;
    for (symbol, count) in [("#", key.spent), ("x", key.skipped), ("+", leased)] {
        used_count += count;
        let end = (used_count * CAPACITY_BAR_LEN).div_ceil(key.capacity) as usize;
        bar += &symbol.repeat(end - bar.len());
    }
    let free_len = CAPACITY_BAR_LEN as usize - bar.len();
    bar += &".".repeat(free_len.saturating_sub(recovery_len));
    bar += &"r".repeat(recovery_len.min(free_len));
    format!("[{bar}]")
}

/// Rounds the percentage down.
fn format_share(count: u64, capacity: u64) -> String {
    format!(
        "{} ({:.1}%)",
        HumanCount(count),
        (u128::from(count) * 1000 / u128::from(capacity)) as f64 / 10.0
    )
}

fn format_state(key: &KeyStatus) -> String {
    let state = match key.state {
        _ if key.retired => "retired",
        KeyState::Active => "active",
        KeyState::Frozen => "frozen",
        KeyState::Exhausted => "exhausted",
    };
    let retirement = key.retires_at_ms.map(|time_ms| format!(", retires {}", format_time(time_ms)));
    format!(
        "{state}{}{}",
        retirement.unwrap_or_default(),
        if key.reuse_suspected { ", SUSPECT" } else { "" }
    )
}

fn parse_params(text: &str) -> Result<String, leafsign_lms::ParamsError> {
    Ok(KeyParams::parse(&text.to_ascii_lowercase(), HashFamily::Sha256)?.to_string())
}
