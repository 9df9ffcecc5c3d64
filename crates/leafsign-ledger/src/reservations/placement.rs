//! Which stores hold a ledger's record and heads. The log says so; a configuration file only tells
//! an empty replica and a cold start.

use std::collections::{BTreeMap, BTreeSet};

use leafsign_protocol::{Epoch, Slot, SlotSet};
use leafsign_store::ObjectName;
use serde::{Deserialize, Serialize};

use super::membership::StoreMember;
use super::objects::ObjectAddress;
use super::record::{RecordFormat, StoreRecord};
use super::store_id::{compute_store_id, compute_store_ids};
use crate::quorum::is_majority;

pub const MAX_STORE_COUNT: usize = 7;

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct StoreLayout {
    pub record_urls: Vec<String>,
    /// By slot, and empty for a removed one. A head that has moved on since has left a redirect there.
    pub head_urls: Vec<String>,
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct StorePlacement {
    pub layout: StoreLayout,
    /// The [`set_number`](super::Record::set_number) of the records in `layout`.
    pub set_number: u64,
    pub pending_move: Option<StoreMove>,
    /// By store ID, the [`nonce`](StoreMember::nonce) of each record in `layout`. An absent one is 0.
    pub nonces: BTreeMap<u64, u64>,
    pub change: Option<StoreChange>,
}

/// The encoding of a [`StorePlacement`] up to cluster version 4.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Version4Placement {
    layout: StoreLayout,
    set_number: u64,
    pending_move: Option<StoreMove>,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum StoreChange {
    /// A write needs a majority of `previous_stores`, and one of the layout's stores.
    Joint {
        previous_stores: Vec<StoreMember>,
        /// Whether this epoch has started the change, and so knows that no record has left it. Another
        /// destination may then replace the layout's stores.
        is_revocable: bool,
    },
    /// The layout's stores are the only members. No head moves until a majority of them holds that.
    Final,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct StoreMove {
    pub destination: StoreLayout,
    pub step: MoveStep,
}

/// Only releases up to 0.4.0 start a move with the first two; see `migration/unfinished_move.rs`.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum MoveStep {
    Retiring,
    Filling,
    /// One replica after another transfers its head once no [`StoreChange`] is left, and the layout follows.
    MovingHeads,
    /// Like `MovingHeads`, in place of moves that may have taken these slots' heads to these stores. From
    /// cluster version 6 on.
    RedirectingHeads(BTreeSet<(Slot, u64)>),
}

/// What the operator's refills and moves have left in the log.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct StoreCommandState {
    /// A command names this count, so a copy of an answered one is refused.
    pub answered_count: u64,
    /// The former stores that an earlier release has left in generation 0, and has not fenced. A store
    /// can have several URLs. One that is in use is listed until its heads of earlier epochs are claimed.
    pub unretired_urls: Vec<String>,
}

impl From<Version4Placement> for StorePlacement {
    fn from(Version4Placement { layout, set_number, pending_move }: Version4Placement) -> Self {
        Self { layout, set_number, pending_move, ..Self::default() }
    }
}

impl From<StorePlacement> for Version4Placement {
    fn from(placement: StorePlacement) -> Self {
        let StorePlacement { layout, set_number, pending_move, nonces, change } = placement;
        assert!(
            change.is_none() && nonces.values().all(|nonce| *nonce == 0),
            "{change:?} or {nonces:?} needs cluster version 5"
        );
        Self { layout, set_number, pending_move }
    }
}

impl StorePlacement {
    /// Returns whether the records or the heads are changing their stores.
    pub fn is_changing(&self) -> bool {
        self.pending_move.is_some() || self.change.is_some()
    }

    /// Returns `stored` as a *stub record* of format 2, which fences a former store of an earlier release.
    /// It belongs to no set, and sends a restore to these stores.
    pub fn create_stub(&self, stored: &StoreRecord, owner: Epoch) -> StoreRecord {
        StoreRecord {
            owner,
            store_ids: Default::default(),
            set_number: self.set_number,
            successor_urls: Some(self.layout.record_urls.clone()),
            head_urls: self.layout.head_urls.clone(),
            format: stored.format.raise_to(&RecordFormat::V2(Default::default())),
            ..stored.clone()
        }
    }

    /// Returns the layout in which the heads belong, or `None` while its records are not in use yet.
    pub fn find_head_layout(&self) -> Option<&StoreLayout> {
        match &self.pending_move {
            Some(StoreMove {
                destination,
                step: MoveStep::MovingHeads | MoveStep::RedirectingHeads(_),
            }) if self.change.is_none() => Some(destination),
            Some(_) => None,
            None => Some(&self.layout),
        }
    }

    /// Returns the heads of [`MoveStep::RedirectingHeads`].
    pub fn find_redirected_heads(&self) -> Option<&BTreeSet<(Slot, u64)>> {
        let MoveStep::RedirectingHeads(heads) = &self.pending_move.as_ref()?.step else {
            return None;
        };
        Some(heads)
    }

    /// Returns the destination of the pending move, or else the layout.
    pub fn get_final_layout(&self) -> &StoreLayout {
        self.pending_move.as_ref().map_or(&self.layout, |pending| &pending.destination)
    }

