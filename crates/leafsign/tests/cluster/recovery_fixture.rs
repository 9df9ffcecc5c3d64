//! A cluster that remembers every signature it returned, and runs the commands of the manual.

use std::collections::VecDeque;
use std::path::Path;
use std::process::Command;

use leafsign_bench::check::LeafChecker;
use leafsign_client::Signature;
use leafsign_protocol::Epoch;
use leafsign_testkit::cluster::{Cluster, ClusterBuilder, Node, wait_until};

use crate::signing_fixture::{Fixture, create_builder};

pub const ROLLED_BACK: &str = "the ledger was rolled back";
pub const EMPTY_STORES: &str = "have lost their heads or their record";

const ROUND_LEN: usize = 50;
const RUNBOOKS: &str = include_str!("../../../../docs/operating/recovery.md");

pub struct RecordedCluster {
    pub fixture: Fixture,
    public_key: Vec<u8>,
    checker: LeafChecker<String>,
    rounds: Vec<Vec<Signature>>,
    /// The key's `skipped` after the last restore.
    skipped_count: u64,
}

/// The shell blocks of one section of docs/operating/recovery.md that have not run yet.
pub struct Runbook {
    blocks: VecDeque<&'static str>,
}

/// Returns the URLs of the stores `0`, `1` and `2` in `parent`.
pub fn list_directory_stores(parent: &Path) -> Vec<String> {
    (0..3).map(|index| format!("file://{}/{index}", parent.display())).collect()
}

pub fn format_generation_command(generation: u8) -> String {
    format!("leafsign recover --restored --stores-lost --generation {generation} --yes")
}

/// Starts `node` with only its wall clock off by `offset`, such as `-45s`.
pub fn start_with_clock_offset(node: &Node, offset: &str) {
    let mut command = node.create_command();
    node.spawn(preload_faketime(&mut command).env("FAKETIME", offset));
}

/// Loads libfaketime into `command`, for its wall clock only.
///
/// The program `faketime` is not run: it fails if a killed process with its ID has left a semaphore.
pub fn preload_faketime(command: &mut Command) -> &mut Command {
    let path = std::env::var_os("PATH").unwrap();
    let directory = std::env::split_paths(&path).find(|it| it.join("faketime").exists());
    let library =
        directory.expect("faketime is not on the PATH").join("../lib/faketime/libfaketimeMT.so.1");
    command.env("LD_PRELOAD", library.canonicalize().unwrap()).env("DONT_FAKE_MONOTONIC", "1")
}

impl RecordedCluster {
    /// Starts a cluster and signs one round.
    pub fn start() -> Self {
        Self::start_with(create_builder())
    }

    pub fn start_with(builder: ClusterBuilder<'_>) -> Self {
        Self::from_cluster(builder.start())
    }

    /// Creates the key in a running `cluster`, and signs one round.
    pub fn from_cluster(cluster: Cluster) -> Self {
        let fixture = Fixture::new(cluster);
        fixture.run_json("key create key --params h10w4/h10w4 --max-rate 100");
        let public_key = fixture.get_public_key("key");
        let mut cluster = Self {
            fixture,
            public_key,
            checker: LeafChecker::default(),
            rounds: Vec::new(),
            skipped_count: 0,
        };
        cluster.sign_round();
        cluster
    }

    /// Starts a cluster with three directory stores in `parent`, and signs one round.
    pub fn start_with_directories(parent: &Path) -> Self {
        Self::start_with(create_builder().reservation_stores(list_directory_stores(parent)))
    }

    /// Like [`Self::sign_final_round`], and then commits later entries. A restore keeps only the
    /// bindings that such an entry, or a node's mark, shows to be committed.
    pub fn sign_round(&mut self) {
        self.sign_final_round();
        let Fixture { runtime, client, .. } = &self.fixture;
        let token = runtime.block_on(client.create_token("admin", None)).unwrap();
        runtime.block_on(client.revoke_token("admin", &token.id)).unwrap();
    }

