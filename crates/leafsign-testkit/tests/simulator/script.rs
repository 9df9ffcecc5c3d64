//! Steps that scripted scenarios share.

use std::time::Duration;

use leafsign_ledger::consensus::{Config, Entry, Log, Members, Raft};
use leafsign_ledger::reservations::ObjectName;
use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_protocol::admin::{AdminReply, AdminRequest, KeyStatus};
use leafsign_protocol::mutants::{ACTIVE_MUTANT, Mutant};
use leafsign_protocol::operator::{OperatorError, RecoveryPlan, RestoreRequest, StoresAssertion};
use leafsign_protocol::{Ballot, ReplicaId, Slot, Term};
use leafsign_testkit::simulator::{
    Answer, Copies, CopySource, Cut, Fault, MAIN_KEY, NodeId, Property, Report, Request, Settings,
    Stop, StoreDegradation, Violation, World, create_key_request, run_scenario, start_log,
};

/// A scenario that depends on timing succeeds on only some of its seeds.
const SEED_COUNT: u64 = 4;

/// Time for the signers to hear that a seal has ended.
pub const UNSEAL_NOTICE_MS: u64 = 500;

/// Outlasts every scenario.
pub const FAULT_DURATION_MS: u64 = 3_600_000;

pub type Outcome<T = ()> = Result<T, Violation>;
pub type Scenario = fn(&mut World) -> Outcome;

/// Returns three replicas and one signer, on short links and fast disks.
///
/// With `SIMULATOR_LOG` set to a filter such as `warn,leafsign=info`, the test prints its runs.
pub fn create_settings() -> Settings {
    if let Ok(filter) = std::env::var("SIMULATOR_LOG") {
        start_log(filter.parse().expect("SIMULATOR_LOG is a valid filter"));
    }
    let mut settings = Settings {
        replica_count: 3,
        signer_count: 1,
        store_count: 3,
        first_version: CLUSTER_VERSION,
        min_lease_len: 0,
        follower_commit: true,
        log_retention_len: 1 << 20,
        step_ms: 5,
        max_latency_ms: 0,
        max_job_delay_ms: 0,
        key_params: "h10w2/h5w2",
        max_rate: 40,
        faulty_job_percent: 0,
        durability_check_percent: 0,
        ..Settings::generate(&mut fastrand::Rng::with_seed(0))
    };
    let timing = &mut settings.timing;
    (timing.max_pause_ms, timing.max_clock_error_ms) = (1000, 500);
    (timing.session_timeout_ms, timing.checkpoint_interval_ms) = (2500, 10_000);
    settings
}

pub fn run_on_seeds(settings: &Settings, scenario: Scenario) -> impl Iterator<Item = Report> {
    (0..SEED_COUNT).map(move |seed| run_scenario(seed, settings.clone(), scenario))
}

/// Asserts that no seed violates a promise or needs a stated limit.
pub fn assert_passes(settings: &Settings, scenario: impl Fn(&mut World) -> Outcome) {
    for seed in 0..SEED_COUNT {
        let report = run_scenario(seed, settings.clone(), &scenario);
        assert_eq!(report.violation, None, "seed {seed}");
        let is_limit = |name: &String| name.starts_with("limit.");
        assert!(!report.counters.keys().any(is_limit), "{report:?}");
    }
}

/// Asserts that no seed violates a promise, and that some seed counts the event `name`.
pub fn assert_counted(name: &str, settings: &Settings, scenario: Scenario) {
    let reports: Vec<_> = run_on_seeds(settings, scenario).collect();
    reports.iter().for_each(|report| assert_eq!(report.violation, None));
    assert!(
        reports.iter().any(|report| report.counters.contains_key(name)),
        "no {name} in {reports:?}"
    );
}

/// Asserts that `scenario` passes, and violates `expected` with `mutant`.
pub fn assert_caught(mutant: Mutant, expected: Property, settings: Settings, scenario: Scenario) {
    assert_passes(&settings, scenario);
    ACTIVE_MUTANT.set(Some(mutant));
    let violation = run_on_seeds(&settings, scenario).find_map(|report| report.violation);
    ACTIVE_MUTANT.set(None);
    let violation = violation.unwrap_or_else(|| panic!("no seed caught {mutant:?}"));
    assert_eq!(violation.property, expected, "{violation}");
}

pub fn assert_refused<T: std::fmt::Debug>(reply: Result<T, OperatorError>, expected: &str) {
    assert!(
        matches!(&reply, Err(OperatorError::Refused(cause)) if cause.contains(expected)),
        "{reply:?}"
    );
}

/// Returns the store that holds the head of `replica`, if the cluster has three stores.
pub fn get_head_store(replica: NodeId) -> NodeId {
    NodeId::Store(usize::from(replica.get_slot().expect("only a replica has a head").0 % 3))
}

pub fn list_replicas(world: &World) -> Vec<NodeId> {
    world.list_slots().into_iter().map(NodeId::Replica).collect()
}

