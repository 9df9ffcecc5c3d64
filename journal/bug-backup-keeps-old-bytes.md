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
