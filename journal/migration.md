# One migration for data below cluster version 4

**Problem.** Release 0.4.0 could run beside 0.2.0 and 0.3.0, and on their data. Thirteen of its known issues came from that mixed operation, and sixteen from old data that nothing had verified or fenced. Several reused leaves.
[The ledger now runs only versions 4 and 5](single-version.md), so older data needs another way in. [The archive's part](archive-verification.md) has its own entry.

## Where the conversion happens

| option | result |
|---|---|
| Require an upgrade through 0.4.0 | Rejected. Backups arrive at any time, and 0.4.0 has the bugs in question. |
| An offline tool that converts each disk and the stores | Rejected on paper. It must compare the logs of several machines, and needs the stores' credentials and the key-encryption key. The replicas have all of that. |
| Replay each log into a checkpoint on opening, as for 0.1.0 | Rejected for versions 2 and 3. A restore must drop uncommitted entries, so the tail has to stay a log. |
| Mark each disk, then one cold start | Kept. It reuses the claim of the heads and the records, and plain Raft commits or loses its one entry. |

**The mark (M1).** The plan was to raise the version of `metadata`. But a restored backup, and an empty replica that copies an old checkpoint from the coordinator, must be marked too, and a return to 0.4.0 needs the old version until the cluster version rises.
All of these write the checkpoint. So its envelope has version 2 whenever its state is below version 4, and no other code knows of the mark.

It is a command, `leafsign migrate`, not a flag of `leafsign ledger`: a flag in a service's unit stays there, and would migrate the next old disk unasked.

The version at the log's end decides, not the checkpoint's. A replica of 0.4.0 can be killed between the rise to version 4 and its next checkpoint, and the fixture `raised` is that case.

## The fence and the choice of the log (M2, M3)

`model/migration.rs` has three replicas, a replaced store that still holds a head, an old copy that runs throughout, crashes, and the rollback of one store.
With 3 entries and 2 crashes it has 36,918,390 states, and no answered entry is lost. The test uses 2 entries and 1 crash.

| weakened rule | shortest counterexample |
|---|---|
| Fence only a majority, as a restore does | The old copy commits on the unfenced head and one that went back. |
| Compare the log with the heads only before the fence | The old copy answers between the check and the fence. |
| Fence a former store, but ignore its mark | It holds the only evidence of a commit. |
| Overwrite a head without keeping its mark | After a crash, the second attempt finds no evidence. |
| Nothing names the former store; two stores go back | Both are limits, with `shows_limit_*` tests. |

The first design wrapped each object in a tombstone of an unknown format. It was dropped because the ledger never overwrites such an object, so a head could not move to that address again.
A fenced head is now an ordinary one with the new epoch's vote. A former record becomes a placeholder in format 2, the only format that keeps the URLs which lead to further stores.

The fence runs before the claim. The claim replaces the configured records and redirects, and those may be all that names a former store.

An unfinished move of 0.3.0 would never end, since no leader runs at version 3. So the migration accepts either set of that move as the configured one, and gives it a new set number.

**Marks from before the migration** were to count as covered, because 0.3.0 left gaps in the lineage that caused false seals. The lineage is gone, so they count like any others, which keeps the evidence of an absent signer.
A mark that 0.3.0 saved in another cluster cannot be told from a lost history. The migration refuses, and names the signer.

## Voiding (M5)

A restore of 0.2.0's data voids the bindings after its last accepted mark. Every replica used to scan its archive while it applied that entry. A damaged record then stopped the replica, and a placeholder's leaf stayed usable.
Now the coordinator scans, and the entry lists the leaves.

| after a lost record | result |
|---|---|
| Refuse | The data would never open if no copy has that record. |
| Void every leaf | Every old retry would get a new signature. |
| Void every leaf without an intact, accepted binding | Kept. It reads the whole archive once, and refuses only if the earlier part has a damaged record too. |

An old restore in an unapplied tail still replays with its scan.

## Fixtures

The tests used to build 0.2.0 and 0.3.0 from git, so they failed in a shallow clone and in a source archive. Four archives of 1.7 MB in all replace those builds.
A store's ID hashes its absolute path, so a copied store counts as empty. The fixtures' stores are therefore `file:///proc/self/cwd/stores/N`, which needs no namespace and no fixed directory.

They found two bugs in the mark:

- A young cluster has an empty checkpoint, which each start wrote again. That removed the mark, and the migrated replica refused to start.
- A damaged directory of 0.1.0 was quarantined with its old metadata. Each start tries those files again, and so refused forever.