/// Returns the leader, then the followers.
pub fn rank_slots(world: &World) -> Vec<Slot> {
    let leader = world.find_leader().expect("a healthy cluster has a leader");
    let mut slots = world.list_slots();
    slots.sort_by_key(|slot| *slot != leader);
    slots
}

pub fn rank_replicas(world: &World) -> Vec<NodeId> {
    rank_slots(world).into_iter().map(NodeId::Replica).collect()
}

/// Sends a new request for `key_name`, and returns whether it is signed within `timeout_ms`.
pub fn try_sign(
    world: &mut World,
    signer_index: usize,
    key_name: &str,
    timeout_ms: u64,
) -> Outcome<bool> {
    let request = world.create_sign_request(key_name);
    Ok(matches!(world.call_signer(signer_index, request, timeout_ms)?, Some(Answer::Signature(..))))
}

/// Sends new requests until one is signed, and returns whether that took at most `timeout_ms`.
pub fn try_sign_within(world: &mut World, timeout_ms: u64) -> Outcome<bool> {
    try_sign_with_key_within(world, MAIN_KEY, timeout_ms)
}

pub fn try_sign_with_key_within(
    world: &mut World,
    key_name: &str,
    timeout_ms: u64,
) -> Outcome<bool> {
    let deadline_ms = world.now_ms + timeout_ms;
    while world.now_ms < deadline_ms {
        if try_sign(world, 0, key_name, deadline_ms - world.now_ms)? {
            return Ok(true);
        }
        world.run_for(50)?;
    }
    Ok(false)
}

pub fn sign(world: &mut World, key_name: &str) -> Outcome {
    assert!(try_sign(world, 0, key_name, 10_000)?, "the signer did not sign with {key_name}");
    Ok(())
}

/// Sends `request_count` new requests at once, and gives them time to finish.
pub fn send_burst(world: &mut World, request_count: usize) -> Outcome {
    for _ in 0..request_count {
        let request = world.create_sign_request(MAIN_KEY);
        world.send_request(0, request);
    }
    world.run_for(1500)
}

/// Sends requests of 85 bytes each, which the ledger logs and then refuses.
pub fn send_refused_requests(world: &mut World, request_count: usize) {
    for _ in 0..request_count {
        let request = world.create_sign_request("absent");
        world.send_request(0, request);
    }
}

pub fn kill(world: &mut World, nodes: Vec<NodeId>, downtime_ms: u64) {
    world.inject_fault(Fault::Stop { nodes, how: Stop::Kill, downtime_ms });
}

pub fn isolate(world: &mut World, nodes: Vec<NodeId>, duration_ms: u64) {
    world.inject_fault(Fault::Isolate { nodes, cut: Cut::Drop, duration_ms });
}

pub fn cut_links(
    world: &mut World,
    senders: Vec<NodeId>,
    receivers: Vec<NodeId>,
    cut: Cut,
    duration_ms: u64,
) {
    world.inject_fault(Fault::CutLinks { senders, receivers, cut, duration_ms });
}

/// Runs live clones of `slots`, which reach only `joined_nodes` and a new signer.
pub fn run_clones(
    world: &mut World,
    slots: Vec<Slot>,
    joined_nodes: Vec<NodeId>,
    duration_ms: u64,
) {
    let (source, joined_nodes) = (CopySource::Live, Some(joined_nodes));
    world.inject_fault(Fault::RunCopies(Copies {
        slots,
        source,
        joined_nodes,
        duration_ms,
        replaces_originals: false,
    }));
}

/// Signs a new request about every 50 ms for `duration_ms`.
pub fn keep_signing(world: &mut World, duration_ms: u64) -> Outcome {
    let end_ms = world.now_ms + duration_ms;
    while world.now_ms < end_ms {
        sign(world, MAIN_KEY)?;
        world.run_for(50)?;
    }
    Ok(())
}

pub fn get_key_status(world: &mut World, name: &str) -> Outcome<KeyStatus> {
    match world.call_signer(0, Request::Admin(AdminRequest::GetKey { name: name.into() }), 5000)? {
        Some(Answer::Admin(AdminReply::Key(status), _)) => Ok(*status),
        answer => panic!("key {name} has no status: {answer:?}"),
    }
}

pub fn create_key(world: &mut World, name: &str, params: &str) -> Outcome {
    let answer =
        world.call_signer(0, Request::Admin(create_key_request(name, params, 40)), 10_000)?;
    assert!(matches!(answer, Some(Answer::Admin(..))), "{answer:?}");
    Ok(())
}

/// Ends the frames in flight, which would be evidence of the history that a rollback then loses.
pub fn drop_frames_in_flight(world: &mut World) -> Outcome {
    cut_links(world, world.list_endpoints(), world.list_endpoints(), Cut::Drop, 20);
    world.run_for(20)
}

