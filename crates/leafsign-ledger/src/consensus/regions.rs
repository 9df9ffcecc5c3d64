//! Which replicas can fail, or be restored, together.

use std::collections::BTreeMap;

use leafsign_protocol::Slot;
use serde::{Deserialize, Serialize};

/// The region of each slot, as far as it is known. A slot's head is in a store of its region.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Regions(BTreeMap<Slot, String>);

impl Regions {
    /// `names` is by slot. An empty name leaves its slot's region unknown.
    pub fn from_names(names: &[String]) -> Self {
        let pairs = (0..=u8::MAX).map(Slot).zip(names.iter().cloned());
        Self(pairs.filter(|(_, name)| !name.is_empty()).collect())
    }

    /// The inverse of [`Self::from_names`].
    pub fn list_names(&self) -> Vec<String> {
        let slots = self.0.last_key_value().into_iter().flat_map(|(last, _)| 0..=last.0);
        slots.map(|slot| self.find_region(Slot(slot)).unwrap_or_default().to_owned()).collect()
    }

    pub fn find_region(&self, slot: Slot) -> Option<&str> {
        self.0.get(&slot).map(String::as_str)
    }

    /// Returns whether both slots are known to be in one region.
    pub fn are_colocated(&self, first: Slot, second: Slot) -> bool {
        self.find_region(first).is_some_and(|region| Some(region) == self.find_region(second))
    }

    /// Takes the regions of the slots that only `other` knows.
    pub fn add_missing(&mut self, other: &Self) {
        for (slot, name) in &other.0 {
            self.0.entry(*slot).or_insert_with(|| name.clone());
        }
    }
}
