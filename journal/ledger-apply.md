# The ledger's apply task

Applying entries is serial, so it bounds the binding rate. A profile at about 500,000 bindings/s (3 replicas of 8 cores
on separate machines, 60 stand-in signers) was flat: SHA-256 for the entry and audit chains 6%, the request ID index 10%,
decoding and encoding about 6%, and the rest mostly the kernel and page faults.

Bindings per second in three alternating runs of 10 s:

| version | runs | leader's RSS |
|---|---|---|
| everything on the apply task | 545,000, 562,000, 508,000 | 220 MB |
| large entries hashed and decoded ahead, and their replies encoded, on other threads | 605,000, 583,000, 537,000 | 220 MB |
| the same with mimalloc | 568,000, 571,000, 426,000 | 320 MB |

The second is kept: 4% to 11% more. Entries under 32 KiB stay on the apply task, so low load pays no hand-off. mimalloc
gained nothing. The leader wrote about 690 entries a second throughout.

## Many keys and small batches

The figures above are for few keys and large batches. With 60 signers, 1,000 keys, 300 teams (Zipf 1.2) and batches of 8,
applying took 4 to 5 µs per request on 8-vCPU VMs, mostly in cache misses. `benches/apply.rs` reproduces that workload without
Raft or the network. Its digest of the replies and the final state was equal for every version below.

The machine was shared, with a load average of 25 to 65 on 32 cores, and separate runs of one binary differed by 60%. So the
versions ran at the same time on one core, on three cores in all, with `--eviction-mib 8 --warm-up-count 5000 --entry-count 2000`.
Median ns per request to decode, apply, write the archive and encode a third of the replies; each row adds to the one above:

| version | core 1 | core 2 | core 3 |
|---|---|---|---|
| before | 4,531 | 4,883 | 3,764 |
| keys, key names, tokens and leases in `HashedMap`; one lookup in `spend_leaf` | 3,790 | 4,030 | 3,536 |
| a lease's first range inline | 3,900 | 4,040 | 3,499 |
| prefetch across the batches of an entry | 3,420 | 3,571 | 3,125 |
| no results or lease hints for other replicas' batches | 3,263 | 3,269 | 2,930 |
| frames and audit records encoded on the stack | 2,825 | 3,032 | 2,821 |

The inline range shows no gain in these runs; it is kept because the prefetch then needs no further dependent load. Separate runs
compare the start with the final version, which also has sessions and grants in `HashedMap` (1,939, 2,661 and 3,338 without):

| workload | before | after |
|---|---|---|
| as above | 3,126, 3,830, 4,040 | 1,954, 2,467, 2,994 |
| the same without eviction, run alternately on any core | 2,902, 2,367, 1,849 | 1,174, 1,163, 1,068 |
| the same, at a load average of 12 | 1,934, 1,895, 1,795 | 1,179, 1,095, 1,033 |
| 12,000/s (`--batch-len 1 --batch-count 13`) | 4,684, 4,729, 7,091 | 2,806, 2,520, 4,367 |
| peak (`--key-count 4 --batch-len 200 --batch-count 4`, no eviction) | 1,460, 1,055, 1,074 | 1,429, 1,045, 1,043 |

That is 39% to 42% less on the quieter machine and 26% to 37% less with evicted caches, short of the goal of half. Encoding a
checkpoint went from 19 to 23 ms to 14 to 15 ms, still under the lock. The remaining profile is flat; its largest parts are the
two SHA-256 chains and the cache misses of the request ID index and the leases.

Rejected: decoding 17 kB entries on another thread. Waking that thread cost the sender 340 to 400 ns per request (about 50 µs
per entry), and decoding in place cost 270 to 280 ns.

Heartbeats, `FetchTree` and `FetchLeaves` that arrive during an entry now run on the apply task after it
(`replica/machine_reads.rs`). Before, each blocked a runtime thread, and the next entry waited for that thread to wake. The
benchmark does not cover this, and its gain is not measured.
