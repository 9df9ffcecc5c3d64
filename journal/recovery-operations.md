# Operating a ledger with reservation stores

This describes release 0.2.0. [heads.md](heads.md) replaces its move of the stores, and the cost of `--nothing-lost`.

## When `recover --restored` asks about the stores

A restore trusts the stores' ceilings, so it needs a sign that the stores were not restored too.

| rule | result |
|---|---|
| The stores hold a mark that the log lacks, or nothing is missing and a process survived | It refused the plainest case. A backup taken just before the crash holds the record's mark, and a surviving signer knows a later entry. A test with real processes failed that way in one run of four. |
| Any surviving process is enough | Not built: a signer can outlive a storage array that takes disks and stores back by hours. |
| A process survived, and no node heard the ledger over 2.5 s after the record's last write | Chosen. Stores that went back by less than that go unnoticed. |
| Signers also remember the last accepted position | Not built. It would be exact and need no clock, but changes every reply and the signer's saved state. |

## Moving to other stores

Replicas read `reservation_stores` only at their start, and a restart of all of them on empty stores needs `--stores-lost`. So `move-stores` asks
for one restart at a time, and waits for `is_voter`: readiness needs the stores, so `cluster status --wait` cannot pace it. Signing pauses meanwhile.
Switching stores inside a running replica would shorten the pause to one write; it was not built, because moves are rare.

A store's ID was first the hash of its whole URL. Another `credentials_file` on a new machine would then have made every store count as empty.

## Defects that the tests and the runbooks showed

- A refill's write went on for a second after its acceptance, and recreated two stores that were emptied in that second. The first guess was
  MinIO, which accepts `If-Match` on an absent object; the same failure in two runs of two ruled a race out.
- After a seal for a mark of an earlier epoch, the skip by time started at this history's last accepted mark, which is later than the branch.
  It now starts at the record that the last cold start read. Two cold starts since the branch still make that too late.

## Memory snapshots in QEMU

Signatures in the lost history, from `scripts/memory_snapshots.py` (at 0879095) on a machine with a load average of 60 to 400:

| scenario | 5 s lost, two runs | 15 s lost | reused leaves |
|---|---|---|---|
| `cluster` | 150, 7 | 336 | 0 |
| `majority-site` | 146, 82 | 337 | 0 |
| `site` | 252, 221 | 1,238 | 0 |
| `replica` | 167, 146 | 393 | 0 |
| `cluster-and-store` | 30, 104 | 244 | 26, 97, 182 |

No scenario with an intact store returned a signature in the 3 s after the revert. After 5 s the guest's clock can still be within
`max_clock_error_ms` of the others, which is why that is the default. The run with 7 signatures showed little, so the script now waits for 100.
