//! Runs real processes under load and faults, and checks what their clients saw.
//!
//! Nodes are placed round-robin in three regions, and every link goes through [`network`]. Each region
//! has one load generator. Each signer also gets a slow stream of probes over a link that is never
//! cut, because ordinary clients avoid exactly the signers whose answers matter most.
//! Every call blocks, and panics on failure.

mod config;
pub mod failovers;
mod link_faults;
mod memory_copy;
pub mod network;
pub mod overload;
pub mod phases;
mod prebuilding;
pub mod scenarios;
pub mod schedule;
pub mod steps;
mod stores;

use std::cell::RefCell;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use leafsign_bench::check::{CheckOptions, Checker, Fault};
use leafsign_bench::load::{LoadOptions, prefer_region, run_load};
use leafsign_bench::report::Report;
use leafsign_bench::workload::{Workload, WorkloadSpec};
use leafsign_client::{Client, ClientConfig};
use leafsign_process::SystemClock;
use leafsign_protocol::admin::KeyStatus;
use leafsign_protocol::operator::{ReplicaStatus, Role};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;

pub use self::config::RunConfig;
use self::network::Network;
pub use self::stores::StoreKind;
use self::stores::Stores;
use crate::cluster::{Cluster, ClusterBuilder, Node, wait_until};

pub const REGIONS: [&str; 3] = ["central", "west", "europe"];
const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[0, 65, 80], [65, 0, 140], [80, 140, 0]];
const THREADS_PER_RUNTIME: usize = 4;
const PROBES_PER_SECOND: f64 = 4.0;
const MAX_RUN_TIME: Duration = Duration::from_secs(86_400);

pub struct FaultRun {
    pub cluster: Cluster,
    pub network: Network,
    pub config: RunConfig,
    pub rng: RefCell<StdRng>,
    workload: Arc<Workload>,
    admin: Client,
    start: Instant,
    stop: Arc<AtomicBool>,
    loads: Vec<JoinHandle<anyhow::Result<()>>>,
    histories: Vec<PathBuf>,
    faults: RefCell<Vec<Fault>>,
    /// One per region, as if each had its own load machine.
    load_runtimes: [Runtime; 3],
    /// Runs the probes and the admin client.
    runtime: Runtime,
    /// For each signer, its address as seen from each region's clients.
    signer_addresses: Vec<[SocketAddr; 3]>,
    _stores: Stores,
}

impl FaultRun {
    /// Starts the cluster and creates the workload. [`Self::start_load`] comes next.
    pub fn start_cluster(config: RunConfig) -> Self {
        crate::raise_open_file_limit();
        eprintln!("{config:?}");
        let signer_cores = match config.has_pinned_signers {
            true => reserve_cores(config.signers * config.signer_threads),
            false => Vec::new(),
        };
        let network = Network::enter_namespace();
        let runtime = create_runtime();
        let stores = Stores::start(config.stores, config.replicas);
        let mut cluster = stores
            .configure_cluster(ClusterBuilder::new(&config.binary))
            .ledger_count(config.replicas)
            .signer_count(config.signers)
            .ledger_toml(&config.ledger_toml)
            .signer_toml(&format!("threads = {}", config.signer_threads))
            .map_address(|from, slot, address| {
                let to = format!("ledger-{slot}");
                network.add_link(from, &to, address, get_round_trip(from, &to))
            })
            .create_files();
        for (signer, cores) in
            cluster.signers.iter_mut().zip(signer_cores.chunks(config.signer_threads))
        {
            signer.set_cores(cores);
        }
        // Only an even count needs the regions, and release 0.4.0 cannot read the field.
        if config.replicas.is_multiple_of(2) {
            let get_name = |node: &Node| REGIONS[get_region(&node.name)];
            let regions: Vec<_> = cluster.ledgers.iter().map(get_name).collect();
            for ledger in &cluster.ledgers {
                ledger.edit_config([("regions", regions.clone().into())]);
            }
        }
        let link_clients = |signer: &Node| {
            let addresses = [0, 1, 2].map(|region| {
                let from = format!("clients-{region}");
                let round_trip = get_round_trip(&from, &signer.name);
                network.add_link(&from, &signer.name, signer.address, round_trip)
            });
            cluster.add_signer_addresses(signer, &addresses);
            addresses
        };
        let signer_addresses = cluster.signers.iter().map(link_clients).collect();
        stores.link_replicas(&mut cluster, &network);
        cluster.bootstrap();
        let spec = WorkloadSpec {
            name_prefix: "bench".into(),
            key_count: config.keys,
            team_count: (10 * config.keys).min(300),
            params: config.params.clone(),
            max_rate: 250_000,
            concurrency: 16,
            token_lifetime: MAX_RUN_TIME,
        };
        let admin = cluster.create_client();
        let workload = runtime.block_on(Workload::create(&admin, &spec, || {})).unwrap().into();
        cluster.list_nodes().for_each(|node| node.copy_data(schedule::OLD_DISK));
        network.update_conditions(|sender, receiver, conditions| {
            if get_region(sender) != get_region(receiver) {
                conditions.loss = config.loss.clone();
            }
        });
        Self {
            rng: StdRng::seed_from_u64(config.seed).into(),
            start: Instant::now(),
            stop: Arc::default(),
            loads: Vec::new(),
            histories: Vec::new(),
            faults: RefCell::default(),
            cluster,
            network,
            config,
            workload,
            admin,
            load_runtimes: REGIONS.map(|_| create_runtime()),
            runtime,
            signer_addresses,
            _stores: stores,
        }
    }

