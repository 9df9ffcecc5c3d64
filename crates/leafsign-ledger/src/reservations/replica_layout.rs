//! The replicas of a layout.

use leafsign_protocol::{Slot, SlotSet};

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

    /// Returns the layout with the head of `slot` in `head_url`.
    pub fn with_head(&self, slot: Slot, head_url: &str) -> Self {
        let (mut layout, index) = (self.clone(), usize::from(slot.0));
        layout.head_urls.resize(self.head_urls.len().max(index + 1), String::new());
        layout.head_urls[index] = head_url.to_owned();
        layout
    }
}
