# Release 0.5.0: the last changes, and the reproductions of 0.3.0's bugs

This check is model-made, by a model that wrote none of the code. It found no new bug.
One old reproduction reuses leaves again, within a limit that this release has accepted.

Temporary scripts, which are not in the repository, drove real processes in private network namespaces.
The machine had 32 cores and a load average of 45 to 200, so no timing here is a figure.

## The last changes of the safety core

Each run had three replicas, two signers and directory stores. Six clients sent batches of 1 to 300 requests for three teams.
The batches mixed new requests, duplicates and retries of every age, with seven forms of request ID and varying annotations.

A run fails on a retry with other bytes, a leaf with two requests, a panic, an exit or a divergence. Each run ended with a retry of every request.
All but the run with retired keys then compared the audit export with the IDs, digests, annotations and leaves that the clients knew. The scripts compared signatures, and did not verify them.

| change | run | result |
|---|---|---|
| A false match is cached as absent (33b64059); coarse filters (782c0198) | Two runs with a small index, and a `max_filter_len` of 60,000 and 12,000 bytes. They had 28 faults, 16 of them on the leader: kills, stops, pauses, erased disks and deleted index files. | 1.3 million bindings and 1.6 million retries, with no failure. The replicas cached 45,105 false matches, and built 97, 20 and 60 filters of 4, 8 and 12 bits. |
| Received bytes are sent on (f453f348) | Those two runs, whose debug build compares the bytes. A rolling upgrade from 0.4.0 with a release build and 12 other faults, in which one signer stayed on 0.4.0. | The upgrade had 436,975 bindings and 530,356 retries. Every audit record matched its request. |
| A retired key's leaf hashes are deleted (8407e634); the assertions of cbce73c2 | The replicas of 0.4.0 are killed under load, and start on this release. Three keys retire, with lower trees of height 5, 10 and 15. Then come restores of backups from after the retirement, from before it and from 0.4.0, and two generations. | The retired keys kept no file. After each step, all 39,073 to 74,635 kept requests had the same bytes, from restarted signers. The retired keys refused the lost ones with 410. |
| A job reads a discarded archive (5bbd509c) | Five restores abandon a replica, which then returns under load and discards its history. | 105,084 bindings, and no exit. Nothing shows that a job met the discard, so this run is weak evidence. |

Partitions start at 32 GiB of records, so the small index needed a patched debug build of 0372df6e. It had segments of 64 KiB, full runs of four chunks, and partitions of 8,192 bindings.
The patch also made one in 16 requests match a run's filter, and another one in 16 match a partition. The other runs used a release build from shortly before f41f832f, with all these changes.

To show that such a run can fail, a mutant cached every finished read as absent. The replicas diverged, and the cluster stopped after 6,392 signatures.

These conclusions come from reading:

- A failed read is cached with an end of 0, and a read of an older view with that view's end. So neither counts as a false match.
- A key's filter stores its own grade, so a new grant cannot change how an old filter is probed.
- An entry reuses the received bytes only if every item is a binding. Any later mutable access removes them.
- `state/leaves.rs` asserts that the frontier never falls. Only the start of an epoch passes a bound, and `check_epoch_start` first refuses one below the frontier.
- It also asserts that a leased leaf is below the ceiling. Only `skip_below` lowers a ceiling, and it ends every lease. The conversion of version 1's state leaves no lease.
- The recovery, evidence and dispatch rules that e12a5394 and 3ec18419 moved have the same conditions as before. The split of the operator's requests and of the status was not compared.

## The reproductions of 0.3.0's bugs

Model-made tests of release 0.3.0 left 172 reproductions, each of which shows one bug on unchanged programs. They use PostgreSQL, MinIO, proxies, faulty file systems, impaired links and memory snapshots.
On release 0.4.0, 163 of them passed. Here they ran on the release build of f41f832f, three at a time. Those that upgrade started from 0.4.0 instead of 0.2.0.

| kind of bug | cases | pass unchanged | pass after a change | no longer apply | other |
|---|---|---|---|---|---|
| A leaf is used twice | 32 | 22 | 4 | 4 | 2 |
| Confirmed data is lost | 22 | 15 | 3 | 4 | |
| A wrong answer | 34 | 32 | 1 | 1 | |
| A security hole | 8 | 7 | | | 1 |
| A crash, a hang or an outage | 64 | 60 | 2 | 2 | |
| An operator's command misleads | 12 | 9 | 2 | 1 | |
| All | 172 | 145 | 12 | 12 | 3 |

Each result is from one run. Some cases have a narrow window, and none was run on 0.3.0 again, so a pass is weaker evidence than a regression test.

### The three other cases

| case | result |
|---|---|
| All disks and all stores go back. The operator twice runs `recover --restored --stores-intact`, which is false. A signer with the lost history's mark then returns. | **The ledger did not seal, and 720 of 720 signatures reused a leaf.** Release 0.4.0 passed this case through the lineage, which [the generations](generations.md) deleted on purpose. It is a [documented limit](../docs/internals/safety/limits.md): a later restore can hide a rollback. |
| A reverted VM takes a store's retransmitted response for its own | No verdict. The script reached its timeout of 280 s after three of eight reverts, at a load of 100 to 200. Those three reused no leaf. The same case with a reverted process passed all eight. |
| An operator's certificate works after an upgrade, and after a revocation | The script reports a bug, because a certificate that nobody revoked still issues tokens. That is its documented right. The revoked certificate was refused, also with older files. |

### Changes to the scripts

| cases | change |
|---|---|
| Two of a suspect key, and a false stop time | `--generation 1` replaces the options of the skip by time. Unchanged, the last one passed only because its option is refused. |
| A region goes back with its store | The snapshot precedes the partition. A restart during the partition now stops signing, so the set-up failed. |
| Two returns to the older build | They wait for cluster version 5 instead of 3. |
| A restore while the coordinator's store is down | It passes `--stores-intact`, as the refusal asks. |
| A slow bucket, a long restore and a long backup | Their harness pads the archive with random annotations. With equal ones, the slow bucket's archive had 3 MB instead of over 70 MB. Two other cases that pad passed in both forms. |
| `bench check` with a doubled binding | It doubles the last binding, which is no longer the last record. |
| A renewed Google credential | It has a fourth store, so that no store holds most heads. |

### Cases that no longer apply

| cases | reason |
|---|---|
| Five of forced moves and refills | `--stores-lost` was removed from both commands. One of the five reports a pass for that reason. |
| Three of receipts and stop times | The skip by time was removed. They were not run. |
| A key's creation before its record, and a held request's timeout | Both put all heads in one store, which `cluster init` now refuses. |
| An unauthenticated PostgreSQL store | The default `sslmode` refuses the unknown certificate at the bootstrap. |
| An index of another history with the same last record | It needs a tree's leaf hashes in the archive. `rebuilds_index_of_another_history_that_ends_with_the_same_blob` tests the case. |

Two passes on impaired links judge only elections and gaps. At 3,000 requests a second, 11% of the requests failed on links of 300 kB/s, and 5% with a packet loss of 30%. The load was 116 to 158.
