# Release 0.5.0: the check of every promise

This check is model-made, by a model that wrote none of the service. It used [the independent check](independent-check.md), which records its clients' traffic during faults.

**On the final code, 58 of 62 runs passed, and [four failed](#failures).** No run reused a leaf, returned an invalid signature, changed a retry or miscounted a key, except the control that must.
One failure exceeded the limit on a pause. The other three aborted, so their final comparison with the audit log did not run.

## Promises

Every scenario with traffic applies the rules `P1-*` to `P5-*` to all of it. The table names the scenarios that aim at a promise. Those in bold are new.

| the brief promises | scenarios |
|---|---|
| No leaf signs twice after crashes, pauses and partitions | `dev-*`, `three-*`, `five-*`, `leaders`, `links`, `stores`, `short` |
| Nor after a restore from any backup or disk | `restores`, `wrong-answers`, `take-over`, `key-losses`, `leaves-restores` |
| Nor after a memory snapshot is resumed or cloned | `criu`, `qemu*` |
| A returned signature verifies, and a majority has recorded it | All: pyhsslms verifies each one, and the last audit export must have it |
| A retry returns the same bytes, and spends no leaf | All; **`races`** sends each ID to every signer at once |
| Skipped leaves are counted, and the capacity is never overstated | All: the counters are read throughout |
| Without a majority or a current lease, a node refuses | `three-*`, `five-*`, `stores`, **`six-double`** |
| High availability | `liveness-*`, `links`, `leaders`, `overload-*` |
| Restarts do not drain a key, and tree building does not stall a failover | Only a restore may skip a leaf (`P4-skipped`); the busiest key has trees of 32 leaves |

| the manual promises | scenarios |
|---|---|
| A new generation signs only in its own sector, even beside the old cluster | `stores-lost`, `wrong-answers` |
| Six replicas sign through a restart while a store or a region is down, and survive a region's rollback | **`six-double`**; **`six-a`** and **`six-b`** have the general faults |
| Replicas and regions change while the cluster signs | `members`, `members-faults`, `upgrade-members*` |
| A move of the stores survives any interruption | `moves-*` |
| A pool scales without a failed attempt | `members`, `members-faults`, `kubernetes` |
| A partial copy votes, and becomes a full one | `partial` |
| Trees are built in advance, and add nothing to a restore's skip | **`campaigns`** |
| A spent tree's leaf hashes are deleted | `leaves-*`, `upgrade-leaves` |
| `sign-batch` resumes, keeps the order, and spends no second leaf | **`campaigns`** |
| A message needs two people's approval, and is signed once; no restore undoes the requirement or revives an approval | **`approvals`** |
| No restore revives a retired key | **`approvals`** |
| A login's retries give one token, which works after its eviction, ends with its revocation, and is named in the audit log | **`logins`** |
| A rotation of the key-encryption key continues through faults; the retired key opens no later backup, and an earlier backup can be restored | **`key-rotation`** |
| `audit tail` misses no record, repeats none after SIGTERM, and stops at a restore | **`audit-stream`** |
| Revocations, freezes, quotas and rate limits hold on every signer | The scenarios without restores |
| A change takes effect at most once | `changes` |
| Teams take turns under overload | `overload-*` |
| The upgrade from 0.4.0 is a rolling restart; data of 0.1.0 opens | `upgrade*`, `first-release` |
| Routes, errors and exit statuses are as documented | `interface` |

The new scenarios' controls are edited records, which their own rules must reject. `races` and `six-double` reuse the 30 edits of `dev-a`; `six-a` and `six-b` have no rule of their own.
The control of `key-rotation` is an earlier backup that the retired key does open. The direct expectations, such as the refusal of a retired key, have none. The new scenarios have had no second review, and `scripts/test` does not run them.

**Not checked here:** 12,000 requests a second on 60 signers, since these runs have a few hundred; a snapshot that is two hours old (the oldest had 30 s); lost unsynced writes, full disks and real buckets.
No scenario has approvals of changes, people's logins, tickets after a restore, `key import`, certificates, device formats, a KMS or the Python package.

## Runs on the final code

Seed 289576 was drawn at random. All 54 scenarios ran on a release build of f41f832f, and eight of them also with another option. The earlier builds were 780e8d3 and ef22d01.
The runs had 3,670,541 attempts and 1,048,699 distinct signatures. Other jobs kept the load average at 90 to 164 on 32 cores, also during the scenarios that limit latency.

| scenarios | outcome |
|---|---|
| `dev-a`, `dev-b`, `three-a`, `three-b`, `five-a`, `five-b`, `six-a`, `six-b`, `six-double`, `leaders`, `races`, `short` | passed |
| `stores`, `links`, `liveness-3`, `overload-3`, `overload-5` | passed |
| `liveness-5` | **failed** |
| `restores`, `stores-lost`, `key-losses`, `wrong-answers`, `take-over`, `moves-a`, `moves-b`, `moves-stalled`, `moves-take-over` | passed |
| `members`, `members-faults`, `partial`, `leaves-damage`, `leaves-restores`, `changes`, `interface`, `kubernetes` | passed |
| `logins`, `approvals`, `campaigns`, `audit-stream`, `key-rotation` | passed |
| `upgrade`, `upgrade-crash-1`, `upgrade-crash-2`, `upgrade-members`, `upgrade-members-short`, `upgrade-leaves`, `first-release` | passed |
| `upgrade-members-faults` | **failed** |
| `criu`, `qemu-site`, `qemu-replica` | passed |
| `qemu`, `qemu-majority` | **failed** |
| `control` | passed: the checker reported its 100 reused leaves |
| With `--postgres`: `stores`, `restores`, `stores-lost`, `six-double`, `moves-stalled`, `members-faults`, `upgrade` | passed |
| With `--duplicate-head-writes`: `leaders` | passed |

The checker rejected all 133 edited histories, and each of the 39 controls of the new scenarios held.

### Failures

| run | load average at its start and end | what happened |
|---|---|---|
| `liveness-5` | 101, 109 | Signing paused for 3.2 s, against a limit of 3 s, when all replicas restarted and the signers' links returned. A leader was elected after 1.5 s and confirmed after 2.0 s, and a second election began after 2.6 s. |
| `upgrade-members-faults` | 121, 123 | After the replacement of a region, the cluster was not ready within 45 s. It kept signing, with a longest gap of 9.1 s. Links had round trips of 0.3 to 10 s, and an emptied replica had copied 71% of 4.8 MB. |
| `qemu` | 92, 121 | `cluster bootstrap` got no answer from the emulated guest, whose requests to the stores timed out. No trial ran. |
| `qemu-majority` | 149, 137 | Signing resumed after the revert. A batch of the final retries then had no known outcome within 45 s, while the replicas held several elections. |

All four fit a lack of CPU time, and the second would also fit a saturation of the check's relay, which is one Python process. No cause is confirmed.

These further runs served the diagnosis, with the same seed and unchanged limits. They do not replace the failures.

| run | load average | outcome |
|---|---|---|
| Only that step of `liveness-5`, four times on each of f41f832f and 665e609b, side by side | 101 to 150 | All passed. The longest gap, which includes the 7 s without signers, was 7.8 to 8.8 s and 7.9 to 8.4 s; in the failed run it was 10.6 s. |
| `upgrade-members-faults`, once | 81, 80 | passed, with 36,789 signatures |
| `qemu`, once | 101, 61 | passed all seven trials, with 29,483 signatures |
| `qemu-majority`, once | 101, 81 | passed |

## Faults aimed at the last changes

These ran earlier, on 3f2b2ca8, at load averages of 50 to 180. That build has the final `consensus/`.

| change | test | result |
|---|---|---|
| Elections (3384c5d5), beside 0.4.0 | 25 faults of the leader and 3 restarts of all replicas, each with one, two and three upgraded replicas | No finding in 20,301 signatures |
| The earlier campaign after a restart | All disks and stores go back, which is a stated limit. One signer is a witness from before the copy, and another has the lost mark. | See below. |
| Repeated request IDs (cbb32773, 7d1f8d46) | `races`, twice | No finding |
| Logins (df051756, 597917ac) | `logins` | No finding |
| The record's thread (e15e8dcc) | `stores`, `restores`, `stores-lost`, `wrong-answers`, `moves-stalled`, `upgrade`, `criu` | No finding |
| Assertions (cbce73c2) | The same, and five runs of about 4 minutes with random rollbacks, losses and wrong answers of any number of disks and stores, on three and six replicas. These went beyond the limits, and looked only for exits. | No panic and no exit |

**The time for a second witness has halved.** If the signer with the lost mark could connect within 0.3 s of the restart, the ledger sealed itself without a signature, in 7 of 7 trials on each build.
If it was cut off for 3 s, both builds signed until it returned. The first signature came after 0.34 and 0.42 s, and on 665e609b after 0.68 and 0.69 s.
An earlier series did not copy the disks and the stores at one instant, and is not counted. In it, 3f2b2ca8 also signed three requests when that signer was 0.6 s late.

**One wrong answer was found, and is fixed.** In `six-a` with seed 1, a batch had one request twice, and both results said `replayed: false`. They had the same bytes and one leaf.
The signer had been paused. By reading, it had dropped abandoned requests from a submission, and then matched both duplicates with the first equal result; 0.4.0 has the same code.
3eddf04c fixes it, and has a test of the signer's core. Two attempts to provoke it again on real processes of the unfixed build failed, so the final runs do not confirm that fix.

**`key create` did not return within 120 s** in one of the random runs. A repetition showed it waiting at 96% while two of three stores were empty, which `cluster status` reported.

The first runs of `logins` and `key-rotation` failed on the check's own mistakes: a field that a login's reply does not have, a second revocation of one token, and the wording of a rotation that had already finished.
