//! A model around the real component: disks are lists of blocks, and a check is an oracle.
//!
//! A check detects a wrong block, except the last one, which stands for the hashes of entries.

use fastrand::Rng;
use leafsign_protocol::operator::{OperatorReply, OperatorReplyFrame};

use super::*;
use crate::consensus::is_majority;
use crate::storage::compute_block_hash;

const BLOCK_COUNT: usize = 4;
const UNCHECKED_INDEX: usize = BLOCK_COUNT - 1;
const INTACT: Blocks = [0; BLOCK_COUNT];
const TICK: Duration = Duration::from_millis(50);

/// Each block is one byte.
type Blocks = [u8; BLOCK_COUNT];

fn get_layout() -> BlockLayout {
    BlockLayout::new(BLOCK_COUNT as u64, 8)
}

fn compute_hashes(blocks: &Blocks) -> BlockHashes {
    let hashes = (0..).zip(blocks).flat_map(|(index, block)| compute_block_hash(index, &[*block]));
    BlockHashes::from_bytes(get_layout(), hashes.collect()).unwrap()
}

fn passes_check(blocks: &Blocks) -> bool {
    blocks[..UNCHECKED_INDEX] == INTACT[..UNCHECKED_INDEX]
}

struct Node {
    blocks: Blocks,
    installed: Option<InstalledHashes>,
    saved: Option<InstalledHashes>,
    component: PrefixVerification,
    is_running: bool,
    task: Option<PrefixTask>,
}

struct Model {
    nodes: Vec<Node>,
    anchor: Option<PrefixAnchor>,
    now: Duration,
    rng: Rng,
    /// Whether it loses messages, and restarts nodes.
    has_faults: bool,
}

impl Model {
    fn new(disks: &[Blocks], seed: u64) -> Self {
        let summary = PrefixSummary { layout: get_layout(), anchor: None, installed: None };
        let nodes = Vec::from_iter(disks.iter().map(|blocks| Node {
            blocks: *blocks,
            installed: None,
            saved: None,
            component: PrefixVerification::new(Duration::ZERO, 0, &summary),
            is_running: true,
            task: None,
        }));
        Self {
            nodes,
            anchor: None,
            now: Duration::ZERO,
            rng: Rng::with_seed(seed),
            has_faults: false,
        }
    }

    fn run_ticks(&mut self, tick_count: usize) {
        for _ in 0..tick_count {
            self.now += TICK;
            for index in 0..self.nodes.len() {
                if self.has_faults && self.rng.u8(..40) == 0 {
                    self.restart_node(index);
                    self.nodes[index].is_running = self.rng.u8(..4) > 0;
                }
                if self.nodes[index].is_running && !self.is_lost() {
                    self.step_node(index);
                }
            }
        }
    }

    fn is_lost(&mut self) -> bool {
        self.has_faults && self.rng.u8(..4) == 0
    }

    fn restart_node(&mut self, index: usize) {
        let (node, anchor) = (&mut self.nodes[index], self.anchor);
        (node.installed, node.task, node.is_running) = (node.saved.clone(), None, true);
        let summary = PrefixSummary { layout: get_layout(), anchor, installed: node.saved.clone() };
        node.component = PrefixVerification::new(self.now, 0, &summary);
    }

    fn step_node(&mut self, index: usize) {
        if let Some(task) = self.nodes[index].task.take() {
            let result = self.run_task(index, task);
            let node = &mut self.nodes[index];
            node.component.handle_result(self.now, result, node.installed.clone());
        }
        self.repair_blocks(index);
        let peers = (0..)
            .map(Slot)
            .zip(&self.nodes)
            .filter(|(slot, node)| node.is_running && usize::from(slot.0) != index);
        let view = PrefixView {
            anchor: self.anchor,
            can_agree: true,
            peers: peers.map(|(slot, node)| (slot, node.component.get_report())).collect(),
            replica_count: self.nodes.len() as u8,
        };
        for event in self.nodes[index].component.poll(self.now, &view) {
            match event {
                PrefixEvent::Run(task) => assert!(self.nodes[index].task.replace(task).is_none()),
                _ if self.is_lost() => {}
                PrefixEvent::Propose(anchoring) => self.log_anchoring(anchoring),
                PrefixEvent::Request { peer, sequence, request } => {
                    let peer = &self.nodes[usize::from(peer.0)];
                    let bytes = match request {
                        PrefixRequest::Hashes { digest, position } => {
                            peer.component.read_hashes(&digest, position)
                        }
                        PrefixRequest::Blocks { offset } => {
                            Some(peer.blocks[offset as usize..].to_vec().into())
                        }
                        PrefixRequest::ProvenRecords { .. } => panic!("only the scrub sends this"),
                    };
                    let frame = OperatorReplyFrame {
                        sequence,
                        result: Ok(OperatorReply::Chunk(bytes.unwrap())),
                    };
                    assert!(self.nodes[index].component.awaits_reply(&frame));
                    self.nodes[index].component.handle_reply(self.now, frame);
                }
            }
        }
        let node = &self.nodes[index];
        if node.component.is_copy_verified() && !node.installed.as_ref().unwrap().is_accepted {
            assert!(passes_check(&node.blocks), "node {index} answers from {:?}", node.blocks);
        }
    }

