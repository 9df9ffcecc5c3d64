# The last checks of release 0.4.0

They ran on babcd4d. The release's only later change of the product is [the probe for leaf hashes](bug-misplaced-records.md#a-probe-that-read-up-to-16-mib).

## Simulator

Of the seeds from 110000000 to 110099999, ten failed.

| seeds | failure | state |
|---|---|---|
| 110014434, 110049618, 110055857, 110058367 | A seal after a restore | Not diagnosed. Three earlier seeds with these symptoms had [three unrecorded restarts](bug-proven-lost-history.md). |
| 110006794 | Every replica exits in a restore of 0.2.0's data with a placeholder | A known issue |
| 110041277 | A head went back from index 337 to 314, after two stores were emptied between forced moves | Not diagnosed. It replays on babcd4d, but not on the release. |
| 110079924 | A replica exits for a record that fails its checksum | Not diagnosed; in `open_seeds.rs` |
| 110091650 | Without a fault, no recent checkpoint for the first backup | Not diagnosed; in `open_seeds.rs` |
| 110034165 | A restarted replica waits for an absent one, which the checker did not expect | Not diagnosed |
| 110039042 | No recovery with a record that is damaged on every replica | Not diagnosed |

## Independent check

33 of 35 scenarios passed with seed 4004, on a machine with a load of up to 87. Neither failure reported a reused leaf, but both ended their run.

- `criu`: after a revert with delayed store writes, `recover --restored` was refused for an undecided fork of two running replicas. It failed again on the release's code, on a quiet machine. The refusal dates from 6f82ce6, and is open. By reading, a status has no hash of its log's end, so the coordinator cannot tell whether a disk still has the marked fork.
- `qemu`: after its seven trials, `audit export` timed out for 25 s. The cause was not traced.
