//! The progress of a rotation of the key-encryption key, which wraps each seed again.

use bytes::Bytes;

use super::check::{ApplyError, CheckFailure, ensure};
use super::decision::{KeyRotation, SeedRewrapping, WrappingKeyId};
use super::{Header, KeyIndex, LedgerState, Records};

impl Header {
    /// Returns the key that wraps the seeds of new keys, or `None` before the bootstrap.
    pub fn find_wrapping_key(&self) -> Option<WrappingKeyId> {
        let first =
            self.key_fingerprint.map(|fingerprint| WrappingKeyId { number: 1, fingerprint });
        self.key_rotation.map(|rotation| rotation.target).or(first)
    }

    /// Returns the first key whose seed a rotation to `target` must still wrap. Returns `None` if that
    /// rotation has finished, or if `target` is not later than the current key.
    pub fn find_next_rewrapped_key(&self, target: WrappingKeyId) -> Option<KeyIndex> {
        match self.key_rotation {
            Some(rotation) if rotation.target == target => {
                rotation.finished_index.is_none().then_some(rotation.next_key_index)
            }
            _ => (self.find_wrapping_key()?.number < target.number).then_some(KeyIndex(0)),
        }
    }
}

impl LedgerState {
    pub(super) fn rewrap_seeds(
        &mut self,
        SeedRewrapping { target, first_key_index, wrapped_seeds }: SeedRewrapping,
        records: &mut Records<'_>,
    ) -> Result<(), ApplyError> {
        let start = first_key_index.0 as usize;
        let end = start + wrapped_seeds.len();
        let has_same_len = |(index, seed): (usize, &Bytes)| {
            self.keys[index].identity.wrapped_seed.len() == seed.len()
        };
        ensure(
            self.header.find_next_rewrapped_key(target) == Some(first_key_index)
                && (start < end || start == self.keys.len())
                && end <= self.keys.len()
                && (start..).zip(&wrapped_seeds).all(has_same_len),
            CheckFailure::WrongWrapping,
        )?;
        for (index, wrapped_seed) in (first_key_index.0..).zip(wrapped_seeds) {
            self.get_key_mut(KeyIndex(index))?.identity.wrapped_seed = wrapped_seed;
        }
        let finished_index = (end == self.keys.len()).then_some(self.header.clock.index);
        let next_key_index = KeyIndex(end as u32);
        self.header.key_rotation = Some(KeyRotation { target, next_key_index, finished_index });
        if finished_index.is_some() {
            let action = format!("rotate to key-encryption key {} ({end} seeds)", target.number);
            self.record_action("ledger".into(), action, records)?;
        }
        Ok(())
    }
}
