# Cold start on top of an unmodified Raft library

This describes releases 0.1.0 and 0.2.0. [heads.md](heads.md) replaces the new ID per restart and the automatic cold start.

## Problem
Every incarnation of a replica has a new Raft ID, so when a majority restarts, no Raft quorum exists and the library
cannot help. Something must choose a log, prove it complete or skip past it, and hand the result back to Raft.

## Options
1. **A separate epoch number beside Raft, and a new Raft cluster per epoch.** Logs of different epochs then need their own
   comparison, truncation and transfer. Not built.
2. **Form the new group at once in a sealed state, and take the way out by ordinary log commands.** Attractive: no
   speculative replay. Rejected on paper: with two replicas restored from old disks and the good third one a few seconds
   late, the new group's log outranks the good one, and a recovery that should cost nothing loses bindings.
3. **Epoch as the high part of the Raft term** (chosen). The library lets the term be any ordered type. A promise is a saved
   vote in term (epoch, 0). The founder appends one entry that carries the new membership; the library's own election,
   conflict handling and replication do the rest. If only a minority promised, the old group sees a higher vote and
   elects a leader in (epoch, 1), so nobody is stranded.

The founder must know the sessions and ceilings at the end of its log without committing it. It replays the tail on a
copy of the state over an in-memory overlay of the archive. Ceilings depend on frontiers, so a scan without replay is
not enough.

## Marks
The first plan was a quorum check by the leader whenever it hears an unknown mark. Checking the mark inside the state
machine is simpler: the commit of the entry is the quorum check, the seal is replicated for free, and no batch can bind
between the evidence and the seal.

## Snapshots
Installing a library snapshot purges the log while the state machine copies gigabytes; a crash in between leaves a disk
whose last log ID promises entries that it does not hold. So library snapshots carry no data. A lagging replica stops
Raft, copies the archive suffix, saves the checkpoint, and restarts Raft under the same ID. Giving the ID up there was
considered and rejected: with one other replica down, a long partition would have sealed the ledger.

## Wrong guesses, found by the model before the code ran
- Every promiser became a voter of the new epoch. An emptied disk can have forgotten a later promise and then helps an
  older attempt commit. Now only counted disks vote, unless a restore skips past everything.
- "At least one open session" was evaluated over the union of states. A session opened only in the uncommitted tail was
  never waited for by the lost history, so it cannot be the sole voucher.

journal/model.md has the traces.

## A rollback reported without proof
The independent check (seed 102, `overload-3`) saw "the ledger was rolled back" for 17 s with two intact disks. The survey held a lagging
follower and an emptied replica. The replica with the entry was missing, because its heartbeats were queued. The founder compared the
signers' marks with its log before it checked for a majority of counted disks, and without that majority an absent mark proves nothing.

Reading the code showed two more routes to that message: a peer's report that predates the commit, and a seal in a deposed leader's
uncommitted tail. Now a rollback needs a committed seal, or reports that were created after the conflict was first seen, from a majority
of counted disks or from every replica. The heartbeat's echo bounds a report's creation time, so no wire type changed.
Only the messages differ: every conflict still refuses both a vouched start and `--nothing-lost`.

A rerun of that scenario reached the same state and logged no rollback. `restores` with seed 102 and 2,000 simulator seeds from 8,810,000 passed.

## A seal reported while a voter was only delayed
The overload check saw `sealed` on slow links, with a peer's clock as the cause. The simulator's `set_latency` reproduces it (`tests/simulator/seals.rs`).
Slow links alone did not: with queues of up to 14 s on every link, the old code reported no seal. It takes one lost ID too. A peer stops answering after 1 s of silence, or when its frames
are over `max_clock_error_ms` old, so a follower and a restarted replica were "a majority without a quorum" while the third replica was intact.

| option | verdict |
|---|---|
| Report a seal only when lost IDs block every quorum | Rejected. With one replica dead and another restarted, the operator must run `recover`, and would never be told. |
| A longer peer timeout | Rejected. It delays the vouched start, which costs nothing, and elections use the same timeout. |
| Use the connection's state | Rejected. A power loss closes no connection, and a partition can. |
| Withhold only the report while a missing voter may be delayed (chosen) | Every recovery keeps its conditions and timing. |

A voter may be delayed until it has been silent for `max_pause_ms`; after a longer freeze it would have lost its ID anyway. A restarted replica counts that silence from its own start.
The cost is that a real seal with one replica down appears after up to 10 s, not about 3 s. A silence above 10 s still cannot be told from a crash, and is reported as a seal that names the missing replica.

The echoed round trip uses no wall clock, and bounds a heartbeat's time in transit. A clock is blamed only if the heartbeat's age exceeds the tolerance plus that round trip, or if it is ahead.
Both kinds of peer are still ignored, and both still refuse a restore. 200 runs with random queues on each link and at most one restart reported no seal; the test keeps 12, which fail without the change.

## An interrupted restore
The seal said "no signer had an open session", because the uncommitted restore closes every session. The review now records a restore above the known commit index, and the seal names it.
It no longer offers `--no-earlier-restore`, which the logged restore refuses. The precondition of `--nothing-lost` is unchanged.
