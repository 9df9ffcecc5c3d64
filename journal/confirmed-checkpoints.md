# Confirmed checkpoints

## Problem
At 0879095 a replica saved each checkpoint before any peer had compared its digest, and a catch-up or a backup copied the source's present state.
[The simulator](simulator.md) showed three consequences of one replica's altered memory:

- A catch-up copied it. Two replicas then shared the fault, and could outvote the correct one: 17 runs of the last long series needed an exemption.
- Two replicas with different digests both refused the third's catch-up, so nothing could decide between them: 5 runs, and seed 20628.
- An altered checkpoint failed an assertion on every restart (seed 17058).

## Options
They were compared by reasoning; only the last was built.

| option | why not |
|---|---|
| The receiver asks a second peer for the digest | With one replica empty and one down there is no second peer, and the receiver is needed for the majority. |
| Copy an unconfirmed state, and do not count the copy's digest | Both replicas check each decision with the same fault, so a leaf can be reused before the third returns. |
| Save at once, and export an older confirmed checkpoint | It needs two checkpoint files and a log that starts before the loaded state. A restart still loads the altered one. |
| **Save only a confirmed checkpoint** | Chosen. |

## Result
A replica keeps up to four encoded checkpoints in memory, and writes one once a majority has reported its digest. It keeps the log after that file, on disk and in memory.
So every state is a confirmed checkpoint plus committed entries that this process has applied itself:

- A single survivor can always serve a catch-up, even while it is diverged. The receiver replays the log, so its next digest is independent.
- A restart repairs altered memory. An outvoted replica still gives its data up, because the cause may be its archive's index, or a checkpoint that 0.2.0 saved.
- A backup must hold what is applied when it asks, so it requests a checkpoint and waits for its confirmation. That costs up to three status intervals, or one checkpoint interval until the cluster has version 3.

The checkpoint at shutdown is gone, since nobody could confirm it. My first plan replaced it by a file with the commit index. That was needless: each entry carries the leader's commit count.

The simulator lost the exemptions `AlteredStateCopied` and `UndecidedDivergence`. Its mutant `SavesUnconfirmedCheckpoint` restores the old order, and fails the consensus check after a restart.
