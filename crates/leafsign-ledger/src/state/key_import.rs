//! Where an imported key starts, and why an import is refused (G4).

use std::collections::BTreeSet;

use leafsign_lms::KeyParams;
use leafsign_protocol::operator::ReceiptKey;
use leafsign_protocol::{Refusal, Sectors, is_mutant};

use super::check::{ApplyError, CheckFailure, ensure};
use super::decision::NewKey;
use super::records::Records;
use super::{LedgerState, SectorState};
use crate::reservations::{RecordedKey, SeedId};

impl LedgerState {
    /// Returns the leaf at which a key starts whose leaves below `first_unused_leaf` may have signed.
    ///
    /// That is the start of a lower tree, since the former signer has certified its current one. It
    /// is in this generation's sector, since a lost history can have imported the key too.
    pub fn compute_import_start(
        &self,
        params: KeyParams,
        first_unused_leaf: u64,
    ) -> Result<u64, Refusal> {
        let (generation, capacity) = (self.get_generation(), params.capacity());
        let tree_len = params.lower().map_or(1, |lower| lower.leaf_count());
        let first_leaf = match is_mutant!(ImportsUsedLowerTree) {
            true => first_unused_leaf / tree_len * tree_len,
            false => first_unused_leaf.min(capacity).next_multiple_of(tree_len),
        };
        let sector = self.get_import_sectors(params).get_sector(params, generation);
        let cause = if first_leaf == capacity {
            format!(
                "the key is exhausted: first leaf {first_unused_leaf} leaves no top leaf unused; its capacity is {capacity}"
            )
        } else if sector.is_empty() {
            format!("a key with the parameters {params} has no leaf in generation {generation}")
        } else if first_leaf >= sector.end {
            format!(
                "the key is exhausted for generation {generation}: it would start at leaf {first_leaf}, and its \
                 leaves from {} on are set aside for later generations",
                sector.end
            )
        } else {
            return Ok(first_leaf.max(sector.start));
        };
        Err(Refusal::InvalidRequest(cause))
    }

    /// Refuses a key whose top tree this history has, or one that a restore has replaced.
    pub fn check_import_is_new(&self, public_key: &[u8]) -> Result<(), Refusal> {
        let seed_id = SeedId::from_public_key(public_key);
        let mut identities = self.keys.iter().map(|key| &key.identity);
        if let Some(other) =
            identities.find(|it| SeedId::from_public_key(&it.public_key) == seed_id)
        {
            return Err(Refusal::AlreadyExists(format!(
                "a key can be imported only once, and key {:?} with its identifier",
                other.name
            )));
        }
        // The same top tree can have been imported with another level count.
        let top_key = public_key.get(4..).unwrap_or_default();
        let is_lost = |level_count| {
            self.is_key_lost(&leafsign_lms::encode_hss_public_key(level_count, top_key))
        };
        match is_lost(1) || is_lost(2) {
            true => Err(Refusal::AlreadyExists(
                "a key can be imported only once; a restore has lost this one, but its record in \
                 the reservation stores"
                    .into(),
            )),
            false => Ok(()),
        }
    }

    /// Returns what a receipt needs of each kept key and of `absent_keys`, so that a later generation refuses
    /// to import their seeds. No two have the same name.
    pub fn list_receipt_keys(
        &self,
        absent_keys: impl IntoIterator<Item = RecordedKey>,
    ) -> Vec<ReceiptKey> {
        let identities = self.keys.iter().map(|key| &key.identity);
        let kept_keys = identities.map(|it| RecordedKey {
            name: it.name.clone(),
            ..RecordedKey::from_public_key(&it.public_key, 0)
        });
        let mut names = BTreeSet::new();
        let keys = kept_keys.chain(absent_keys).filter_map(|key| {
            let name = Some(key.format_name()).filter(|name| names.insert(name.clone()));
            let name = name.unwrap_or_else(|| hex::encode(key.id.0));
            Some(ReceiptKey { name, ceiling_id: key.id.0, seed_id: key.seed_id?.0 })
        });
        keys.collect()
    }

    /// Adds a frozen key. Its ceiling stays 0, since the stores do not hold the key yet (S1).
    pub(super) fn import_key(
        &mut self,
        new_key: NewKey,
        first_leaf: u64,
        operation_id: u128,
        records: &mut Records<'_>,
    ) -> Result<(), ApplyError> {
        let (params, generation) = (new_key.params, self.get_generation());
        let start = self.compute_import_start(params, first_leaf);
        ensure(start == Ok(first_leaf), CheckFailure::LeavesOverLimit)?;
        let is_new = self.check_import_is_new(&new_key.public_key).is_ok();
        ensure(is_new, CheckFailure::DuplicateSubject)?;
        let sectors = self.get_import_sectors(params);
        let key_index = self.create_key(new_key, operation_id, records)?;
        let key = self.get_key_mut(key_index)?;
        (key.sectors, key.is_frozen) = (SectorState::Accepted(sectors), true);
        key.leaves.skip_imported(first_leaf);
        key.first_uncertified = key.first_uncertified.max(first_leaf / key.get_tree_len());
        key.limit_to_sector(generation);
        Ok(())
    }

    fn get_import_sectors(&self, params: KeyParams) -> Sectors {
        let sectors = Sectors::for_imported_key(params);
        match is_mutant!(ImportsIntoFirstSector) {
            true => Sectors { first_generation: self.get_generation(), ..sectors },
            false => sectors,
        }
    }
}
