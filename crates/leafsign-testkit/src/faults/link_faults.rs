//! Faults that impair the links between regions, and leave a healthy majority.

use std::thread::sleep;
use std::time::Duration;

use super::network::{Conditions, Loss, SharedQueue};
use super::{FaultRun, REGIONS, get_region, get_round_trip};

const REDUCED_MTU: usize = 1400;
/// 20 Mbit/s, or what the load needs if that is more.
const MIN_BOTTLENECK_BANDWIDTH: f64 = 2.5e6;
const BOTTLENECK_BYTES_PER_REQUEST: f64 = MIN_BOTTLENECK_BANDWIDTH / 1500.0;

impl FaultRun {
    /// The links of `region` to the others drop packets above 1,400 bytes, without ICMP.
    pub(super) fn reduce_mtu(
        &self,
        name: &str,
        region: usize,
        clamps_mss: bool,
        duration: Duration,
    ) {
        self.impair_links(name, duration, |regions, conditions| {
            if regions.contains(&region) {
                (conditions.mtu, conditions.clamps_mss) = (REDUCED_MTU, clamps_mss);
            }
        });
    }

    /// All that leaves `region` shares one queue of 250 ms with a CUBIC flow.
    pub(super) fn share_bottleneck(&self, name: &str, region: usize, duration: Duration) {
        let [from, to] =
            [region, (region + 1) % REGIONS.len()].map(|index| format!("other-{index}"));
        let _download = self.network.start_download(&from, &to, get_round_trip(&from, &to));
        let bandwidth =
            MIN_BOTTLENECK_BANDWIDTH.max(BOTTLENECK_BYTES_PER_REQUEST * self.config.rate);
        let queue = SharedQueue::default();
        self.impair_links(name, duration, |[sender_region, _], conditions| {
            if sender_region == region {
                conditions.bandwidth = Some(bandwidth as u64);
                conditions.shared_queue = Some(queue.clone());
            }
        });
    }

    /// Firewalls forget every open connection between a replica and a store. The fault's window lasts
    /// for `duration`.
    pub fn drop_store_connections(&self, duration: Duration) {
        self.record_fault("dropped store connections", &[], || {
            self.network.update_conditions(|sender, receiver, conditions| {
                let has_store = [sender, receiver].iter().any(|name| name.starts_with("store-"));
                conditions.firewall_restart_count += u32::from(has_store);
            });
            sleep(duration);
        });
    }

    /// Applies `update` to the losses of all links between regions.
    pub(super) fn impair_udp(&self, name: &str, duration: Duration, update: fn(&mut Loss)) {
        self.impair_links(name, duration, |_, conditions| update(&mut conditions.loss));
    }

    /// Calls `update` with the sender's and the receiver's region for each direction of each link
    /// between regions, and undoes its changes after `duration`.
    fn impair_links(
        &self,
        name: &str,
        duration: Duration,
        update: impl Fn([usize; 2], &mut Conditions),
    ) {
        let mut originals = Vec::new();
        self.network.update_conditions(|sender, receiver, conditions| {
            originals.push(conditions.clone());
            let regions = [sender, receiver].map(get_region);
            if regions[0] != regions[1] {
                update(regions, conditions);
            }
        });
        self.record_fault(name, &[], || sleep(duration));
        let mut originals = originals.into_iter();
        self.network.update_conditions(|_, _, conditions| {
            *conditions = originals.next().expect("no link is added during a fault");
        });
    }
}
