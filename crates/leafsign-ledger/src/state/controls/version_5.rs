//! The encoding of the controls at cluster version 5, which never changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use compact_str::CompactString;
use rpds::RedBlackTreeSetSync;
use serde::{Deserialize, Serialize};

use super::Controls;
use crate::reservations::RecordedControls;
use crate::state::approvals::Version5Approvals;
use crate::state::{CeilingId, KeyIndex};

#[derive(Serialize, Deserialize)]
pub struct Version5Controls {
    approvals: Version5Approvals,
    key_indexes: RedBlackTreeSetSync<KeyIndex>,
    retirements: RedBlackTreeSetSync<(u64, KeyIndex)>,
    recorded_change_count: u64,
    absent: Arc<BTreeMap<CeilingId, RecordedControls>>,
    absent_retired_names: Arc<BTreeSet<CompactString>>,
}

impl From<Controls> for Version5Controls {
    fn from(controls: Controls) -> Self {
        Self {
            approvals: (&controls.approvals).into(),
            key_indexes: controls.key_indexes,
            retirements: controls.retirements,
            recorded_change_count: controls.recorded_change_count,
            absent: controls.absent,
            absent_retired_names: controls.absent_retired_names,
        }
    }
}

impl From<Version5Controls> for Controls {
    fn from(layout: Version5Controls) -> Self {
        Self {
            approvals: layout.approvals.into(),
            key_indexes: layout.key_indexes,
            retirements: layout.retirements,
            recorded_change_count: layout.recorded_change_count,
            absent: layout.absent,
            absent_retired_names: layout.absent_retired_names,
        }
    }
}
