//! `leafsign cluster refill-stores`, `move-stores` and `retire-store` (S9).

use std::path::PathBuf;

use anyhow::{Context, ensure};
use leafsign_ledger::reservations::compute_store_id;
use leafsign_ledger::state::EXTENSION_4_VERSION;
use leafsign_protocol::Appended;
use leafsign_protocol::operator::{
    MoveOptions, OldStores, OperatorRequest, ReplicaStatus, StoreState,
};
use leafsign_store::StoreUrl;

use super::status::ClusterStatus;
use crate::GlobalOptions;
use crate::deployment::Spec;
use crate::operator::{Operator, OperatorOptions};
use crate::output::print_result;

#[derive(clap::Args)]
pub struct RefillArgs {
    /// Most stores were emptied or rolled back; assert that no disk was restored, and that no other
    /// copy of this ledger has run since
    #[arg(long)]
    stores_lost: bool,
    #[command(flatten)]
    old_stores: OldStoreOptions,
    #[command(flatten)]
    operator: OperatorOptions,
}

#[derive(clap::Args)]
pub struct OldStoreOptions {
    /// The current URL of an old store that denies access to its logged URL; the command names it first
    #[arg(long, value_name = "URL", requires = "stores_lost")]
    old_store: Vec<String>,
    /// Assert that this old store, which denies access, is deleted or empty. Otherwise a later
    /// restore on it reuses leaves
    #[arg(long, value_name = "URL", requires = "stores_lost")]
    abandon_store: Vec<String>,
}

impl OldStoreOptions {
    /// A `value_parser` would print a refused URL, which may contain a secret.
    pub fn parse_urls(&self) -> anyhow::Result<Appended<OldStores>> {
        let parse_urls = |urls: &[String]| -> anyhow::Result<_> {
            urls.iter().map(|url| Ok(StoreUrl::parse(url)?.to_string())).collect()
        };
        Ok(Appended(OldStores {
            current_urls: parse_urls(&self.old_store).context("--old-store")?,
            abandoned_urls: parse_urls(&self.abandon_store).context("--abandon-store")?,
        }))
    }
}

#[derive(clap::Args)]
pub struct RetireArgs {
    /// The old store's current URL; every replica needs the files that it names
    url: String,
    #[command(flatten)]
    operator: OperatorOptions,
}

#[derive(clap::Args)]
pub struct MoveArgs {
    /// The spec with the new `reservation_stores` or `head_stores`
    #[arg(value_name = "SPEC.toml", value_parser = crate::input::create_path_parser())]
    spec: PathBuf,
    /// Most of the current stores are gone permanently, so retire only those that answer; assert that no
    /// other copy of this ledger runs
    #[arg(long)]
    stores_lost: bool,
    #[command(flatten)]
    operator: OperatorOptions,
}

pub async fn run_refill(args: RefillArgs, options: &GlobalOptions) -> anyhow::Result<()> {
    let (are_stores_lost, old_stores) = (args.stores_lost, args.old_stores.parse_urls()?);
    let operator = args.operator.connect().await?;
    let create_request =
        || OperatorRequest::RefillStores { are_stores_lost, old_stores: old_stores.clone() };
    operator.call_cluster(create_request).await?;
    print_stores(&operator, "", options).await
}

pub async fn run_retire(args: RetireArgs, options: &GlobalOptions) -> anyhow::Result<()> {
    let url = StoreUrl::parse(&args.url)?.to_string();
    let operator = args.operator.connect().await?;
    let version = ClusterStatus::collect(&operator).await.cluster_version;
    ensure!(
        version.is_none_or(|version| version >= EXTENSION_4_VERSION),
        "retire-store needs cluster version {EXTENSION_4_VERSION}; finish the upgrade"
    );
    let (slot, _) =
        operator.call_cluster(|| OperatorRequest::RetireStore { url: url.clone() }).await?;
    // Only `slot` is known to have applied the command.
    let find_result = |status: &ClusterStatus| {
        let stores = &status.replicas[usize::from(slot.0)].status.as_ref()?.unretired_stores.0;
        match stores.iter().find(|store| compute_store_id(&store.url) == compute_store_id(&url)) {
            None => Some(("retired_store", "is retired; keep its record")),
            Some(store) => store.is_empty.then_some((
                "empty_store",
                "is empty. It stays listed, and the ledger retires its record if that returns",
            )),
        }
    };
    let has_result = |status: &ClusterStatus| find_result(status).is_some();
    let status = ClusterStatus::wait_until(&operator, operator.timeout, has_result).await;
    let (field, description) = find_result(&status).with_context(|| {
        let timeout = operator.timeout;
        format!("{url} is not retired after {timeout:?}; the ledger keeps trying\n{status}")
    })?;
    let document = serde_json::json!({ field: url });
    print_result(options, &document, |_| format!("{url} {description}."))?;
    Ok(())
}

