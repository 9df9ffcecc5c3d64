//! Restore points whose manifest is missing. A checkpoint is written after its records, and the names
//! of those state their ranges, so a reader can do without the manifest.

use std::collections::{BTreeMap, BTreeSet};

use leafsign_protocol::{Epoch, LogPosition};

use super::checkpoint::decode_checkpoint;
use super::manifest::{CHECKPOINT_PREFIX, MANIFEST_PREFIX, compute_hash, parse_number};
use super::{Backup, Piece, RestorePoint, Result};

impl Backup {
    /// Adds the restore point of each checkpoint that is later than all manifests, and returns the names
    /// of the checkpoints for which that is impossible. Only for a backup that is not written afterwards.
    pub fn reconstruct_restore_points(&mut self) -> Result<Vec<String>> {
        let latest = self.list_restore_points().map(RestorePoint::get_order).max();
        let mut unusable_names = Vec::new();
        for (name, number) in self.list_unlisted_checkpoints() {
            if self.list_damaged_manifests().any(|(_, other)| other == number) {
                continue;
            }
            let Some(restore_point) = self.read_restore_point_header(&name, number)? else {
                // A live backup removes an expired checkpoint after its manifest.
                if self.store.list_objects(CHECKPOINT_PREFIX)?.contains(&name) {
                    unusable_names.push(name);
                }
                continue;
            };
            match self.find_pieces(&restore_point) {
                _ if Some(restore_point.get_order()) <= latest => {}
                Some(pieces) => {
                    let restore_point = RestorePoint { pieces, ..restore_point };
                    self.restore_points.insert(restore_point.encode_manifest().0, restore_point);
                }
                None => unusable_names.push(name),
            }
        }
        Ok(unusable_names)
    }

    /// Returns the latest epoch of any manifest or checkpoint, even one that cannot be restored, if it is
    /// of a later generation than `restore_point`, or else than generation 0.
    pub fn find_later_epoch(&self, restore_point: Option<&RestorePoint>) -> Result<Option<Epoch>> {
        let mut latest = self.list_restore_points().map(|it| it.mark.epoch()).max();
        for (name, number) in self.list_unlisted_checkpoints() {
            latest = latest
                .max(self.read_restore_point_header(&name, number)?.map(|it| it.mark.epoch()));
        }
        let generation = restore_point.map_or(0, |it| it.mark.epoch().get_generation());
        Ok(latest.filter(|epoch| epoch.get_generation() > generation))
    }

    /// Returns the names and the numbers of the manifests that cannot be read.
    pub(super) fn list_damaged_manifests(&self) -> impl Iterator<Item = (&String, u64)> {
        let names = self.names.iter().filter(|name| !self.restore_points.contains_key(*name));
        names.filter_map(|name| Some((name, parse_number(MANIFEST_PREFIX, name)?)))
    }

    /// Returns the latest order that a damaged manifest of `number` can have, if its checkpoint shows that.
    pub(super) fn find_damaged_order(&self, number: u64) -> Result<Option<(LogPosition, u64)>> {
        let mut order = None;
        for (name, _) in self.list_unlisted_checkpoints().iter().filter(|it| it.1 == number) {
            let Some(restore_point) = self.read_restore_point_header(name, number)? else {
                return Ok(None);
            };
            order = order.max(Some(restore_point.get_order()));
        }
        Ok(order)
    }

    /// Returns the names and the numbers of the checkpoints that no intact manifest lists.
    fn list_unlisted_checkpoints(&self) -> Vec<(String, u64)> {
        let names = self.list_unneeded_names().into_iter();
        names
            .filter_map(|name| parse_number(CHECKPOINT_PREFIX, &name).map(|it| (name, it)))
            .collect()
    }

    /// Returns the restore point of the checkpoint `name` without its pieces, unless that is damaged.
    fn read_restore_point_header(&self, name: &str, number: u64) -> Result<Option<RestorePoint>> {
        let Some(bytes) = self.read_intact_object(name)? else { return Ok(None) };
        let checkpoint_hash = compute_hash(&bytes);
        Ok(decode_checkpoint(bytes)?.map(|checkpoint| RestorePoint {
            number,
            mark: checkpoint.mark,
            wall_time_ms: checkpoint.wall_time_ms,
            archive_len: checkpoint.archive_len,
            checkpoint_hash,
            pieces: Vec::new(),
            placeholder_ranges: Default::default(),
            prefix_comparison: Default::default(),
            pages: Default::default(),
            retained_day_count: Default::default(),
            slices: Default::default(),
        }))
    }

    /// Returns pieces that cover exactly the archive of `restore_point`, unless their history is unknown.
    fn find_pieces(&self, restore_point: &RestorePoint) -> Option<Vec<Piece>> {
        // A restore may have discarded the records of an earlier epoch, so those are the last choice.
        let earlier =
            self.list_restore_points().filter(|it| it.mark.epoch() < restore_point.mark.epoch());
        let earlier_pieces =
            BTreeSet::from_iter(earlier.flat_map(|it| self.list_pieces_after(it, 0)));
        let pieces = Vec::from_iter(self.names.iter().filter_map(|name| Piece::parse_name(name)));
        let mut keys = BTreeSet::new();
        let get_key =
            |it: &Piece| (it.get_range().start, it.get_range().end, earlier_pieces.contains(it));
        if !pieces.iter().all(|piece| keys.insert(get_key(piece))) {
            return None;
        }
        // By its end, a piece that a chain from offset 0 reaches. Names sort by the start.
        let mut reached = BTreeMap::new();
        for piece in pieces {
            let range = piece.get_range();
            if !range.is_empty() && (range.start == 0 || reached.contains_key(&range.start)) {
                let chosen = reached.entry(range.end).or_insert(piece);
                if earlier_pieces.contains(chosen) && !earlier_pieces.contains(&piece) {
                    *chosen = piece;
                }
            }
        }
        let archive_len = restore_point.archive_len;
        let get_previous = |piece: &Piece| reached.get(&piece.get_range().start).copied();
        let mut chain =
            Vec::from_iter(std::iter::successors(Some(*reached.get(&archive_len)?), get_previous));
        chain.reverse();
        Some(chain)
    }
}
