//! What the record keeps of a key's required approvals and retirement, so that no restore undoes them.

use leafsign_protocol::Epoch;
use serde::{Deserialize, Serialize};

/// The epoch and the log index of a change.
pub type Revision = (Epoch, u64);

/// Every field only rises. A leader writes changes that may never be committed, and such a write
/// must not hide an earlier, stricter setting.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct RecordedControls {
    /// The highest `required_approvals` that the key has had.
    pub max_required_approvals: u32,
    /// The latest change of `required_approvals` or of the approvers.
    pub quorum_revision: Option<Revision>,
    /// The latest request to retire the key, even if it was cancelled.
    pub retirement_revision: Option<Revision>,
    /// Whether the waiting period of a retirement has ended.
    pub is_retired: bool,
}

impl RecordedControls {
    /// Returns the higher value of each field.
    pub fn merge(self, other: Self) -> Self {
        Self {
            max_required_approvals: self.max_required_approvals.max(other.max_required_approvals),
            quorum_revision: self.quorum_revision.max(other.quorum_revision),
            retirement_revision: self.retirement_revision.max(other.retirement_revision),
            is_retired: self.is_retired || other.is_retired,
        }
    }
}