    /// Starts the regions' load generators and the probes; times count from here.
    pub fn start_load(&mut self) {
        self.build_trees_in_advance();
        for (region, label) in REGIONS.into_iter().enumerate() {
            let options = LoadOptions {
                label: label.into(),
                traffic: self.config.traffic,
                new_connection_share: self.config.new_connection_share,
                verifier_count: (self.config.rate / 6000.0).ceil() as usize,
                ..LoadOptions::new(self.config.rate / REGIONS.len() as f64, MAX_RUN_TIME)
            };
            let runtime = self.load_runtimes[region].handle().clone();
            self.spawn_load(&runtime, self.create_region_config(region), options);
        }
        for endpoint in self.cluster.signers.iter().map(Node::get_endpoint).collect::<Vec<_>>() {
            self.spawn_probe(endpoint, PROBES_PER_SECOND);
        }
        wait_until("every load has started", || {
            if let Some(load) = self.loads.iter_mut().find(|load| load.is_finished()) {
                panic!("a load has ended: {:?}", self.runtime.block_on(load));
            }
            self.histories.iter().all(|path| path.exists()).then_some(())
        });
        self.start = Instant::now();
    }

    pub fn sleep_until(&self, time: Duration) {
        std::thread::sleep(time.saturating_sub(self.start.elapsed()));
    }

    /// Records a fault that lasts as long as `inject` runs, during which `isolated` have no path
    /// to a majority.
    pub fn record_fault<T>(&self, name: &str, isolated: &[&Node], inject: impl FnOnce() -> T) -> T {
        eprintln!("{:6.1} s: {name}", self.start.elapsed().as_secs_f64());
        let start_ms = SystemClock.get_wall_time_ms() as i64;
        let output = inject();
        let end_ms = SystemClock.get_wall_time_ms() as i64;
        let isolated_endpoints = isolated.iter().map(|node| node.get_endpoint()).collect();
        self.faults.borrow_mut().push(Fault {
            name: name.into(),
            start_ms,
            end_ms,
            isolated_endpoints,
        });
        output
    }

    pub fn get_leader_status(&self) -> ReplicaStatus {
        wait_until("a replica leads", || {
            self.cluster
                .get_statuses()
                .into_iter()
                .flatten()
                .find(|status| status.role == Role::Leader)
        })
    }

    pub fn list_keys(&self) -> Vec<KeyStatus> {
        self.runtime.block_on(self.admin.list_keys()).unwrap()
    }

    /// Ends the load once every node is ready.
    pub fn stop_load(&mut self) {
        self.cluster.wait_until_ready();
        self.stop.store(true, Ordering::Relaxed);
        for load in self.loads.drain(..) {
            self.runtime.block_on(load).unwrap().unwrap();
        }
    }

    /// Ends the load, kills and recovers every node, and checks the histories against each other
    /// and against the recovered ledger.
    pub fn finish(mut self) -> Report {
        self.stop_load();
        self.cluster.list_nodes().for_each(Node::kill);
        self.cluster.list_nodes().for_each(Node::start);
        self.cluster.run_operator_command(["recover", "--nothing-lost"]);
        self.cluster.wait_until_ready();

        let options = CheckOptions { faults: self.faults.take(), ..CheckOptions::default() };
        let mut checker = Checker::read_histories(&self.histories, options).unwrap();
        self.runtime.block_on(checker.add_audit_log(&self.cluster.create_client())).unwrap();
        let report = checker.finish().unwrap();
        if let Some(directory) = &self.config.output_directory {
            save_json(directory, "report.json", &report);
            save_json(directory, "faults.json", &report.faults);
        }
        report
    }