    /// Signs new messages on the next signer, and checks them against all earlier signatures.
    pub fn sign_final_round(&mut self) {
        let round_index = self.rounds.len();
        let signatures = self.request_round(round_index, round_index);
        for (index, signature) in signatures.iter().enumerate() {
            let id = format!("round-{round_index}-{index}");
            self.checker
                .observe_signature(&id, &self.public_key, id.as_bytes(), &signature.bytes)
                .unwrap();
        }
        self.rounds.push(signatures);
    }

    /// Retries the first `round_count` rounds on another signer, and expects the same bytes.
    pub fn assert_retries_match(&self, round_count: usize) {
        for (round_index, expected) in self.rounds[..round_count].iter().enumerate() {
            for (retry, expected) in
                self.request_round(round_index, round_index + 1).iter().zip(expected)
            {
                assert!(
                    retry.replayed && retry.bytes == expected.bytes,
                    "round {round_index} differs"
                );
            }
        }
    }

    /// Asserts that every retry matches, that no further leaf is skipped, and that signing goes on.
    pub fn assert_nothing_lost(&mut self) {
        self.assert_retries_match(self.rounds.len());
        self.sign_round();
        let status = self.fixture.get_status();
        assert_eq!(
            (status.spent, status.skipped),
            ((self.rounds.len() * ROUND_LEN) as u64, self.skipped_count)
        );
    }

    /// Asserts that the ledger serves in `epoch` again, and that nothing is lost or skipped.
    pub fn assert_resumed(&mut self, epoch: Epoch) {
        self.fixture.cluster.wait_until_ready();
        self.assert_nothing_lost();
        assert_eq!(self.get_epoch(), epoch);
    }

    /// Returns the epoch of the highest log.
    pub fn get_epoch(&self) -> Epoch {
        let statuses = self.fixture.cluster.get_statuses().into_iter().flatten();
        statuses.filter_map(|status| status.last_log).max().unwrap().term.epoch
    }

    /// Asserts that signing goes on past every earlier leaf, and that `skipped` is the whole gap.
    /// The restored history holds the first `kept_round_count` rounds.
    pub fn assert_restored(&mut self, kept_round_count: usize) {
        self.fixture.cluster.wait_until_ready();
        self.assert_retries_match(kept_round_count);
        let status = self.fixture.get_status();
        assert_eq!(status.spent, (kept_round_count * ROUND_LEN) as u64);
        assert_eq!(status.leased, status.recovery_leaves);
        let last_used = self.rounds.iter().flatten().map(|signature| signature.leaf_index).max();
        self.sign_round();
        let first_new =
            self.rounds.last().into_iter().flatten().map(|signature| signature.leaf_index).min();
        assert!(first_new > last_used, "leaf {first_new:?} is not above leaf {last_used:?}");
        assert_eq!(first_new, Some(status.spent + status.skipped));
        self.skipped_count = status.skipped;
    }

    /// Like [`Self::assert_restored`], and asserts that signing starts at the first leaf of `generation`.
    pub fn assert_generation_started(&mut self, generation: u8, kept_round_count: usize) {
        self.assert_restored(kept_round_count);
        let status = self.fixture.get_status();
        let first_leaf = self.skipped_count + (kept_round_count * ROUND_LEN) as u64;
        assert_eq!(first_leaf, status.capacity - (status.capacity >> (generation + 2)));
    }

    /// Starts `generation` from data that holds every round, and asserts that no binding is lost.
    pub fn start_generation(&mut self, generation: u8) {
        self.run_shell(&format_generation_command(generation));
        self.assert_generation_started(generation, self.rounds.len());
    }

    pub fn restart_all_nodes(&self) {
        self.fixture.cluster.list_nodes().for_each(Node::kill);
        self.fixture.cluster.list_nodes().for_each(Node::start);
    }

    /// Asserts that the ledger has noticed a rollback, and refuses the routine command.
    pub fn assert_rolled_back(&self) {
        self.wait_until_sealed(ROLLED_BACK);
        self.assert_failure("leafsign recover --nothing-lost", ROLLED_BACK);
    }

    /// Follows the runbook "Disks were rolled back".
    pub fn recover_restored(&self) {
        let mut runbook = Runbook::open("Disks were rolled back");
        runbook.run_step(self, "");
        self.fixture.cluster.wait_until_ready();
        runbook.run_step(self, "");
    }

