# A cursor that survives restores

**Problem.** At the end of the log `next_cursor` was null, so a poller had to overlap by time. A cursor is an archive offset, and after a restore the same offset names other records: a reader would skip some, and never learn that the ledger had lost others.

| option | result |
|---|---|
| A sequence number in each record | Rejected: it changes the export's format, and a restore reuses the numbers. |
| The cursor carries a log mark, which the replica checks | Rejected: nearly every restore loses some idle entry, so it would report losses of no record. It also gives no position to continue from. |
| The reader compares only its hash chain with the ledger's | Kept as a second check. Alone it notices too late, after printing the other history's records. |
| The state lists where each restore cut the log, and the cursor keeps its own copy of that list | Kept. |

The first draft kept only the latest restore in the cursor. That fails if a second restore uses an older backup: the ledger then has no trace of the first one. With both lists, the histories share the records before the lower of the first two points that differ.

The stream reuses `GET /v1/audit`, and polls once a second, since each read is an entry of the log. A long poll would cut the median lag of 0.7 s, and would need a new kind of request in every node.

## Measured

Three replicas and six signers of two threads on a 32-core AMD EPYC, on loopback, with the requests of `leafsign bench` at 12,000/s for 45 s:

| run | records | lag: median, p99, maximum | backlog | p99 of the signatures |
|---|---|---|---|---|
| 1 | 536,672 | 679, 1,222, 1,273 ms | 113,712/s | 43 ms |
| 2 | 537,227 | 679, 1,221, 1,271 ms | 109,925/s | 44 ms |
| 3 | 535,016 | 653, 1,186, 1,240 ms | 112,842/s | 40 ms |

Between regions it was not measured. A page holds about 5,000 such records, so a round trip of 140 ms per page would leave about 27,000 a second.

## Refusals

They are not audit records: anyone can cause one, so they would let strangers fill the archive. The signer logs them, since only it knows the address.
A plain token bucket was rejected, because one flood would have hidden every other caller. Lines are merged per second instead, and each address has a share.
The reply to a refused request names no team, so the signer asks for it afterwards, off the request's path, once per token.
