//! Why the ledger is sealed, and what the operator can do about it.

use std::fmt;

use leafsign_protocol::{Epoch, LogPosition, Mark, Slot};
use serde::{Deserialize, Serialize};

use crate::state::{Decision, KeyIndex, LedgerState, Seal};

pub(super) const NOTHING_LOST: &str =
    "`leafsign recover --operator-config operator.toml --nothing-lost`";
pub(super) const RESTORED: &str = "`leafsign recover --operator-config operator.toml --restored`";
pub const STORES_LOST: &str = "`leafsign recover --operator-config operator.toml --restored --stores-lost \
    --generation N --dry-run`, with an N above every generation that was ever used. That gives up most leaves \
    of each key";

/// Earlier releases decode it too, so a new variant needs a new cluster version.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum SealCause {
    NoHistory,
    RolledBack(Loss),
    TooFewDisks { eligible_count: u8, replica_count: u8 },
    StoresUnavailable,
    StoresEmpty,
    StoresMoved,
    StoresRolledBack,
    UpgradePending,
    NoSurvivor,
    Unconfirmed { restarted_slot: Slot, absent_slot: Slot },
    HeadsBehind,
}

/// Evidence of committed entries that a history lacks.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Loss {
    #[error("a reservation store or a node holds a committed entry ({0}) that its history lacks")]
    MissingEntry(LogPosition),
    #[error(
        "another copy of it, or an interrupted restore, has claimed the reservation stores for epoch {0}"
    )]
    LaterEpoch(Epoch),
    #[error("the reservation stores name a leader ({0}) that its history lacks")]
    LaterLeader(leafsign_protocol::Term),
}

impl From<Seal> for Loss {
    fn from(seal: Seal) -> Self {
        match seal {
            Seal::MissingMark(mark) => Self::MissingEntry(mark.position),
            Seal::HigherOwner(epoch) => Self::LaterEpoch(epoch),
            Seal::HigherBallot(ballot) => Self::LaterLeader(ballot.term),
        }
    }
}

impl SealCause {
    /// Returns the cause, and every remedy but a new generation, with the cheapest first.
    pub fn describe_remedies(&self) -> String {
        match self {
            Self::NoHistory => format!(
                "no replica that answers holds a history. For a new cluster, run `leafsign cluster bootstrap \
                 --operator-config operator.toml`. Otherwise put a backup in place with `leafsign cluster restore`, \
                 then run {RESTORED}."
            ),
            Self::RolledBack(loss) => format!("the ledger was rolled back: {loss}. Run {RESTORED}."),
            Self::TooFewDisks { eligible_count, replica_count } => format!(
                "only {eligible_count} of {replica_count} replicas answer with a head and a disk that show which entries \
                 are committed, so it is unknown whether any entry is lost. Start or reconnect the others on their own \
                 disks. Only if those disks are lost permanently, run {RESTORED} with --abandon-replica."
            ),
            Self::StoresUnavailable => "no majority of the reservation stores answers with this cluster's record. \
                Repair them; the ledger cannot start without them."
                .into(),
            Self::StoresEmpty => "most reservation stores have lost their heads or their record. First check \
                `reservation_stores` and `head_stores`, that each URL leads to the right server, and that each server \
                runs on its own disk. If the objects return, signing resumes by itself. Never load a backup of a store."
                .into(),
            Self::StoresMoved => "the record has moved to other stores. Put their URLs in `reservation_stores`. If those \
                lead back here, a move was interrupted: start its replicas on their own disks, so that it finishes."
                .into(),
            Self::StoresRolledBack => "the reservation stores were rolled back since this history, so their ceilings \
                prove nothing. First check that no URL leads to an old copy of its store."
                .into(),
            Self::UpgradePending => format!(
                "an earlier release wrote these disks, and most of its replicas have stopped or cannot vote. Repair any failed \
                 store that you can. If no disk was restored from a copy or a snapshot, {NOTHING_LOST} finishes the upgrade. \
                 Otherwise run {RESTORED}."
            ),
            Self::NoSurvivor => format!(
                "every node has restarted or seen a step of its clock, so nothing shows that the reservation stores were \
                 not restored together with the disks. If they were not, run {NOTHING_LOST}, which skips no leaf."
            ),
            Self::Unconfirmed { restarted_slot, absent_slot } => {
                format!("{restarted_slot} has restarted or paused, and {absent_slot} does not vote.")
            }
            Self::HeadsBehind => format!(
                "most heads lack a committed entry, so at least one reservation store was rolled back. If only one was, or only \
                 those of one region with at most half of the replicas, run {NOTHING_LOST}, which skips no leaf."
            ),
        }
    }

    /// Returns the sentences that advise a new generation, if that can be the last remedy.
    pub fn describe_generation(&self) -> Option<String> {
        let condition = match self {
            Self::StoresEmpty => "the stores' objects are lost permanently",
            Self::StoresMoved => "the disks of that move are lost",
            Self::StoresRolledBack => "the stores' later state is lost permanently",
            Self::NoSurvivor => "the stores were restored",
            Self::HeadsBehind => "other stores were rolled back too",
            _ => return None,
        };
        Some(format!("Only if {condition}, run {STORES_LOST}."))
    }

    /// Returns whether an operator's assertion that nothing was lost lets the replicas elect a leader.
    pub fn is_confirmable(&self) -> bool {
        matches!(self, Self::NoSurvivor | Self::Unconfirmed { .. } | Self::HeadsBehind)
    }

    /// Intact heads let no leader commit a seal for a committed mark that its history lacks.
    pub fn from_seal(seal: Seal, has_heads: bool) -> Self {
        match seal {
            Seal::MissingMark(_) if has_heads => Self::StoresRolledBack,
            _ => Self::RolledBack(seal.into()),
        }
    }
}

impl fmt::Display for SealCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.describe_remedies())?;
        self.describe_generation().map_or(Ok(()), |remedy| write!(formatter, " {remedy}"))
    }
}

impl std::error::Error for SealCause {}

/// Returns the keys of which both the history of `lost_mark` and one on these stores can have used a leaf.
///
/// Those have bound a leaf in `state`, unless a restore has dropped entries from after the rollback.
pub fn list_suspect_keys(state: &LedgerState, lost_mark: Mark) -> Vec<KeyIndex> {
    let lacks_entries = state.header.supersedes(lost_mark.epoch())
        && state.recovery.covered_position.is_none_or(|covered| lost_mark.position <= covered);
    let keys = state.list_keys().filter(|(_, key)| lacks_entries || key.leaves.spent > 0);
    keys.map(|(key_index, _)| key_index).collect()
}

pub fn create_seal_decision(
    state: &LedgerState,
    seal: Seal,
    suspect_keys: Vec<KeyIndex>,
) -> Decision {
    let description = format!("seal the ledger: {}", Loss::from(seal))
        + &describe_suspect_keys(state, &suspect_keys);
    Decision::Seal { seal, suspect_keys, description }
}

/// Returns the end of the audit record of a decision that freezes `suspect_keys`.
pub fn describe_suspect_keys(state: &LedgerState, suspect_keys: &[KeyIndex]) -> String {
    if suspect_keys.is_empty() {
        return String::new();
    }
    let names = suspect_keys.iter().map(|index| state.get_key(*index).identity.name.as_str());
    format!(
        "; freeze keys [{}]: two histories may have used one of their leaves",
        Vec::from_iter(names).join(", ")
    )
}
