//! The fields `reservation_stores` and `head_stores` of the spec and of a replica's configuration file.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use leafsign_ledger::reservations::{MAX_STORE_COUNT, StoreLayout};
use leafsign_store::StoreUrl;

pub const STORES_FIELD: &str = "reservation_stores";
pub const HEADS_FIELD: &str = "head_stores";

/// Checks that `urls` names 1 to [`MAX_STORE_COUNT`] different stores.
pub fn parse_store_urls(urls: &[String]) -> anyhow::Result<Vec<StoreUrl>> {
    ensure!(
        !urls.is_empty(),
        "it is missing; add `{STORES_FIELD} = [\"postgres://USER@HOST:PORT/DATABASE\"]` as the \
         first line of the spec, rerun `leafsign cluster init`, and \
         copy each ledger's directory to its machine. To \
         upgrade a cluster without stores, stop all nodes first, run `leafsign migrate` for each \
         replica, and after the restart run `leafsign recover --nothing-lost` (see CHANGELOG.md)"
    );
    ensure!(
        urls.len() <= MAX_STORE_COUNT,
        "it has {} URLs; list 1 to {MAX_STORE_COUNT}",
        urls.len()
    );
    let mut stores: Vec<StoreUrl> = Vec::new();
    for url in urls {
        let store = StoreUrl::parse(url)?;
        ensure!(
            stores.iter().all(|other| !other.is_same_store(&store)),
            "{store} appears twice; list each store once"
        );
        stores.push(store);
    }
    Ok(stores)
}

/// Checks that `head_stores` gives each replica a store that can hold its head.
pub fn check_head_stores(
    stores: &[StoreUrl],
    head_stores: &[usize],
    slots: leafsign_protocol::SlotSet,
) -> anyhow::Result<()> {
    let urls = Vec::from_iter(stores.iter().map(ToString::to_string));
    StoreLayout::check_stores(&urls, head_stores, slots).map_err(anyhow::Error::msg)?;
    let head_urls = StoreLayout::new(&urls, head_stores, slots).head_urls;
    let mut head_stores = stores.iter().filter(|store| head_urls.contains(&store.to_string()));
    Ok(head_stores.try_for_each(StoreUrl::can_hold_heads)?)
}

/// Refuses a directory store that a restore of `data_directory` would roll back too.
pub fn check_stores_outside(stores: &[StoreUrl], data_directory: &Path) -> anyhow::Result<()> {
    let data_directory = resolve_links(data_directory)?;
    for store in stores {
        if let Some(directory) = store.get_directory() {
            ensure!(
                !resolve_links(directory)?.starts_with(&data_directory),
                "{store} is inside the data directory {}, so a restore would roll both back; use \
                 a store outside it",
                data_directory.display()
            );
        }
    }
    Ok(())
}

/// Like [`Path::canonicalize`], for a path whose last components may not exist yet.
fn resolve_links(path: &Path) -> std::io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let resolve = |ancestor: &Path| {
        Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?))
    };
    Ok(path.ancestors().find_map(resolve).unwrap_or_else(|| path.clone()))
}
