//! The faults, and schedules of them.

use std::thread::sleep;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use leafsign_bench::report::{Figures, Report};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{FaultRun, REGIONS, get_region};
use crate::cluster::Node;

/// The label of every node's disk copy from before the load.
pub const OLD_DISK: &str = "old";
/// While a fault leaves a connected majority with working stores.
pub const MAX_SIGNING_PAUSE: Duration = Duration::from_secs(3);
/// Of 60 signers, 10 restart together.
const SIGNER_KILL_DIVISOR: usize = 6;
const STARVED_RUN_TIME: Duration = Duration::from_millis(10);
const STARVED_PAUSE_TIME: Duration = Duration::from_millis(90);
const LOSSY_LINK_PERCENT: f64 = 30.0;

#[derive(Clone, Copy, Debug, Eq, PartialEq, ValueEnum)]
pub enum FaultKind {
    /// The leader dies without closing its connections, and restarts
    LeaderPowerLoss,
    FrozenSigner,
    SignersFromOldDisks,
    FollowerWithEmptyDisk,
    /// The servers and the store of the leader's region hear only each other
    SilentRegion,
    /// SIGTERM and a restart of every node, one at a time per role
    RollingRestart,
    FrozenLeader,
    /// The leader runs for a tenth of the time, as on an overloaded host
    StarvedLeader,
    /// The leader's link to one follower loses 30% of its packets
    LossyLeaderLink,
    LeaderCannotSend,
    LeaderCannotReceive,
    FollowerFromOldDisk,
    /// A signer hears its clients, but no replica
    IsolatedSigner,
    /// A signer's batches reach the ledger, but the replies do not come back
    SignerCannotReceive,
    /// Every replica is killed and restarted, and the ledger starts cold
    AllReplicasRestart,
    /// The leader's region drops packets above 1,400 bytes; only new TCP connections learn of it
    ClampedMtu,
    /// The same, and no connection learns of it
    MtuBlackHole,
    /// The leader's region shares a bottleneck and its queue of 250 ms with a CUBIC flow
    SharedBottleneck,
    /// UDP between regions is policed to 2 Mbit/s per link
    PolicedUdpBytes,
    /// UDP between regions is policed to 1,000 packets/s per link
    PolicedUdpPackets,
    /// UDP between regions loses 40% of its packets
    LossyUdp,
}

/// One fault of a schedule. It starts at `time`, or once every node is ready if that is later.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub time: Duration,
    pub kind: FaultKind,
    /// For a fault that lasts until it is undone.
    pub duration: Duration,
}

/// Returns the release-day schedule, which takes about 300 s times `time_scale`.
pub fn create_standard_schedule(time_scale: f64) -> Vec<Step> {
    use FaultKind::*;
    let steps = [
        (30, LeaderPowerLoss, 20),
        (70, FrozenSigner, 30),
        (110, SignersFromOldDisks, 0),
        (140, FollowerWithEmptyDisk, 0),
        (190, SilentRegion, 40),
        (250, RollingRestart, 0),
    ];
    let scale_time = |seconds| Duration::from_secs(seconds).mul_f64(time_scale);
    let create_step = |(time, kind, duration)| Step {
        time: scale_time(time),
        kind,
        duration: scale_time(duration),
    };
    steps.map(create_step).into()
}

/// Returns `kinds` in random order, one per `interval`, each for 10 to 70% of it.
pub fn draw_schedule(kinds: &[FaultKind], interval: Duration, rng: &mut impl Rng) -> Vec<Step> {
    let mut kinds = kinds.to_vec();
    kinds.shuffle(rng);
    let create_step = |(index, kind)| Step {
        time: interval * index + interval / 2,
        kind,
        duration: interval.mul_f64(rng.random_range(0.1..0.7)),
    };
    (0..).zip(kinds).map(create_step).collect()
}

/// Returns the windows of `report` in which a region's clients received no signature for longer than
/// [`MAX_SIGNING_PAUSE`], although a healthy majority existed.
pub fn list_liveness_violations(report: &Report) -> impl Iterator<Item = &Figures> {
    let windows = report.fault_windows.iter();
    windows.filter(|window| Duration::from_millis(window.longest_gap_ms) > MAX_SIGNING_PAUSE)
}

impl FaultKind {
    fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().replace('-', " ")
    }
}

impl FaultRun {
    /// Injects each fault, and keeps the load running for `recovery_time` after the last.
    pub fn run_schedule(&self, steps: &[Step], recovery_time: Duration) {
        for step in steps {
            self.sleep_until(step.time);
            self.cluster.wait_until_ready();
            self.inject_fault(step.kind, step.duration);
        }
        sleep(recovery_time);
    }

