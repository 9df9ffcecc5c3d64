//! Which store holds which head after a change of a spec without `head_stores`.
//!
//! A spec does not state its stores' regions. Their order gives a new cluster its placement. Afterwards
//! a store belongs to the region whose head it has held, wherever the list has it. A new store in the
//! position of one that is gone takes over its heads.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use leafsign_ledger::reservations::compute_store_id;
use leafsign_process::config::{load_toml, read_text};
use leafsign_protocol::Slot;
use leafsign_protocol::operator::ReplicaStatus;
use serde::{Deserialize, Serialize};

use super::registry::{AUTHORITY_DIRECTORY, CONFIG_FILE};
use crate::files::{SECRET_MODE, replace_file};
use crate::node::STORES_FIELD;

const PLACEMENT_FILE: &str = "heads.toml";
/// The stores' URLs, one per line. Release 0.5.0 would refuse another field in [`PLACEMENT_FILE`].
const ORDER_FILE: &str = "store-order";

/// The heads of a cluster before a change. Without any, the order of the stores decides.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HeadPlacement {
    heads: Vec<PlacedHead>,
    /// In the order of the spec. Empty if that is unknown.
    #[serde(skip)]
    store_urls: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PlacedHead {
    slot: Slot,
    /// Empty if it is unknown.
    region: String,
    store: String,
}

/// A ledger of the changed spec, and its region.
pub(super) type Ledger<'a> = (Slot, &'a str);

impl HeadPlacement {
    /// Returns the placement of the latest run, if that has recorded one.
    pub fn load(output_directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = get_path(output_directory);
        let Some(placement) = path.exists().then(|| load_toml::<Self>(&path)).transpose()? else {
            return Ok(None);
        };
        let path = path.with_file_name(ORDER_FILE);
        let store_urls = match path.exists() {
            true => read_text(&path)?.lines().map(String::from).collect(),
            false => placement.read_configured_stores(output_directory),
        };
        Ok(Some(placement.with_store_order(store_urls)))
    }

    /// Release 0.5.0 has saved the order only in the ledgers' files.
    fn read_configured_stores(&self, output_directory: &Path) -> Vec<String> {
        let read_stores = |head: &PlacedHead| {
            let path = output_directory.join(head.slot.to_string()).join(CONFIG_FILE);
            load_toml::<toml::Table>(&path).ok()?.remove(STORES_FIELD)?.try_into().ok()
        };
        self.heads.iter().find_map(read_stores).unwrap_or_default()
    }

    /// Returns the placement that a replica has applied.
    pub fn from_status(status: &ReplicaStatus) -> Self {
        let urls = status.membership.0.iter().flat_map(|membership| &membership.head_urls);
        let store_urls = status.stores.iter().map(|store| store.url.clone()).collect();
        Self::from_urls(urls, &status.regions.0).with_store_order(store_urls)
    }

    /// Ignores an order that lacks the store of a head, since it is then of another time.
    pub(super) fn with_store_order(self, store_urls: Vec<String>) -> Self {
        let is_complete = self.heads.iter().all(|it| find_store(&store_urls, &it.store).is_some());
        Self { store_urls: if is_complete { store_urls } else { Vec::new() }, ..self }
    }

    /// Adds the heads of `present` in the stores that this placement lacks. A run can return to those
    /// after an unfinished one.
    pub fn with_other_stores(mut self, mut present: Self) -> Self {
        let store_ids =
            BTreeSet::from_iter(self.heads.iter().map(|it| compute_store_id(&it.store)));
        present.heads.retain(|head| !store_ids.contains(&compute_store_id(&head.store)));
        self.heads.append(&mut present.heads);
        self
    }

    pub(super) fn find_slot_region(&self, slot: Slot) -> Option<&str> {
        let head = self.heads.iter().find(|head| head.slot == slot && !head.region.is_empty())?;
        Some(&head.region)
    }

    pub(super) fn save(&self, output_directory: &Path) -> anyhow::Result<()> {
        let path = get_path(output_directory);
        replace_file(&path, &toml::to_string(self)?, SECRET_MODE)?;
        replace_file(&path.with_file_name(ORDER_FILE), &self.store_urls.join("\n"), SECRET_MODE)
    }

