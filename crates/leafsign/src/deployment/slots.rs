//! Gives each ledger of a spec its slot. A ledger keeps the slot that its address has had, so their
//! order in the spec does not matter.
//!
//! Every list of addresses here is by slot, like a configuration's `ledgers`.

use std::collections::BTreeSet;

use anyhow::{bail, ensure};
use leafsign_protocol::{REMOVED_ADDRESS, Slot, SlotSet};

/// A ledger of the spec, with its optional field `slot`.
pub type LedgerEntry = (String, Option<Slot>);

/// Returns the slots of a cluster that has no earlier ones: the stated ones, or else the spec's order.
pub fn assign_first_slots(entries: &[LedgerEntry]) -> anyhow::Result<Vec<String>> {
    let is_stated = entries.iter().any(|(_, slot)| slot.is_some());
    let mut addresses = Vec::new();
    for (index, (address, slot)) in entries.iter().enumerate() {
        ensure!(
            slot.is_some() == is_stated,
            "{address} has no `slot`; give every ledger one, or none"
        );
        let index = slot.map_or(index, |slot| slot.0.into());
        addresses.resize(addresses.len().max(index + 1), REMOVED_ADDRESS.to_owned());
        ensure!(addresses[index] == REMOVED_ADDRESS, "two ledgers have `slot = {index}`");
        addresses[index].clone_from(address);
    }
    Ok(addresses)
}

/// Returns the same slots as in `previous`. Those whose address is gone get the new addresses, first by
/// region and then in order. `regions` has the region of each of `entries`.
pub fn keep_slots<'a>(
    entries: &[LedgerEntry],
    regions: &[&str],
    previous: &[String],
    find_previous_region: impl Fn(Slot) -> Option<&'a str>,
) -> anyhow::Result<Vec<String>> {
    if previous.is_empty() || entries.iter().any(|(_, slot)| slot.is_some()) {
        let mut addresses = assign_first_slots(entries)?;
        addresses.resize(addresses.len().max(previous.len()), REMOVED_ADDRESS.to_owned());
        return Ok(addresses);
    }
    let count = SlotSet::from_addresses(previous).len();
    ensure!(count == entries.len(), "{}", describe_other_count(count, entries.len()));
    let new_entries = entries.iter().map(|(it, _)| it).zip(regions);
    let mut new_entries = Vec::from_iter(new_entries.filter(|(it, _)| !previous.contains(it)));
    let (slots, mut addresses) = (SlotSet::from_addresses(previous), previous.to_vec());
    let mut free_slots =
        Vec::from_iter(slots.iter().filter(|it| !is_listed(entries, &previous[usize::from(it.0)])));
    free_slots.retain(|slot| {
        let index =
            new_entries.iter().position(|(_, it)| Some(**it) == find_previous_region(*slot));
        index
            .map(|it| addresses[usize::from(slot.0)].clone_from(new_entries.remove(it).0))
            .is_none()
    });
    // A slot keeps its head's store. Only the slots of a new cluster follow the order of the regions.
    let list_regions =
        |slots: Vec<Slot>| Vec::from_iter(slots.into_iter().filter_map(&find_previous_region));
    let (free_regions, mut all_regions) =
        (list_regions(free_slots.clone()), list_regions(slots.iter().collect()));
    all_regions.dedup();
    let is_first_order = slots.len() == previous.len()
        && all_regions.len() == BTreeSet::from_iter(&all_regions).len();
    ensure!(
        is_first_order || BTreeSet::from_iter(free_regions).len() <= 1,
        "several regions have new names and new addresses, so their slots are unknown; keep the regions' names, \
         or give each ledger its `slot`"
    );
    for (slot, (address, _)) in free_slots.into_iter().zip(new_entries) {
        addresses[usize::from(slot.0)].clone_from(address);
    }
    Ok(addresses)
}

