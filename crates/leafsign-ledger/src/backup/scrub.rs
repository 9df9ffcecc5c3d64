//! Finding and repairing the damaged objects of a backup.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::manifest::{Page, Piece};
use super::{Backup, RestorePoint, Result};

/// A pass takes at most this long, and reads at least [`MIN_BYTES_PER_SECOND`].
const PASS_SECONDS: u64 = 7 * 86_400;
const MIN_BYTES_PER_SECOND: u64 = 32 << 10;

/// One reading of the objects that a backup had when the pass began. Later ones cannot delay its end.
#[derive(Clone, Default)]
pub struct ScrubPass {
    /// Each run of a continuous backup clones the pass.
    names: Arc<[String]>,
    read_count: usize,
    remaining_seconds: u64,
    /// Bytes that may still be read; negative after a large object.
    budget_len: i64,
    /// The part of the next pass that earlier processes have read.
    skipped_seconds: u64,
}

impl ScrubPass {
    /// Starts where weekly passes since the Unix epoch would be at `unix_seconds`, so that frequent
    /// restarts leave no object unread.
    pub fn resume_at(unix_seconds: u64) -> Self {
        Self { skipped_seconds: unix_seconds % PASS_SECONDS, ..Self::default() }
    }

    pub fn is_finished(&self) -> bool {
        self.read_count == self.names.len()
    }

    fn is_read_due(&self) -> bool {
        self.budget_len > 0
            || (self.names.len() - self.read_count) as u64
                > (self.names.len() as u64 * self.remaining_seconds).div_ceil(PASS_SECONDS)
    }
}

/// Objects that are missing, or differ from their hashes.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Damage {
    /// The ledger has these bytes too: see [`Backup::repair_piece`].
    pub pieces: BTreeSet<Piece>,
    /// See [`Backup::write_page`].
    pub pages: BTreeSet<Page>,
    /// Checkpoints and manifests, whose restore points are lost.
    pub other_names: BTreeSet<String>,
    /// Checkpoints and manifests that a later read may find intact.
    pub unreadable_names: BTreeSet<String>,
}

impl Damage {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Backup {
    /// Verifies the objects that are due in the next `seconds` of `pass`, or of a new pass if it is
    /// finished. It adds the damaged ones to `damage`, and every missing one that was listed.
    pub fn scrub_objects(
        &self,
        pass: &mut ScrubPass,
        seconds: u64,
        damage: &mut Damage,
    ) -> Result<()> {
        let needed_names = self.list_needed_names(self.listed_offset);
        let (mut damaged, mut unreadable) = (&needed_names - &self.names, BTreeSet::new());
        let mut verify_object = |name: &String| {
            match self.read_verified_bytes(name) {
                Ok(bytes) => return Ok(bytes.len()),
                Err(error) if error.is_unreadable() => unreadable.insert(name.clone()),
                Err(error) if error.is_corruption() => damaged.insert(name.clone()),
                Err(error) => return Err(error),
            };
            Ok(0)
        };
        for name in self.list_manifest_names().filter(|name| !needed_names.contains(*name)) {
            verify_object(name)?;
        }
        if pass.is_finished() {
            let skipped_seconds = std::mem::take(&mut pass.skipped_seconds);
            pass.names = self.list_needed_names(0).into_iter().collect();
            pass.remaining_seconds = PASS_SECONDS - skipped_seconds;
            pass.read_count = (pass.names.len() as u64 * skipped_seconds / PASS_SECONDS) as usize;
        }
        pass.remaining_seconds = pass.remaining_seconds.saturating_sub(seconds);
        pass.budget_len = pass.budget_len.min(0) + (seconds * MIN_BYTES_PER_SECOND) as i64;
        while pass.is_read_due()
            && let Some(name) = pass.names.get(pass.read_count)
        {
            // An object can have expired since the start of the pass.
            let is_paged = |piece: Piece| self.has_paged_piece(piece);
            if needed_names.contains(name) || Piece::parse_name(name).is_some_and(is_paged) {
                pass.budget_len -= verify_object(name)? as i64;
            }
            pass.read_count += 1;
        }
        for name in damaged.union(&unreadable) {
            match (Piece::parse_name(name), Page::parse_name(name)) {
                (Some(piece), _) => damage.pieces.insert(piece),
                (_, Some(page)) => damage.pages.insert(page),
                _ if unreadable.contains(name) => damage.unreadable_names.insert(name.clone()),
                _ => damage.other_names.insert(name.clone()),
            };
        }
        Ok(())
    }

    /// Returns the damage that writing a restore point has found, which that restore point needs repaired.
    pub fn take_damage(&mut self) -> Damage {
        std::mem::take(&mut self.damage)
    }

    /// Replaces `piece` with `bytes` of the ledger's archive. Returns false, and changes nothing,
    /// if they are not the piece's bytes.
    pub fn repair_piece(&mut self, piece: Piece, bytes: Vec<u8>) -> Result<bool> {
        if Piece::new(piece.get_range().start, &bytes) != piece {
            return Ok(false);
        }
        self.write_object(piece.get_name(), bytes).map(|()| true)
    }

    /// Forgets the earlier restore points that need `piece`, unless the next one needs it too. Returns whether
    /// it did. A later restore point has replaced the piece's records, so no replica need have its bytes.
    pub fn discard_superseded_piece(&mut self, piece: Piece) -> bool {
        if self.pieces.contains(&piece) {
            return false;
        }
        let needs_piece = |(_, restore_point): &(&String, &RestorePoint)| {
            self.list_pieces_after(restore_point, piece.get_range().start).any(|it| *it == piece)
        };
        let names = self.restore_points.iter().filter(needs_piece).map(|(name, _)| name.clone());
        self.discard_restore_points(&names.collect());
        true
    }

    /// Forgets the restore points that need one of `names`; `remove_expired_restore_points` removes them.
    pub fn discard_restore_points(&mut self, names: &BTreeSet<String>) {
        self.restore_points.retain(|name, restore_point| {
            !names.contains(name) && !names.contains(&restore_point.get_checkpoint_name())
        });
    }
}
