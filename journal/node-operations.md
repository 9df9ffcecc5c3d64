# Running nodes: replacement, revocation and the allocator

## Replacing a machine

The plan was to change `ledgers` and restart each node. That cannot work: with one of three replicas
lost, restarting a second one leaves no majority, and a restarted replica does not vote until it has
rejoined. So nodes poll their configuration and TLS files twice a second.

Revocations travel as a standard CRL inside each node's `ca.pem` (see [revocations](revocations.md)). Open
connections are verified again when the file changes, and session resumption is off, so that neither
outlives a revocation. Keeping the list in the ledger was rejected: a restore would undo it, and it
must work while the ledger is sealed. The cost is that the operator copies files to every node.

## Panics

`panic = "abort"` is in the workspace's profile, which a packaged crate does not carry. There a
violated invariant would have ended one task and left the node serving. A panic hook now aborts.

## Allocator

mimalloc 3 against glibc in the ledger: `scripts/ledger-throughput run --steps 100000 --duration 20
--params h15w2/h15w8`, alternating, on 32 shared cores at a load average of 55 to 200.

| | CPU seconds, both followers | follower RSS, MB | p99, ms |
|---|---|---|---|
| glibc | 47, 59, 57 | 106 to 112 | 27, 26, 55 |
| mimalloc | 49, 54, 55 | 176 to 204 | 16, 32, 40 |

The CPU difference is within the noise, and memory nearly doubles, so the system allocator stayed, until [a later profile](capacity.md#where-120000s-waited).
The leader's time includes building the keys' trees, and says little. The signer was not compared.

## Backup

The first version kept one 4 MiB read in flight; [transfer.md](transfer.md) describes its replacement.

The first test of nested restores used a key with `max_rate` 1, and took 164 s. A restore leaves no
burst, so each round of 50 signatures waited 50 s. That is by design, and the manual now says so.
