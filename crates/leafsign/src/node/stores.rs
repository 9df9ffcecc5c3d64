//! The `reservation_stores` field of the spec and of a replica's configuration file.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use leafsign_store::StoreUrl;

pub const STORES_FIELD: &str = "reservation_stores";

/// Checks that `urls` names one store or three different ones.
pub fn parse_store_urls(urls: &[String]) -> anyhow::Result<Vec<StoreUrl>> {
    ensure!(
        !urls.is_empty(),
        "it is missing; add `{STORES_FIELD} = [\"postgres://USER@HOST:PORT/DATABASE\"]` as the \
         first line of the spec, rerun `leafsign cluster init`, and \
         copy each ledger's directory to its machine. To \
         upgrade a cluster without stores, stop all nodes first, and after the restart run \
         `leafsign recover --nothing-lost` (see CHANGELOG.md)"
    );
    ensure!([1, 3].contains(&urls.len()), "it has {} URLs; list 1 or 3", urls.len());
    let mut stores: Vec<StoreUrl> = Vec::new();
    for url in urls {
        let store = StoreUrl::parse(url)?;
        ensure!(
            stores.iter().all(|other| !other.is_same_store(&store)),
            "{store} appears twice; list three different stores, or one"
        );
        stores.push(store);
    }
    Ok(stores)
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
