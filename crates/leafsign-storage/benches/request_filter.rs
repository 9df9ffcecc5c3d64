//! Probes the request filters alone, which needs no disk even at 10^9 bindings.
//!
//! `cargo bench -p leafsign-storage --bench request_filter -- --binding-count 1000000000`

#[allow(dead_code, unused_imports, reason = "the module is private to the library")]
#[path = "../src/archive/index/filter.rs"]
mod filter;
#[allow(dead_code, reason = "the module is private to the library")]
#[path = "../src/archive/index/memory.rs"]
mod memory;
mod report;
#[allow(dead_code, reason = "the module is private to the library")]
#[path = "../src/archive/index/terms.rs"]
mod terms;

use std::time::Instant;

use clap::Parser;
use filter::{Filter, FilterBuffer};
use report::{BATCH_ITEM_COUNT, COLUMNS, format_row};
use terms::{HASH_BITS, REMAINDER_BITS};

const BATCH_COUNT: u64 = 2000;
const PREFETCH_BATCH_ITEM_COUNT: usize = 64;
/// With UUIDs as request IDs.
const BINDINGS_PER_CHUNK: u64 = (8 << 20) / 104;
/// The chunks per run that merges produce, without the runs that the recent filter covers.
const RUN_CHUNK_COUNTS: [u64; 3] = [4096, 1024, 256];

#[derive(Parser)]
struct Args {
    /// Bindings, spread evenly over the keys; each takes 2.3 bytes of memory.
    #[arg(long, default_value_t = 100_000_000)]
    binding_count: u64,
    #[arg(long, default_value_t = 1000)]
    key_count: u64,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> anyhow::Result<()> {
    let Args { binding_count, key_count, .. } = Args::parse();
    let mut chunk_count = binding_count / BINDINGS_PER_CHUNK;
    let mut filters_by_key = vec![Vec::new(); key_count as usize];
    for run_chunk_count in RUN_CHUNK_COUNTS {
        for _ in 0..chunk_count / run_chunk_count {
            let term_count = run_chunk_count * BINDINGS_PER_CHUNK / key_count;
            filters_by_key.iter_mut().for_each(|filters| filters.push(build_filter(term_count)));
        }
        chunk_count %= run_chunk_count;
    }

    let (mut latencies, mut false_positive_count) = (Vec::new(), 0);
    for _ in 0..BATCH_COUNT {
        let generate_request = |_| (generate_term(), fastrand::usize(..filters_by_key.len()));
        let requests = Vec::from_iter((0..BATCH_ITEM_COUNT).map(generate_request));
        let start = Instant::now();
        for batch in requests.chunks(PREFETCH_BATCH_ITEM_COUNT) {
            let mut probes = Vec::new();
            for (index, &(term, key)) in batch.iter().enumerate() {
                probes.extend(filters_by_key[key].iter().map(|filter| (filter, term, index)));
            }
            let mut results = [false; PREFETCH_BATCH_ITEM_COUNT];
            Filter::probe_batch(&probes, &mut results);
            false_positive_count += results.iter().filter(|&&is_match| is_match).count() as u64;
        }
        latencies.push(start.elapsed());
    }
    let per_million = false_positive_count * 1_000_000 / (BATCH_COUNT * BATCH_ITEM_COUNT);
    println!("{COLUMNS},runs,false_positives_per_million");
    println!("{},{},{per_million}", format_row(binding_count, latencies)?, filters_by_key[0].len());
    Ok(())
}

fn generate_term() -> u64 {
    fastrand::u64(..1 << (HASH_BITS + REMAINDER_BITS))
}

fn build_filter(term_count: u64) -> Filter {
    let mut terms = Vec::from_iter((0..term_count).map(|_| generate_term()));
    terms.sort_unstable();
    let mut buffer = FilterBuffer::new(term_count);
    terms.into_iter().for_each(|term| buffer.insert_term(term));
    buffer.finish()
}
