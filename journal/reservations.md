# Reservations outside the cluster

This describes release 0.2.0. [heads.md](heads.md) replaces its marks and its reads per reply; the ceilings remain.

## Problem
Of 39 restore and snapshot scenarios run on ef22d01 as an operator would, 26 reused a leaf. A truthful restore of a 12-hour-old backup
exhausted every key with the default `max_rate`. The only state that a restore did not roll back was the operator's memory, a receipt and the clocks.

## What changed from the first design, and why
journal/model.md has the counterexamples.

| first design | built | reason |
|---|---|---|
| Read the nearest store after applying | Also a majority, each read after the request arrived | One stale store let a reverted cluster answer. The distant read runs beside the commit, so it adds no round trip. |
| A mark is at most 5 s old by the wall clock | By the ledger's own clock | Clocks may differ by 10 s. |
| The leader has its term accepted | Every replica writes an elected leader's term, with the entry before its first | The leader alone needs a read and a write across 140 ms after its election, 490 ms in all. |
| A term that the log lacks is a missing mark | The log is truncated to where that leader continued it | A crash of everything during an election must not void answered bindings. |
| Every cold start empties the pacing bucket | Only a restore does; others withdraw the skipped distance | A key with `max_rate` 1 would sign once a second after a power loss. The line of S8 holds either way. |
| A tombstone for a move | The record names its set of stores | Growing from one store to three gave disjoint majorities. |
| `--stores-lost` writes a normal record | It also sets `lost_epoch` | A later restore of another backup trusted ceilings that covered only the first. |
| Certify below the ceiling | Only after this epoch's first accepted write | A skip to a ceiling that one store of three held is not an accepted ceiling. |
| Always skip to the end of the lower tree | Only if the log lacks that tree's certificate | A top height of 5 lost 3% per restore. |

The reserve counts leased leaves toward its limit of 1/256, since a cold start skips those too.

## Reads
At first every arrival and every apply asked all stores for a read. The nearest store's read after the apply covers the arrival too, so arrivals
now ask only the others. With one store, that halves the reads.

## A record of 1,000 keys on a real network
Every early run had 16 keys, so a record of 1 kB. With 1,000 it had 65 kB, and showed three faults. All figures are from 60 signers in three regions, with MinIO.

- **Reads.** After each change, every read in flight fetched the whole record from a distant store, in three round trips. This was found by reasoning, not measured.
  A reply now reads only a head of 640 bytes, which has its own HMAC.
- **Writes.** With head reads, p99 was still 150 to 154 ms in west and 176 to 179 in europe, one round trip above p50, with p99.9 barely higher. The first guess, that some
  signers had chosen a remote replica, was wrong: their connections showed equal traffic to the local one. The shape fits a lock that is held for one round trip each second,
  so the second guess was that MinIO locks the object while a conditional write's body arrives. Naming keys by 7 bytes of a hash puts the record into the initial window,
  and p99 fell to 107 to 120 and 120 to 145 ms. A record of over about 1,200 keys will show it again; the fix would be to let each replica write its own region's store.
- **Storms.** On a starved machine, 64 reads in flight per replica kept MinIO's writer from its lock. The mark aged, which caused more reads, and the cluster never recovered.
  The count now follows the store's lowest latency.
