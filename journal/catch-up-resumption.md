# Resuming a catch-up

## Problem

A catch-up appends a peer's records beyond the applied state. A restart opened the archive at the checkpoint, and so removed them. So did 12 s without a source.
An empty replica of a ten-year ledger copies about 5 TB, which takes 13 hours at 1 Gbit/s (computed). Meanwhile `cluster status` said only `detached, not ready, empty log`.

## Design

After each segment, the applier syncs the copy, and writes the file `catch-up` with its length and the mark of the source's checkpoint. A start opens the archive at that length.
The next catch-up sends that mark as its base, so a source continues the copy only if its history has the mark. That is the check by which a copy already changed its source.

The index must not find a binding that the state lacks. So the records go before the first entry is applied, and before the replica leads.

| event | the copied records |
|---|---|
| A restart, or no source answers | Stay |
| A source answers with a checkpoint that does not continue them, and none continues them for 12 s | Removed |
| An entry is applied | Removed, since the log has made the copy needless |
| The file is damaged, or the last segment is short | Removed; the directory is not damaged |
| A restart with quarantined files and an empty log | Removed, since that start tries the quarantined files again |

A lagging replica has committed entries in its own log, and would apply them at once after the restart. So it holds them back for up to 6 s, in which the leader asks for the catch-up.

Only a copy of cluster version 5 is noted. Release 0.4.0 ignores the file, and could copy another history under it.

## Rejected

- **Rename the copied segments aside, and back.** It renames 150,000 files twice, and needs a copy of the segment in which the state ends.
- **Start in the catch-up's phase.** That pauses Raft for 12 s when all replicas restart, and would install a checkpoint before the replica has read its head.
- **Let the applier remove the copy by itself at its first entry.** An entry that blocks on a damaged record reports no new summary, so the next catch-up would resume at an offset that no longer exists.
- **Save the tail index with the copy.** It would describe records that may be of another history.

## Full copies

A replica counts as a *full copy* if its disk has its own promotion, and it follows the group that commits. A promoted replica that has fallen back to a catch-up is none.
