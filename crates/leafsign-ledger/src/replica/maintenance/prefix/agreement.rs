//! Combines the replicas' copies of the prefix, block by block.

use crate::storage::BlockHashes;

/// One replica's copy.
#[derive(Clone, Copy)]
pub struct ReportedCopy<'a> {
    pub hashes: &'a BlockHashes,
    /// Whether it has passed its replica's check.
    pub is_verified: bool,
}

/// A combination of copies, which still needs its own check.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub hashes: BlockHashes,
    /// Whether two verified copies differ in a block that no vote decides. No check covers that block.
    pub is_ambiguous: bool,
}

/// Returns the candidates in the order of preference.
///
/// The first takes each block from the most copies, so a majority decides the blobs that no check
/// covers. Most copies can have the same misplaced block after a catch-up, so the second takes each
/// block from the most verified copies.
pub fn list_candidates(copies: &[ReportedCopy<'_>]) -> [Candidate; 2] {
    [false, true].map(|prefers_verified| combine_copies(copies, prefers_verified))
}

fn combine_copies(copies: &[ReportedCopy<'_>], prefers_verified: bool) -> Candidate {
    let layout = copies[0].hashes.get_layout();
    let (mut bytes, mut is_ambiguous) = (Vec::with_capacity(layout.get_hashes_len()), false);
    for index in 0..layout.get_block_count() as usize {
        let get_hash = |copy: &ReportedCopy<'_>| copy.hashes.as_slice()[index];
        let first_hash = get_hash(&copies[0]);
        if copies.iter().all(|copy| get_hash(copy) == first_hash) {
            bytes.extend(first_hash);
            continue;
        }
        let count_votes = |hash| {
            let voters = copies.iter().filter(|copy| get_hash(copy) == hash);
            let verified_count = voters.clone().filter(|copy| copy.is_verified).count();
            match prefers_verified {
                true => (verified_count, voters.count()),
                false => (voters.count(), verified_count),
            }
        };
        // The hash breaks a tie, so that every replica computes the same candidate.
        let votes = copies.iter().map(|copy| (count_votes(get_hash(copy)), get_hash(copy)));
        let (counts, hash) = votes.max().expect("there is a copy");
        is_ambiguous |= copies.iter().any(|copy| {
            copy.is_verified && get_hash(copy) != hash && count_votes(get_hash(copy)) == counts
        });
        bytes.extend(hash);
    }
    let hashes = BlockHashes::from_bytes(layout, bytes.into()).expect("every block has a hash");
    Candidate { hashes, is_ambiguous }
}