    /// Returns an index into `urls` for each of `ledgers`, which are in the order of the spec. Returns
    /// `None` if this placement shows the region of no store, or has a store with heads of two regions.
    pub(super) fn place_heads(
        &self,
        ledgers: &[Ledger<'_>],
        urls: &[String],
    ) -> Option<Vec<usize>> {
        let is_positional = self.keeps_positions(ledgers, urls);
        let find_store = |head: &PlacedHead| {
            let replaced = is_positional.then(|| find_store(&self.store_urls, &head.store));
            find_store(urls, &head.store).or(replaced.flatten())
        };
        let mut store_regions = BTreeMap::new();
        for head in &self.heads {
            if let Some((store, region)) = find_store(head).zip(self.find_region(head, ledgers))
                && *store_regions.entry(store).or_insert(region) != region
            {
                return None;
            }
        }
        store_regions.first_key_value()?;
        let find_present_store =
            |slot| self.heads.iter().filter(|it| it.slot == slot).find_map(find_store);

        let mut stores = vec![None; ledgers.len()];
        for (index, (slot, _)) in ledgers.iter().enumerate() {
            stores[index] = find_present_store(*slot).filter(|it| !stores.contains(&Some(*it)));
        }
        for (store, region) in &store_regions {
            let mut indexes = 0..ledgers.len();
            let index = indexes.find(|it| stores[*it].is_none() && ledgers[*it].1 == *region);
            if let Some(index) = index.filter(|_| !stores.contains(&Some(*store))) {
                stores[index] = Some(*store);
            }
        }
        let new_stores =
            Vec::from_iter((0..urls.len()).filter(|it| !store_regions.contains_key(it)));
        for (index, store) in
            choose_ledgers(ledgers, &stores, new_stores.len()).into_iter().zip(new_stores)
        {
            stores[index] = Some(store);
            store_regions.insert(store, ledgers[index].1);
        }
        for (index, (slot, region)) in ledgers.iter().enumerate() {
            let get_rank = |store: &usize| {
                let head_count = stores.iter().filter(|it| **it == Some(*store)).count();
                let is_remote = store_regions.get(store) != Some(region);
                (is_remote, head_count, find_present_store(*slot) != Some(*store))
            };
            stores[index] = stores[index].or((0..urls.len()).min_by_key(get_rank));
        }
        stores.into_iter().collect()
    }

    /// Returns whether `urls` only replace stores in their positions, and no ledger is new.
    fn keeps_positions(&self, ledgers: &[Ledger<'_>], urls: &[String]) -> bool {
        let is_in_place = |(index, url): (usize, &String)| {
            find_store(&self.store_urls, url).is_none_or(|previous_index| previous_index == index)
        };
        urls.len() == self.store_urls.len()
            && urls.iter().enumerate().all(is_in_place)
            && ledgers.iter().all(|(slot, _)| self.heads.iter().any(|head| head.slot == *slot))
    }

    /// Both lists are by slot.
    pub(super) fn from_urls<'a>(
        head_urls: impl Iterator<Item = &'a String>,
        regions: &[String],
    ) -> Self {
        let create_head = |(slot, url): (u8, &String)| PlacedHead {
            slot: Slot(slot),
            region: regions.get(usize::from(slot)).cloned().unwrap_or_default(),
            store: url.clone(),
        };
        let heads = (0..=u8::MAX).zip(head_urls).filter(|(_, url)| !url.is_empty());
        Self { heads: heads.map(create_head).collect(), store_urls: Vec::new() }
    }

    /// Returns the name that the region of `head` has in `ledgers`, also after a rename.
    fn find_region<'a>(&self, head: &PlacedHead, ledgers: &[Ledger<'a>]) -> Option<&'a str> {
        let colocated =
            self.heads.iter().filter(|it| it.region == head.region && !it.region.is_empty());
        let mut heads = [head].into_iter().chain(colocated);
        let ledger = heads.find_map(|head| ledgers.iter().find(|(slot, _)| *slot == head.slot));
        Some(ledger.or(ledgers.iter().find(|(_, region)| *region == head.region))?.1)
    }
}