/// Removes the slots of `previous` whose address is gone, and gives each new address an unused slot.
pub fn change_slots(entries: &[LedgerEntry], previous: &[String]) -> anyhow::Result<Vec<String>> {
    let keep_address = |address: &String| match is_listed(entries, address) {
        true => address.clone(),
        false => REMOVED_ADDRESS.to_owned(),
    };
    let mut addresses = Vec::from_iter(previous.iter().map(keep_address));
    for (address, stated_slot) in entries {
        let index = addresses.iter().position(|other| other == address).unwrap_or_else(|| {
            addresses.push(address.clone());
            addresses.len() - 1
        });
        let Ok(slot) = u8::try_from(index).map(Slot) else {
            bail!(
                "all 256 slots have been used; give a new machine an existing one with `leafsign cluster replace`"
            );
        };
        ensure!(
            stated_slot.is_none_or(|it| it == slot),
            "{address} is {slot}; write `slot = {index}` for it"
        );
    }
    Ok(addresses)
}

pub fn describe_other_count(previous_count: usize, count: usize) -> String {
    format!(
        "this cluster has {previous_count} ledgers, not {count}; run `leafsign cluster apply` to add or remove \
         some. If the authority is a copy from before such a change, give each ledger its `slot`, and pass \
         --move-ledgers"
    )
}

fn is_listed(entries: &[LedgerEntry], address: &str) -> bool {
    entries.iter().any(|(other, _)| other == address)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is an address, and `-` is a removed slot.
    fn parse_addresses(text: &str) -> Vec<String> {
        text.chars().map(|it| if it == '-' { REMOVED_ADDRESS.into() } else { it.into() }).collect()
    }

    fn parse_entries(text: &str) -> Vec<LedgerEntry> {
        parse_addresses(text).into_iter().map(|address| (address, None)).collect()
    }

    #[test]
    fn change_keeps_the_slots_of_known_addresses_and_reuses_none() {
        for (previous, spec, expected) in
            [("abc", "adbecf", "abcdef"), ("abc", "dcb", "-bcd"), ("-bcd", "abc", "-bc-a")]
        {
            let addresses = change_slots(&parse_entries(spec), &parse_addresses(previous));
            assert_eq!(addresses.unwrap(), parse_addresses(expected));
        }
    }

    /// Each argument has the addresses, and the region of each.
    fn keep_slots(spec: (&str, &str), previous: (&str, &str)) -> anyhow::Result<String> {
        let regions = Vec::from_iter((0..spec.1.len()).map(|index| &spec.1[index..=index]));
        let find_region = |slot: Slot| previous.1.get(usize::from(slot.0)..=usize::from(slot.0));
        let addresses = super::keep_slots(
            &parse_entries(spec.0),
            &regions,
            &parse_addresses(previous.0),
            find_region,
        )?;
        Ok(addresses.concat().replace(REMOVED_ADDRESS, "-"))
    }

    #[test]
    fn rerun_moves_only_the_slots_whose_address_is_gone() {
        assert_eq!(keep_slots(("dxa", "rrr"), ("a-cd", "")).unwrap(), "a-xd");
        let error = keep_slots(("ac", "rr"), ("a-cd", "")).unwrap_err();
        assert!(error.to_string().contains("has 3 ledgers, not 2"), "{error}");
    }

    #[test]
    fn new_address_takes_a_slot_of_its_region() {
        let (grown, exchanged) = (("abcdef", "xyzxyz"), ("-bcd", "xyzx"));
        assert_eq!(keep_slots(("ghijkl", "xxyyzz"), grown).unwrap(), "gikhjl");
        assert_eq!(keep_slots(("ghi", "xyz"), exchanged).unwrap(), "-hig");
        assert_eq!(keep_slots(("ghi", "wyz"), exchanged).unwrap(), "-hig");
        assert_eq!(keep_slots(("ghij", "uuvv"), ("abcd", "xxyy")).unwrap(), "ghij");
        for previous in [exchanged, ("abc", "xyx")] {
            let error = keep_slots(("ghi", "uvw"), previous).unwrap_err();
            assert!(error.to_string().contains("give each ledger its `slot`"), "{error}");
        }
    }

    #[test]
    fn stated_slots_must_be_complete_and_distinct() {
        let assign = |slots: [Option<u8>; 2]| {
            assign_first_slots(&[
                ("a".into(), slots[0].map(Slot)),
                ("b".into(), slots[1].map(Slot)),
            ])
            .ok()
        };
        assert_eq!(assign([Some(3), Some(1)]), Some(parse_addresses("-b-a")));
        assert_eq!([assign([Some(1), None]), assign([Some(1), Some(1)])], [None, None]);
    }
}
