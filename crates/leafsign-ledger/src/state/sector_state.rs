//! How far a key's sectors are settled.

use std::ops::Range;

use leafsign_lms::KeyParams;
use leafsign_protocol::Sectors;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub enum SectorState {
    /// The key is from before cluster version 5.
    #[default]
    Unplaced,
    /// This history keeps to them, but a restore of older data can still place others.
    Placed(Sectors),
    /// Every history keeps to them: the key was created with them, or a majority of the records has held them.
    Accepted(Sectors),
}

impl SectorState {
    pub fn find_sectors(self) -> Option<Sectors> {
        match self {
            Self::Unplaced => None,
            Self::Placed(sectors) | Self::Accepted(sectors) => Some(sectors),
        }
    }

    pub fn is_accepted(self) -> bool {
        matches!(self, Self::Accepted(_))
    }

    /// Returns the leaves that `generation` may use. Without accepted sectors, generation 0 may have
    /// used any leaf, so a later one gets none.
    pub fn get_sector(self, params: KeyParams, generation: u8) -> Range<u64> {
        match (self, generation) {
            (Self::Accepted(sectors), _) | (Self::Placed(sectors), 0) => {
                sectors.get_sector(params, generation)
            }
            (Self::Unplaced, 0) => 0..params.capacity(),
            _ => params.capacity()..params.capacity(),
        }
    }
}
