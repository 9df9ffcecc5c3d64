//! Gives sectors to the keys from before cluster version 5.
//!
//! The leader first commits them, so an epoch has one value for each key. It then writes them to the
//! records, and logs their acceptance. Only accepted sectors let a key sign in a later generation.

use leafsign_protocol::{Sectors, is_mutant};

use super::entry::EntryBuilder;
use crate::state::{Decision, KeyIndex, SectorState};
use crate::work::AppliedSummary;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(super) enum SectorPlacement {
    #[default]
    Waiting,
    /// The entry at this index has the sectors. No record may get them before it is applied.
    Committing(u64),
    Committed,
}

impl SectorPlacement {
    /// `next_index` is that of `entry`. Returns true once, when the records must get the sectors.
    pub fn advance_placement(
        &mut self,
        entry: &mut EntryBuilder,
        summary: &AppliedSummary,
        next_index: u64,
    ) -> bool {
        match *self {
            // A restore on an unfenced store could place other sectors.
            Self::Waiting
                if summary.header.has_version_5()
                    && summary.store_commands.unretired_urls.is_empty() =>
            {
                let is_logged = place_sectors(entry);
                *self = if is_logged { Self::Committing(next_index) } else { Self::Committed };
            }
            Self::Committing(index) if index < summary.get_applied_count() => {
                *self = Self::Committed
            }
            _ => return false,
        }
        *self == Self::Committed
    }
}

/// Returns whether a key needed sectors. One that enters a later generation without any never gets them.
fn place_sectors(entry: &mut EntryBuilder) -> bool {
    let state = entry.get_state();
    let keys = state.list_keys().filter(|(_, key)| key.sectors == SectorState::Unplaced);
    let changes = Vec::from_iter(keys.map(|(key_index, key)| {
        let committed_count = key.get_reserved_end().saturating_add(key.policy.held_leaves);
        let sectors = Sectors::for_existing_key(key.identity.params, committed_count);
        (key_index, SectorState::Placed(sectors))
    }));
    if changes.is_empty() || state.get_generation() > 0 {
        return false;
    }
    let key_indexes = Vec::from_iter(changes.iter().map(|(key_index, _)| *key_index));
    entry.decide(Decision::SetSectors(changes));
    if is_mutant!(AcceptsSectorsBeforeWrite) {
        accept_sectors(entry, key_indexes);
    }
    true
}

/// Call it once a majority of the records holds the placed sectors of `key_indexes`.
pub(super) fn accept_sectors(
    entry: &mut EntryBuilder,
    key_indexes: impl IntoIterator<Item = KeyIndex>,
) {
    let find_change = |key_index| match entry.get_state().get_key(key_index).sectors {
        SectorState::Placed(sectors) => Some((key_index, SectorState::Accepted(sectors))),
        SectorState::Unplaced | SectorState::Accepted(_) => None,
    };
    let changes = Vec::from_iter(key_indexes.into_iter().filter_map(find_change));
    if !changes.is_empty() {
        entry.decide(Decision::SetSectors(changes));
    }
}
