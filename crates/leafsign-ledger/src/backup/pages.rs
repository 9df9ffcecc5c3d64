//! Pages: immutable lists of the pieces of 256 consecutive segments, which restore points share.
//!
//! A manifest names its pages, and only the pieces after them. So neither its length nor the work of a
//! continuous backup's run grows with the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use leafsign_protocol::{decode, encode};

use super::manifest::{Page, compute_hash};
use super::{Backup, Piece, RestorePoint, Result};
use crate::storage::StorageError;

pub const PAGE_SEGMENT_COUNT: u64 = 256;
/// Bounds the search for the pieces of a lost page.
const MAX_CANDIDATE_COUNT: usize = 4096;

/// The pieces of each page that a restore point names.
pub type PageCache = BTreeMap<Page, Arc<[Piece]>>;

impl Backup {
    /// Returns the pieces of `restore_point` that end after `offset`, in order.
    pub(super) fn list_pieces_after<'a>(
        &'a self,
        restore_point: &'a RestorePoint,
        offset: u64,
    ) -> impl DoubleEndedIterator<Item = &'a Piece> {
        let pages = restore_point.pages.0.iter().filter(move |page| page.get_range().end > offset);
        pages.flat_map(|page| &*self.pages[page]).chain(&restore_point.pieces)
    }

    /// Returns the pieces of all restore points that end after `offset`.
    pub(super) fn collect_pieces(&self, offset: u64) -> BTreeSet<Piece> {
        let pages = self.collect_pages().into_iter().filter(|page| page.get_range().end > offset);
        let paged = pages.flat_map(|page| &*self.pages[&page]);
        paged.chain(self.restore_points.values().flat_map(|it| &it.pieces)).copied().collect()
    }

    pub(super) fn collect_pages(&self) -> BTreeSet<Page> {
        self.restore_points
            .values()
            .flat_map(|restore_point| &restore_point.pages.0)
            .copied()
            .collect()
    }

    pub(super) fn has_paged_piece(&self, piece: Piece) -> bool {
        let pages =
            self.pages.iter().filter(|(it, _)| it.get_range().contains(&piece.get_range().start));
        pages.flat_map(|(_, pieces)| &**pieces).any(|other| *other == piece)
    }

    /// Reads the pages of `restore_point` that are not cached.
    pub(super) fn load_pages(&mut self, restore_point: &RestorePoint) -> Result<(), StorageError> {
        for &page in &restore_point.pages.0 {
            if self.pages.contains_key(&page) {
                continue;
            }
            let name = page.get_name();
            let pieces = match self.read_verified_bytes(&name) {
                Ok(bytes) => {
                    decode(&bytes).map_err(|it| StorageError::from_corruption(&name, it))?
                }
                // Every restore point needs the page, so its loss must not cost them all.
                Err(error) if error.is_corruption() || error.is_unreadable() => {
                    let names = self.store.list_objects("")?;
                    let pieces = names.iter().filter_map(|name| Piece::parse_name(name));
                    find_listed_pieces(page, pieces).ok_or(error)?
                }
                Err(error) => return Err(error),
            };
            self.pages.insert(page, Arc::<[Piece]>::from(pieces));
        }
        Ok(())
    }

    /// Writes the next restore point's missing pages. Returns all of them, and the pieces after them.
    pub(super) fn write_pages(&mut self) -> Result<(Vec<Page>, Vec<Piece>)> {
        let page_len = self.page_segment_count * self.segment_len;
        let latest = self.restore_points.values().next_back();
        let earlier_pages = latest.map_or(Vec::new(), |it| it.pages.0.clone());
        let (mut pages, mut start) = (Vec::new(), 0);
        for index in 0..self.get_pieces_len() / page_len {
            let end =
                self.pieces.partition_point(|it| it.get_range().end <= (index + 1) * page_len);
            let pieces = &self.pieces[std::mem::replace(&mut start, end)..end];
            let page = match earlier_pages.get(index as usize) {
                Some(earlier) if *self.pages[earlier] == *pieces => *earlier,
                _ => {
                    let page =
                        Page::new(index * page_len..(index + 1) * page_len, &encode(&pieces));
                    self.pages.insert(page, pieces.into());
                    self.write_page(page)?;
                    page
                }
            };
            pages.push(page);
        }
        Ok((pages, self.pieces[start..].to_vec()))
    }

    /// Writes a damaged `page` again, if a restore point still names it.
    pub fn write_page(&mut self, page: Page) -> Result<()> {
        let Some(pieces) = self.pages.get(&page) else { return Ok(()) };
        self.write_object(page.get_name(), encode(&&pieces[..]).into())
    }
}

/// Returns those of `pieces` that have the hash of `page`. A replacement of records leaves several
/// pieces of one range, so it tries their combinations.
fn find_listed_pieces(page: Page, pieces: impl Iterator<Item = Piece>) -> Option<Vec<Piece>> {
    let mut pieces_by_start = BTreeMap::<u64, Vec<Piece>>::new();
    pieces.for_each(|it| pieces_by_start.entry(it.get_range().start).or_default().push(it));
    // A shorter piece belongs to a restore point that ended inside its segment.
    let (mut choices, mut offset) = (Vec::new(), page.get_range().start);
    while offset < page.get_range().end {
        let mut candidates = pieces_by_start.remove(&offset)?;
        offset = candidates.iter().map(|piece| piece.get_range().end).max()?;
        candidates.retain(|piece| piece.get_range().end == offset);
        choices.push(candidates);
    }
    let count = choices.iter().fold(1, |count: usize, it| count.saturating_mul(it.len()));
    (0..count.min(MAX_CANDIDATE_COUNT)).find_map(|mut number| {
        let choose_piece = |candidates: &Vec<Piece>| {
            let index = number % candidates.len();
            number /= candidates.len();
            candidates[index]
        };
        let pieces = Vec::from_iter(choices.iter().map(choose_piece));
        page.has_hash(compute_hash(&encode(&pieces))).then_some(pieces)
    })
}