    fn log_anchoring(&mut self, anchoring: PrefixAnchoring) {
        if anchoring.replaced == self.anchor {
            self.anchor = Some(anchoring.get_anchor());
        }
    }

    /// Stands for the scrub.
    fn repair_blocks(&mut self, index: usize) {
        let Some(InstalledHashes { hashes, .. }) = self.nodes[index].installed.clone() else {
            return;
        };
        for block_index in 0..BLOCK_COUNT {
            let mut copies =
                self.nodes.iter().filter(|it| it.is_running).map(|it| it.blocks[block_index]);
            if let Some(block) =
                copies.find(|block| hashes.matches_block(block_index as u64, &[*block]))
            {
                self.nodes[index].blocks[block_index] = block;
            }
        }
    }

    fn run_task(&mut self, index: usize, task: PrefixTask) -> PrefixResult {
        let node = &mut self.nodes[index];
        match task {
            PrefixTask::Hash(_) => PrefixResult::Hashed(compute_hashes(&node.blocks)),
            PrefixTask::StartCheck { hashes, substitutes } => {
                let mut blocks = node.blocks;
                substitutes
                    .into_iter()
                    .for_each(|(index, block)| blocks[index as usize] = block[0]);
                let is_passed = compute_hashes(&blocks) == hashes && passes_check(&blocks);
                let verdict = is_passed.then_some(()).ok_or("the chain differs".into());
                PrefixResult::Checked { digest: hashes.get_digest(), verdict }
            }
            PrefixTask::Install { hashes, is_accepted } => {
                let is_index_verified = node
                    .installed
                    .as_ref()
                    .is_some_and(|it| it.hashes == hashes && it.is_index_verified);
                node.installed = Some(InstalledHashes { hashes, is_accepted, is_index_verified });
                PrefixResult::Done
            }
            PrefixTask::CheckIndex(_) => {
                let installed = node.installed.as_mut().unwrap();
                installed.is_index_verified =
                    compute_hashes(&node.blocks) == installed.hashes || installed.is_accepted;
                match installed.is_index_verified {
                    true => PrefixResult::Done,
                    false => PrefixResult::Blocked { task, lost_offset: Some(0) },
                }
            }
            PrefixTask::Save => {
                assert!(self.anchor.is_some(), "the file is written before the anchor is logged");
                node.saved = node.installed.clone();
                PrefixResult::Saved(node.saved.clone())
            }
            PrefixTask::Check(_) | PrefixTask::FinishIndexCheck(_) => {
                unreachable!("each takes one step")
            }
        }
    }

    fn list_disks(&self) -> Vec<Blocks> {
        self.nodes.iter().map(|node| node.blocks).collect()
    }

    fn is_finished(&self) -> bool {
        let mut running = self.nodes.iter().filter(|node| node.is_running);
        running.all(|node| {
            node.component.get_status(self.anchor).is_none() && node.saved == node.installed
        })
    }

    fn accept_prefix(&mut self) {
        let mut running = self.nodes.iter().filter(|node| node.is_running);
        let anchoring = running.find_map(|node| node.component.create_acceptance(self.anchor));
        self.log_anchoring(anchoring.expect("a node offers an acceptance"));
        self.run_ticks(100);
        assert!(self.is_finished());
    }
}

/// Runs `disks` under faults and then without, and checks the result.
fn check_disks(disks: &[Blocks], seed: u64) {
    let mut model = Model::new(disks, seed);
    model.has_faults = true;
    model.run_ticks(60);
    model.has_faults = false;
    (0..disks.len()).for_each(|index| model.nodes[index].is_running = true);
    model.run_ticks(300);
    let has_intact_majority = |index: usize| {
        is_majority(disks.iter().filter(|blocks| blocks[index] == 0).count(), disks.len() as u8)
    };
    let context = format!("{disks:?} with seed {seed} end as {:?}", model.list_disks());
    if model.anchor.is_none() {
        assert_eq!(model.list_disks(), disks, "a block is replaced without an anchor");
        assert!(!(0..BLOCK_COUNT).all(has_intact_majority), "{context}");
        // Verified copies that differ can need an operator.
        let passing = disks.iter().filter(|blocks| passes_check(blocks));
        let distinct_count = std::collections::BTreeSet::from_iter(passing).len();
        assert_ne!(distinct_count, 1, "{context}");
        model.accept_prefix();
    } else {
        assert!(model.is_finished(), "{context}");
        assert!(passes_check(&model.nodes[0].blocks), "{context}");
        if (0..BLOCK_COUNT).all(has_intact_majority) {
            assert_eq!(model.nodes[0].blocks, INTACT, "{context}");
        }
    }
    assert!(model.list_disks().windows(2).all(|pair| pair[0] == pair[1]), "{context}");
}

