//! Several clusters that descend from one, and a checker of every signature that any of them returns.

use std::collections::{BTreeMap, HashMap};
use std::ops::{Deref, Range};
use std::path::{Path, PathBuf};

use leafsign_bench::check::{LeafChecker, Violation};
use leafsign_client::{BatchRequest, Error, Signature};
use leafsign_lms::{HssPublicKey, HssSignature};
use leafsign_testkit::cluster::{ClusterBuilder, Node};
use serde_json::Value;
use tempfile::TempDir;

use crate::recovery_fixture::{format_generation_command, list_directory_stores};
use crate::signing_fixture::Fixture;

/// The leaf count of each lower tree in these tests.
const LOWER_TREE_LEN: u64 = 32;
pub const ONE_LEVEL: KeyShape =
    KeyShape { params: "h10w2", capacity: 1 << 10, recovery_leaves: None };
pub const TWO_LEVELS: KeyShape =
    KeyShape { params: "h10w2/h5w2", capacity: 1 << 15, recovery_leaves: None };
/// Its generations 1 to 3 have two lower trees, one and one.
pub const SMALL_TWO_LEVELS: KeyShape =
    KeyShape { params: "h5w2/h5w2", capacity: 1 << 10, recovery_leaves: None };

#[derive(Clone, Copy)]
pub struct KeyShape {
    pub params: &'static str,
    pub capacity: u64,
    /// `None` leaves the option out.
    pub recovery_leaves: Option<u64>,
}

/// Three replicas and one signer, with three directory stores of their own.
pub struct Site {
    pub fixture: Fixture,
    stores: TempDir,
}

/// Checks the signatures of all sites against each other, and against the manual's sectors.
#[derive(Default)]
pub struct SignatureChecker {
    keys: BTreeMap<String, CheckedKey>,
    leaves: LeafChecker<u64>,
    request_count: u64,
}

struct CheckedKey {
    shape: KeyShape,
    first_generation: u8,
    public_key: Vec<u8>,
    /// Two certificates of one lower tree are equal, so `LeafChecker` accepts a shared top leaf.
    top_leaf_generations: HashMap<u64, u8>,
}

pub fn get_current_binary() -> &'static Path {
    Path::new(env!("CARGO_BIN_EXE_leafsign"))
}

impl KeyShape {
    /// Returns the leaves of the generation that is `step` after the one that created the key.
    pub fn compute_sector(&self, step: u8) -> Range<u64> {
        let unit = self.get_top_leaf_len();
        let mut sector = 0..self.capacity - self.recovery_leaves.unwrap_or(self.capacity / 8);
        for _ in 0..step {
            let unit_count = (self.capacity - sector.end) / unit;
            sector = sector.end..sector.end + unit_count.div_ceil(2) * unit;
        }
        sector
    }

    /// Returns how many signatures one leaf of the top tree covers.
    fn get_top_leaf_len(&self) -> u64 {
        if self.params.contains('/') { LOWER_TREE_LEN } else { 1 }
    }
}

impl Site {
    pub fn start() -> Self {
        Self::start_with_binary(get_current_binary())
    }

    pub fn start_with_binary(binary: &Path) -> Self {
        let stores = tempfile::tempdir().unwrap();
        let builder = ClusterBuilder::new(binary).signer_count(1);
        let cluster = builder.reservation_stores(list_directory_stores(stores.path())).start();
        Self { fixture: Fixture::new(cluster), stores }
    }

    /// Returns stopped nodes with this site's secrets, no data and empty stores.
    pub fn create_empty_site(&self) -> Self {
        self.create_empty_site_with_binary(get_current_binary())
    }

    pub fn create_empty_site_with_binary(&self, binary: &Path) -> Self {
        let stores = tempfile::tempdir().unwrap();
        let urls = list_directory_stores(stores.path());
        let builder = ClusterBuilder::new(binary).signer_count(1);
        let mut cluster = builder.reservation_stores(urls).create_files();
        cluster.copy_secrets(&self.cluster);
        Self { fixture: Fixture::new(cluster), stores }
    }

    /// Returns another site that runs `generation`, from `backup` and on empty stores.
    pub fn start_generation_elsewhere(&self, backup: &Path, generation: u8) -> Self {
        let site = self.create_empty_site();
        site.restart_from_backup(backup);
        site.start_generation(generation, "");
        site
    }

    pub fn get_store_parent(&self) -> &Path {
        self.stores.path()
    }

    /// Returns the directory of a new backup.
    pub fn take_backup(&self, name: &str) -> PathBuf {
        self.cluster.run_command(["cluster", "backup", "--output-directory", name]);
        self.cluster.directory().join(name)
    }

    pub fn kill_nodes(&self) {
        self.cluster.list_nodes().for_each(Node::kill);
    }

    pub fn start_nodes(&self) {
        self.cluster.list_nodes().for_each(Node::start);
    }

    /// Stops every node, deletes its data, and puts `backup` on one replica.
    pub fn load_backup(&self, backup: &Path) {
        self.kill_nodes();
        self.cluster.list_nodes().for_each(Node::wipe_data);
        let arguments = ["cluster", "restore", "--data-dir", "data/ledger-1", "--backup"];
        self.cluster.run_command(arguments.into_iter().chain(backup.to_str()));
    }

    pub fn restart_from_backup(&self, backup: &Path) {
        self.load_backup(backup);
        self.start_nodes();
    }

    /// Stops every node, and deletes the stores' objects and the receipts.
    pub fn lose_stores(&self) {
        self.kill_nodes();
        let (stores, directory) = (self.stores.path(), self.cluster.directory());
        self.run_shell(&format!("rm {stores:?}/*/*; rm -f {directory:?}/receipt-*.json"));
    }

