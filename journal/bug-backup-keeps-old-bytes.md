# A backup kept bytes that the ledger had corrected

## Problem

A backup copies each byte of the archive once. The ledger can correct a byte afterwards in two ways, and the backup followed neither.

| the ledger | the backup before the fix |
|---|---|
| Replaces an overwritten record from before release 0.4.0, when it [verifies its prefix](archive-verification.md) | Every later generation shared the overwritten record, so only a new location verified. |
| Finds the index of a [placeholder with unknown requests](lost-indexes.md) | It took the ledger's bytes only if they held a record. A restore then needed an acceptance. |

[An independent check](archive-check.md) found both on the fixtures of the real releases.

## The prefix

The first run that sees an anchor in the checkpoint fetches the block hashes, checks them against that anchor, and hashes its own prefix.
The manifest keeps the anchor and the ranges that differ, so later runs read nothing again, and ask only for those ranges.

A range covers whole records of the backup, and is replaced as a whole. A misplaced record can span two blocks, and half of a repair would leave a stream that no restore can parse.

An accepted prefix has no proof, so the backup may have the only intact records. The next generation must still match its own anchor, or its restore would need another acceptance. So the run saves the replaced bytes in an object that retention ignores.

Rejected: **copying the whole prefix again, and comparing the digest.** It needs no new request, but one record that the ledger has lost makes the digest differ for good. Nothing could then be repaired, and each run would copy the prefix.

## Placeholders

The run splits both copies wherever a record of each ends. For each part it takes the copy with fewer bytes of unknown requests, and then with fewer lost bytes.

Rejected: **taking the ledger's bytes whenever they differ.** A replica that has just lost its index would make the backup forget what it knew. Each replica also hashes a request with its own key, so each change of the source would rewrite a piece.

## An accepted loss was still an outage

After the loss of a record on every replica, each `cluster backup` exited with 1, and each search that could match got 503, for good.
An acceptance changed only the lookups, and a record whose index had survived could not be accepted at all.

`cluster accept-lost-records` now takes any placeholder. Those with unknown requests come first and separately, since only they stop keys, and the others cost the 503 that protects a retry.

A search page ends at an accepted placeholder that could match, and names it in `gap`. The search itself is unchanged: the page repeats it up to the offset at which it failed.
So an index that excludes the lost record still gives a complete answer, and a replica that has the record returns it.

| rejected | reason |
|---|---|
| Skip every accepted range | Each search would report each gap, and a repaired record would stay hidden. |
| A third kind of audit record | Programs written for 0.4.0 fail on an unknown kind. They now ignore the field, so they do not see the gap; their export still fails its hash. |
| Let a gap's line excuse the chain in `audit verify` | Anyone could replace a record with such a line. |
