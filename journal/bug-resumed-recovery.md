# A memory snapshot resumed a recovery that had long ended

**Finder.** A model-made test of release 0.5.0 with CRIU snapshots, which resume with their old clocks.

**Symptoms.** Each needed the revert of one replica, and no rollback of a store.

- A snapshot from the middle of `recover --stores-lost --generation 1` resumed after the cluster had moved, and its former stores were emptied. It wrote the generation's first record into all three. A later restore on them was accepted, and 20 of 20 leaves signed twice.
- A snapshot from a restore that had failed resumed after `--nothing-lost` had succeeded. It claimed the heads of the running ledger, which sealed.

**Cause.** An attempt checked once, before its first write, that it was current. After that it claimed whatever it read, and created whatever was missing.

## Options

| option | result |
|---|---|
| End the attempt at a clock gap, or when a peer commits | Rejected. A resumed machine may see no gap, and writes before it hears anybody. |
| Before each write, wait for the peers to echo a nonce | Rejected on paper. The snapshot can hold a write that has passed its check. It does nothing for one replica, or if all resume together. And a take-over would starve, since the other copy rewrites each head during the echo. |
| Let no restore accept a generation's records until its leader has written them | Rejected on paper. A generation whose first entry is logged could then be neither repeated nor finished, and heads would still be recreated. |
| A new round trip in which the command echoes a nonce | Not built. Commands of release 0.5.0 lack it. |
| Write only over what was read before the request, and create only placeholders | Kept (H13). |

The last option uses the command as the witness without a new message. A command repeats a request that is unavailable, and a command that has ended does not.
The check sits in `Objects`, below the claims, the transfers and the migration's fence, so none of them can omit it.

A placeholder needs no new format. For a head it is one that has never voted, and for a record it is the enrolment of a store that is no member. Release 0.5.0 reads both as such.
My first idea was an object that names no store, since every release treats a copy as missing. But the driver takes such an object for a sign of the wrong server.

The command is no witness if it ran on the reverted machine, since it then resumes too, and the coordinator still holds its peers' old statuses. So an attempt also waits for one fresh report of a majority. That is once per attempt, so a take-over does not starve.

## What remains

- Two snapshots of one command, resumed in turn, can write a placeholder and then its claim. The second write is valid for the store.
- A store that applies a conditional write to an absent object, as MinIO can, defeats any condition.
- A resumed move writes enrolments, and one intent per resumed replica, into an emptied destination. The simulator's test shows that a restore refuses those stores.

## Cost

Each attempt waits for two status reports, which are 100 ms apart. A cold start that creates an object needs a second attempt. Signing is not affected.

## Tests

`model/resumed_attempts.rs` resumes an attempt at every step, with or without its command, and has a mutant for each rule. It treats a migration as a restore, since the fence only rewrites existing objects.
The simulator's `resumed_commands.rs` takes a snapshot every 10 ms of a bootstrap, a generation, a failed restore and a move, and resumes each one with its unsent writes. The random schedule has the same fault for restores.
No test resumes a real migration, which the simulator does not run.
