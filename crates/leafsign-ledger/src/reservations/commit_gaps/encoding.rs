//! The encoding of a set of gaps. Every store record holds all of them, so each position is stored as its
//! difference from the previous one. The gap of a restart then takes about 12 bytes instead of up to 90.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use leafsign_protocol::{Epoch, LogPosition, ReplicaId, Term};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{CommitGap, CommitGaps};

#[derive(Default, Serialize, Deserialize)]
struct EncodedGaps {
    /// In the order of their first use.
    leaders: Vec<(Epoch, ReplicaId)>,
    /// The start and the end of each gap.
    gaps: Vec<[PositionDelta; 2]>,
}

/// The differences wrap, since a later epoch can have a lower term number and index.
#[derive(Serialize, Deserialize)]
struct PositionDelta {
    /// Into [`EncodedGaps::leaders`].
    leader_index: usize,
    term_delta: u64,
    index_delta: u64,
}

impl Serialize for CommitGaps {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut encoded, mut leader_indexes) = (EncodedGaps::default(), BTreeMap::new());
        let mut previous = LogPosition::default();
        for gap in self.0.iter() {
            let deltas = [gap.start, gap.end].map(|position| {
                let leader = (position.term.epoch, position.leader);
                let leader_index = *leader_indexes.entry(leader).or_insert_with(|| {
                    encoded.leaders.push(leader);
                    encoded.leaders.len() - 1
                });
                let base = std::mem::replace(&mut previous, position);
                PositionDelta {
                    leader_index,
                    term_delta: position.term.number.wrapping_sub(base.term.number),
                    index_delta: position.index.wrapping_sub(base.index),
                }
            });
            encoded.gaps.push(deltas);
        }
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for CommitGaps {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let EncodedGaps { leaders, gaps } = EncodedGaps::deserialize(deserializer)?;
        let mut previous = LogPosition::default();
        let mut decode_position = |delta: &PositionDelta| {
            let (index, count) = (delta.leader_index, leaders.len());
            let &(epoch, leader) = leaders.get(index).ok_or_else(|| {
                D::Error::custom(format!("a gap has the leader_index {index} of {count} leaders"))
            })?;
            let number = previous.term.number.wrapping_add(delta.term_delta);
            let index = previous.index.wrapping_add(delta.index_delta);
            previous = LogPosition { term: Term { epoch, number }, leader, index };
            Ok::<_, D::Error>(previous)
        };
        let gaps = gaps.iter().map(|[start, end]| {
            Ok(CommitGap { start: decode_position(start)?, end: decode_position(end)? })
        });
        Ok(Self(Arc::new(gaps.collect::<Result<BTreeSet<_>, D::Error>>()?)))
    }
}
