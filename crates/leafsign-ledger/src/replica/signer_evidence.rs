//! Decides how far a signer's account of the ledger's history counts.
//!
//! A missing mark seals the ledger, which costs a generation, so no signer may be able to invent one.
//! A mark is authentic if it has a replica's tag, or if this log contains it, since nobody can guess
//! an entry's hash. Signers and replicas of release 0.4.0 have no tags.

use leafsign_protocol::Mark;
use leafsign_protocol::signer::{SignerEvidence, TaggedMark};

use super::messages::{AnsweredMark, ObservedMarks};
use crate::consensus::Log;
use crate::vault::KeyEncryptionKey;

#[derive(Clone, Copy, Debug, Default)]
pub struct CheckedEvidence {
    /// What counts everywhere, so that the replica passes it on.
    pub authentic: ObservedMarks,
    /// Everything that the signer reports. It counts only while the replica's own state is below
    /// cluster version 5, and is never passed on, since the receiver's state may be later.
    pub reported: ObservedMarks,
    /// The signer's highest mark, unless it is authentic.
    pub unauthenticated_mark: Option<Mark>,
}

impl CheckedEvidence {
    /// `wall_time_ms` is when the signer got its highest mark, or 0 if its clock is wrong.
    pub fn new(
        evidence: &SignerEvidence,
        tagged_mark: Option<TaggedMark>,
        wall_time_ms: u64,
        key: &KeyEncryptionKey,
        log: &Log,
    ) -> Self {
        let logged_mark = evidence.mark.filter(|mark| log.contains(mark) == Some(true));
        let authentic_mark =
            logged_mark.or_else(|| tagged_mark.filter(|it| key.is_authentic(it)).map(|it| it.mark));
        let unauthenticated_mark = evidence.mark.filter(|mark| Some(*mark) != authentic_mark);
        let observe = |mark: Option<Mark>, last_restore, wall_time_ms| ObservedMarks {
            answered: mark.map(|mark| AnsweredMark { mark, wall_time_ms }),
            last_restore,
            activity_time_ms: wall_time_ms,
            highest_epoch: mark.map(|mark| mark.epoch()).unwrap_or_default(),
        };
        // A restore up to the mark's epoch reports nothing beyond the mark itself.
        let last_restore = evidence
            .last_restore
            .filter(|epoch| authentic_mark.is_some_and(|it| *epoch <= it.epoch()));
        let authentic_time_ms = if authentic_mark == evidence.mark { wall_time_ms } else { 0 };
        Self {
            authentic: observe(authentic_mark, last_restore, authentic_time_ms),
            reported: observe(evidence.mark, evidence.last_restore, wall_time_ms),
            unauthenticated_mark,
        }
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::{Epoch, LogPosition, SessionId};

    use super::*;

    fn create_mark(epoch_number: u64, index: u64) -> Mark {
        let mut position = LogPosition { index, ..Default::default() };
        position.term.epoch.number = epoch_number;
        Mark { position, hash: [index as u8; 16] }
    }

    fn add_tag(key_byte: u8, mark: Mark) -> TaggedMark {
        TaggedMark { mark, tag: KeyEncryptionKey::new(&[key_byte; 32]).compute_mark_tag(&mark) }
    }

    /// The signer also reports a restore in epoch 9. The log ends at index 5 of epoch 1.
    fn check_mark(mark: Mark, tagged_mark: Option<TaggedMark>) -> CheckedEvidence {
        let evidence = SignerEvidence {
            name: "signer".into(),
            session_id: SessionId(1),
            wall_time_ms: 0,
            mark: Some(mark),
            last_restore: Some(Epoch { number: 9, nonce: 0 }),
            mark_time_ms: 0,
        };
        let log = Log::new(Some(create_mark(1, 5)), Default::default());
        CheckedEvidence::new(&evidence, tagged_mark, 0, &KeyEncryptionKey::new(&[1; 32]), &log)
    }

    #[test]
    fn accepts_a_mark_with_its_tag_or_in_the_log() {
        let (missing, logged) = (create_mark(2, 7), create_mark(1, 5));
        for (mark, tagged_mark) in [(missing, Some(add_tag(1, missing))), (logged, None)] {
            let checked = check_mark(mark, tagged_mark);
            assert_eq!(checked.authentic.answered.map(|it| it.mark), Some(mark));
            assert_eq!(
                (checked.unauthenticated_mark, checked.authentic.last_restore),
                (None, None)
            );
        }
    }

    #[test]
    fn takes_no_mark_or_epoch_from_an_invented_mark() {
        let (real, invented) = (add_tag(1, create_mark(1, 5)), create_mark(9, 5));
        for tagged_mark in
            [None, Some(add_tag(2, invented)), Some(TaggedMark { mark: invented, ..real })]
        {
            let CheckedEvidence { authentic, unauthenticated_mark, .. } =
                check_mark(invented, tagged_mark);
            assert_eq!((authentic.answered, authentic.last_restore), (None, None));
            assert_eq!((authentic.highest_epoch.number, unauthenticated_mark), (0, Some(invented)));
        }
    }

    #[test]
    fn keeps_the_tagged_mark_below_an_untagged_one() {
        let (tagged_mark, untagged) = (add_tag(1, create_mark(1, 6)), create_mark(1, 7));
        let checked = check_mark(untagged, Some(tagged_mark));
        assert_eq!(checked.authentic.answered.map(|it| it.mark), Some(tagged_mark.mark));
        assert_eq!(checked.reported.answered.map(|it| it.mark), Some(untagged));
    }
}
