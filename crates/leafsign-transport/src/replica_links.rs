//! A node's links to the replicas, which follow its configuration file and the ledger's log.

use std::collections::BTreeMap;
use std::sync::Arc;

use leafsign_protocol::{REMOVED_ADDRESS, ReplicaSet, Slot, SlotSet};
use parking_lot::RwLock;
use tokio::runtime::Handle;

use crate::Link;

/// One link to each replica of the latest [`ReplicaSet`], and to each configured one that this set
/// has never had.
pub struct ReplicaLinks {
    state: RwLock<State>,
    own_slot: Option<Slot>,
    connect: Box<dyn Fn(Slot, String) -> Link + Send + Sync>,
    runtime: Handle,
}

#[derive(Default)]
struct State {
    /// By slot.
    configured_addresses: Vec<String>,
    replicas: ReplicaSet,
    /// The latest that any [`ReplicaSet`] has had. One from a record has none.
    logged_addresses: BTreeMap<Slot, String>,
    links: BTreeMap<Slot, Arc<Link>>,
}

impl ReplicaLinks {
    /// Dials `addresses`, a configuration's `ledgers`, except for `own_slot`. Needs a tokio runtime.
    pub fn new(
        addresses: &[String],
        own_slot: Option<Slot>,
        connect: impl Fn(Slot, String) -> Link + Send + Sync + 'static,
    ) -> Self {
        let (state, connect) = (RwLock::default(), Box::new(connect));
        let links = Self { state, own_slot, connect, runtime: Handle::current() };
        links.set_configured_addresses(addresses);
        links
    }

    pub fn find_link(&self, slot: Slot) -> Option<Arc<Link>> {
        self.state.read().links.get(&slot).cloned()
    }

    /// Returns the links in slot order.
    pub fn list_links(&self) -> Vec<Arc<Link>> {
        self.state.read().links.values().cloned().collect()
    }

    pub fn set_configured_addresses(&self, addresses: &[String]) {
        let mut state = self.state.write();
        state.configured_addresses = addresses.to_vec();
        self.update_links(&mut state);
    }

    /// Follows `replicas`, even if they precede those of an earlier call.
    pub fn set_replicas(&self, replicas: &ReplicaSet) {
        if self.state.read().replicas == *replicas {
            return;
        }
        let mut state = self.state.write();
        state.logged_addresses.extend(replicas.addresses.clone());
        state.replicas = replicas.clone();
        self.update_links(&mut state);
    }

    fn update_links(&self, state: &mut State) {
        let State { configured_addresses, replicas, logged_addresses, links } = state;
        let slots = replicas.slots.with_additions(SlotSet::from_addresses(configured_addresses));
        links.retain(|slot, _| slots.contains(*slot));
        let _context = self.runtime.enter();
        for slot in slots.iter().filter(|slot| Some(*slot) != self.own_slot) {
            let configured = configured_addresses.get(usize::from(slot.0));
            let configured = configured.filter(|address| *address != REMOVED_ADDRESS);
            let Some(address) = configured.or(logged_addresses.get(&slot)) else { continue };
            let link =
                links.entry(slot).or_insert_with(|| (self.connect)(slot, address.clone()).into());
            link.set_address(address);
        }
    }
}