    /// Returns this placement with `edit` applied to the layout, and to the destination of the move.
    pub fn edit_layouts(&self, edit: impl Fn(&StoreLayout) -> StoreLayout) -> Self {
        let edit_move = |it: &StoreMove| StoreMove {
            destination: edit(&it.destination),
            step: it.step.clone(),
        };
        Self {
            layout: edit(&self.layout),
            pending_move: self.pending_move.as_ref().map(edit_move),
            ..self.clone()
        }
    }

    /// Returns the slots whose head `layout` does not have in the destination of the move yet.
    pub fn list_unmoved_slots(&self) -> impl Iterator<Item = Slot> {
        let destinations = self.pending_move.iter().flat_map(|it| &it.destination.head_urls);
        let pairs = (0..).map(Slot).zip(self.layout.head_urls.iter().zip(destinations));
        pairs.filter_map(|(slot, (url, destination))| {
            (compute_store_id(url) != compute_store_id(destination)).then_some(slot)
        })
    }
}

impl StoreLayout {
    /// `head_stores` has an index into `urls` for each slot. If it is empty, the slots take turns.
    pub fn new(urls: &[String], head_stores: &[usize], slots: SlotSet) -> Self {
        let get_head_url = |slot: usize| {
            let url = urls.get(head_stores.get(slot).copied().unwrap_or(slot % urls.len().max(1)));
            url.filter(|_| slots.contains(Slot(slot as u8))).cloned().unwrap_or_default()
        };
        let head_urls = (0..slots.get_end()).map(get_head_url).collect();
        Self { record_urls: urls.to_vec(), head_urls }
    }

    /// Checks the arguments of [`Self::new`].
    pub fn check_stores(
        urls: &[String],
        head_stores: &[usize],
        slots: SlotSet,
    ) -> Result<(), String> {
        let (store_count, slot_count) = (urls.len(), slots.get_end());
        if !(1..=MAX_STORE_COUNT).contains(&store_count) {
            return Err(format!(
                "reservation_stores has {store_count} URLs: use 1 to {MAX_STORE_COUNT}"
            ));
        }
        if ![0, slot_count].contains(&head_stores.len())
            || head_stores.iter().any(|index| *index >= store_count)
        {
            return Err(format!(
                "head_stores is {head_stores:?}: list one index below {store_count} for each of the \
                 {slot_count} replicas"
            ));
        }
        Ok(())
    }

    /// Returns the problem and its remedy if one of several stores holds most heads. The rollback of
    /// that one store with its replicas' disks would go unnoticed (H10).
    pub fn describe_head_majority(&self) -> Option<String> {
        let store_ids = Vec::from_iter(self.list_head_urls().map(|url| compute_store_id(url)));
        let count_heads = |id| store_ids.iter().filter(|other| **other == id).count();
        let mut urls = self.list_head_urls().filter(|_| self.record_urls.len() > 1);
        let url =
            urls.find(|url| is_majority(count_heads(compute_store_id(url)), store_ids.len()))?;
        let remedy = match store_ids.len() {
            1 => "Only more replicas avoid that",
            _ => {
                "Spread `head_stores` over the stores, so that none has more than half of the heads"
            }
        };
        Some(format!(
            "{url} holds most heads, so its failure stops signing, and its rollback can reuse leaves. {remedy}"
        ))
    }

    /// Refuses the layout of a new cluster or a move for [`Self::describe_head_majority`]. A single
    /// replica has no other choice.
    pub fn check_head_placement(&self) -> Result<(), String> {
        self.describe_head_majority().filter(|_| self.get_slots().len() > 1).map_or(Ok(()), Err)
    }

    /// Returns whether `record_urls` names the store of `url`, whatever the credentials.
    pub fn has_record_store(&self, url: &str) -> bool {
        compute_store_ids(&self.record_urls).contains(&compute_store_id(url))
    }

    pub fn get_head_address(&self, slot: Slot) -> ObjectAddress {
        let url = self.find_head_url(slot).expect("the slot has a replica").as_str().into();
        ObjectAddress { name: ObjectName::Head(slot.0), url }
    }

    /// Returns whether both have the same stores, and the same one for each head that both have, whatever
    /// their URLs' credentials.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        let find_id = |layout: &Self, slot| Some(compute_store_id(layout.find_head_url(slot)?));
        let mut common_ids = self
            .get_slots()
            .iter()
            .filter_map(|slot| find_id(self, slot).zip(find_id(other, slot)));
        compute_store_ids(&self.record_urls) == compute_store_ids(&other.record_urls)
            && common_ids.all(|(own_id, other_id)| own_id == other_id)
    }

    /// Returns this layout with the URL in `configured_urls` for each store that both name.
    pub fn resolve_urls(&self, configured_urls: &[String]) -> Self {
        let resolve_url = |url: &String| resolve_url(url, configured_urls).to_owned();
        Self {
            record_urls: self.record_urls.iter().map(resolve_url).collect(),
            head_urls: self.head_urls.iter().map(resolve_url).collect(),
        }
    }
}

/// Returns the URL in `configured_urls` of the store that `url` names, or else `url`.
pub fn resolve_url<'a>(url: &'a str, configured_urls: &'a [String]) -> &'a str {
    let store_id = compute_store_id(url);
    let mut urls = configured_urls.iter().map(String::as_str);
    urls.find(|other| compute_store_id(other) == store_id).unwrap_or(url)
}
