# Generations, tested on real processes

A recovery without the stores moves each key to leaves that no earlier generation may use. The models and the simulator were written
together with that change. This check was written afterwards, from the stated rules, and runs the real binary. It found no reused leaf
between generations with different numbers.

## How a reuse would show

`crates/leafsign/tests/cluster/generations/` runs up to three clusters from one history, each with its own stores. Every signature of
every cluster goes through one checker, which reads the leaf from the signature's bytes. It fails if:

- a leaf of either level signs two things;
- two generations use one top leaf. Two certificates of one lower tree are equal, so the first rule alone would accept that;
- a leaf is outside its generation's sector, which the tests compute without the product's code.

The control starts generation 1 twice on separate stores. The first signature of the second run reuses a leaf, with one level and with two.

The independent check's `P1-sector` is the third rule in Python. Its `P4-skip-cost` had exempted the skip by time, and now bounds a generation's skip too.
Both reject the history of `stores-lost` with each generation's number lowered by one.

## Cases

Each has keys of one and two levels.

| case | result |
|---|---|
| Generations 0, 1 and 2 run side by side until their keys of 1,024 leaves are exhausted | 896, 64 and 32 signatures per key |
| Restores alternate between the stores of generations 0 and 1 | Each goes on in its stores' generation. Data of generation 1 is refused on the others. |
| Generation 1 moves back to the stores of generation 0 | A restore of the old disks there goes on in generation 1. |
| Numbers 1, 4, 2, 5, 3 from two backups, with keys that generation 1 created | No reuse |
| A clone of the disks and the stores | It signs only after a generation, beside the original. |
| Every node's clock is 300 days ahead, then 20 hours behind | No reuse |
| All replicas and the command are killed at nine points, and the command is repeated | The five earliest accepted the number again. The others refused it, and a plain restore went on. |
| A generation on the destination of an unfinished move | It needs `--take-over`, and seals the first cluster. |
| Held leaves, exhausted sectors, keys of 32 leaves, generation 31 | The dry run's figures equal the counters and the signatures that follow. |
| Keys of release 0.4.0, also one with 906 of 1,024 leaves spent | A restore of the older backup keeps their sectors. The real 0.4.0 is refused on the old stores. |
| A backup of 0.4.0 without its stores | It signs nothing until a later backup is restored. |
| The stores are lost while one replica runs 0.4.0 | The generation is refused, and the upgrade ends when they return. |
| 0.4.0 left three stores unfenced | The sectors wait until two are declared destroyed and the third answers. (One level only.) |

## What it found

- The status advised a plain restore when the stores were empty and a signer remembered a later generation than the data's. That command is always refused there.
  A rule that spares a replaced cluster the advice of a generation had covered missing heads too. `restores_without_stores_each_need_a_new_generation` failed until the fix.
- `--stores-lost` without `--generation`, and the removed options, exited with 1. Usage errors exit with 2.
- An error sent the operator to `verify` for the last number used. A signature does not show which generation created its key, so `verify` gives too low a number for a later key. The error no longer names it.

## Runs of the independent check

Development builds of 0.5.0, on a shared machine with 32 cores. Each scenario ran once with seed 1, and had no finding.

| scenario | distinct signatures |
|---|---|
| `stores-lost`: 13 steps, each with a new generation | 9,949 |
| `key-losses` | 7,336 |
| `wrong-answers` | 18,928 |
| `restores` | 15,570 |
| `take-over` | 4,756 |
| `stores` | 22,205 |
| `moves-a`, `moves-b`, `moves-stalled`, `moves-take-over` | 8,296, 7,219, 23,504, 13,830 |
| `liveness-3` | 16,484 |
| `criu`: 16 clones and reverts | 99,974 |
| `dev-a`, `three-a`, `three-b`, `short` | 6,952, 7,150, 6,561, 3,865 |

`stores-lost`, `key-losses` and `interface` passed with seed 2 on a later build. `changes` passed, and `control` reported its 100 reused leaves. In `stores-lost` the small keys run out of generations, so 19,646 of its 63,532 attempts got 410.