    /// Waits until the text of `cluster status` starts with `state`, and contains `expected_text`.
    pub fn wait_for_status(&self, state: &str, expected_text: &str) -> String {
        let mut last_line = String::new();
        wait_until(&format!("the status is {state} with {expected_text:?}"), || {
            let text = self.run_shell("leafsign cluster status || true");
            if !text.starts_with(&last_line) || last_line.is_empty() {
                last_line = text.lines().next().unwrap_or_default().into();
                eprintln!("{text}");
            }
            (text.starts_with(state) && text.contains(expected_text)).then_some(text)
        })
    }

    /// Copies the signers first, so that none knows an entry that the replicas' copies lack.
    pub fn copy_all_data(&self, label: &str) {
        let cluster = &self.fixture.cluster;
        cluster.signers.iter().chain(&cluster.ledgers).for_each(|node| node.copy_data(label));
    }

    pub fn restore_all_nodes(&self, label: &str) {
        Self::restore_nodes(self.fixture.cluster.list_nodes(), label);
    }

    /// Waits until `cluster status` reports a seal whose cause contains `expected_cause`.
    pub fn wait_until_sealed(&self, expected_cause: &str) {
        wait_until(&format!("the ledger is sealed because {expected_cause:?}"), || {
            let status = self.fixture.cluster.get_cluster_status();
            let cause = status["advice"].as_str()?;
            (status["state"] == "sealed" && cause.contains(expected_cause)).then_some(())
        });
        for signer_index in 0..self.fixture.cluster.signers.len() {
            wait_until("the signer reports the seal", || {
                let reply = self.fixture.post_message(signer_index, "key", "sealed", b"sealed");
                assert_ne!(reply.status, 200, "a sealed ledger signed");
                (reply.status == 503 && reply.get_error().1 == "ledger_sealed").then_some(())
            });
        }
    }

    /// Restarts `nodes` together on their copies named `label`.
    pub fn restore_nodes<'a>(nodes: impl IntoIterator<Item = &'a Node>, label: &str) {
        let nodes: Vec<_> = nodes.into_iter().collect();
        nodes.iter().for_each(|node| node.kill());
        nodes.iter().for_each(|node| node.restore_data(label));
        nodes.iter().for_each(|node| node.start());
    }

    /// Runs `script` in the output directory of `cluster init`.
    #[track_caller]
    pub fn run_shell(&self, script: &str) -> String {
        self.fixture.run_shell(&self.prefix_directory(script))
    }

    #[track_caller]
    pub fn assert_failure(&self, script: &str, expected_text: &str) {
        self.fixture.assert_failure(&self.prefix_directory(script), 1, expected_text);
    }

    fn prefix_directory(&self, script: &str) -> String {
        format!("cd '{}'\n{script}", self.fixture.cluster.directory().display())
    }

    fn request_round(&self, round_index: usize, signer_number: usize) -> Vec<Signature> {
        let signer_index = signer_number % self.fixture.cluster.signers.len();
        self.fixture.sign_batch_on(signer_index, &format!("round-{round_index}"), ROUND_LEN)
    }
}

impl Runbook {
    /// Returns the title of each section that has a command.
    pub fn list_titles() -> Vec<&'static str> {
        let sections = RUNBOOKS.split("\n## ").filter(|section| section.contains("```sh"));
        sections.filter_map(|section| section.lines().next()).collect()
    }

    pub fn open(title: &str) -> Self {
        let mut sections = RUNBOOKS.split("\n## ");
        let section = sections.find(|section| section.lines().next() == Some(title)).unwrap();
        let blocks = section.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
        Self { blocks: blocks.collect() }
    }

    /// Runs the next block after the assignments in `variables`, and returns its output.
    #[track_caller]
    pub fn run_step(&mut self, cluster: &RecordedCluster, variables: &str) -> String {
        let block = self.blocks.pop_front().expect("the runbook has another step");
        cluster.run_shell(&format!(
            "unset LEAFSIGN_CONFIG LEAFSIGN_OPERATOR_CONFIG\n{variables}\n{block}"
        ))
    }
}

impl Drop for Runbook {
    fn drop(&mut self) {
        assert!(self.blocks.is_empty() || std::thread::panicking(), "not run: {:?}", self.blocks);
    }
}