/// Returns the indexes of up to `count` ledgers without a store. The regions with the fewest come first.
fn choose_ledgers(
    ledgers: &[Ledger<'_>],
    stores: &[Option<usize>],
    count: usize,
) -> BTreeSet<usize> {
    let mut chosen = BTreeSet::new();
    for _ in 0..count {
        let has_store = |index: &usize| stores[*index].is_some() || chosen.contains(index);
        let count_region_stores = |index: &usize| {
            (0..ledgers.len())
                .filter(|it| ledgers[*it].1 == ledgers[*index].1 && has_store(it))
                .count()
        };
        let next = (0..ledgers.len()).filter(|it| !has_store(it)).min_by_key(count_region_stores);
        chosen.extend(next);
    }
    chosen
}

/// Returns the index of the store `url` in `urls`.
pub(super) fn find_store(urls: &[String], url: &str) -> Option<usize> {
    urls.iter().position(|other| compute_store_id(other) == compute_store_id(url))
}

fn get_path(output_directory: &Path) -> PathBuf {
    output_directory.join(AUTHORITY_DIRECTORY).join(PLACEMENT_FILE)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `previous` has a store and a region for each slot. `ledgers` has pairs of a slot and a region.
    /// Returns the store of each ledger.
    fn place_heads(previous: (&str, &str), ledgers: &str, stores: &str) -> Option<String> {
        let format_urls =
            |names: &str| Vec::from_iter(names.chars().map(|it| format!("file:///{it}")));
        let regions = Vec::from_iter(previous.1.chars().map(String::from));
        let placement = HeadPlacement::from_urls(format_urls(previous.0).iter(), &regions);
        let ledgers = ledgers.split(' ').map(|it| (Slot(it[..1].parse().unwrap()), &it[1..]));
        let indexes = placement.place_heads(&Vec::from_iter(ledgers), &format_urls(stores))?;
        Some(indexes.into_iter().map(|index| &stores[index..=index]).collect())
    }

    const GROWN: (&str, &str) = ("abcABC", "xyzxyz");

    #[test]
    fn keeps_each_head_in_its_region() {
        let six = "0x 3x 1y 4y 2z 5z";
        for (previous, ledgers, stores, expected) in [
            // The new stores are appended or interleaved, and the replicas know no regions.
            (("abc", ""), six, "abcABC", "aAbBcC"),
            (("abc", ""), six, "aAbBcC", "aAbBcC"),
            (("abc", ""), six, "cba", "aabbcc"),
            (("abcabc", "xyzxyz"), six, "abcABC", "aAbBcC"),
            (GROWN, six, "CBAcba", "aAbBcC"),
            (GROWN, six, "CBA", "AABBCC"),
            (GROWN, "0x 1y 2z", "CBA", "ABC"),
            // Two machines are replaced and keep their stores, also in a renamed region.
            (GROWN, "0x 6x 7y 4y 2z 5z", "abcABC", "aAbBcC"),
            (GROWN, "0w 6w 7y 4y 2z 5z", "abcABC", "aAbBcC"),
            // A region is replaced.
            (GROWN, "6w 7w 1y 4y 2z 5z", "bcBCdD", "dDbBcC"),
            (GROWN, "1y 4y 2z 5z 6w 7w", "dbc", "bbccdd"),
        ] {
            let placed = place_heads(previous, ledgers, stores);
            assert_eq!(placed.as_deref(), Some(expected), "{previous:?}, {ledgers}, {stores}");
        }
    }

    #[test]
    fn gives_a_new_store_the_heads_of_the_one_in_its_position() {
        let format_urls =
            |names: &str| Vec::from_iter(names.chars().map(|it| format!("file:///{it}")));
        let regions = Vec::from_iter(GROWN.1.chars().map(String::from));
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join(AUTHORITY_DIRECTORY)).unwrap();
        let placement = HeadPlacement::from_urls(format_urls(GROWN.0).iter(), &regions);
        placement.with_store_order(format_urls("abcABC")).save(directory.path()).unwrap();
        let placement = HeadPlacement::load(directory.path()).unwrap().unwrap();
        // The directory of release 0.5.0 has the order only in a ledger's file.
        std::fs::remove_file(get_path(directory.path()).with_file_name(ORDER_FILE)).unwrap();
        let config = format!("{STORES_FIELD} = {:?}", format_urls("abcABC"));
        replace_file(&directory.path().join("ledger-1").join(CONFIG_FILE), &config, SECRET_MODE)
            .unwrap();
        let upgraded = HeadPlacement::load(directory.path()).unwrap().unwrap();
        assert_eq!(upgraded.store_urls, placement.store_urls);
        let ledgers = [(0, "x"), (3, "x"), (1, "y"), (4, "y"), (2, "z"), (5, "z")];
        let ledgers = ledgers.map(|(slot, region)| (Slot(slot), region));
        for stores in ["aecDBC", "defDEF"] {
            let indexes = placement.place_heads(&ledgers, &format_urls(stores));
            assert_eq!(indexes, Some(vec![0, 3, 1, 4, 2, 5]), "{stores}");
        }
    }

    #[test]
    fn leaves_the_placement_to_the_order_without_a_regional_store() {
        assert_eq!(place_heads(("abc", "xyz"), "0x 1y 2z", "def"), None);
        assert_eq!(place_heads(("aaa", "xyz"), "0x 1y 2z", "abc"), None);
    }
}
