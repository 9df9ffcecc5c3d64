//! How a key's leaves are divided among the generations.
//!
//! A recovery without the reservation stores cannot know which leaves the lost history has used, so
//! it starts a new *generation*. Each generation signs only in its own *sector* of each key.

use std::ops::Range;

use leafsign_lms::KeyParams;
use serde::{Deserialize, Serialize};

use crate::Epoch;

/// The highest generation that an [`Epoch`] can carry.
pub const MAX_GENERATION: u8 = 31;
/// The generation is in the bits of [`Epoch::number`] from this one on, so a later one outranks
/// every epoch, ballot and mark of an earlier one.
const GENERATION_SHIFT: u32 = 48;
/// Leaves room for the epochs that follow one with an absurd clock.
const MAX_EPOCH_TIME_MS: u64 = 1 << (GENERATION_SHIFT - 1);
/// By default, one in this many leaves belongs to later generations.
const DEFAULT_RECOVERY_DIVISOR: u64 = 8;
/// A key with a lower capacity has no recovery leaves by default.
const MIN_DIVIDED_CAPACITY: u64 = 1024;
/// The ratio of the leaf counts of two consecutive tree heights.
const HEIGHT_STEP_FACTOR: u64 = 32;

impl Epoch {
    /// Returns the lowest epoch of `generation` that can start at `wall_time_ms`.
    pub fn from_generation(generation: u8, wall_time_ms: u64) -> Self {
        assert!(generation <= MAX_GENERATION, "generation {generation} exceeds {MAX_GENERATION}");
        let time_ms = wall_time_ms.min(MAX_EPOCH_TIME_MS);
        Self { number: u64::from(generation) << GENERATION_SHIFT | time_ms, nonce: 0 }
    }

    pub fn get_generation(&self) -> u8 {
        (self.number >> GENERATION_SHIFT).min(MAX_GENERATION.into()) as u8
    }

    /// Returns a wall time at or after the epoch's start.
    pub fn get_time_ms(&self) -> u64 {
        self.number & ((1 << GENERATION_SHIFT) - 1)
    }
}

/// The permanent division of one key. `first_generation` owns the leaves below `recovery_start`, and
/// each later generation owns the first half of the rest.
///
/// With two levels every boundary is that of a lower tree, so no two generations share a top leaf.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct Sectors {
    pub first_generation: u8,
    pub recovery_start: u64,
}

impl Sectors {
    /// Returns the sectors of a key that `generation` creates. `recovery_leaves` replaces the default,
    /// and is rounded up to whole lower trees. Fails if that leaves `generation` no leaf.
    pub fn for_new_key(
        params: KeyParams,
        generation: u8,
        recovery_leaves: Option<u64>,
    ) -> Result<Self, String> {
        let (capacity, unit) = (params.capacity(), get_unit(params));
        let leaf_count = recovery_leaves.unwrap_or(get_default_recovery_leaves(params));
        if leaf_count > capacity - unit {
            let max_count = capacity - unit;
            return Err(format!("recovery_leaves {leaf_count} is invalid: use 0 to {max_count}"));
        }
        let recovery_start = capacity - leaf_count.next_multiple_of(unit);
        Ok(Self { first_generation: generation, recovery_start })
    }

    /// Returns the sectors of an imported key. Histories that know nothing of each other can import
    /// one key, so the result depends only on `params`, and no release may change it.
    pub fn for_imported_key(params: KeyParams) -> Self {
        let recovery_start = params.capacity() - get_default_recovery_leaves(params);
        Self { first_generation: 0, recovery_start }
    }

    /// Returns the sectors of a key from before the sectors, of which generation 0 needs the first
    /// `committed_count` leaves.
    ///
    /// Up to three quarters of the capacity they equal those of a new key, so that separate upgrades
    /// of one key agree. Beyond that, later generations get an eighth of the other leaves.
    pub fn for_existing_key(params: KeyParams, committed_count: u64) -> Self {
        let (capacity, unit) = (params.capacity(), get_unit(params));
        let default_count = get_default_recovery_leaves(params);
        let free_count = capacity.saturating_sub(committed_count);
        let leaf_count = match free_count >= 2 * default_count {
            true => default_count,
            false => (free_count / DEFAULT_RECOVERY_DIVISOR + unit / 2) / unit * unit,
        };
        Self { first_generation: 0, recovery_start: capacity - leaf_count }
    }

    /// Returns whether `other` is from an import of the same public key with another lower height, which
    /// a public key does not state. Their leaf indexes then differ by a factor of at least 32.
    pub fn has_other_lower_height(&self, other: &Self) -> bool {
        let (first, second) = (self.recovery_start, other.recovery_start);
        first.min(second) * HEIGHT_STEP_FACTOR <= first.max(second)
    }

    /// Returns whether a key with `params` can have these sectors.
    pub fn is_valid(&self, params: KeyParams) -> bool {
        self.recovery_start <= params.capacity()
            && self.recovery_start.is_multiple_of(get_unit(params))
    }

