//! The name of a store in its record and its heads.

use std::collections::BTreeSet;

use leafsign_store::StoreUrl;
use sha2::{Digest, Sha256};

/// Returns the ID of a store. A change of the URL's credentials keeps it.
pub fn compute_store_id(url: &str) -> u64 {
    let identity = StoreUrl::parse(url).map_or(url.to_owned(), |url| url.get_identity());
    u64::from_le_bytes(*Sha256::digest(identity).first_chunk().expect("a digest has 32 bytes"))
}

pub fn compute_store_ids(urls: &[String]) -> BTreeSet<u64> {
    urls.iter().map(|url| compute_store_id(url)).collect()
}
