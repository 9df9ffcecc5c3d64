//! Why the ledger is sealed, and what the operator can do about it.

use leafsign_protocol::{Epoch, LogPosition, Slot};
use serde::{Deserialize, Serialize};

use crate::state::{Decision, KeyIndex, LedgerState, Seal};

const NOTHING_LOST: &str = "`leafsign recover --operator-config operator.toml --nothing-lost`";
const RESTORED: &str = "`leafsign recover --operator-config operator.toml --restored`";
pub const STORES_LOST: &str = "`leafsign recover --operator-config operator.toml --restored --stores-lost \
    --generation N --dry-run`, with an N above every generation that was ever used. That gives up most leaves \
    of each key";

/// Earlier releases decode it too, so a new variant needs a new cluster version.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum SealCause {
    #[error(
        "no replica that answers holds a history. For a new cluster, run `leafsign cluster bootstrap \
         --operator-config operator.toml`. Otherwise put a backup in place with `leafsign cluster restore`, \
         then run {RESTORED}."
    )]
    NoHistory,
    #[error("the ledger was rolled back: {0}. Run {RESTORED}.")]
    RolledBack(Loss),
    #[error(
        "only {eligible_count} of {replica_count} replicas answer with a head and a disk that show which entries \
         are committed, so it is unknown whether any entry is lost. Start or reconnect the others on their own \
         disks. Only if those disks are lost permanently, run {RESTORED} with --abandon-replica."
    )]
    TooFewDisks { eligible_count: u8, replica_count: u8 },
    #[error(
        "no majority of the reservation stores answers with this cluster's record. Repair them; the ledger \
         cannot start without them."
    )]
    StoresUnavailable,
    #[error(
        "most reservation stores have lost their heads or their record. Check `reservation_stores`, and that each \
         URL reaches the right server. Only if their objects are lost permanently, run {STORES_LOST}."
    )]
    StoresEmpty,
    #[error(
        "the record has moved to other stores. Put their URLs in `reservation_stores`. If those lead back here, a \
         move was interrupted: start its replicas on their own disks, so that it finishes. If those are lost, run \
         {STORES_LOST}."
    )]
    StoresMoved,
    #[error(
        "the reservation stores were rolled back since this history, so their ceilings prove nothing. \
         Run {STORES_LOST}."
    )]
    StoresRolledBack,
    #[error(
        "an earlier release wrote these disks, and most of its replicas have stopped or cannot vote. Repair any failed \
         store that you can. If no disk was restored from a copy or a snapshot, {NOTHING_LOST} finishes the upgrade. \
         Otherwise run {RESTORED}."
    )]
    UpgradePending,
    #[error(
        "every node has restarted, so nothing shows that the reservation stores were not restored together with \
         the disks. If they were not, run {NOTHING_LOST}. Otherwise run {STORES_LOST}."
    )]
    NoSurvivor,
    /// Only while no earlier release is heard.
    #[error(
        "{restarted_slot} has restarted or paused, and without {absent_slot} nothing shows that its store was not \
         rolled back. Start or reconnect {absent_slot} on its own disk, and repair its store; signing then resumes by \
         itself. If that is impossible, and no store was rolled back, run {NOTHING_LOST}. If one was, run {RESTORED}."
    )]
    Unconfirmed { restarted_slot: Slot, absent_slot: Slot },
    /// Since cluster version 4.
    #[error(
        "most heads lack a committed entry, so at least one reservation store was rolled back. If only one was, run \
         {NOTHING_LOST}, which skips no leaf. If several were, run {STORES_LOST}."
    )]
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
    /// Returns the advice while the replicas in the sentence `missing_replicas`, if any, are missing.
    pub fn describe_advice(&self, missing_replicas: &str) -> String {
        let first_step = "Start or reconnect them first, since they may hold the lost entries.";
        match self {
            _ if missing_replicas.is_empty() => self.to_string(),
            Self::RolledBack(loss) => format!(
                "the ledger was rolled back: {loss}.{missing_replicas} {first_step} Only if their data is lost \
                 permanently, run {RESTORED} with --abandon-replica."
            ),
            Self::NoHistory | Self::StoresRolledBack => {
                format!("{self}{missing_replicas} {first_step}")
            }
            _ => format!("{self}{missing_replicas}"),
        }
    }

    /// Intact heads let no leader commit a seal for a committed mark that its history lacks.
    pub fn from_seal(seal: Seal, has_heads: bool) -> Self {
        match seal {
            Seal::MissingMark(_) if has_heads => Self::StoresRolledBack,
            _ => Self::RolledBack(seal.into()),
        }
    }
}

/// Returns the keys that have bound a leaf.
pub fn list_used_keys(state: &LedgerState) -> Vec<KeyIndex> {
    let keys = state.list_keys().filter(|(_, key)| key.leaves.spent > 0);
    keys.map(|(key_index, _)| key_index).collect()
}

pub fn create_seal_decision(
    state: &LedgerState,
    seal: Seal,
    suspect_keys: Vec<KeyIndex>,
) -> Decision {
    let mut description = format!("seal the ledger: {}", Loss::from(seal));
    if !suspect_keys.is_empty() {
        let names = suspect_keys.iter().map(|index| state.get_key(*index).identity.name.as_str());
        description += &format!(
            "; freeze keys [{}]: two histories may have used one of their leaves",
            Vec::from_iter(names).join(", ")
        );
    }
    Decision::Seal { seal, suspect_keys, description }
}
