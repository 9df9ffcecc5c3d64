//! Single-core rates of each back end, beside those of purecrypto.
//!
//! `cargo bench -p leafsign-lms` runs the sections `peer` and `families`. An argument after `--`
//! selects one section; `work` compares the ways to obtain a subtree for signing, and `batches` the
//! batch lengths.

mod timing;
mod work;

use std::hint::black_box;
use std::ops::Range;

use leafsign_lms::*;
use purecrypto::lms::{self as peer, LmotsType, LmsType};
use timing::{Case, Rates, measure_alternately};

const MESSAGE_LEN: usize = 32;
const SUBTREE_LEAF_COUNT: u32 = 32;

fn main() {
    let section = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    match section.as_deref() {
        None => {
            compare_with_peer();
            compare_families();
        }
        Some("peer") => compare_with_peer(),
        Some("families") => compare_families(),
        Some("work") => work::compare_options(),
        Some("batches") => work::compare_batch_lengths(),
        Some(other) => {
            panic!("section {other:?} is unknown: expected peer, families, work or batches")
        }
    }
}

fn compare_with_peer() {
    println!("SHA-256, H10 trees. Median rate (slowest-fastest run), and ratio to purecrypto.");
    for (w, ots_type) in [(8, LmotsType::Sha256N32W8), (4, LmotsType::Sha256N32W4)] {
        let tree = Tree::new(HashFamily::Sha256, 10, w);
        let (identifier, seed) = (tree.secret.identifier(), *tree.secret.seed());
        let build_peer =
            || peer::LmsPrivateKey::from_seed(LmsType::Sha256M32H10, ots_type, &identifier, &seed);
        assert_eq!(build_peer().public_key().to_bytes(), tree.public_key);

        let peer_case = Case::new("purecrypto", 1024, || drop(black_box(build_peer())));
        print_ratios(&format!("W{w} tree building, leaves/s"), peer_case, |backend| {
            black_box(backend.compute_subtree_roots(&tree.secret, 0..32));
        });

        let sign_with_peer = || {
            let mut key = build_peer();
            for leaf_index in 0..1024 {
                black_box(
                    key.sign(&mut CounterRng(leaf_index), &make_message(leaf_index)).unwrap(),
                );
            }
        };
        let title = format!("W{w} build + sign + verify (purecrypto: build + sign), signatures/s");
        print_ratios(&title, Case::new("purecrypto", 1024, sign_with_peer), |backend| {
            (0..32).for_each(|index| drop(tree.build_and_sign(backend, index)));
        });

        let signatures: Vec<_> =
            (0..32).flat_map(|index| tree.build_and_sign(Backend::detect(), index)).collect();
        let messages: Vec<_> = (0..1024).map(make_message).collect();
        let jobs = tree.make_verify_jobs(&messages, &signatures);
        let verify_with_peer = || {
            for (message, signature) in messages.iter().zip(&signatures) {
                assert!(peer::verify_lms(&tree.public_key, message, signature));
            }
        };
        for batch_len in [1, 32] {
            let title = format!("W{w} verification in batches of {batch_len}, signatures/s");
            print_ratios(&title, Case::new("purecrypto", 1024, verify_with_peer), |backend| {
                for batch in jobs.chunks(batch_len) {
                    assert!(backend.verify_batch(batch).iter().all(Result::is_ok));
                }
            });
        }
    }
}

fn compare_families() {
    println!("\nBuild + sign + verify, W8, signatures/s");
    for family in HashFamily::ALL {
        let tree = &Tree::new(family, 5, 8);
        let make_case = |backend: Backend| {
            Case::new(backend, 32, move || drop(tree.build_and_sign(backend, 0)))
        };
        print!("  {family:13}");
        for rates in measure_alternately(Backend::list_supported().map(make_case).collect()) {
            print!("  {} {:6.0}", rates.name, rates.median);
        }
        println!();
    }
}

/// Times `run_backend`, which must do as many operations as `peer_case`, on every back end.
fn print_ratios(title: &str, peer_case: Case, run_backend: impl Fn(Backend)) {
    let (operation_count, run_backend) = (peer_case.operation_count, &run_backend);
    let make_case = |backend| Case::new(backend, operation_count, move || run_backend(backend));
    let cases = [peer_case].into_iter().chain(Backend::list_supported().map(make_case));
    let all_rates = measure_alternately(cases.collect());
    println!("{title}");
    for rates in &all_rates {
        let Rates { name, min, median, max } = rates;
        let (ratio, fastest_ratio) = (median / all_rates[0].median, max / all_rates[0].max);
        let range = format!("({min:.0}-{max:.0})");
        println!(
            "  {name:11}{median:8.0} {range:18}{ratio:5.2}x  (fastest runs: {fastest_ratio:.2}x)"
        );
    }
}

struct Tree {
    secret: TreeSecret,
    summary: TreeSummary,
    public_key: Vec<u8>,
}

impl Tree {
    fn new(family: HashFamily, height: u8, w: u8) -> Self {
        let secret =
            TreeSecret::new(TreeParams::new(family, height, w).unwrap(), [1; 16], &[2; 32]);
        let summary = TreeSummary::build_parallel(&secret);
        Self { public_key: summary.public_key(), secret, summary }
    }

    /// Computes one subtree, then signs with all of its leaves and verifies.
    fn build_and_sign(&self, backend: Backend, subtree_index: u32) -> Vec<Vec<u8>> {
        let checkpoints = Checkpoints::recommend_for(self.secret.params());
        let subtree = backend.compute_subtree(&self.secret, subtree_index, checkpoints);
        self.sign_and_verify(backend, &subtree, 0..SUBTREE_LEAF_COUNT)
    }

    /// Signs one batch with the leaves at `offsets` in `subtree`, and verifies it.
    fn sign_and_verify(
        &self,
        backend: Backend,
        subtree: &Subtree,
        offsets: Range<u32>,
    ) -> Vec<Vec<u8>> {
        let (secret, summary) = (&self.secret, &self.summary);
        let leaves = offsets.map(|offset| subtree.index() * SUBTREE_LEAF_COUNT + offset);
        let messages: Vec<_> = leaves.clone().map(make_message).collect();
        let jobs: Vec<_> = (leaves.zip(&messages))
            .map(|(leaf_index, message)| SignJob {
                secret,
                summary,
                subtree,
                leaf_index,
                message: message.into(),
            })
            .collect();
        let signatures: Vec<_> =
            backend.sign_batch(&jobs).into_iter().map(Result::unwrap).collect();
        let results = backend.verify_batch(&self.make_verify_jobs(&messages, &signatures));
        assert!(results.iter().all(Result::is_ok));
        signatures
    }

    fn make_verify_jobs<'a>(
        &'a self,
        messages: &'a [[u8; MESSAGE_LEN]],
        signatures: &'a [Vec<u8>],
    ) -> Vec<VerifyJob<'a>> {
        let public_key = &self.public_key;
        (messages.iter().zip(signatures))
            .map(|(message, signature)| VerifyJob {
                public_key,
                message: message.into(),
                signature,
            })
            .collect()
    }
}

fn make_message(leaf_index: u32) -> [u8; MESSAGE_LEN] {
    let mut message = [0; MESSAGE_LEN];
    message[..4].copy_from_slice(&leaf_index.to_be_bytes());
    message
}

/// Supplies the peer's randomizers at no cost.
struct CounterRng(u32);

impl purecrypto::rng::RngCore for CounterRng {
    fn fill_bytes(&mut self, output: &mut [u8]) {
        output.fill(self.0 as u8);
    }
}
