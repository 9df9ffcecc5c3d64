use super::*;
use crate::reservations::tests::ORIGIN;
use crate::reservations::{CeilingId, RecordFormat, RecordedKey, RecordedKeys};

const OLD_URLS: [&str; 3] = ["old-0", "old-1", "old-2"];
const NEW_URLS: [&str; 3] = ["new-0", "new-1", "new-2"];
const RETIRED_CEILING: u64 = 7;

/// The records by URL.
struct Stores(BTreeMap<&'static str, StoreRecord>);

fn create_urls(urls: [&str; 3]) -> Vec<String> {
    urls.map(String::from).into()
}

fn create_keys(ceiling: u64) -> RecordedKeys {
    RecordedKeys::from_iter([RecordedKey::from_ceiling(
        CeilingId::from_public_key(b"key"),
        ceiling,
    )])
}

impl Stores {
    /// The old stores are retired, and the new ones have stub records.
    fn create_before_fill() -> Self {
        let create_stub = |url| StoreRecord {
            origin: ORIGIN,
            owner: ORIGIN,
            store_id: compute_store_id(url),
            head_urls: create_urls(OLD_URLS),
            format: RecordFormat::from_cluster_version(4),
            ..StoreRecord::default()
        };
        let create_retired = |url| StoreRecord {
            store_ids: compute_store_ids(&create_urls(OLD_URLS)),
            successor_urls: Some(create_urls(NEW_URLS)),
            keys: create_keys(RETIRED_CEILING),
            ..create_stub(url)
        };
        let retired = OLD_URLS.map(|url| (url, create_retired(url)));
        Self(retired.into_iter().chain(NEW_URLS.map(|url| (url, create_stub(url)))).collect())
    }

    fn get_record_mut(&mut self, url: &str) -> &mut StoreRecord {
        self.0.get_mut(url).unwrap()
    }

    fn fill_record(&mut self, url: &str, ceiling: u64) -> &mut StoreRecord {
        let record = self.get_record_mut(url);
        record.store_ids = compute_store_ids(&create_urls(NEW_URLS));
        (record.set_number, record.keys) = (1, create_keys(ceiling));
        record
    }

    /// Returns the ceiling that a restore on the new stores inherits.
    fn find_inherited_ceiling(&self) -> Option<u64> {
        let create_content = |(url, record): (&&'static str, &StoreRecord)| {
            (*url, Content::Record(record.clone().into()))
        };
        let contents = BTreeMap::from_iter(self.0.iter().map(create_content));
        let urls = create_urls(NEW_URLS);
        let reader = PreviousStoreReader {
            set: &RecordSet::from_urls(&urls),
            configured_urls: &urls,
            origin: Some(ORIGIN),
            find_content: |it: &ObjectAddress| contents.get(&*it.url).or(Some(&Content::Missing)),
        };
        Some(reader.find_record()?.keys[0].ceiling)
    }
}

#[test]
fn inherits_the_highest_ceiling_of_the_retired_and_the_filled_records() {
    let mut stores = Stores::create_before_fill();
    assert_eq!(stores.find_inherited_ceiling(), Some(RETIRED_CEILING));
    stores.fill_record(NEW_URLS[0], RETIRED_CEILING + 1);
    assert_eq!(stores.find_inherited_ceiling(), Some(RETIRED_CEILING + 1));
}

#[test]
fn inherits_nothing_into_a_destination_with_an_emptied_store() {
    for emptied_count in 1..=3 {
        let mut stores = Stores::create_before_fill();
        NEW_URLS[..emptied_count].iter().for_each(|url| _ = stores.0.remove(url));
        assert_eq!(stores.find_inherited_ceiling(), None, "{emptied_count} emptied stores");
    }
}

#[test]
fn inherits_nothing_from_a_retired_minority() {
    let mut stores = Stores::create_before_fill();
    stores.get_record_mut(OLD_URLS[0]).successor_urls = None;
    assert_eq!(stores.find_inherited_ceiling(), Some(RETIRED_CEILING));
    stores.get_record_mut(OLD_URLS[1]).successor_urls = None;
    assert_eq!(stores.find_inherited_ceiling(), None);
}

#[test]
fn inherits_nothing_into_a_destination_that_a_later_move_has_retired() {
    let mut stores = Stores::create_before_fill();
    for url in &NEW_URLS[..2] {
        stores.fill_record(url, RETIRED_CEILING).successor_urls = Some(vec!["later".into()]);
    }
    assert_eq!(stores.find_inherited_ceiling(), None);
}

#[test]
fn inherits_nothing_into_stores_that_went_back_to_an_earlier_generation() {
    let mut stores = Stores::create_before_fill();
    stores.fill_record(NEW_URLS[0], RETIRED_CEILING).owner = Epoch::from_generation(1, 0);
    assert_eq!(stores.find_inherited_ceiling(), None);
}
