# Fetches of leaf hashes had no flow control, and nothing waited for them

**Found by** two model-made tests on emulated regions, on release 0.5.0 (LIMIT-4 and LIMIT-1).

**How it showed.** On a link of 250 kB/s, a replica with a new disk made its source's queue grow until the link reset, after 85 s. It then had 2 to 4 of 130 files.
On a fast link, `cluster status --wait` returned when the replica had 6 to 11 of 267 files. A rolling replacement of the disks lost the others.

**Cause.** A review asked for 1 MiB, in the order of the keys. The next one started after the replies, or after 1 s without them. That is too much for a slow link, and only 1 MiB per round trip on a fast one. A waiting signer's tree was requested from every peer once a second, beside that.
A reply that had waited for longer than `max_clock_error_ms` was dropped, as if its sender had a wrong clock. No status showed what was missing.

**Fix.**

- A review lists all slices that are not known to be intact, by their distance from their key's frontier. It reads no file. It also lists the checked trees that can still sign.
- All fetches pass one window with a target of 1.5 s (`leaf_fetches.rs`). A slice stays in it until it is stored, so a slow disk slows the fetches too.
- A request is repeated only after a reset of its link, the loss of its peer, or 6 s without any reply. That timeout doubles, and it never counts as "the peer lacks it".
- A late reply counts as data, like an append. The first version of this fix missed that, and the simulator's test then fetched nothing.
- The status has the trees without a file, and the slices for which a peer is still to be asked. `--wait`, and each removal of `cluster apply`, wait for those.

**Options for the end of the wait.** After a restore, no peer has the files.

| option | outcome |
|---|---|
| Until every peer was asked for every slice | Exact, but the most trees take about five minutes to refuse (computed) |
| Until no replica has more files | Immediate, but release 0.5.0 reports no count, and a peer's file may be damaged |
| **Until either holds** | It ends too early only if all replicas lack equally many, but different, trees. The fetch then goes on. |

The state stays `ready` meanwhile, with a warning. The replicas' counts are up to 2 s old, so `degraded` would have flickered after a restore.

**Result.** On the link of 250 kB/s nothing reset in one run of 170 s, and the replica had 22 files about 130 s after its catch-up. In one run of the rolling replacement, every replica had all 275 files at the end, and none of 315,049 requests failed afterwards.

**Cost.** A review visits every key, at most every 2 s and off the replica's thread. A waiting signer's tree is requested from one peer after another, so a peer without it costs a round trip. A partial copy fetches only such trees, since it lacks the roots that verify the others.

**What remains.** After a restart, the replica reads its files in the background, and `--wait` does not wait for that. So it misses the few files that an interrupted fetch has left incomplete.

**Tests.** `asks_for_no_more_slices_while_the_replies_are_on_a_slow_link` was the known issue's. The simulator's `reports_its_fetch_until_it_has_every_tree_and_takes_the_next_trees_of_all_keys_first` covers the status and the order, and `waits_only_while_a_peer_may_supply_a_slice` the command's rule.
The cluster test `waits_for_the_leaf_hashes_of_a_new_disk_unless_no_replica_has_them` shows that the wait ends. It also passed before the fix, since a fetch on loopback is faster than the rest of the wait.