/// The leaders carry the move out, so running the command again only waits for it.
pub async fn run_move(args: MoveArgs, options: &GlobalOptions) -> anyhow::Result<()> {
    let spec = Spec::load(&args.spec)?;
    if let Some(warning) = spec.describe_head_majority() {
        eprintln!("{warning}");
    }
    let Spec { reservation_stores, head_stores, .. } = spec;
    let urls: Vec<_> = reservation_stores.iter().map(ToString::to_string).collect();
    let move_options = Appended(MoveOptions {
        head_stores: head_stores.clone(),
        are_stores_lost: args.stores_lost,
    });
    let operator = args.operator.connect().await?;
    let create_request =
        || OperatorRequest::MoveStores { urls: urls.clone(), options: move_options.clone() };
    operator.call_cluster(create_request).await?;
    let has_moved = |status: &ReplicaStatus| uses_stores(status, &reservation_stores, &head_stores);
    let is_finished = |status: &ClusterStatus| {
        status.replicas.iter().all(|row| row.status.as_ref().is_some_and(has_moved))
    };
    let status = ClusterStatus::wait_until(&operator, operator.timeout, is_finished).await;
    ensure!(
        is_finished(&status),
        "after {:?}, not every replica votes with a head in the new stores. The move goes on by \
         itself; follow any advice below, and run the command again to wait for it\n{status}",
        operator.timeout
    );
    let retirement = match args.stores_lost {
        true => "The old stores that answer are retired, and the ledger keeps trying the others",
        false => "The old stores are retired",
    };
    let advice = format!(
        "\n{retirement}; keep their records. A restore uses the configured stores, so \
         rerun `leafsign cluster init` with this spec, copy each replica's whole directory to it, and \
         restart one after another."
    );
    print_stores(&operator, &advice, options).await
}

/// Returns whether a replica votes with its own head in its store of `head_stores`, and reads the records in
/// `stores`. Its status can precede the move's first entry, so the absence of a move proves nothing.
fn uses_stores(status: &ReplicaStatus, stores: &[StoreUrl], head_stores: &[usize]) -> bool {
    let find_index = |url: &str| {
        let url = StoreUrl::parse(url).ok()?;
        stores.iter().position(|store| store.is_same_store(&url))
    };
    let head = status.head.0.as_ref().filter(|head| head.destination_urls.is_none());
    let expected_index = head_stores.get(usize::from(status.id.slot.0));
    head.and_then(|head| find_index(&head.url)).is_some_and(|index| Some(&index) == expected_index)
        && status.stores.len() == stores.len()
        && status.stores.iter().all(|store| find_index(&store.url).is_some())
        && status.is_voter
}

/// Waits until every store holds the record and every running replica is a confirmed voter, and lists the stores.
/// Until then, emptying another store would leave no majority of the heads.
async fn print_stores(
    operator: &Operator,
    advice: &str,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let is_filled = |status: &ClusterStatus| {
        !status.stores.is_empty()
            && status.stores.iter().all(|store| store.state == StoreState::Current)
    };
    // A replica notices the loss of its head only when it writes the command's entry there.
    let first = ClusterStatus::wait_until(operator, operator.timeout, is_filled).await;
    ensure!(is_filled(&first), "not every reservation store holds the record\n{first}");
    let applied =
        first.replicas.iter().filter_map(|row| Some(row.status.as_ref()?.applied?.position)).max();
    let has_heads = |status: &ClusterStatus| {
        let replicas = status.replicas.iter().filter_map(|row| row.status.as_ref());
        replicas.clone().all(|it| {
            let mut observers =
                replicas.clone().filter(|other| !other.missing_replicas.contains(&it.id.slot));
            it.is_voter
                && observers.all(|other| other.voting_replicas.contains(&it.id.slot))
                && it.acknowledged.0.is_none_or(|position| Some(position) >= applied)
                && it.head.0.as_ref().is_none_or(|head| head.error.is_none())
        })
    };
    let status = ClusterStatus::wait_until(operator, operator.timeout, has_heads).await;
    ensure!(
        has_heads(&status),
        "every store holds the record, but not every replica votes yet\n{status}"
    );
    let urls: Vec<_> = first.stores.iter().map(|store| store.url.as_str()).collect();
    let document = serde_json::json!({ "reservation_stores": urls });
    print_result(options, &document, |_| {
        format!("The record is in every store:\n  {}{advice}", urls.join("\n  "))
    })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::operator::{HeadStatus, StoreStatus};

    use super::super::status::tests::create_row;
    use super::*;

    #[test]
    fn status_from_before_a_move_of_heads_does_not_end_the_wait() {
        let urls = ["file:///stores/a", "file:///stores/b"];
        let row = create_row(1, |status| {
            let create_store = |url: &str| StoreStatus {
                url: url.into(),
                state: StoreState::Current,
                error: None,
                written_at_ms: None,
                latency_us: None,
            };
            (status.stores, status.is_voter) = (urls.map(create_store).into(), true);
            status.head.0 = Some(HeadStatus { url: urls[1].into(), ..HeadStatus::default() });
        });
        let (status, stores) = (row.status.unwrap(), urls.map(|url| StoreUrl::parse(url).unwrap()));
        assert!(uses_stores(&status, &stores, &[0, 1, 0]));
        assert!(!uses_stores(&status, &stores, &[0, 0, 0]));
    }
}
