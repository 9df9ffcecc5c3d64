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

    /// Takes the regions of the slots that only `other` knows. A region can have been renamed between
    /// the two, so a slot joins the known slots that `other` places beside it, whatever their name.
    pub fn add_missing(&mut self, other: &Self) {
        for (slot, name) in &other.0 {
            if self.0.contains_key(slot) {
                continue;
            }
            let mut known = self.0.iter().filter(|(known, _)| other.0.contains_key(known));
            let colocated = known.clone().find(|(known, _)| other.are_colocated(**known, *slot));
            let name = match colocated {
                Some((_, known_name)) => known_name.clone(),
                // No region's name has a space.
                None if known.any(|(_, known_name)| known_name == name) => {
                    format!("{name} of {slot}")
                }
                None => name.clone(),
            };
            self.0.insert(*slot, name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each argument has one region per slot, and `-` for an unknown one.
    fn merge_regions(first: &str, second: &str) -> Regions {
        let [mut regions, other] = [first, second].map(|names| {
            Regions::from_names(&Vec::from_iter(
                names.chars().map(|it| it.to_string().replace('-', "")),
            ))
        });
        regions.add_missing(&other);
        regions
    }

    #[test]
    fn keeps_a_renamed_region_together() {
        assert_eq!(merge_regions("aabb", "x-bbx").list_names(), ["a", "a", "b", "b", "a"]);
        assert_eq!(merge_regions("x-bbx", "aabb").list_names(), ["x", "x", "b", "b", "x"]);
    }

    #[test]
    fn keeps_a_new_region_apart_from_the_one_that_had_its_name() {
        let regions = merge_regions("ab", "xbaa");
        assert!(
            regions.are_colocated(Slot(2), Slot(3)) && !regions.are_colocated(Slot(0), Slot(2))
        );
    }
}
