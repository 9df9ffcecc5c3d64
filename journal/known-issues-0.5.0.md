# The known issues before release 0.5.0

The README listed 14 known issues, of which three had a test. This entry covers those that are not about speed. Each regression test below failed without its fix, unless the text says otherwise.

## A revocation in another team

An evicted login is unknown to the state, so its revocation added a token with only the ID, and that ended the ID in every team. The *tombstone* now belongs to one team, and stays out of the index of all IDs.
Inside that index, the real token's return would have looked like two tokens with one ID, and the leader revokes both of those.

The cost is that a revocation in the wrong team succeeds without an effect, as one of an unknown ID did already. Letting an admin's tombstone apply to all teams would need a second kind of tombstone, and was not built.

The change first broke the golden log of version 5, which was noticed only after it had landed. The entries are the same, and four digests of the state differ.

## A move to a destination that has failed

An acknowledgement of the joint membership never expires, which is right for safety. It only must not start the irrevocable step.

| option | result |
|---|---|
| Ignore the acknowledgement of a store whose last operation failed | An idle record is read every 4 s, and a store that refuses only writes never fails a read. |
| Write the old stores first | Two stores of the destination can still acknowledge hours apart. |
| A second joint step | It has the same problem, and changes the log. |
| A round of writes with a deadline | Slow stores may never finish it. |
| **A recent write in a majority of the destination** | Chosen. The limit is 500 ms plus that store's write time, and an older acknowledgement is renewed by writing the same record again. |

These options were compared by reasoning, not built. An ordinary move needs no further write. The model already lets a history repeat a write and delay the step, so it covers the new rule without a change.
A destination can still fail just after the step. 600 fresh seeds from 810,000,000 passed: 200 each without options, with `--all-layouts` and with `--member-changes`.

## A damaged piece whose records the ledger has repaired

The piece's hash cannot check the ledger's bytes then. Copying the archive again from a known record boundary was the obvious fix, but a whole segment has none, so that means offset 0.
Instead the backup searches backwards for a record from which valid records cover the piece. A placeholder can span two pieces, so both are replaced together: without that, the unit test's restore fails a checksum.

It still refuses a replica that has a placeholder where the backup had a record, since another replica may have that record. The branch for an accepted prefix, which saves the old bytes, has no test.

## Smaller ones

| issue | fix |
|---|---|
| A replica kept the records of emptied stores | Only a cold start read them, and none runs without a majority. They are now read every second until a group commits. |
| A retired key kept its files | Its slices above the ceiling were never due for a check. Those that were never leased are now released without one. |
| An unfenced head could count as claimed | Already fixed. `claims_tests.rs` fails for either confusion of `find_head` and `describe_head`. |
| A fixture's commands could reach another test's ports | The extraction moves every address, instead of one command ignoring one file. |
| The status of empty replicas advised the deletion of `signer.state` | An empty log counted as one that needs a migration. |
| A disk of a later generation sealed the ledger, with the advice for lost heads | The seal is intended. The status now names the generation first, and the runbook has the return to it. The old advice was seen on real processes, but the final test was not run without the fix. |

## Two answers with `replayed` false

A batch held one request twice, its signer was paused for 5 s, and both answers said that they were new. They had one leaf and the same bytes.
A signer removes abandoned requests before it resends a batch, so an answer to the first copy has other indexes, and both duplicates got the first equal result.
Each result now answers one request. A cursor would also fix it, but would depend on the order of the results.

## Left

- **A lost machine blocks a move.** Removing a replica while heads are transferred combines two protocols, and no model covers that. It has a `known_issue_*` test.
- **A backup lacks unchecked leaf hashes.** Its `known_issue_*` test needed a new fault, `StalledWorkers::IdleJobs`, which no random schedule uses.
- **Two entries were trade-offs,** and are now limits with a passing test: the whole copy of a lagging replica, and the damage that a background restore does not see. The first test covers only the lag, not `damaged-*` files or old records.
- **Seed 700000321 with `--partial-copies` failed the check of progress** on 665e609b. Two disks were erased, and the only full copy was then reverted, so no disk had some records. The manual's remedy for that is a restore,
  which `rollback_of_the_only_full_copy_needs_a_restore` follows. The simulator expects no operator there, and that check is unchanged, so other seeds can fail in the same way.
  The reverted archive ended at byte 33,665, the partial copies had started at 36,864, and neither supplied the bytes in between. It is a limit of partial copies, and is listed as one.
  On 3eddf04c the seed passes, only because its run differs and erases no disk.
