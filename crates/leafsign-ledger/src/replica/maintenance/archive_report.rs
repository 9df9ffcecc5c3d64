//! Which ranges of the archive a replica has. The repairs, the count of full copies and the acceptance
//! of a loss all ask [`ArchiveReport::classify_range`].

use std::ops::Range;
use std::sync::Arc;

use leafsign_protocol::encode;
use leafsign_protocol::operator::RangeState;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::state::AcceptedLosses;

/// Bounds a status report.
const MAX_LISTED_COUNT: usize = 256;

/// What a replica lacks, as far as it has read its archive. Its unread damage looks like intact records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveReport {
    /// It lacks every later byte.
    pub archive_len: u64,
    /// `None` until the replica has examined its placeholders.
    pub missing: Option<Arc<RangeList>>,
}

/// The ranges that are placeholders, damaged, unreadable or unfetched, and whose loss is not accepted.
#[derive(Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct RangeList {
    /// The first ranges, in order. No two overlap or touch.
    listed: Vec<Range<u64>>,
    /// Of the later ranges, if there are any.
    omitted_hash: Option<[u8; 32]>,
}

impl RangeList {
    pub fn new(mut ranges: Vec<Range<u64>>) -> Self {
        let omitted = ranges.split_off(ranges.len().min(MAX_LISTED_COUNT));
        let omitted_hash = (!omitted.is_empty()).then(|| Sha256::digest(encode(&omitted)).into());
        Self { listed: ranges, omitted_hash }
    }
}

impl ArchiveReport {
    /// Returns whether the replica has any byte of `range`.
    pub fn classify_range(&self, range: &Range<u64>) -> RangeState {
        let end = range.end.min(self.archive_len);
        if range.start >= end {
            return RangeState::Missing;
        }
        let Some(missing) = &self.missing else { return RangeState::Unknown };
        match missing.listed.get(missing.listed.partition_point(|it| it.end <= range.start)) {
            Some(listed) if listed.start <= range.start && end <= listed.end => RangeState::Missing,
            None if missing.omitted_hash.is_some() => RangeState::Unknown,
            _ => RangeState::Present,
        }
    }

    /// Returns whether each of `reports` lacks everything that this one does, apart from `accepted_losses`.
    pub fn has_all_available<'a>(
        &self,
        mut reports: impl Iterator<Item = &'a Self>,
        accepted_losses: &AcceptedLosses,
    ) -> bool {
        let Some(missing) = &self.missing else { return false };
        reports.all(|other| {
            let is_lost = |range| {
                other.classify_range(range) == RangeState::Missing
                    || accepted_losses.covers_range(range)
            };
            other.missing == self.missing
                || (missing.omitted_hash.is_none() && missing.listed.iter().all(is_lost))
        })
    }

    /// Yields the offsets inside this replica's missing ranges from which `other` has records again.
    pub fn list_resumption_offsets<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = u64> + 'a {
        let ends = other.missing.iter().flat_map(|it| &it.listed).map(|range| range.end);
        ends.filter(|end| {
            *end < self.archive_len
                && self.classify_range(&(end - 1..end + 1)) == RangeState::Missing
        })
    }
}

#[cfg(test)]
mod tests {
    use super::RangeState::*;
    use super::*;

    fn create_report(ranges: impl IntoIterator<Item = Range<u64>>) -> ArchiveReport {
        let missing = Some(Arc::new(RangeList::new(ranges.into_iter().collect())));
        ArchiveReport { archive_len: 10_000, missing }
    }

    fn has_all_available(own: &ArchiveReport, other: &ArchiveReport) -> bool {
        own.has_all_available([other].into_iter(), &AcceptedLosses::default())
    }

    #[test]
    fn lacks_a_range_only_if_it_lacks_every_byte() {
        let report = create_report([10..20, 30..40]);
        let states = [10..20, 12..15, 15..25, 15..35, 0..5, 10_000..10_001]
            .map(|range| report.classify_range(&range));
        assert_eq!(states, [Missing, Missing, Present, Present, Present, Missing]);
    }

    #[test]
    fn has_all_available_records_only_if_the_other_replica_lacks_its_ranges() {
        let [intact, short, long] =
            [vec![], vec![10..20, 30..35], vec![5..20, 30..40]].map(create_report);
        let unexamined = ArchiveReport { missing: None, ..intact.clone() };
        assert!(has_all_available(&short, &long) && has_all_available(&short, &short));
        assert!(!has_all_available(&long, &short) && !has_all_available(&short, &intact));
        assert!(has_all_available(&intact, &unexamined));
        assert!(
            !has_all_available(&short, &unexamined) && !has_all_available(&unexamined, &intact)
        );
        assert_eq!(Vec::from_iter(long.list_resumption_offsets(&short)), [35]);
    }

    #[test]
    fn compares_the_ranges_beyond_the_listed_ones() {
        let [first, second] = [300, 301]
            .map(|count| create_report((0..count).map(|index| 10 * index..10 * index + 5)));
        assert_eq!(first.classify_range(&(2990..2995)), Unknown);
        assert!(has_all_available(&second, &second) && !has_all_available(&second, &first));
    }
}