    pub(super) fn inject_fault(&self, kind: FaultKind, duration: Duration) {
        let status = self.get_leader_status();
        let (cluster, rng) = (&self.cluster, &mut *self.rng.borrow_mut());
        let leader = cluster.get_ledger(status.id.slot.0.into());
        let followers: Vec<_> =
            cluster.ledgers.iter().filter(|node| node.name != leader.name).collect();
        let follower = *followers.choose(rng).expect("the ledger has followers");
        let count_leased_leaves = |node: &&Node| {
            status
                .signers
                .iter()
                .filter(|signer| signer.name == node.name)
                .map(|signer| signer.leased)
                .max()
        };
        let signer = cluster
            .signers
            .iter()
            .max_by_key(count_leased_leaves)
            .expect("the cluster has signers");
        let name = format!("{} ({} leads)", kind.get_name(), REGIONS[get_region(&leader.name)]);
        let cut_links = |isolated: &[&Node], is_cut: &dyn Fn(&str, &str) -> bool| {
            self.network.set_cuts(is_cut);
            self.record_fault(&name, isolated, || sleep(duration));
            self.network.heal_links();
        };
        let is_replica = |name: &str| name.starts_with("ledger");
        match kind {
            FaultKind::LeaderPowerLoss => self.record_fault(&name, &[], || {
                self.network.isolate_nodes(&[&leader.name]);
                leader.kill();
                sleep(duration);
                self.network.heal_links();
                leader.start();
            }),
            FaultKind::FrozenSigner | FaultKind::FrozenLeader => {
                self.record_fault(&name, &[], || {
                    let node = if kind == FaultKind::FrozenLeader { leader } else { signer };
                    node.pause();
                    sleep(duration);
                    node.resume();
                })
            }
            FaultKind::StarvedLeader => self.record_fault(&name, &[], || {
                let start_time = Instant::now();
                while start_time.elapsed() < duration {
                    leader.pause();
                    sleep(STARVED_PAUSE_TIME);
                    leader.resume();
                    sleep(STARVED_RUN_TIME);
                }
            }),
            FaultKind::LossyLeaderLink => {
                let ends = [leader.name.as_str(), &follower.name];
                let add_loss = |percent: f64| {
                    self.network.update_conditions(|sender, receiver, conditions| {
                        if ends.contains(&sender) && ends.contains(&receiver) {
                            conditions.loss.loss_percent += percent;
                        }
                    });
                };
                add_loss(LOSSY_LINK_PERCENT);
                self.record_fault(&name, &[], || sleep(duration));
                add_loss(-LOSSY_LINK_PERCENT);
            }
            FaultKind::SignersFromOldDisks => self.record_fault(&name, &[], || {
                let count = cluster.signers.len().div_ceil(SIGNER_KILL_DIVISOR);
                restart_from_old_disks(
                    &cluster.signers.choose_multiple(rng, count).collect::<Vec<_>>(),
                );
            }),
            FaultKind::FollowerFromOldDisk => {
                self.record_fault(&name, &[], || restart_from_old_disks(&[follower]))
            }
            FaultKind::FollowerWithEmptyDisk => self.record_fault(&name, &[], || {
                follower.kill();
                follower.wipe_data();
                follower.start();
            }),
            FaultKind::SilentRegion => {
                let is_inside = |name: &str| {
                    !name.starts_with("clients") && get_region(name) == get_region(&leader.name)
                };
                let signers: Vec<_> =
                    cluster.signers.iter().filter(|node| is_inside(&node.name)).collect();
                cut_links(&signers, &|sender, receiver| is_inside(sender) != is_inside(receiver));
            }
            FaultKind::LeaderCannotSend => cut_links(&[], &|sender, _| sender == leader.name),
            FaultKind::LeaderCannotReceive => {
                cut_links(&[], &|_, receiver| receiver == leader.name)
            }
            FaultKind::IsolatedSigner => cut_links(&[signer], &|sender, receiver| {
                [sender, receiver].contains(&signer.name.as_str())
                    && (is_replica(sender) || is_replica(receiver))
            }),
            FaultKind::SignerCannotReceive => {
                cut_links(&[signer], &|sender, receiver| {
                    is_replica(sender) && receiver == signer.name
                });
            }
            FaultKind::AllReplicasRestart => self.record_fault(&name, &[], || {
                cluster.ledgers.iter().for_each(Node::kill);
                cluster.ledgers.iter().for_each(Node::start);
            }),
            FaultKind::ClampedMtu | FaultKind::MtuBlackHole => {
                let clamps_mss = kind == FaultKind::ClampedMtu;
                self.reduce_mtu(&name, get_region(&leader.name), clamps_mss, duration);
            }
            FaultKind::SharedBottleneck => {
                self.share_bottleneck(&name, get_region(&leader.name), duration);
            }
            FaultKind::PolicedUdpBytes => {
                self.impair_udp(&name, duration, |loss| loss.udp_byte_rate = Some(250e3));
            }
            FaultKind::PolicedUdpPackets => {
                self.impair_udp(&name, duration, |loss| loss.udp_packet_rate = Some(1000.0));
            }
            FaultKind::LossyUdp => {
                self.impair_udp(&name, duration, |loss| loss.udp_loss_percent = 40.0);
            }
            FaultKind::RollingRestart => self.record_fault(&name, &[], || {
                std::thread::scope(|scope| {
                    scope.spawn(|| {
                        restart_in_turn(&cluster.ledgers, |_| cluster.wait_for_replicas())
                    });
                    restart_in_turn(&cluster.signers, |signer| cluster.wait_for_signers(&[signer]));
                });
            }),
        }
    }
}

fn restart_from_old_disks(nodes: &[&Node]) {
    nodes.iter().for_each(|node| node.kill());
    for node in nodes {
        node.restore_data(OLD_DISK);
        node.start();
    }
}

fn restart_in_turn(nodes: &[Node], wait_until_ready: impl Fn(&Node)) {
    for node in nodes {
        let status = node.terminate();
        assert!(status.success(), "{} ended with {status} after SIGTERM", node.name);
        node.start();
        wait_until_ready(node);
    }
}
