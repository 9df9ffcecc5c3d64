# Bug: one damaged record lost its whole block

## Problem

A block of the [unanchored prefix](archive-verification.md) that lacks its hash reads like a bad sector. If every replica had one flipped bit at the same offset,
no copy or combination had the hash, and all records of those 4 KiB got placeholders. Release 0.4.0 lost only the damaged record.
`answers_a_retry_beside_a_record_that_no_replica_has` showed it on the disks of release 0.3.0.

A valid checksum is no evidence in that block. Another history can have bound the same request at the same offset, with another leaf, and a retry would then reuse that leaf.

## Options

| option | why not |
|---|---|
| Serve the valid records | It brings misplaced records back. |
| Serve those whose request the index lists at their offset | The index of the last chunk has no leaf and no digest, so another history's binding passes. |
| Search for the flipped bit until the block has its hash | It repairs one bit, but no zeroed sector. |
| A hash per sector | It still loses up to six neighbours, and changes the logged digest. |
| A hash of every record | 8 bytes per record, up to a tenth of the prefix, and a paged file. |
| **The verified runs, and a hash of each record of the last chunk** | At most 1 MB more in `archive-block-hashes` |

## Fix

A run that the verification has compared with the hashed blocks lists each binding's offset under its request and key, its digest, and its leaf. These are all the fields that a retry uses.
The last 8 MiB of the prefix may have no run, so a replica saves a hash of each of those records with the block hashes.

Once every peer has failed to supply a block, each record with such a proof is overlaid with its own bytes, and only the others get placeholders.
The placeholder keeps asking for the block, and a repair removes all its overlays.

`loses_only_the_changed_record_of_a_block_that_no_peer_has` changes one record in six ways, with and without a run and a restart. Three of them are another history's binding of the same request.

## What remained

[The lists of records](bug-lost-neighbours.md) have closed these three cases.

- A run proves no blob. Trees and certificates are computed again; an admin action in that block stays lost.
- A run proves nothing after `cluster accept-archive`, since the acceptance ends its check at the first lost record.
- A replica that copies such a block never had it with its hash, so it has no proof.
