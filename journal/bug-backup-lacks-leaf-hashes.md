# A backup lacked the hashes of a wrongly built tree

**Finder.** A model-made review of the [leaf hashes outside the archive](leaf-hashes.md), which release 0.5.0 listed as a known issue.

**Symptom.** A signer built a tree wrongly, and valid signatures contained its wrong hashes. After a restore from a backup that preceded the leader's check, retries in those subtrees got 503 permanently.

**Cause.** Only the replicas' files had the hashes of an unchecked slice, and the checks lag behind a high load.

## Options

| option | result |
|---|---|
| Sign only from checked slices | Rejected. It doubles the computation at the peak. |
| Let the backup wait for the checks | Rejected. It would wait while the most bindings arrive. |
| Back up every file | Rejected. Trees that were built in advance have signed nothing. |
| Back up the unchecked slices with a leased leaf | Kept. |

Each such slice is one object, which the restore points share until the slice is checked. A restore writes it to the replica's file, and the other replicas fetch it from there. A missing or damaged object only warns, since almost every slice is correct.

## Cost

While the checks lag, a backup gets 32 more bytes per signature, and one request per slice. Otherwise it gets nothing. The rule needs cluster version 6.

## Test

`answers_retries_in_a_faulty_tree_that_was_unchecked_in_the_backup` was a known issue.
