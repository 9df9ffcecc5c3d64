//! A packet-level network on one machine: delay, loss, reordering, bandwidth limits and silent cuts.
//!
//! The kernel's own TCP and UDP run over it with packets of 1,500 bytes. Nodes listen on 127.0.0.1
//! in a private network namespace. Each link has a pair of addresses that are routed to a TUN
//! device, whose [`forwarder`] returns each packet from the other address of the pair.

mod download;
mod forwarder;
mod path;
#[cfg(test)]
mod tests;

use std::net::{Ipv4Addr, SocketAddr};
use std::process::Command;
use std::time::Duration;

use nix::sched::{CloneFlags, unshare};

pub use self::download::Download;
use self::forwarder::Forwarder;
use self::path::Path;
pub use self::path::{Conditions, Loss, SharedQueue};
use crate::cluster::expect_success;

/// Links are spread over this many devices, each with its own thread.
const FORWARDER_COUNT: u8 = 4;

/// The links between named nodes. Dropping it stops all packets.
pub struct Network {
    forwarders: Vec<Forwarder>,
}

impl Network {
    /// Moves the calling thread into a new network namespace. Only threads and processes that it
    /// starts afterwards are inside, so call this before a runtime or a cluster is created.
    pub fn enter_namespace() -> Self {
        if let Err(error) = unshare(CloneFlags::CLONE_NEWNET) {
            panic!(
                "cannot create a network namespace ({error}); run this as root, or as \
                 `unshare --map-root-user COMMAND`"
            );
        }
        run_ip("link set lo up");
        Self { forwarders: (0..FORWARDER_COUNT).map(Forwarder::start).collect() }
    }

    /// Returns the address at which node `from` reaches node `to`, which listens on `target`.
    pub fn add_link(
        &self,
        from: &str,
        to: &str,
        target: SocketAddr,
        round_trip: Duration,
    ) -> SocketAddr {
        assert_eq!(target.ip(), Ipv4Addr::LOCALHOST, "target {target} is not on 127.0.0.1");
        let conditions = Conditions { delay: round_trip / 2, ..Conditions::default() };
        let paths = [(from, to), (to, from)]
            .map(|(sender, receiver)| Path::new(sender, receiver, conditions.clone()));
        let forwarder = self.forwarders.iter().min_by_key(|forwarder| forwarder.count_links());
        (forwarder.expect("FORWARDER_COUNT is positive").add_link(paths), target.port()).into()
    }

    /// Starts a CUBIC flow from `from` to `to`, on a link of its own. It ends when it is dropped.
    pub fn start_download(&self, from: &str, to: &str, round_trip: Duration) -> Download {
        Download::start(|target| self.add_link(from, to, target, round_trip))
    }

    /// Calls `update(sender, receiver, conditions)` for each direction of each link.
    pub fn update_conditions(&self, mut update: impl FnMut(&str, &str, &mut Conditions)) {
        for forwarder in &self.forwarders {
            forwarder
                .visit_paths(|path| update(&path.sender, &path.receiver, &mut path.conditions));
        }
    }

    /// Cuts exactly the directions for which `is_cut(sender, receiver)` holds, and heals the others.
    pub fn set_cuts(&self, is_cut: impl Fn(&str, &str) -> bool) {
        self.update_conditions(|sender, receiver, conditions| {
            conditions.is_cut = is_cut(sender, receiver);
        });
    }

    /// Cuts every link between one of `nodes` and a node outside them, in both directions.
    pub fn isolate_nodes(&self, nodes: &[&str]) {
        self.set_cuts(|sender, receiver| nodes.contains(&sender) != nodes.contains(&receiver));
    }

    pub fn heal_links(&self) {
        self.set_cuts(|_, _| false);
    }

    /// Returns the packets and bytes so far, lost ones included, in the directions for which
    /// `is_counted(sender, receiver)` holds.
    pub fn count_traffic(&self, is_counted: impl Fn(&str, &str) -> bool) -> (u64, u64) {
        let (mut packet_count, mut byte_count) = (0, 0);
        for forwarder in &self.forwarders {
            forwarder.visit_paths(|path| {
                if is_counted(&path.sender, &path.receiver) {
                    packet_count += path.packet_count;
                    byte_count += path.byte_count;
                }
            });
        }
        (packet_count, byte_count)
    }
}

fn run_ip(arguments: &str) {
    expect_success(Command::new("ip").args(arguments.split(' ')));
}
