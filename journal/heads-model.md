# Model checking heads

This replaces the `raft`, `ownership`, `replies` and `decisions` models of [model.md](model.md). Commit 0879095 has them.

## Problem
Release 0.2.0 reads the stores before each reply, which cannot stop the copy of a history that wrote nothing outside. Heads replace those reads.
Their first draft had six holes, and random search missed two of them. The throwaway model that found them left out 5 replicas, certificates, checkpoints,
lost heads, the rolling switch and liveness. Moving the stores had reused leaves in 0.2.0, although a model covered it: there, the switch to the new stores was one atomic step.

## Options
1. One model with processes, disks, snapshots and stores. The throwaway needed 2 to 4 million states for 3 replicas alone. Not extended.
2. Small models, each of which assumes what another shows. Chosen.

The step that makes them small: **the `heads` model has no processes.** With unlimited snapshots, a process may hold any log that was ever created, so only the heads,
the messages and the tree of entries are state. That allows more than real snapshots do, so a safe result carries over, but a counterexample must be read before it is believed.

| model | has | checks | leaves out |
|---|---|---|---|
| `heads` | votes, acknowledgements, forks of one ballot, restores, certificates, checkpoints, joint changes to new heads; 3 and 5 slots | P1 at both levels; only a restore loses a committed entry | A restore together with a change of voters. The record's owner. |
| `head_writes` | compare-and-swap by a process and its clones; delayed, duplicated and pipelined requests; lost replies; a recreated head | a head never goes back, and has held every message | Stale reads |
| `head_transfer` | reservations, releases and acceptances on any old observation of another store; emptied stores; a new ID; 3 stores | an ID is in at most one store, and never goes back | The search for a head, and whether a transfer ends |
| `records` | histories that all keep committing; raises, claims, emptied stores, refills; moves that keep, add or remove stores, or go back | P1 by the owner alone; a move can finish; a restore is possible | Several keys, `--stores-lost`. Moving the heads, which `head_transfer` has. |
| `liveness` | disks, fsync order, replaced suffixes, catch-up, old disks, a reverted leader, stranded claims, a resume; 3 and 5 slots | after a crash of every process, an election commits again | Timeouts, and the gate on campaigns (S7) |
| `switch` | clones of a cluster at each step of the upgrade, a replica that reverts to 0.2.0 | no leaf that either protocol protects is reused | Elections, restores |

`leases` is unchanged. `restore` now measures from the last committed entry, and in it and `skip_cost` only a restore skips.

Liveness is an invariant: in each state, a fixed schedule of the model's own actions must commit. Reachability in the state graph would fail wherever a bound has run out.

## The known holes, as mutants
| hole | mutant | breaks |
|---|---|---|
| A copied leader truncates a committed entry. | `MovesMarkToFork` | P1 |
| A restore commits an uncommitted entry. | `KeepsUncommittedEntries` | P1 |
| A second takeover loses the mark. | `AdoptionReplacesMark` | P1 |
| A resumed RNG repeats an ID. | `CountsRecreatedHead` | P1 |
| A truncation precedes the head's write. | `TruncatesBeforeReplacing`, `ReplacesWithPartialLog` | a crash needs a restore |
| Claims are stranded, or compete. | `AdoptsStrandedVote`; `IgnoresOwner` | a healthy majority stops; P1 |
| Shortcut: one write for the vote and the first acknowledgement | `MergesVoteWithAcknowledgement` | P1 |
| Shortcut: the write runs beside the fsync | `WritesHeadBesideFsync` | a crash needs a restore |

## New holes in the design
The search found 6 and 8. The others were found by argument while writing the models, and then confirmed as mutants.