    fn create_client_config(&self, endpoints: Vec<String>) -> ClientConfig {
        ClientConfig::new(endpoints, self.cluster.get_ca_path(), self.cluster.admin_token())
    }

    /// Returns the client file of `region`: every signer through the network, nearest region first.
    fn create_region_config(&self, region: usize) -> ClientConfig {
        let name = format!("clients-{region}");
        let mut config = self.create_client_config(Vec::new());
        let mut signers: Vec<_> = self.cluster.signers.iter().zip(&self.signer_addresses).collect();
        signers.sort_by_key(|(signer, _)| get_round_trip(&name, &signer.name));
        for (signer, addresses) in signers {
            let address = addresses[region];
            config.endpoints.push(format!("https://{address}"));
            let endpoints =
                config.regions.entry(REGIONS[get_region(&signer.name)].into()).or_default();
            endpoints.push(format!("https://{address}"));
        }
        prefer_region(&mut config, Some(REGIONS[region])).expect("every region has a signer");
        config
    }

    fn create_history_path(&mut self) -> PathBuf {
        let path = self.cluster.directory().join(format!("{}.history", self.histories.len()));
        self.histories.push(path.clone());
        path
    }

    fn spawn_probe(&mut self, endpoint: String, rate: f64) {
        let options = LoadOptions {
            is_probe: true,
            verifier_count: 1,
            ..LoadOptions::new(rate, MAX_RUN_TIME)
        };
        let runtime = self.runtime.handle().clone();
        self.spawn_load(&runtime, self.create_client_config(vec![endpoint]), options);
    }

    fn spawn_load(&mut self, runtime: &Handle, config: ClientConfig, options: LoadOptions) {
        let (workload, path) = (self.workload.clone(), self.create_history_path());
        let options = LoadOptions {
            seed: rand::Rng::random(self.rng.get_mut()),
            hot_key_period: Duration::from_secs(self.config.hot_key_period),
            keep_interval: self.config.keep_every,
            stop: self.stop.clone(),
            ..options
        };
        self.loads
            .push(runtime.spawn(async move { run_load(config, workload, options, &path).await }));
    }
}

impl Drop for FaultRun {
    fn drop(&mut self) {
        // After a panic, the runtime waits for the loads' threads.
        self.stop.store(true, Ordering::Relaxed);
        if let Some(directory) = &self.config.output_directory {
            std::fs::create_dir_all(directory).unwrap();
            for node in self.cluster.list_nodes() {
                std::fs::write(directory.join(format!("{}.log", node.name)), node.read_log())
                    .unwrap();
            }
        }
    }
}

/// Returns the index in [`REGIONS`] of a node named `ROLE-NUMBER`.
pub fn get_region(name: &str) -> usize {
    let number = name.rsplit('-').next().and_then(|number| number.parse::<usize>().ok());
    number.expect("a node's name ends in its number") % REGIONS.len()
}

/// Takes `core_count` cores from the calling thread, and from the threads and processes that it starts later.
fn reserve_cores(core_count: usize) -> Vec<usize> {
    let mut allowed = sched_getaffinity(None).unwrap();
    let cores: Vec<_> =
        (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).take(core_count).collect();
    cores.iter().for_each(|core| allowed.unset(*core));
    assert!(allowed.count() > 0, "pinning the signers needs more than {core_count} cores");
    sched_setaffinity(None, &allowed).unwrap();
    cores
}

fn create_runtime() -> Runtime {
    Builder::new_multi_thread().worker_threads(THREADS_PER_RUNTIME).enable_all().build().unwrap()
}

fn get_round_trip(from: &str, to: &str) -> Duration {
    Duration::from_millis(ROUND_TRIPS_MS[get_region(from)][get_region(to)])
}

fn save_json(directory: &Path, name: &str, value: &impl serde::Serialize) {
    std::fs::create_dir_all(directory).unwrap();
    std::fs::write(directory.join(name), serde_json::to_vec_pretty(value).unwrap()).unwrap();
}
