# The log holds the leader's decisions

## Problem
Every replica of ef22d01 picked leaves by running the same policy. A build with other lease constants, rolled in under 1,200 requests/s,
reused 2,125 leaves in 30 s while the status said `ready`.

## Who looks the request ID up
1. **Only the applier.** The leader gives every request a leaf; applying finds a retry, and puts the leaf back. No archive access in the
   leader, one lookup per binding. Rejected before it was built: the outcome then depends on each replica's index. A replica that misses one
   binding answers with the leaf that the others put back, and the leader gives that leaf to the next request. One bit reuses a leaf.
2. **The leader, in its event loop,** through a lock on the archive. A cold retry reads the disk, so a burst of them stalls heartbeats.
3. **The leader, through the applier.** Chosen. A round sends its requests to the apply thread, and decides when the lookups return.
   Completions arrive in order, so a set of hashes of the unapplied bindings covers exactly what the lookup could not see.

With one round in flight, both threads idled a third of the time: 487,000 bindings/s (`scripts/ledger-throughput run`, busy machine). With three
in flight under full load: 655,000, where the release gave 537,000 in the same hour.

## A fault in the leader's own memory
The speculative state shares memory with the applied one, so the leader's check of its own decision can repeat the fault. Followers check at
apply time, after their acknowledgement. Checking before the acknowledgement would need a speculative state on every follower. Instead the
leader holds its own signers' replies until one peer reports the entry applied with the same refusals. That report follows the acknowledgement by
the time to apply, and runs beside the store read.

## Differences from the first design
- A refused *lease* skips nothing. Only a binding can be answered, each refused binding skips its own leaf, and a corrupt range could drain a key.
- Digests are also in the status reports, not only in the log: a wrong leader must be outvoted too.
- Audit texts are strings that the leader logs. Rendering typed events on each replica would make the wording part of the audit hash chain.
- Team rate buckets and rate estimates left the replicated state. A new leader starts a team's bucket full, which can admit one extra second. The buckets have [returned](bug-rate-limit-refilled.md) since.

## Snapshots
Keys are behind `Arc`, and tokens and trees in persistent maps, so a snapshot copies pointers. Lists, status and checkpoints are built from
snapshots on other threads. Publishing a snapshot after every entry would copy each used key's leases per entry, so it is taken only on demand.

## Long entries
A new key was one entry of 1.2 MB. Slices and keys now travel as fragments of at most 32 KiB beyond the entry's bytes of requests, under a
window that keeps the commit delay within 10 ms of its minimum. That replaced the build budget and its congestion flag.

## Old marks
The state kept 32,768 hashes, and took older marks by position. Eight bytes of every hash now go to the archive in blocks of 4,096. An idle
leader writes 5 entries a second, which is 3.5 MB a day. Keeping only the hashes of checkpoints would not do: a joiner's disk ends anywhere.