/// Each of three replicas has any of 3 values in two checked blocks and the unchecked one.
#[test]
fn three_replicas_agree_on_a_verified_copy_or_need_an_acceptance() {
    let create_blocks = |number: u8| [number % 3, number / 3 % 3, 0, number / 9];
    for first in 0..27 {
        for second in first..27 {
            for third in second..27 {
                let seed = u64::from_le_bytes([first, second, third, 0, 0, 0, 0, 0]);
                check_disks(&[first, second, third].map(create_blocks), seed);
            }
        }
    }
}

#[test]
fn one_to_seven_replicas_agree_on_a_verified_copy_or_need_an_acceptance() {
    for seed in 0..700 {
        let mut rng = Rng::with_seed(seed);
        let draw_blocks = |_| [(); BLOCK_COUNT].map(|()| rng.u8(..8).saturating_sub(5));
        check_disks(&Vec::from_iter((0..=seed % 7).map(draw_blocks)), seed);
    }
}

#[test]
fn differing_copies_wait_for_an_absent_replica() {
    let mut model = Model::new(&[[0, 0, 0, 1], [1, 0, 0, 0], INTACT], 0);
    model.nodes[2].is_running = false;
    model.run_ticks(200);
    assert_eq!(model.anchor, None);
    assert!(
        model.nodes[0].component.is_copy_verified() && !model.nodes[1].component.is_copy_verified()
    );
    model.nodes[2].is_running = true;
    model.run_ticks(200);
    assert!(model.is_finished() && model.list_disks() == [INTACT; 3]);
}

#[test]
fn repeats_a_failed_check_after_a_repair() {
    let mut model = Model::new(&[[1, 0, 0, 0]], 0);
    model.run_ticks(200);
    assert!(model.nodes[0].component.create_acceptance(None).is_some());
    model.nodes[0].blocks = INTACT;
    model.run_ticks(600);
    assert!(model.is_finished() && model.anchor.is_some_and(|anchor| !anchor.is_accepted));
}

#[test]
fn lost_hashes_are_combined_again_or_need_an_acceptance() {
    for (disks, is_combinable) in
        [([[1, 0, 0, 0], [0, 1, 0, 0], [0, 0, 1, 0]], true), ([[1, 0, 0, 0]; 3], false)]
    {
        let mut model = Model::new(&disks, 0);
        let anchor =
            Some(PrefixAnchor { digest: compute_hashes(&INTACT).get_digest(), is_accepted: false });
        model.anchor = anchor;
        model.run_ticks(200);
        assert_eq!((model.is_finished(), model.anchor), (is_combinable, anchor));
        if !is_combinable {
            model.accept_prefix();
        }
    }
}

#[test]
fn fetches_hashes_whose_replies_all_arrive_after_the_timeout() {
    let (own, logged) = (compute_hashes(&[1, 0, 0, 0]), compute_hashes(&INTACT));
    let anchor = Some(PrefixAnchor { digest: logged.get_digest(), is_accepted: false });
    let summary = PrefixSummary { layout: get_layout(), anchor, installed: None };
    let mut component = PrefixVerification::new(Duration::ZERO, 0, &summary);
    component.handle_result(Duration::ZERO, PrefixResult::Hashed(own), None);
    let report = PrefixReport { digest: logged.get_digest(), is_verified: true };
    let peers = vec![(Slot(1), Some(report))];
    let view = PrefixView { anchor, can_agree: true, peers, replica_count: 3 };
    let events = (0..30).flat_map(|second| component.poll(Duration::from_secs(second), &view));
    let sequences = Vec::from_iter(events.filter_map(|event| match event {
        PrefixEvent::Request { sequence, .. } => Some(sequence),
        _ => None,
    }));
    assert!(sequences.len() > 2, "{sequences:?}");
    // The second reply repeats the first.
    for &sequence in &sequences[..2] {
        let result = Ok(OperatorReply::Chunk(logged.as_bytes().clone()));
        let frame = OperatorReplyFrame { sequence, result };
        assert!(component.awaits_reply(&frame));
        component.handle_reply(Duration::from_secs(30), frame);
        assert_eq!(component.find_hashes(&logged.get_digest()), Some(&logged));
    }
}
