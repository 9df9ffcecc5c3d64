# Independent check of the promises

This check and its conclusions are model-made, by a model that wrote none of the service. The program is
[scripts/independent_check](../scripts/independent_check). It was written from the interface and the manual, has its own
HTTPS client and checker, and verifies every signature with pyhsslms.
The sections are in order of time; [The ledger with reservation stores](#the-ledger-with-reservation-stores) and then [Heads](#heads) amend the rules of the first ones.

## Promises, and the rule that checks each

| promise | rule |
|---|---|
| P1: no leaf, at any level, signs two things, across restores too | `P1-reuse`, by (tree identifier, leaf) in the signatures; `audit-reuse` |
| P2: a signature verifies, has the key's parameters, and is in the ledger after any crash | `P2-invalid`, `leaf-index`, `P2-unrecorded` |
| P3: a retry gives the same bytes on any signer and spends nothing, also when frozen, exhausted or over a limit | `P3-different`, `P3-refused`, `P3-replayed-flag`, `P3-spent`, `P3-rebound`; each run ends by retrying every request that was not refused |
| P4: the counters add up, are linearizable, and never overstate what remains | `P4-sum`, `P4-state`, `P4-stale`, `P4-overstated`, `P4-spent-lost`, `P4-final` |
| Only a restore skips leaves | `P4-skipped` |
| P5: no signature and no figure without a majority, or while sealed | `P5-signed`, `P4-unconfirmed` |
| A refusal spends no leaf, and has its stated cause; a small key gives exactly its capacity | `refusal-spent`, `refusal-without-cause` |
| Revocations, freezes, quotas and `max_rate` hold on every signer; a restore suspends all teams | `revoked`, `frozen`, `quota`, `pacing`, `suspended` |
| A restore loses only the bindings after its copy, and the last "0.2 s or so" (taken as 1 s) | the exemption in `History.is_retained` |
| Each runbook ends in `ready`, by itself where it says so; no node exits on its own | `aborted` (after 45 s), `crash` |
| `recover` refuses what a running node contradicts | `interface` |
| Names, status codes, `Retry-After`, exit statuses, `--json`, `dev` on an existing directory | `error-format`, and 442 expectations under `interface` |

Seven clusters run at once. Twenty faults without data loss are applied to `dev` (3 replicas) and to `cluster init`
(5 replicas, `max_pause_ms` 4,000). One cluster goes through twelve restore steps in a seeded order, while a key is held at its
ceiling. Each loaded cluster gets 250 to 400 attempts a second.

## The checker can fail

- A throwaway cluster is rolled back and unsealed with a false `--nothing-lost`. The run fails unless the checker then reports reuse.
  It reports 97 reused leaves.
- 28 edits of a clean history must each be reported under their own rule. One was missed at first: the bound on `spent`
  counted requests whose outcome was unknown, even after they had been settled as refused. The bound is now exact.

## Findings

No run showed a violation of P1 to P5.

| finding | change |
|---|---|
| Rolled-back replicas accepted a false `--nothing-lost` while the signers, just resumed from a 2 s pause, were reconnecting. The ledger sealed itself again, and no leaf was reused. | `recover` waits up to 5 s for all replicas and all signers with a session, and warns about the rest. The step now resumes the signers after `recover` starts: it fails without the change, and passes with it. A signer that stays silent longer is still not consulted. |
| With no replica answering, `cluster status` printed an error in place of `unavailable`, and `--json` had no `state`. | It prints the report, and exits with 1. |
| After a restore, the audit log had one record more than `spent` for two keys: a voided binding keeps its record. | Intended, and now documented. The check demanded equality. It now allows a difference, or a second record of a request, only for bindings in the last second before a restore. |
| `sign absent good` signed nothing, against the manual. | Intended; the manual is corrected. The check now tests a missing path and a later failure separately. |
| After all signers crash, signing stops for 5 s even if they restart at once: new sessions wait for the old ones to expire (R3). | Documented, not shortened. |
| A signer saves its mark once a second, which the manual left out. | Documented. |

The two replaced checks have a [second review](#review-of-the-two-replaced-checks).

## Runs

The machine had a load average of 35 to 110 on 32 cores. A run takes about 3.5 minutes.

| seed | build | result |
|---|---|---|
| 1 | 9e06fad | Aborted by faults of the check. Three paused replicas also died when the shell that had started the run in the background ended, the one with a recorded status from SIGHUP. It did not recur in the foreground. |
| 1, 2 | 9e06fad | All findings but the first. |
| 3 | with the `cluster status` fix | The first finding. |
| 3 | with stored leaf hashes and the `recover` fix | Passed. |
| 4 | the same | One cluster did not start, because two runs chose the same ports; the range is now reserved. The other six passed. |
| 4 | 41b0e51 and the `recover` fix | Passed: 181,880 attempts, 53,143 distinct signatures, 8,913 status reads. |

Longest time without any signature in the last run:

| fault | gap |
|---|---|
| Rolling restart; a corrupt disk | 0.1 s |
| The leader killed or paused, or back on an old or empty disk; a signer paused | 0.4 to 0.6 s |
| All signers killed and restarted | 5.1 s |
| A majority or all replicas down for 0.5 to 3 s | 3.6 to 7.2 s |
| Everything killed, with 2 s before `--nothing-lost` | 10.9 to 11.7 s |
| A restore | 2.7 to 10.9 s |
| 40 overlapping kills, pauses and starts, over about 11 s | 18 to 25 s; 36 and 40 s in one earlier run, whose logs were not kept |

## Not covered

Partitions, clock jumps, memory snapshots, lost unsynced writes (SIGKILL leaves the page cache intact), a full disk, peak load,
and HTTP/2 under faults. The simulator and the fault runs cover some of these; see [testing](../docs/internals/testing.md).

## Review of the two replaced checks

This review is model-made, by a model that wrote neither check. It read the code and ran nothing. The first versions
were never committed, so it compares the checks with their descriptions under [Findings](#findings).

- **The audit check is as strict without a restore, and weaker after one.** Without a restore, it still requires one
  record per request, and `spent` equal to the counts of records and of signatures. After a restore the old equality was
  wrong, but its replacement is a range, not a corrected equality. It exempts every binding within 1 s of the last one
  before the restore, five times the documented 0.2 s, whether or not it was voided. A `spent` that is too low by those
  bindings passes, and so does a second leaf for one of their requests. No history edit tests that boundary.
  `P1-reuse` and `audit-reuse` have no such exemption. An exact check needs the set of voided leaves.
- **The `sign` check is as strict.** A missing path must give exit status 1 and leave `spent` unchanged. The old
  expectation, that one failed file does not stop the others, is still tested, with an unwritable output path.
  The manual was changed to match the program, and states both cases.

## Rerun after the last fixes
Seed 11 passed on a release build of cbdf191, and the checker rejected 28 of 28 edited histories.

## The exemption, narrowed
A voided binding keeps its audit record, and counts as spent until a retry replaces it. So the counts never needed an exemption.

| rule after a restore | before | now |
|---|---|---|
| `P4-final` | a range, as wide as the last second's bindings | `spent` equals the number of recorded requests |
| `P2-unrecorded`, `P4-spent-lost`, `P4-stale` | everything up to 1 s before the copy | everything up to the copy |
| `P3-different`, `P3-refused`, `P3-replayed-flag` | the same | everything that the copy's log must have witnessed, and at least up to 1 s before the copy |
| `P3-rebound` | a second record, only within 1 s of the last binding | unchanged |

A signer shows the mark of an answered request with its next one. If clients saw both end before the copy, the copy witnesses every
binding that was returned before the first began. With seed 11 this left 21, 28, 41, 59, 79 and 207 ms of the six copies exempt from P3.

It cannot be exact. No interface lists the voided leaves, heartbeats witness bindings too, and the manual's 0.2 s is "normally", not a bound:
it grows with any stall of the signers. `P3-rebound` alone covers bindings whose reply no client received, for which there is no evidence but the time.
Three new edits of the restore history test the boundaries. Seed 11 passed the `restores` scenario and rejected all three. Seed 12 passed `dev-a` and showed no violation in `restores`,
but one edit went undetected: it selected a record by a leaf index that the reply lacked, and so changed nothing. It now selects by request, and that same history rejects all three.
These edits have had no second review.

## Overload
A second model-made round, by a model that wrote none of the service, on a release build of 10d10eb. The limits in `overload.LIMITS` were set before the first run.

| promise | rule |
|---|---|
| Teams take turns at a congested ledger | `starved`: a quiet call takes at most 3 s, or 8 s in a phase that starts with a fault |
| Overload does not collapse the service | `collapse`: in every 5 s, goodput is at least 40% of what the links carry, or 10% after a fault |
| The limit ends after the last late answer | `not-recovered`: from 5 s after the overload no attempt fails, and a quiet call takes at most 1 s |
| One bad link or one slow follower stops nothing | `starved` and `collapse`, with at least half of the offered load |
| A catch-up and a backup yield to other traffic | the same rules while they run; the replica must be ready 45 s after the limit ends |
| Retries of a token's creation make one token | `interface`: 201 and then 409, as many tokens as secrets, and each secret authenticates; also in the fault scenarios |

Not covered: a slow disk (a slow follower's links stand in for it), saturated signer cores, and the Rust client's retry budget and `token create`, since this check has its own client.

### The collapse at 10d10eb
**The service collapsed when all links fell to 100 kB/s under 1,300 requests a second with IDs of 250 bytes.** With 3 and 5 replicas, goodput was near zero
for most of the 50 s or more that the limit lasted, and the quiet team got nothing either. No run violated P1 to P5, and the quiet team was served within a second of the limit's end, or once after about 5 s.
Seeds 101, 102 and 103 agree. Twice, a few attempts also failed in a phase without a limit, at a load average above 50 on 32 cores.
At 300 kB/s (one run, 3 replicas, without the safety checks) a quiet call took at most 2.3 s, and goodput was 140 to 475 a second, of about 1,060 that the links carry.

The logs show a change of leader within about a second of the limit, and more after it. With 3 replicas, one leader then stayed for 26 s and bound 11 requests.
The following causes came from reading that commit's code, and these runs confirmed none:

- Heartbeats and votes queue behind appends and forwarded proposals. A batch of 100 takes 290 ms on such a link, about the election timeout.
- Each change of vote forwards all pending proposals again, to a candidate too.
- A signer's window starts only from late *answers*, and a replica forgets a proposal's waiter after 3 s. Without answers nothing limits the signer.
  Starting the window after 900 ms without an answer did not end the collapse (one run).

During the collapse, replicas also reported a seal that was not one, and that ended by itself. They blamed a peer's clock, although all share one; its heartbeats were presumably queued.
With seed 102 and in the run with the earlier window, a follower logged "the ledger was rolled back" and advised `recover --restored`, although two of the three disks were intact.
[Cold start](cold-start.md#a-rollback-reported-without-proof) has that message's fix, and [the rerun](#rerun-at-3681a50) has the current results.

### The longest gaps without overload
All gaps above 9 s in the fault scenarios of seeds 101 to 103 have the same parts. The longest were 21.0 s (a pause of everything for 11.5 s) and 18.5 s (overlapping faults).

| part | time |
|---|---|
| The faults themselves, and about 2 s until the replicas report the seal | up to 14 s |
| The check waits, and runs `recover --nothing-lost`; a long pause of only a majority needs neither | 2 to 3.5 s |
| The new epoch elects a leader | 0.2 to 0.5 s |
| The sessions of dead or paused signers expire (R3) | 5.1 s, or none |

The gaps of 36 and 40 s did not recur, and remain unexplained. Those seeds passed the other seven scenarios.

`fault-run random` with 9 signers at 1,500 requests a second passed with 3 replicas (seed 7301; 403,110 requests) and with 5 (seed 7502; 389,337): no failure, violation or skipped leaf.
The longest gap was 3.5 s in both, when all replicas restarted. No frozen signer was lost.

## Rerun at 3681a50
A third model-made round, by a model that wrote none of the service, on a release build. The check is unchanged since 94bd334. Each seed ran once, with all nine scenarios.

**Seed 102 failed: `overload-3` missed two limits.** The other eight scenarios passed, and none violated P1 to P5.
The checker rejected 28 of 28 and 3 of 3 edited histories, and found the control's 97 reused leaves. The load average was 1 at the start and 4 at the end, on 32 cores.

| phase at 100 kB/s | limits: quiet call, goodput | 3 replicas | 5 replicas |
|---|---|---|---|
| All links become slow | 8 s, 35/s | **9.3 s**, 105/s | 2.9 s, 193/s |
| A backup | 3 s, 142/s | 2.8 s, **112/s** | 1.5 s, 203/s |
| The leader is killed | 8 s, 35/s | 2.5 s, 198/s | 1.9 s, 194/s |
| An empty replica starts | 8 s, 35/s | 2.0 s, 238/s | 1.4 s, 199/s |
| It catches up | 3 s, 142/s | 1.7 s, 197/s | 1.7 s, 217/s |

Each cell has the longest quiet call and the lowest goodput in 5 s. Signing no longer stops, and neither cluster logged a seal or a rollback.
With 3 replicas, the leader changed 0.3 s after the limit began, and goodput stayed near 110 a second for about 13 s. Whether the election caused that is unconfirmed.
The longest gap in the fault scenarios was 20.6 s, in the long pause of everything.
The three edited histories of `overload-3` did not run, since they need a passing run. Applied by hand to the passing history of `overload-5`, all three were rejected.

**Seed 104 failed without a usable result.** The machine's disk filled about 30 s into the run. Replicas exited with `No space left on device`, two of them by SIGABRT,
and most of the report was lost. `interface` and `control` passed; `restores` aborted and `dev-b` reported the exits. It was not repeated.

A reading of the changes since 0d977bc found nothing that breaks P1 to P5. The second connection only reorders frames, which the protocol already allows.
Every conflict still refuses a vouched start and `--nothing-lost`. While commits are slow, the leader proposes fewer `Witness` commands, so a restore of a copy from that time
can void more than the usual 0.2 s of bindings. No scenario restores such a copy.

## Rerun at 1064e86
A fourth model-made round, by a model that wrote neither the service nor the check, on a release build. Two failed runs preceded it:

- A developer's run of seed 201, shortly after 57972ee, failed in `dev-a`. A replica read an archive record that the check had damaged, and exited with status 1
  instead of replacing its data. 721a028 is the fix.
- An independent run of seed 102 on dd8b070 met all overload limits and violated no promise, but failed in `restores`: "the edit for rule P3-refused was not detected".
  The edit removed an attempt that defined the restore's cutoff, and so became legal. 555ab6b changes that edit, and is the only change to the check since 94bd334.

### Review of 555ab6b
**The check is at least as strict.** No rule or limit changed. The request's other attempts keep their times under another ID, so every cutoff stays.
Edits apply only to a clean history, so only the injected retry and the witnessed attempt can contradict each other.
In the failed history, the old edit moved the cutoff from 4.6 ms after that attempt to 3.6 ms before it. The new edit gives exactly one finding, which names those two attempts.
There is none without either attempt, with the rule disabled, or with the cutoff just before the witnessed attempt.

### Results
Each seed ran once, with all nine scenarios. **Seeds 102, 104 and 307 passed, and seed 201 failed.** No run violated P1 to P5.
A low-priority simulator shared the 32 cores, and three clusters of the [further checks](#further-checks) ran beside each of the first three seeds.

| seed | result | phases that start with a fault (8 s, 35/s) | congested phases (3 s, 142/s) | longest gap |
|---|---|---|---|---|
| 102 | passed | 3.8 s, 107/s | 1.1 s, 181/s | 20.9 s, long pause of everything |
| 104 | passed | 3.0 s, 130/s | 1.8 s, 163/s | 20.9 s, the same |
| 201 | **`not-recovered` in `overload-3`** | 3.7 s, 106/s | 1.6 s, 192/s | 20.8 s, the same |
| 307 | passed | 3.8 s, 107/s | 1.7 s, 178/s | 22.4 s, overlapping kills and pauses |

The middle cells have the longest quiet call and the lowest goodput in 5 s, of both cluster sizes. The checker rejected every edited history; those of the failed scenario did not run.

**With seed 201, six attempts failed in the first phase, before any limit or fault.** They were single flood requests that started in the phase's first 0.3 s and exceeded their timeout of 0.5 s.
The ledger was not the delay: the audit log dates their bindings at most 0.08 s after they were sent, status reads took at most 0.1 s, and no replica campaigned.
Two of the three signers had a backlog, with replies up to 2 s late. It began in the 2 s of warm-up, on a key that was 1 s old,
and included 0.6 s without a binding at the end of the first lower tree. It was gone 1 s into the phase.
Why those signers were slow is unconfirmed. Each has two threads, trees of new keys were due, and twelve clusters were starting; the five-minute load average was 40 after the run.
The round at 10d10eb saw such failures too, at a high load. The seed was not repeated.

### Further checks
Throwaway scripts ran these with the check's workload and checker. None violated P1 to P5.

| check | result |
|---|---|
| A running replica's archive is damaged: follower and leader, before and after its binary file is replaced, with 3 and 5 replicas | In all 8 cases it restarted under its process ID, was ready within 2.1 s of the damage, and had its peers' archive. The longest gap was 0.2 s. |
| The source of an empty replica's copy, leader or follower, is killed at about 40%, on links of 1 MB/s | All 9 copies resumed after the verified records. With 5 replicas the longest gap was 0.3 s. With 3, the ledger sealed and recovered by itself: gaps of 3.8, 6.5 and 10.6 s for a source that was down for 1, 4 and 10 s. |
| A rolling upgrade from 085846a: 3 replicas, then 3 signers | The longest gap was 0.1 s. All 2,723 requests signed before it got identical bytes afterwards. |

- A copy whose source is killed and stays down waits about 15 s before it turns to another peer, as for a silent link. Its log message says "no reply within 5s".
- An empty replica replays a log of up to 30,000 entries, and copies no archive. Three first attempts at the second check timed out waiting for a copy.
  It needed `log_retention_len = 4096` (6 copies) or a longer log (3 copies). The check's own clusters have neither: with seed 201, only `restores` logged a copy.

## Rerun at 8581cab
A fifth model-made round, by a model that wrote neither the service nor the check, on a release build. Each seed ran once, with all nine scenarios.
**Seeds 201, 102, 104 and 317 passed.** No run violated P1 to P5. In each, the checker rejected all 34 edited histories and found the 97 reused leaves of the control.
A low-priority simulator with 18 threads shared the 32 cores, and the five-minute load average was 42 to 49 when sampled. No other cluster was started.

| seed | result | phases that start with a fault (8 s, 35/s) | congested phases (3 s, 142/s) | longest gap |
|---|---|---|---|---|
| 201 | passed | 2.8 s, 153/s | 1.7 s, 179/s | 23.6 s, overlapping kills and pauses |
| 102 | passed | 5.0 s, 103/s | 1.1 s, 191/s | 20.8 s, long pause of everything |
| 104 | passed | 3.0 s, 110/s | 1.7 s, 196/s | 20.8 s, the same |
| 317 | passed | 4.2 s, 123/s | 1.2 s, 178/s | 21.1 s, overlapping kills and pauses |

The cells are as in the previous table. In the phase that seed 201 failed at 1064e86, no attempt failed, and the longest quiet call took 0.8 s of the allowed 1 s.
A seed does not fix the scheduling, and three more clusters ran beside the failed run, so this pass alone does not prove the fix.

### Review of 7c4a36d
By reading only. **It loses no wake-up and does not spin.** A thread waits only if, under the lock, no request is queued and no slice is due.
A request's turn always takes work, and a thread that passes over a due slice wakes another.

**It can starve tree building while requests stay queued.** `served_at` is when a thread *takes* a batch, so the batch's own duration counts as time without service.
If a batch takes 20 ms or more on one thread, or 40 ms or more on two, every decision falls in a request's turn, and no foreground thread runs a slice.
Batches have up to 64 signatures, so a saturated signer that gets a fraction of its cores can reach that, and its idle-priority threads then get little time too.
Building resumes when the queue empties, at the latest when the keys run out of built trees. This costs latency and affects none of P1 to P5,
but the share that docs/internals/architecture.md guarantees does not hold then. The unit test has steps of 1 ms and cannot show it. It was not reproduced.

### Review of 248eb36 and 58fee5b
By reading only. **The tie now goes to the lowest slot, as in `Survey::choose_founder`.** The known commit index equals the one that `Reviewer` uses,
and the added sessions are those open from that index on. For the same founder, the pair excuses only what R3 requires.

- The founders can still differ. The service first excludes uncounted disks (R5), and the simulator does not. If an uncounted replica has the highest log, or wins the tie,
  the simulator takes that replica's commit index, and can allow an operator needlessly or expect an automatic start wrongly. No such seed was sought.
- The index comes from the replica under test, so a defect that left it too low would be excused. The older allowance for the last 1 s is also wider than R3.

These affect only the check that a recovery needs no operator.

## After the delayed refusal
A cluster test failed once because curl 7.88 reported a protocol error for a 503. The presumed cause is that the response overtook the upload, so f7594a9 makes a refusal wait for the body.
The failure was not reproduced, and the change has no test of its own. Seed 102 passed on that commit, run once by a model that wrote none of the service; the other seeds were not repeated.

## The ledger with reservation stores
A model-made round, by a model that wrote none of the service. The machine's 32 cores had a load average of 100 to 280, so no latency here means much.
The unchanged check failed all seven scenarios that ran on f303fec (seed 401), each because it encoded 0.1.0. The replacements have had no second review.

| the check expected | the manual now says | the check now |
|---|---|---|
| Only a restore skips leaves | A cold start skips the reserve | `P4-skipped`: no skip between two status reads, unless a step that may cause a cold start or a restore lies between them. That now also holds after a restore, apart from retries of voided bindings. `P4-skip-cost`: each costs at most 1/256 of the key, one leaf per attempt, and for a restore one lower tree. On an idle cluster, `skipped` must equal the earlier `reserved` exactly. |
| A restore voids only what no signer witnessed, and at most 1 s | It voids the log's "last second or two" | 2 s. **This is weaker**, as the promise is: clients see no evidence of which mark was accepted. The oldest voided binding in six histories was 0.55 s older than its copy. |
| Every restore needs the latest receipt | Only `--stores-lost` does | The same twelve steps run twice: with intact stores, and with lost stores and receipts. |
| A false `--nothing-lost` reuses leaves (the control) | It is refused | The control rolls back the stores too, and answers `--stores-intact`. |
| `sign` signs the other files if one output is unwritable | It signs nothing | No file and no leaf. A frozen key provides the failure that lets the other file through. |
| `team resume --all` resumes every team | Not one that was suspended by name | Both cases. |
| A dead signer's session blocks a cold start, so steps waited 6 s | No such rule | The waits are gone. |

### New promises, and their scenarios
| promise | scenario | shown to fail by |
|---|---|---|
| One store may fail. Without a majority signing stops, at once or within 5 s, and resumes at no cost. An empty store is never filled automatically. | `stores` | The control claims a stop with one store down: 100 `P5-signed`. |
| With intact stores, no answer reuses a leaf. | `wrong-answers` | The control: 100 `P1-reuse`, 100 `P2-unrecorded`, 200 `P3-different`. |
| `recover` is refused beside a serving ledger, and `--take-over` seals that one. | `take-over` | The same rules; no control of its own. |
| Links use UDP despite loss, and TCP when it is blocked. A partition never seals the ledger. | `links` | One byte count must show over 80% UDP in two steps, and over 80% TCP in another. |
| Builds may differ in policy. | `upgrade` | No control; [upgrades](upgrades.md) has the reuse of 0.1.0. |

- The kernel had no `netem`, so a relay in Python drops the packets. It must also delay them: under 5 ms a link uses TCP, so **no earlier scenario had used UDP for its data**.
- The stores are mocks, so that they can go stale, and so that a cluster fits on 2 cores.
- A rollback of 0 to 0.3 s never got `--nothing-lost` accepted, and so tested nothing new. The stores now refuse writes during the lost history,
  and the signers lose their disks. The answer is then accepted, and only the ceilings prevent reuse.
- The first control saved the records before the disks. That passed once; then the ledger noticed records older than its log, and refused.
- Two findings were the check's own. Its copy of a disk paused two replicas past `max_pause_ms`, which rightly caused a cold start.
  And it rolled the stores back under a sealed ledger, which rightly reported that the record still changed.
- The mock stores lacked byte ranges, and failed every scenario once the replicas read only the head of a record.
- The second build had other lease and reserve settings, wire version 4 and cluster version 3.

### Findings
| finding | evidence | change |
|---|---|---|
| **A refused request could spend a leaf.** A replica forwards its pending requests again to each new leader. One copy was refused and answered with 429 or 409, and another was bound up to 7 s later. The signer had sent one copy, so it took the refusal as definite. | 23 requests in `dev-b` and 6 in `five-a` (f303fec, seed 401). `leaders` was written to reproduce it: 29 requests (4026c84, seed 402). | e39d274: a refusal is definite only if one copy exists. The five runs that had failed then passed. |
| **In an epoch that `--stores-lost` began, rolled-back stores went unnoticed,** although the log held a later accepted mark. That is within the documented limit, but other epochs refuse it. | `stores-lost` resumed by itself on such stores. With the disks rolled back too, a throwaway script got `--nothing-lost` accepted and 58 leaves reused; without the earlier `--stores-lost`, it was refused (4026c84). | a2417d1. A step of `stores-lost` now does this; before the fix it found reuse. |
| **`overload-*` missed its limits** on slow links that pass only TCP. The leader changed repeatedly. | Alone, `overload-5` signed 123 a second during a catch-up, against 142 (4026c84, seed 402). Beside 15 other clusters, both failed, and `overload-3` signed nothing for 10 s after the leader was killed (e7f714a, seed 403). | 516ec07: control frames have their own TCP connection. Both then passed once, on a less busy machine. |

### The run on 367c63b
Seed 404 ran once, with all 18 scenarios, at a load average of about 30. **Seventeen passed, and none violated P1 to P5.** The checker rejected all 35 edited histories.
`interface` failed the comparison of `skipped` with the earlier `reserved`. The report cut off the key that differed, but four probes showed that only one reserve
changes there: pacing had held it back, and it grows by one leaf a second while the cluster is idle. That key is now frozen first, and the comparison stays exact.
It then held on 367c63b, but that run aborted later: `dev` found a signer's port in use, 3 s after its nodes had been killed. The holder was not identified;
other clusters shared the machine. On 42c4f3d, `interface`, `short`, `control` and `take-over` passed (seed 1); the other scenarios did not run.

Not covered: real buckets, memory snapshots, clock jumps, lost unsynced writes, a full disk, `move-stores`, backups in buckets, the upgrade from 0.1.0,
roles and logins under faults, and overload over UDP (the proxy of `overload-*` passes only TCP).

## Heads
A model-made round, by a model that wrote none of the ledger. It moved a few functions to break two import cycles, and changed no behaviour.
Other work shared the machine's 32 cores, with a load average of 25 to 320, so a time here is an upper bound.

### The rules
| promise | before | now |
|---|---|---|
| A crash skips no leaf | Any step that could cause a cold start was exempt | No exemption, except for one crash of a half-upgraded cluster |
| A restore keeps what its data holds | Retries of the last 2 s were exempt, and so was a second audit record (the widening recorded under the run on 367c63b) | Only for 0.2.0's data. A backup has no margin. |
| A restore from disks drops the entries that it does not know to be committed | Every binding up to the copy had to stay recorded | Those answered 0.25 s before the start of the last request that the copy holds. **This is weaker for P2**, as the promise is, and stricter for P3. |
| A restore skips at most the reserve and one lower tree | Plus one leaf per attempt | Refused attempts no longer count |
| Stores that refuse writes stop signing | Within 5 s | At once |
| A connected majority with working stores signs | No rule | `pause`: no 3 s without a signature while the fault lasts. CI's subset leaves it out. |

Three steps changed, because a replica now fails with its store. A second model read the changes, and reported two steps that had been dropped; both are back.

- Killing the leader while a store is down now fails the leader's own store. Any other one leaves no majority.
- With one store stale and one silent, signing may go on, since the stale one still takes conditional writes.
- With one store rolled back and one down, the ledger is `unavailable`, not `sealed`. The step gives every answer before and after the repair, and accepts a restore at either time.

### The new scenarios fail on 0.2.0
Seed 1, on the release build of 0879095, once each unless two figures are given.

| scenario | on 0.2.0 |
|---|---|
| `criu`: 16 clones and reverts of the whole cluster, at about 1,000 signatures a second | 2,356 reused leaves |
| `qemu`: 7 of those with all clocks, up to 30 s old | 677 reused leaves |
| `moves-a`: two old stores refuse writes during two commands; then the old disks run with the old configuration | The move reported success, and 12 replies had a reused leaf. After a crash during a move, three reruns failed. |
| `key-losses`: disks and stores go back 3 s, and the signers keep their state | `--stores-intact` was accepted; 286 replies had a reused leaf |
| The same: 1,000 requests against a quota of 5, then a restart | 24 of 1,024 leaves were left |
| The same: a key is missing from the restored disks | It was dropped without a word |
| The same: two stores are emptied | The status blamed the healthy store; after a restart only a skip by time remained |
| `liveness-3`: only the leader loses its stores | Pauses of 5.2 to 6.1 s, until the fault ended |
| The same: the highest log loses its stores or cannot receive, after a restart | No signature while the fault lasted |
| The same: the signers are cut off, and the replicas restart | Sealed until an operator came |

A reuse is reported when the second signature appears, which can be a trial later than its clone. So only a scenario's total means something.

Wrong guesses on the way:

- A fault of the leader's stores for 6 s showed nothing, since 0.2.0 answers for 5 s on an old mark. It lasts 10 s now.
- One failed `move-stores` with a repair before the rerun was harmless. The fault must last through the rerun.
- A rollback of 20 s was refused, because this check's clusters have a clock margin of 6 s. The hole needs a rollback within the margin.
- A move to copied stores passed as long as the signers kept their marks. The step now empties their disks.

**CRIU and QEMU share one launcher.** Each copy runs in its own network, mount and PID namespaces, at the original's addresses and paths, and TCP forwarders connect it to the clients and the stores.
So clients reach both copies at once, and the whole checker applies. That replaced `scripts/memory_snapshots.py`, which had its own launcher, checked only P1, and could not clone.

### Findings
| finding | evidence | outcome |
|---|---|---|
| **`--nothing-lost` was accepted although every log knew commits above all three heads.** 0.2.0 had refused that. | `stores-lost`: 84 reused leaves on d0bdb05, 75 on fb36e97 | Fixed by 944a7eb |
| **A copy of a head was a second voter,** after a move to copied stores. A review predicted it. | `moves-a`: 62 reused leaves on 34e46eb, with intact stores | Fixed: a head names its store |
| A crash of all replicas with one of three upgraded stops signing | `upgrade-crash-1` | A limit. The operator upgrades the rest and runs `recover --nothing-lost`, which skips the reserves. With two upgraded it resumed in 1.5 s. |
| Pauses of 3.4 to 5.2 s in `liveness-5` | The check's relay polled in two threads per stalled connection. At 700 threads it forwarded 52 packets a second, on all links. | The check's own defect. One thread polls now. |
| `overload-5` missed its limits before any fault (1.4 and 1.5 s against 1 s), and `overload-3` once (3.3 s against 3 s) | At load averages of 100 to 150; `overload-5` passed at 60 | Unexplained, as in the rounds above |
| `qemu` could not create its keys twice, and once ran out of time | At load averages above 100 the guest's replicas held an election every 1 to 3 s. It passed at 25 to 60. | Not traced further |
| A pause of 3.4 s after the signers' links returned | `liveness-3` on 367f9f1, at a load average of 300 and with the defective relay | It did not recur |

Two steps written for a review's findings passed before their fixes, so they are not shown to fail: the false refill with another `head_stores`, and the restored region.

`scripts/cold_paths.py` (d0bdb05, development build, load average 100, 7 rounds each) found no skipped leaf and no changed retry after any crash. Signing resumed 0.4 to 0.5 s (median to slowest) after a majority's restart,
0.6 to 1.3 s after that of all replicas, and 3.7 to 3.9 s after that of every process, which needs `recover --nothing-lost`.

### The last runs
Seed 11 ran every scenario on a release build of a030cc5, and six of them with PostgreSQL, at load averages of 45 to 200.
**No run violated P1 to P5, skipped a leaf outside a recovery that may, or broke the rule `pause`:** 37 runs, 2.1 million attempts, 640,548 signatures.
`criu` had 116,769 signatures in its 16 trials, and `qemu` 31,062 in its 7. The checker rejected all 33 edited histories of `dev-a` and `restores`, and the 3 of `overload-3`. Five runs failed for other reasons:

| run | failure | outcome |
|---|---|---|
| `criu --postgres` | After a revert and 3 s of silent stores, `recover --restored` took the ledger's own heads for those of another copy. It had done so in 4 of 4 runs on 3ac67ad. | fe07ae8 did not fix it; eba2720 did. The sealed replicas still vote every 2 s. |
| `stores`, with both kinds of store | One region's disk and store go back while another replica lags. Since 944a7eb the ledger seals itself, because two heads are behind a known commit. | That rollback is a stated limit. **The step was changed:** it runs the advised `refill-stores --stores-lost`, and still accepts no loss. The change has had no second review. Both kinds then passed. |
| `qemu-majority` | After the restore the ledger signed, but for 45 s its reverted leader did not hear the replica outside the guest, and kept expiring the session of the signer there. No link between them was reset. | Fixed: [link-reverts.md](link-reverts.md). |
| `links` | In steps with 5% to 10% loss that follow 40% loss or blocked UDP, most bytes still took TCP. Signing never paused. | It failed with three of the four seeds. Fixed: [link-trials.md](link-trials.md). |

After eba2720, a development build of f41443c passed `criu` (127,121 signatures) and `stores` with PostgreSQL, and `take-over`, `restores`, `key-losses`, `short` and `control`. The other scenarios were not repeated.

Not covered: real buckets, lost unsynced writes, a full disk, clock jumps, roles and logins under faults, clones during a move or an upgrade, and a return to 0.1.0 before a restore.

## Release 0.3.0
A model-made round, by a model that wrote none of the service. No limit, timing or seed of an existing step changed.

| promise or change | what was missing | now |
|---|---|---|
| H8: any process can finish a head's transfer, so a move costs no vote | Interruptions came after a random delay, so nothing showed that one fell between the three writes. | `moves-stalled`: a new store accepts 0 or 1 writes of its head. Then that replica or another loses its disk, all crash, or all disks go back. |
| The ledger finishes a started move by itself, and signs meanwhile | Every step repeated the command. | `moves-stalled` never does. It applies the rule `pause`, and then shuts the old stores. |
| H6: a restore claims the heads where the record has them | No second cluster ran during a move. | `moves-take-over`: four take-overs of a stalled move. Each is first refused with the old configuration, and without `--take-over`. |
| A vote carries the successor's missing entries | No follower lagged on purpose. | `leaders` kills the leader 15 times, 30 to 500 ms after cutting its link to one follower. |
| `duplicate_head_writes` | No scenario set it. | `--duplicate-head-writes`, for any scenario |
| Data of 0.1.0 is always restored with the skip by time | No return to 0.1.0 | `first-release`: upgrade, return, sign, restore. Each phase's leaves must be above all earlier ones. |
| Links after a memory revert; the overload control | Nothing | `qemu-majority` and `overload-*`, unchanged. Clients cannot observe the links' cipher. |

The new steps have had no second review, and only `moves-stalled` has been seen to fail on a defect.

### Before the last fixes
Seed 11 ran every scenario on a release build of 11a2a69, at load averages of 66 to 204 on 32 cores; some also with PostgreSQL or duplicated writes (one of those with seed 12).
**No run violated P1 to P5.** 42 of 48 runs passed, among them `links` and `qemu-majority`, which had failed with this seed. The checker rejected all 36 edited histories.

| run | failure | outcome |
|---|---|---|
| `moves-stalled`, twice | The new store of the restore's coordinator refused its head. `recover --restored` claimed the other heads, and failed with "the prepared restore has expired; run the command again". | 3b3e67b names the store and the remedy, but the restore still needs that head. **The step was changed:** it demanded success at once, and now also accepts an error that names the replica to stop, if the restore then succeeds while the store still refuses. A last step always stalls the coordinator's head. |
| `qemu` | No key creation finished within 90 s, while the guest's replicas reached term 141. | The load rose to 200. At 105 to 150, the same build had 4 leaders in four trials and passed; 0.2.0 beside it had 7. |
| `first-release`, three times | The check's own mistakes: a missing binary, a configuration from the wrong release, and a build of b27ba6c, which precedes 0.1.0 and has another data format. | It passed with ef22d01. |

Seed 11 then ran `qemu`, `stores-lost` and the four `moves-*` on 3b3e67b. `moves-take-over` failed once, on the same limit of a restore: the take-over sealed the serving cluster,
and then waited for its coordinator's head, so neither cluster signed. **That step was changed in the same way.** Its next run did not meet the case, so two of its rounds now stall the highest log's head; it then passed too.

### The run on 6e4812f
Seed 22256, drawn at random, ran all 34 scenarios once on a release build, and six again with PostgreSQL or duplicated writes, at load averages of 16 to 57.
**No run violated P1 to P5:** 40 runs, 2,765,203 attempts, 914,919 signatures. The checker rejected all 33 edited histories of `dev-a` and `restores`, and found the control's reuse.

**`overload-3` failed** in the phase "one follower's links are slow". Two of three signers answered nothing for 5 s, while the third answered within 50 ms; there was no election.
A quiet call took 5.3 s against the limit of 3 s, and goodput was 508 a second against 600. The machine's load was not the cause: these further runs, with the same seed, were at load averages of 14 to 22.

| build | failed runs | longest quiet call in that phase, per run (s) |
|---|---|---|
| 6e4812f | 4 of 9 | 5.2, 5.2, 4.1, 3.6, 2.1, 0.4, 0.0, 0.0, 0.0 |
| 0.2.0 | 0 of 3 | 0.4, 0.0, 0.0 |
| 6e4812f, with `send_copies` treating a lagging replica as one that will not answer | 0 of 6 | 0.5, 0.5, 0.1, 0.1, 0.0, 0.0 |

The cause, by reading: a signer leaves a lagging home, but does not copy the batches that it sent there, and they fill its shrunken window for up to `LEDGER_TIMEOUT`.
0.2.0 has the same rule for copies; why it did not stall was not traced. The last row's change is in 9c4771f, with the fix of the election's jitter.
On that build the same seed passed `overload-3`, `overload-5`, `links`, `liveness-3`, `liveness-5`, `leaders`, `criu`, `moves-stalled` and `upgrade`; the other scenarios were not repeated.

Not covered: real buckets, lost unsynced writes, a full disk, clock jumps, roles and logins under faults, memory clones during a move or an upgrade, and overload over UDP.
