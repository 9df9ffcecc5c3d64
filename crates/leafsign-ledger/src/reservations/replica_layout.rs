//! The layouts that the addition and the removal of a replica lead to. The leader and the operator's
//! plan share these checks.

use leafsign_protocol::{MAX_REPLICA_COUNT, Slot, SlotSet};

use super::StoreLayout;
use super::record::get_head_slots;

impl StoreLayout {
    pub fn get_slots(&self) -> SlotSet {
        get_head_slots(&self.head_urls)
    }

    pub fn find_head_url(&self, slot: Slot) -> Option<&String> {
        self.head_urls.get(usize::from(slot.0)).filter(|url| !url.is_empty())
    }

    /// Returns the store of each head, in slot order.
    pub fn list_head_urls(&self) -> impl Iterator<Item = &String> + Clone {
        self.head_urls.iter().filter(|url| !url.is_empty())
    }

    pub fn without_slot(&self, slot: Slot) -> Self {
        let mut layout = self.clone();
        layout.head_urls[usize::from(slot.0)].clear();
        layout
    }

    /// Returns the layout with a head for `slot`, which must be above every earlier slot.
    pub fn add_replica(&self, slot: Slot, head_url: &str) -> Result<Self, String> {
        let slots = self.get_slots();
        assert!(usize::from(slot.0) >= slots.get_end(), "{slot} is not above {slots:?}");
        if slots.len() >= MAX_REPLICA_COUNT {
            return Err(format!(
                "a cluster has at most {MAX_REPLICA_COUNT} replicas; remove one first"
            ));
        }
        if !self.has_record_store(head_url) {
            return Err(format!(
                "{head_url} is no store of the cluster, so it cannot hold the head of {slot}"
            ));
        }
        let mut layout = self.clone();
        layout.head_urls.resize(slot.0.into(), String::new());
        layout.head_urls.push(super::resolve_url(head_url, &self.record_urls).to_owned());
        self.check_successor(layout)
    }

    /// Returns the layout without `slot`. Only the replicas of `ready_slots` vote and hold the history.
    pub fn remove_replica(&self, slot: Slot, ready_slots: SlotSet) -> Result<Self, String> {
        if !self.get_slots().contains(slot) {
            return Err(format!("{slot} is no replica of the cluster"));
        }
        let layout = self.without_slot(slot);
        let slots = layout.get_slots();
        if slots.is_empty() {
            return Err(format!("{slot} is the last replica"));
        }
        if !slots.has_majority(ready_slots.iter()) {
            let unready_slots =
                SlotSet::from_iter(slots.iter().filter(|it| !ready_slots.contains(*it)));
            return Err(format!(
                "without {slot}, no majority of the replicas would be ready; repair or remove {unready_slots} first"
            ));
        }
        self.check_successor(layout)
    }

    /// No change gives one of several stores most heads, unless one has them already.
    fn check_successor(&self, layout: Self) -> Result<Self, String> {
        match layout.check_head_placement() {
            Err(problem) if self.check_head_placement().is_ok() => Err(problem),
            _ => Ok(layout),
        }
    }
}
