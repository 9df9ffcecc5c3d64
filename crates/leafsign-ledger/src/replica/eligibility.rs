//! Whether this replica's disk counts toward a quorum if the heads are ever lost.

use leafsign_protocol::Epoch;

use crate::disk::{Damage, Metadata};

#[derive(Clone, Debug)]
pub struct QuorumEligibility {
    /// As it is on the disk.
    metadata: Metadata,
    is_write_requested: bool,
}

impl QuorumEligibility {
    pub fn new(metadata: Metadata) -> Self {
        Self { metadata, is_write_requested: false }
    }

    pub fn is_eligible(&self) -> bool {
        self.metadata.is_quorum_eligible
    }

    pub fn is_quarantined(&self) -> bool {
        self.metadata.damage != Damage::None
    }

    /// See [`Metadata::later_epoch`].
    pub fn find_later_epoch(&self) -> Option<Epoch> {
        self.metadata.later_epoch.0
    }

    /// Returns whether the caller must start the write that makes the disk eligible.
    pub fn request_write(&mut self) -> bool {
        !self.is_eligible() && !std::mem::replace(&mut self.is_write_requested, true)
    }

    /// Ignores a write that was requested for a history that has since been discarded.
    pub fn finish_write(&mut self) {
        if self.is_write_requested {
            self.metadata = Metadata::ELIGIBLE;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn becomes_eligible_only_by_its_own_write() {
        let mut eligibility = QuorumEligibility::new(Metadata::default());
        eligibility.finish_write();
        assert_eq!([eligibility.request_write(), eligibility.request_write()], [true, false]);
        assert!(!eligibility.is_eligible());
        eligibility.finish_write();
        assert!(eligibility.is_eligible());
    }
}
