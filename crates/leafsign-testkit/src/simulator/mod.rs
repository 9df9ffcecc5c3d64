//! A deterministic simulation of the production replica and signer core.
//!
//! [`run_seed`] draws a configuration, runs clients and an operator under random faults, checks
//! every answer, and finally checks that the service recovers. [`run_scenario`] runs a scripted
//! sequence of faults under the same checks.
//!
//! | module | job |
//! |---|---|
//! | `world`, `step` | the machines; advances time, and moves packets between them |
//! | `replica`, `workers`, `signer`, `store`, `network`, `clock` | the machines and their links |
//! | `call`, `workload`, `client_state`, `operator_state`, `fault_kinds`, `snapshot` | the other state that `World` holds |
//! | `client`, `operator`, `store_operator`, `generations`, `background_restores` | what the retrying client and the operator do |
//! | `members` | additions and removals of replicas |
//! | `latency` | regions, and the latency of requests in simulated time |
//! | `faults`, `archive_faults`, `copies`, `prefix`, `schedule` | each fault, and the random choice among them |
//! | `checker`, `durability`, `progress`, `history` | the checks, and the history that they read |
//! | `runner`, `report` | runs many seeds, and sums their results |

mod approvals;
mod archive_faults;
mod background_restores;
mod call;
mod checker;
mod client;
mod client_state;
mod clock;
mod copies;
mod damage;
mod durability;
#[cfg(test)]
mod exemption_tests;
mod fault_kinds;
mod faults;
mod generations;
mod history;
mod key_rotation;
mod latency;
mod members;
mod network;
mod operator;
mod operator_state;
mod prefix;
mod progress;
mod replica;
mod report;
mod runner;
mod schedule;
mod settings;
mod signer;
mod snapshot;
mod step;
mod store;
mod store_operator;
mod store_responses;
mod trace;
mod workers;
mod workload;
mod world;

use std::ops::Range;

use fastrand::Rng;

pub use self::approvals::run_approval_seed;
pub use self::archive_faults::run_archive_seed;
pub use self::call::{ADMIN_TOKEN, Answer, Request};
pub use self::client_state::CallResult;
pub use self::fault_kinds::{
    AlteredState, Copies, CopySource, Damage, Fault, RecordLoss, SecondCluster, StalledWorkers,
    Stop,
};
pub use self::members::run_member_seed;
pub use self::network::{Cut, NodeId, Noise};
pub use self::report::{Property, Report, SimulationSummary, Violation};
pub use self::runner::{DEFAULT_SEED_TIMEOUT, SeedRunner};
use self::schedule::Schedule;
pub use self::settings::{Build, Settings};
pub use self::store::StoreDegradation;
pub use self::store_operator::create_refill_request;
pub use self::trace::start_log;
pub use self::workload::{MAIN_KEY, TEAM, create_key_request, create_quota_update};
pub use self::world::World;

/// One of this many seeds starts with an archive whose unanchored prefix needs a verification.
const PREFIX_SEED_PERIOD: u64 = 12;
/// It shares no factor with `PREFIX_SEED_PERIOD`, so that some seeds have both.
const SMALL_INDEX_SEED_PERIOD: u64 = 5;

/// Runs each of `seeds` with the default timeout, on all cores.
pub fn run_seeds(seeds: Range<u64>) -> SimulationSummary {
    SeedRunner::default().run_seeds(seeds, run_seed, |_, _| {})
}

/// Runs the configuration and the random faults of `seed`.
pub fn run_seed(seed: u64) -> Report {
    let mut rng = Rng::with_seed(seed);
    let mut settings = Settings::generate(&mut rng);
    settings.has_small_index = seed % SMALL_INDEX_SEED_PERIOD == 1;
    if seed % PREFIX_SEED_PERIOD == PREFIX_SEED_PERIOD - 1 {
        (settings.first_version, settings.has_unanchored_prefix) = (4, true);
    }
    run_random_faults(seed, rng, settings)
}

/// Like [`run_seed`], with any count of replicas. Most seeds give each replica its own store.
pub fn run_layout_seed(seed: u64) -> Report {
    let mut rng = Rng::with_seed(seed);
    let replica_count = settings::choose(&mut rng, &[1, 2, 4, 5, 6, 6, 6, 6, 7]);
    let store_count = settings::choose(&mut rng, &[replica_count, replica_count, 3]).into();
    let first_version = leafsign_ledger::state::CLUSTER_VERSION;
    let settings =
        Settings { replica_count, store_count, first_version, ..Settings::generate(&mut rng) };
    run_random_faults(seed, rng, settings)
}

/// Like [`run_seed`], with an archive of many segments, so that an empty replica votes before it has them.
pub fn run_partial_seed(seed: u64) -> Report {
    let mut rng = Rng::with_seed(seed);
    let settings = Settings {
        max_history_rate: Some(settings::choose(&mut rng, &[5_000, 20_000, 1_000_000])),
        has_small_index: rng.bool(),
        first_version: leafsign_ledger::state::CLUSTER_VERSION,
        log_retention_len: settings::choose(&mut rng, &[0, 2 << 10]),
        ..Settings::generate(&mut rng)
    };
    run_random_faults(seed, rng, settings)
}

fn run_random_faults(seed: u64, mut rng: Rng, settings: Settings) -> Report {
    run_scenario(seed, settings, |world| {
        if world.settings.has_unanchored_prefix {
            world.start_workload();
            world.run_for(rng.u64(1_000..6_000))?;
            world.finish_prefix()?;
            for _ in 0..rng.u8(..4) {
                let slot_count = rng.usize(1..=2);
                let slots = rng.choose_multiple(world.list_slots(), slot_count);
                world.inject_fault(Fault::MisplaceRecords { slots, rebuilds_indexes: true });
            }
        }
        let end_ms = world.now_ms + rng.u64(6_000..25_000);
        world.start_workload();
        let schedule = Schedule::generate(rng.fork(), &world.settings, world.now_ms..end_ms);
        world.operator.is_careless = schedule.is_operator_careless;
        world.schedule = Some(Box::new(schedule));
        while world.now_ms < end_ms {
            world.run_for(rng.u64(100..2500))?;
            world.take_operator_turn()?;
        }
        Ok(())
    })
}

/// Sets a cluster up, runs `scenario`, ends all faults, and checks that the service recovers.
pub fn run_scenario(
    seed: u64,
    settings: Settings,
    scenario: impl FnOnce(&mut World) -> Result<(), Violation>,
) -> Report {
    run_scenario_with_setup_faults(seed, settings, Vec::new(), scenario)
}

/// Like [`run_scenario`], with `faults` at their times since the start. The bootstrap begins after 300 ms.
pub fn run_scenario_with_setup_faults(
    seed: u64,
    settings: Settings,
    faults: Vec<(u64, Fault)>,
    scenario: impl FnOnce(&mut World) -> Result<(), Violation>,
) -> Report {
    leafsign_ledger::state::DELAYS_ANCHORS.set(settings.has_unanchored_prefix);
    let mut world = World::new(seed, settings);
    world.delayed_faults = faults;
    world.place_in_regions();
    let result = trace::catch_panic(seed, || {
        world.set_up_cluster()?;
        scenario(&mut world)?;
        world.check_progress()
    });
    world.into_report(result.err())
}