    #[track_caller]
    pub fn start_generation(&self, generation: u8, options: &str) -> Value {
        self.run_recovery(&format!("{} {options}", format_generation_command(generation)))
    }

    /// Restores on the configured stores.
    #[track_caller]
    pub fn recover_restored(&self) -> Value {
        self.run_recovery("leafsign recover --restored --stores-intact --yes")
    }

    /// Asserts that the dry run of `command`, its result and the counters agree, and returns the result.
    #[track_caller]
    fn run_recovery(&self, command: &str) -> Value {
        let run_command = |option: &str| -> Value {
            serde_json::from_str(&self.run_shell(&format!("{command} --json {option}"))).unwrap()
        };
        let (plan, result) = (run_command("--dry-run"), run_command(""));
        for field in ["generation", "losses", "lost_keys", "suspect_keys"] {
            assert_eq!(plan[field], result[field], "{field} differs from the dry run");
        }
        self.cluster.wait_until_ready();
        for loss in plan["losses"].as_array().unwrap() {
            let name = loss["name"].as_str().unwrap();
            let key = self.runtime.block_on(self.client.get_key(name)).unwrap();
            assert_eq!(key.capacity, key.spent + key.skipped + key.leased + key.remaining);
            assert_eq!(loss["remaining_after"], key.remaining, "{key:?}");
            assert!(loss["skipped"].as_u64() <= Some(key.skipped), "{loss} for {key:?}");
        }
        result
    }

    fn request_signatures(&self, name: &str, numbers: Range<u64>) -> Vec<Result<Signature, Error>> {
        let create_request = |number: u64| BatchRequest {
            request_id: Some(number.to_string()),
            message: number.to_string().into(),
        };
        let requests = Vec::from_iter(numbers.map(create_request));
        self.runtime.block_on(self.client.sign_batch(name, &requests)).unwrap()
    }
}

impl Deref for Site {
    type Target = Fixture;

    fn deref(&self) -> &Fixture {
        &self.fixture
    }
}

impl SignatureChecker {
    /// Creates the key `name` at `site`, which runs `generation`.
    pub fn create_key(&mut self, site: &Site, generation: u8, name: &str, shape: KeyShape) {
        let mut arguments = format!("key create {name} --params {} --max-rate 10000", shape.params);
        if let Some(leaf_count) = shape.recovery_leaves {
            arguments += &format!(" --recovery-leaves {leaf_count}");
        }
        site.cluster.run_command(arguments.split(' '));
        let key = CheckedKey {
            shape,
            first_generation: generation,
            public_key: site.get_public_key(name),
            top_leaf_generations: HashMap::new(),
        };
        self.keys.insert(name.into(), key);
    }

    /// Creates a key on release 0.4.0, for which the upgrade must choose `shape.recovery_leaves`.
    pub fn create_key_with_sectors(&mut self, site: &Site, name: &str, shape: KeyShape) {
        self.create_key(site, 0, name, KeyShape { recovery_leaves: None, ..shape });
        self.keys.get_mut(name).unwrap().shape = shape;
    }

    /// Signs with each key of `names`: 3 messages with one level, and 40, more than a lower tree, with two.
    #[track_caller]
    pub fn sign_round(&mut self, site: &Site, generation: u8, names: &[&str]) {
        for name in names {
            let count = if self.keys[*name].shape.get_top_leaf_len() == 1 { 3 } else { 40 };
            assert_eq!(self.sign_batch(site, generation, name, count).unwrap(), count, "{name}");
        }
    }

    /// Signs until `name` has only held leaves or none, and returns the number of signatures.
    #[track_caller]
    pub fn exhaust_key(&mut self, site: &Site, generation: u8, name: &str) -> u64 {
        let counts = std::iter::repeat_with(|| self.sign_batch(site, generation, name, 100));
        counts.map(Result::unwrap).take_while(|count| *count > 0).sum()
    }

    /// Requests `count` signatures of new messages, and returns how many the key still had.
    #[track_caller]
    pub fn sign_batch(
        &mut self,
        site: &Site,
        generation: u8,
        name: &str,
        count: u64,
    ) -> Result<u64, Violation> {
        let numbers = self.request_count..self.request_count + count;
        self.request_count = numbers.end;
        let (key, mut signature_count) = (self.keys.get_mut(name).unwrap(), 0);
        for (number, result) in numbers.clone().zip(site.request_signatures(name, numbers)) {
            let bytes = match result {
                Err(Error::Refused(problem))
                    if problem.status == 410 || problem.detail.contains("held back") =>
                {
                    continue;
                }
                result => result.unwrap().bytes,
            };
            let message = number.to_string();
            self.leaves.observe_signature(&number, &key.public_key, message.as_bytes(), &bytes)?;
            key.assert_own_leaf(generation, &bytes);
            signature_count += 1;
        }
        Ok(signature_count)
    }
}

impl CheckedKey {
    #[track_caller]
    fn assert_own_leaf(&mut self, generation: u8, signature: &[u8]) {
        let public_key = HssPublicKey::parse(&self.public_key).unwrap();
        let signature = HssSignature::parse(&public_key, signature).unwrap();
        let leaf = signature.compute_key_leaf_index().unwrap();
        let top_leaf = leaf / self.shape.get_top_leaf_len();
        let owner = *self.top_leaf_generations.entry(top_leaf).or_insert(generation);
        assert_eq!(owner, generation, "two generations have used top leaf {top_leaf}");
        let sector = self.shape.compute_sector(generation - self.first_generation);
        assert!(sector.contains(&leaf), "leaf {leaf} is outside sector {generation}, {sector:?}");
    }
}