    /// Returns the leaves that `generation` owns. The range is empty once halving has used them up.
    pub fn get_sector(&self, params: KeyParams, generation: u8) -> Range<u64> {
        let (capacity, unit) = (params.capacity(), get_unit(params));
        let unit_count = (capacity - self.recovery_start) / unit;
        let get_end = |step: u8| capacity - unit_count.unbounded_shr(step.into()) * unit;
        match generation.checked_sub(self.first_generation) {
            None => 0..0,
            Some(0) => 0..self.recovery_start,
            Some(step) => get_end(step - 1)..get_end(step),
        }
    }

    /// Returns the generation that owns `leaf`.
    pub fn find_generation(&self, params: KeyParams, leaf: u64) -> Option<u8> {
        (self.first_generation..=MAX_GENERATION)
            .find(|generation| self.get_sector(params, *generation).contains(&leaf))
    }
}

/// Returns the leaf count of which every sector is a multiple.
fn get_unit(params: KeyParams) -> u64 {
    params.lower().map_or(1, |lower| lower.leaf_count())
}

fn get_default_recovery_leaves(params: KeyParams) -> u64 {
    match params.capacity() {
        ..MIN_DIVIDED_CAPACITY => 0,
        capacity => capacity / DEFAULT_RECOVERY_DIVISOR,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_params(text: &str) -> KeyParams {
        KeyParams::parse(text, leafsign_lms::HashFamily::Sha256).unwrap()
    }

    #[test]
    fn default_key_has_13_later_generations_that_halve() {
        let params = parse_params("h15w8/h15w8");
        let sectors = Sectors::for_new_key(params, 0, None).unwrap();
        assert_eq!(sectors.get_sector(params, 0), 0..7 << 27);
        assert_eq!(sectors.get_sector(params, 1), 7 << 27..15 << 26);
        assert_eq!(sectors.get_sector(params, 13), (1 << 30) - (1 << 15)..1 << 30);
        assert!(sectors.get_sector(params, 14).is_empty());
    }

    #[test]
    fn sectors_are_adjacent_whole_trees_from_the_creating_generation_on() {
        for (text, unit) in [("h5w8", 1), ("h10w8", 1), ("h5w8/h5w8", 32), ("h10w4/h5w4", 32)] {
            let params = parse_params(text);
            for recovery_leaves in [None, Some(0), Some(1), Some(31), Some(params.capacity() / 3)] {
                let sectors = Sectors::for_new_key(params, 2, recovery_leaves).unwrap();
                assert!(params.capacity() - sectors.recovery_start >= recovery_leaves.unwrap_or(0));
                assert!(sectors.is_valid(params) && sectors.get_sector(params, 1).is_empty());
                let mut end = 0;
                for generation in 2..=MAX_GENERATION {
                    let sector = sectors.get_sector(params, generation);
                    assert_eq!((sector.start, sector.end % unit), (end, 0), "{text}");
                    let owner = sectors.find_generation(params, sector.start);
                    assert!(sector.is_empty() || owner == Some(generation));
                    end = sector.end;
                }
                assert_eq!(end, params.capacity());
            }
        }
    }

    #[test]
    fn key_below_1024_leaves_has_no_recovery_leaves_by_default() {
        let params = parse_params("h5w8");
        assert_eq!(Sectors::for_new_key(params, 0, None).unwrap().recovery_start, 32);
        assert_eq!(Sectors::for_existing_key(params, 3).recovery_start, 32);
    }

    #[test]
    fn sectors_of_an_imported_key_never_change() {
        for (text, recovery_start) in
            [("h5w8", 32), ("h10w8", 896), ("h5w1/h5w1", 896), ("h25w8/h25w8", 7 << 47)]
        {
            let sectors = Sectors::for_imported_key(parse_params(text));
            assert_eq!(sectors, Sectors { first_generation: 0, recovery_start });
        }
    }

    #[test]
    fn refuses_recovery_leaves_that_leave_no_lower_tree() {
        let params = parse_params("h5w8/h5w8");
        assert_eq!(Sectors::for_new_key(params, 0, Some(992)).unwrap().recovery_start, 32);
        for leaf_count in [993, u64::MAX] {
            let error = Sectors::for_new_key(params, 0, Some(leaf_count)).unwrap_err();
            assert!(error.ends_with("use 0 to 992"), "{error}");
        }
    }

    #[test]
    fn existing_key_keeps_its_committed_leaves_in_generation_0() {
        for params in ["h10w8", "h5w8/h5w8"].map(parse_params) {
            for committed_count in 0..=1024 {
                let sectors = Sectors::for_existing_key(params, committed_count);
                assert!(sectors.is_valid(params) && sectors.recovery_start >= committed_count);
                assert_eq!(sectors.recovery_start == 896, committed_count <= 768);
            }
        }
        assert_eq!(Sectors::for_existing_key(parse_params("h10w8"), 944).recovery_start, 1014);
    }

    #[test]
    fn later_generation_outranks_an_epoch_with_any_clock() {
        let (earlier, later) = (Epoch::from_generation(1, u64::MAX), Epoch::from_generation(2, 5));
        assert!(earlier < later);
        assert_eq!((earlier.get_generation(), later.get_generation()), (1, 2));
        assert_eq!(later.get_time_ms(), 5);
    }
}
