# Bug: a restore puts heads in other regions

Found by a model-made test of the operator's tools, on the processes of release 0.5.0. Status: open.

## New machines

1. Grow three replicas in three regions to six with `cluster apply`. The spec's order of the slots is then 0, 3, 1, 4, 2, 5.
2. Lose all disks. Put new addresses in the positions of the old ones, run `cluster init --move-ledgers`, and restore a backup.
3. Stop the replicas and the stores of the first region.

The slots are now in the order of the spec, and four heads are in other regions. Signing stopped in 3 of 3 runs, and in 2 of 2 with three replicas of which one had been exchanged.
It went on in 3 of 3 runs with the same layouts and no `cluster apply`. On loopback the status of six replicas said that they survive a region's loss. By reading, it warns if known regions are 15 ms apart.

**Cause.** `keep_slots` in `crates/leafsign/src/deployment/slots.rs` gives the freed slots to the new addresses in order. `find_region` in `heads.rs` takes that for renamed regions.

**Proposed fix.** Give a freed slot to an address in its recorded region. If that is ambiguous, refuse, and ask for each `slot`.

Test: `known_issue_keeps_each_slot_in_its_region_on_new_machines`

## An outdated authority

1. Grow in the same way, with the new stores appended to the list.
2. Lose the disks and the output directory. Use the copy of `authority/` from before the growth, state each slot as the manual says, and restore a backup.

The heads' stores by slot change from 0, 1, 2, 3, 4, 5 to 0, 2, 4, 1, 3, 5, and no command says so. That happened in 3 of 3 runs, and not in one with a current copy.

**Cause.** Without `heads.toml`, `Spec::from_file` places the heads by the order of the stores. A restore moves each head to its configured store.

**Proposed fix.** Let a restore keep the heads where the records have them, unless `head_stores` is stated. List any move in its plan.

Test: `known_issue_keeps_the_heads_in_a_restore_with_an_outdated_authority`