| | the trace | the rule (mutant) |
|---|---|---|
| 1 | Two clones of a coordinator start one epoch after different prefixes. The longer log has compacted the index of the other's mark, and ends in its ballot. | Compare a compacted mark with the checkpoint's ballot. (`CheckpointUsesLastBallot`) |
| 2 | Two stranded heads are replaced by blank ones. An old log passes every mark, and a resume keeps it. | The replacement keeps the mark. (`ReplacementDropsMark`) |
| 3 | A reverted leader's disk holds a longer fork than the only log that passes a majority, so nobody wins. | Compare only the marks of two forks, not their ends. (`ComparesLogEnds`) |
| 4 | The old stores accept a ceiling, the new ones are filled without it, and the log then accepts it. | An acceptance names its generation. (`AcceptsRaiseOfOldGeneration`) |
| 5 | A record is retired without a change of owner, so it looks like an earlier epoch's and is cleared. | Every write sets the owner. (`KeepsLowerOwner`) |
| 6 | A raise writes one store, which is emptied and refilled, and then writes a second. | A refill restarts pending raises. (`CountsWritesFromBeforeRefill`) |
| 7 | A restore claims one store, which is emptied and refilled, and then a second. | Read the claimed records again. (`OmitsClaimConfirmation`) |
| 8 | A restore claims two new stores during the fill. One is emptied, and the fill creates it again with the old owner. | Write all new stores a second time, and raise nothing before that. (`OmitsFillConfirmation`, `RaisesWhileFilling`) |
| 9 | A snapshot from the fill creates a record that was emptied after the move. | Create a record only after a new commit. (`FillsFromSnapshot`) |

## Two ways to win time back
- **Duplicated writes are safe. Pipelined writes are safe only if the store compares the predecessor's bytes,** or their hash. With a counter as the version, a clone's write `n` fails and its `n + 1` succeeds.
  A counter also fails without pipelining once a head is created again, and so does a random version once a clone repeats its RNG.
- **The first append may travel with the campaign, but may not reach a disk before the election is won.** A stale clone would fsync it and fail its head's write, and its log would then end in a ballot
  that passes every mark. A replica may hold the entry in memory until it has seen a majority of written votes whose marks the preceding log passes. That is an ordinary election followed by an append, so it saves a network delay and no write.

## Rules that P1 does not need
The models are safe without a new ID per restart, a takeover write, unique ballots, a nonce in each write, the candidate's own vote, and promises between replicas.
A restore's claim of the heads and its claim of the records each suffice while it claims the live voters; only the second does otherwise.
The mutant in which a claim ignored the record's generation survived, because raises check it too. `IgnoresGeneration` removes both.

## What remains
| limit | test |
|---|---|
| A snapshot holds a request that creates a head or a record, and resumes after that object was lost again. The code creates a record without a new commit (9). | `catches_counted_recreated_head`, `catches_fill_from_snapshot` show the effect |

Not modelled: a snapshot of 0.2.0 that elects a high ballot among its old IDs and then replicates to switched replicas, and inputs that cross a restore.

## Results
No invariant fails with these rules, and every reachability property holds. `tests/model` has the bounds: at most 3 elections or 5 entries in `heads`, and 2 restores and 2 moves in `records`.

| model | configurations, default / larger | states, default / larger | counterexample tests |
|---|---|---|---|
| `heads` | 10 / 9 | 2.8 M / 92 M | 28 |
| `head_writes` | 2 / 2 | 0.1 M / 19 M | 8 |
| `head_transfer` | 1 / 1 | 0.3 M / 8.7 M | 5 |
| `records` | 7 / 6 | 1.9 M / 106 M | 19 |
| `liveness` | 7 / 6 | 0.8 M / 38 M | 9 |
| `switch` | 1 / 2 | 0.3 M / 25 M | 4 |
| `leases` | 1 / 1 | 0.3 M / 16 M | 9 |
| `restore` | 8 / 5 | 0.5 M / 11 M | 25 |
| `skip_cost` | 3 / 0 | 0.02 M | 5 |

The default tests took 28 s on two pinned cores (56 s of CPU), and the larger bounds about 45 minutes of CPU. Each is one run of the dev profile, on a busy 32-core VM.

## What did not work
- Without dropping the votes after the last append and the acknowledgements of committed entries, `heads` had three times the states.
- Breadth-first search needed 20 million states for `CheckpointIgnoresBallot`. The mutants with the longest traces start from a prefix.
- A first fix for lost heads had a flag in the head and a second read of the claims. The record's owner made both unnecessary.
- The random walk is gone. It served only the Raft model, and missed the longest counterexamples.