/// Makes the signer submit to the replica with this index in [`rank_slots`].
pub fn choose_home(world: &mut World, rank: usize) -> Outcome {
    for (index, slot) in rank_slots(world).into_iter().enumerate() {
        let latency_ms = if index == rank { 0 } else { 40 };
        world.set_latency(NodeId::Signer(0), NodeId::Replica(slot), latency_ms);
    }
    world.run_for(3000)
}

pub fn refuse_writes(world: &mut World, store_indexes: Vec<usize>, duration_ms: u64) {
    let degradation = StoreDegradation {
        refuses_writes: true,
        until_ms: world.now_ms + duration_ms,
        ..StoreDegradation::default()
    };
    world.inject_fault(Fault::DegradeStores { store_indexes, degradation });
}

pub fn refuse_record_writes(world: &mut World, duration_ms: u64) {
    let degradation = StoreDegradation {
        refuses_record_writes: true,
        until_ms: world.now_ms + duration_ms,
        ..StoreDegradation::default()
    };
    world.inject_fault(Fault::DegradeStores { store_indexes: vec![0, 1, 2], degradation });
}

pub fn delete_heads(world: &mut World) {
    for slot in world.list_slots() {
        world.delete_object(get_head_store(NodeId::Replica(slot)), ObjectName::Head(slot.0));
    }
}

pub fn move_stores(world: &mut World, store_set: usize) -> Outcome {
    world.inject_fault(Fault::MoveStores(store_set));
    assert!(world.run_until(30_000, World::is_move_finished)?, "the move did not finish");
    Ok(())
}

/// Returns the cause of the seal.
pub fn wait_for_seal(world: &mut World) -> Outcome<String> {
    // Statuses from before the fault are replaced first.
    world.run_for(100)?;
    world.run_until(8000, |world| world.find_seal().is_some())?;
    Ok(world.find_seal().expect("the ledger seals").to_owned())
}

/// Runs `recover --restored` with true arguments.
pub fn recover_restored(world: &mut World) -> Outcome<RecoveryPlan> {
    let plan =
        world.recover_restored(world.create_restore_request())?.expect("the restore is allowed");
    world.run_for(UNSEAL_NOTICE_MS).map(|()| plan)
}

/// Runs `recover --restored --stores-lost` with the next number.
pub fn start_generation(world: &mut World) -> Outcome<RecoveryPlan> {
    let plan =
        world.recover_restored(world.create_generation_request())?.expect("the generation starts");
    world.run_for(UNSEAL_NOTICE_MS).map(|()| plan)
}

/// Runs `recover --restored --stores-intact`, whether or not that is true.
pub fn restore_on_intact_stores(world: &mut World) -> Outcome<Result<RecoveryPlan, OperatorError>> {
    world.recover_restored(RestoreRequest { stores: StoresAssertion::Intact, ..Default::default() })
}

/// Erases every node, starts the replicas on `store_set` with `backup`, and waits for a seal.
///
/// A store that is unreachable stays so. The replicas report no seal while they need such a store.
pub fn replace_disks(world: &mut World, store_set: usize, backup: usize) -> Outcome {
    cut_links(world, world.list_nodes(), world.list_nodes(), Cut::Drop, 20);
    world.run_for(20)?;
    world.configure_stores(store_set);
    world.inject_fault(Fault::EraseDisks(world.list_nodes()));
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
    world.run_for(100)?;
    world.run_until(8000, |world| world.find_seal().is_some()).map(drop)
}

pub fn recover_nothing_lost(world: &mut World) -> Outcome {
    world.recover_nothing_lost()?.expect("nothing shows a loss");
    world.run_for(UNSEAL_NOTICE_MS)
}

pub fn take_backup(world: &mut World) -> Outcome {
    assert!(world.take_backup()?, "the backup did not finish");
    Ok(())
}

/// Puts a backup on every replica, and runs `recover --restored`. The setup takes backup 0.
pub fn restore_backup(world: &mut World, backup: usize) -> Outcome {
    world.inject_fault(Fault::RestoreBackup { slots: world.list_slots(), backup });
    wait_for_seal(world)?;
    recover_restored(world).map(drop)
}

/// Returns the Raft core of slot 2, and the IDs of all voters. Slot 0 wrote its two entries in
/// term 0, and only the first is committed.
pub fn create_raft_follower() -> (Raft, [ReplicaId; 3]) {
    let ids = [0, 1, 2].map(|slot| ReplicaId { slot: Slot(slot), nonce: 0 });
    let ballot = Ballot { term: Term::default(), leader: ids[0] };
    let first = Entry::new(None, ballot, 0, Some(Members::new(ids.into())), &[]);
    let second = Entry::new(Some(first.mark), ballot, 1, None, &[]);
    let mut log = Log::new(None, Members::default());
    [first, second].into_iter().for_each(|entry| log.append(entry));
    let timeout = Duration::from_secs(1);
    let config = Config {
        heartbeat_interval: timeout,
        suspicion_timeout: timeout,
        election_timeout: timeout,
        follower_commit: true,
    };
    (Raft::new(config, ids[2], log, Duration::ZERO), ids)
}
