//! `leafsign cluster refill-stores`, `move-stores` and `declare-destroyed` (S9).

use std::path::PathBuf;

use anyhow::ensure;
use leafsign_protocol::Appended;
use leafsign_protocol::operator::{MoveOptions, OperatorRequest, ReplicaStatus, StoreState};
use leafsign_store::StoreUrl;

use super::status::ClusterStatus;
use crate::deployment::{HeadPlacement, Spec, record_store_move};
use crate::files::get_parent_directory;
use crate::operator::{Operator, OperatorOptions};
use crate::output::print_result;
use crate::{GlobalOptions, UsageError};

pub const REMOVED_RETIRE_STORE: &str = "retire-store was removed. After `leafsign recover --restored \
    --stores-lost --generation N`, old stores cannot cause a reuse. The ledger fences a store that an earlier \
    release has left by itself; if that store is deleted or empty, run `leafsign cluster declare-destroyed URL`";

#[derive(clap::Args)]
pub struct RefillArgs {
    #[command(flatten)]
    removed: RemovedOptions,
    #[command(flatten)]
    operator: OperatorOptions,
}

#[derive(clap::Args)]
pub struct MoveArgs {
    /// The spec with the new `reservation_stores` or `head_stores`
    #[arg(value_name = "SPEC.toml", value_parser = crate::input::create_path_parser())]
    spec: PathBuf,
    #[command(flatten)]
    removed: RemovedOptions,
    #[command(flatten)]
    operator: OperatorOptions,
}

#[derive(clap::Args)]
pub struct DestroyedArgs {
    /// The store, as `cluster status` lists it. If it still has its objects, a restore on it can reuse leaves
    url: String,
    #[command(flatten)]
    operator: OperatorOptions,
}

/// Takes any arguments, so that the error can name the replacement.
#[derive(clap::Args)]
pub struct RetireArgs {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<String>,
}

/// The options of release 0.4.0's forced moves and refills.
#[derive(clap::Args)]
struct RemovedOptions {
    #[arg(long, hide = true)]
    stores_lost: bool,
    #[arg(long, hide = true)]
    old_store: Vec<String>,
    #[arg(long, hide = true)]
    abandon_store: Vec<String>,
}

impl RemovedOptions {
    fn check_absent(&self) -> Result<(), UsageError> {
        if !self.stores_lost && self.old_store.is_empty() && self.abandon_store.is_empty() {
            return Ok(());
        }
        Err(UsageError(
            "--stores-lost, --old-store and --abandon-store were removed from this command. If most stores are \
             lost permanently, run `leafsign recover --restored --stores-lost --generation N`"
                .into(),
        ))
    }
}

pub async fn run_refill(args: RefillArgs, options: &GlobalOptions) -> anyhow::Result<()> {
    args.removed.check_absent()?;
    let operator = args.operator.connect().await?;
    operator.call_cluster(|| OperatorRequest::RefillStores { are_stores_lost: false }).await?;
    print_stores(&operator, "", options).await
}

pub async fn run_declare_destroyed(
    args: DestroyedArgs,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    let url = StoreUrl::parse(&args.url)?.to_string();
    let operator = args.operator.connect().await?;
    crate::operator::check_releases(&operator).await?;
    operator.call_cluster(|| OperatorRequest::DeclareStoreDestroyed { url: url.clone() }).await?;
    let document = serde_json::json!({ "destroyed_store": url });
    print_result(options, &document, |_| format!("The ledger no longer waits for {url}."))?;
    Ok(())
}

/// The leaders carry the move out, so running the command again only waits for it.
pub async fn run_move(args: MoveArgs, options: &GlobalOptions) -> anyhow::Result<()> {
    args.removed.check_absent()?;
    let spec = Spec::load(&args.spec)?;
    let operator = args.operator.connect().await?;
    let addresses = operator.list_addresses().await?;
    let heads = find_head_placement(&operator, &args.operator).await?;
    let spec = spec.with_present_slots(&addresses, &heads)?.with_heads(&heads)?;
    let slots = Appended(Some(spec.get_slots()));
    let Spec { reservation_stores, head_stores, .. } = spec;
    let urls: Vec<_> = reservation_stores.iter().map(ToString::to_string).collect();
    let move_options =
        Appended(MoveOptions { head_stores: head_stores.clone(), are_stores_lost: false, slots });
    let create_request =
        || OperatorRequest::MoveStores { urls: urls.clone(), options: move_options.clone() };
    record_store_move(get_parent_directory(&args.operator.operator_config))?;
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
    let advice = "\nThe old stores are no longer used; never roll one back. A restore uses the configured stores, so \
         rerun `leafsign cluster init` with this spec, copy each replica's whole directory to it, and \
         restart one after another.";
    print_stores(&operator, advice, options).await
}

/// Returns the placement that `cluster init` will continue from. If it has recorded one, and the
/// authority is offline, the replicas know their regions.
async fn find_head_placement(
    operator: &Operator,
    options: &OperatorOptions,
) -> anyhow::Result<HeadPlacement> {
    if let Some(heads) = HeadPlacement::load(get_parent_directory(&options.operator_config))? {
        return Ok(heads);
    }
    let statuses = operator.get_statuses().await.into_iter().flatten();
    let latest = statuses.filter(|it| !it.regions.0.is_empty()).max_by_key(|it| it.applied);
    Ok(latest.as_ref().map(HeadPlacement::from_status).unwrap_or_default())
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
