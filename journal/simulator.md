# Simulating the production code

## Problem
The models check the design, and the process tests check a few fault sequences. Neither shows that the code that ships keeps P1-P5 when faults combine.
That needs many runs, and a failure that can be repeated. The first simulator could not resume a leader as a leader or run a live clone, which are the main threat, and it exempted whole runs after a rollback.

    cargo test -p leafsign-testkit --test simulator     # 400 seeds and all scripted scenarios
    cargo build --profile simulation -p leafsign-testkit --bin leafsign-simulator
    leafsign-simulator --first-seed 0 --seed-count 10000 --threads 8 > first.json
    leafsign-simulator --merge first.json second.json
    leafsign-simulator --first-seed 2797 --log warn,leafsign=info     # debug: every answer; trace: every decision

A seed replays only on its own commit, so bugs are kept as scripted scenarios. [simulator-exemptions.md](simulator-exemptions.md) lists what the checks accept today.

## Design
| choice | reason | rejected without a trial |
|---|---|---|
| A machine is a `Replica` and its workers; each task runs inline at the end of a seeded delay | No runtime, and a clone of the replica is its memory. | Threads |
| An image first finishes the queued tasks | A job is a closure, and cannot be copied. So no image has a half-written log. | Making every job a value |
| Fixed steps of 1 to 8 ms, in which a replica runs until it is idle | A chain of tasks without delay costs no step, and the old tests keep their limits. | Jumping to the next event |
| The oracle decodes the logged entries and the stores' objects | It has its own sessions, bindings and accepted marks, and finds an entry's parent by hash. | Hooks in the state |
| A reused leaf is exempt per pair of signatures | The run goes on, and a later bug still shows. The stores' writes decide, not the kind of fault. | A limit to the end of the run |
| Three kinds of seed: intact stores and a careless operator (78%), lost stores and a truthful one (15%), altered memory (7%) | Their combinations are stated limits, and would only be exempted. | One mix |
| A store's version is a hash of its content | As in S3, an old content has its old version. | A counter |

With the default 32 MB archive segments a third of the CPU time went to zeroing huge pages, so the simulator uses 64 kB. A seed then costs about 0.15 s of CPU (dev profile at opt-level 2, shared machine).

## Bugs found
| | found by | bug | fix |
|---|---|---|---|
| 1 | seed 2415 | **A leaf signed two messages.** A leader with altered memory compared only the index of its last refusal with its peers'. Once it refused a binding itself, it answered those that only they had refused. | The state has a hash of all refusals. |
| 2 | script | **A follower cloned across a partition reused leaves.** The mark for a silent voter waited 96 ms and a commit, and the clone's side elects after 96 ms. | Marks from 48 ms of silence on, with the applied entry. It is still a race, which slow stores lose. |
| 3 | seed 198 | A copy of a leader lowered the stores' mark. | Marks merge by maximum. |
| 4 | seed 91 | A short log made a replica copy the archive forever. | Entries that an answering peer lacks are kept. |
| 5 | seeds 42, 2117 | Voters of two histories never reached a cold start: each counted votes of sealed replicas, or of higher logs. | Only votes that can be won count. |
| 6 | seed 1047 | A leader that lacked its voters' commits won every election, and could not commit a seal. | It gives up its ID. |
| 7 | seed 88 | A reverted replica reused its proposal counters, and the leader dropped 50 proposals as copies. | A new ID has new counters. |
| 8 | seed 616 | A replica replayed its own wrong digest from the log, and discarded its repaired state. | It ignores its own slot's. |
| 9 | ported tests | A delayed replica was blamed for its clock, and old reports caused false seals. | The echoed round trip tells them apart again. |
| 10 | ported tests | One follower's bad link caused an election, and its signers waited 1.3 s. | See below. |
| 11 | seeds 5501, 6895 | A sealed leader kept a majority of another history as its followers, so they neither elected nor started cold. | Its followers cannot elect. |
| 12 | seed 17923 | An acknowledgement from a longer log of a higher ballot waited for its entry forever, and blocked its slot's later ones. The leader never committed its quorum check, so it neither served nor sealed. | Every acknowledgement whose entry has arrived is counted, in any order. |
| 13 | seed 15331 | Voters followed a leader of a later epoch, which was lost before they had its entries. They could not vote in their log's epoch, yet counted as a quorum, so no cold start began. | A vote in a later epoch does not count toward an election. |

The scenarios of all bugs but 3 and 8 were seen to fail without the fix. Those two have no scripted scenario: two attempts at one for bug 8 passed without the fix.

**Bug 10.** An unasked vote cannot be taken back, so one cut link always deposed the leader.

| option | verdict |
|---|---|
| Let the candidate release a vote | Not tried. It changes the modelled protocol, and needs a serial number per vote. |
| The successor relays heartbeats | Kept. Alone it was 2 ms too late for central behind a western leader. |
| A peer's acknowledgement of a missing entry counts too | Kept. Alone it does nothing on an idle ledger. |
| A closed connection shortens the suspicion | Removed: it deposed the leader before either sign arrived. A crash now costs as much as a power loss, by the timeouts 76 ms more. |
| A follower declines its proposals after twice the suspicion timeout | Kept: 1,323 ms to 371 ms with a 600 ms link. |
| A leader declines them when it resigns | Kept: 697 ms to 228 ms when its round trips jump to 350 ms, with 5 replicas. With 3 it took 497 ms, because the signer returned to it. |
| A replica lags if its round trip to the leader has grown by 250 ms | Kept: 497 ms to 375 ms. |
| A leader that shuts down waits until it hears its successor | Kept: 226 ms to 164 ms in europe, with 5 replicas. |

## Not fixed
- A replica with altered counters reports them until its next checkpoint.
- Intact stores can look rolled back, so that only `--stores-lost` is accepted: a node confirmed a lost mark later than the record's time plus the margin, which is 6 s in the simulator and 25 s by default.
  Seeds 3696 and 6928 fail on it. In the first a link of 1 kB/s held the log back. Reporting the entry's time instead of the reply's did not help, and was dropped.
- If the only copy of the history has a damaged record, a restore never commits, and no seal names the backup.

## Mutants
Each mutant has a test that passes on the production code and fails with it. Four needed more than a port:

| mutant | change |
|---|---|
| `SkipsFencingCheck` | Could not be caught, since a stale token names no lease. `KeepsClosedSession` replaces it. |
| `AnswersWithoutStoreRead` | Its hook had no effect once any store had been read. |
| `CommitsEarlierTermOnFollower` | Acknowledgements now match by hash, so it needs figure 8 of the Raft paper with a split append. Its test drives the Raft core directly. |
| `ReusesRaftId` | Caught as a lack of progress; the stores hide its loss of entries. |

`BindsBeforeRaisingMark` no longer reuses a leaf. It only hides a lost binding, which its test asserts.

## Not simulated
- The signer's HTTP layer and driver, the transport's packets, TLS, and the command-line tools. The operator's link has no faults.
- Races between threads: a task is atomic unless a disk operation fails in it.
- Clock drift, trees above height 10, and data of release 0.1.0.

## Long runs
All used the dev profile at opt-level 2.

| code | seeds | result |
|---|---|---|
| before the fix of bug 11 | 3,000 to 6,999 | 5 failures, none of P1-P5: bug 11 twice, seeds 3696 and 6928 (see above), and an image that lacked a blocked applier's tasks. |
| with that fix | 10,000 to 20,799 | 12 failures. Seeds 13022 and 14621 were the oracle's: it judged an exempted reuse again when a retry returned the same bytes after a restore. |

The other ten did not recover within 45 s; the table below has their causes.
That run had 1.7 million signatures, and 3,471 automatic, 1,793 `--nothing-lost`, 4,611 `--restored` and 1,548 `--stores-lost` cold starts.
Its 20,254 memory reverts and 3,665 clones and drills reused a leaf in 356 returned signatures, all under `UnmarkedHistory`. `AlteredStateCopied` ended 17 runs, `UndecidedDivergence` 5 and `UnreportedStoreRollback` 3.

These seeds replay at 3177f94. There 15331 and 17923 recover with the fixes of bugs 12 and 13.

| seeds | cause | symptom | state |
|---|---|---|---|
| 17923 | Bug 12 | A leader and its followers stay `NotReady`, without a seal. | Fixed |
| 15331 | Bug 13 | All replicas stay followers and `NotReady`, without a seal. | Fixed |
| 14513, 15287, 17996 | The coordinator of a cold start has a damaged archive record that no peer holds, so no peer can catch up. The simulator's operator restores a backup only if every disk with any history is damaged, and here the peers hold an older one. | `NotReady` without a seal. The peers repeat "the source's archive has a damaged record". | Open |
| 17589, 18905, 19828 | Intact stores are reported as rolled back, and the simulator's operator does not assert their loss. Each run had clones. Which condition of `check_stores` fired was not traced. | `recover --restored` is refused, and names `--stores-lost`. | Open |
| 20628 | An altered replica and a correct one refuse the third's catch-up. This is `UndecidedDivergence`, which the check missed: it samples the third's role once, and that is `Follower` between two attempts. | `NotReady`. The third repeats "the source has no checkpoint that continues this history". | [Fixed](confirmed-checkpoints.md) |
| 17058 | A replica with altered leases fails the counters' assertion, 9,157 times in a row. A panic does not mark the disk as damaged, so each restart apparently loads the altered checkpoint and fails on the same entry. Returning `Inconsistent` instead would quarantine it. | One replica restarts forever with "differs from capacity"; the others serve. | [Fixed](confirmed-checkpoints.md) |

## Long runs with heads
The sections above describe release 0.2.0; [heads.md](heads.md#what-went-wrong) has this release's defects. With heads, the random faults include moves, refills and key creation, and no reused leaf is exempt while the stores are intact.
The seeds of 0.2.0's failures no longer replay, so their causes became scripted scenarios.

| code | seeds | failures |
|---|---|---|
| ac3d1f8 | 8,000 | 32: stalls of recoveries, and checks that were wrong about overlapping moves and about two clones that win one ballot |
| 6b66ccd | 30,000 | 3 stalls |
| 3ac67ad | 28,000 | 6 stalls or unexpected seals |
| 9784c27 | 33,000 | 7 stalls or unexpected seals, and **one reused leaf** |
| a030cc5 | 100,000, from 6,000,000 | no reused leaf; 18 stalls or unexpected seals, and 2 overstated counters |
| eba2720 | 4,000, from 7,000,000 | 2 seals that ask for a refill where the check expects no operator (7001136, 7002151; not read) |

The reuse needed altered memory. A leader bound a spent leaf, and withheld the reply because its peers refused that decision. As a follower it then answered the retry from its own state.
The reply path of 0.2.0 has the same condition. Every reply now waits until a peer has checked the replica's own decisions.

The last run made 17 million signatures, with 181,000 memory reverts, 33,000 clones and drills, 28,000 moves, 45,000 restores and 7,000 refills. In 26 runs a store was rolled back unreported, and the resulting violation was exempted.
It took 23 minutes on a shared 32-core machine.

These failures were read at the time. [The next section](#the-last-stalls) fixes the open ones, and takes the widened check back.

| seeds | cause | state |
|---|---|---|
| 6008313, 6016419, 6017097, 6018301, 6020666, 6023531 | The check expected no operator although a head was moving or emptied and a second replica had failed, or took an in-flight commit for proof of a survivor. | The check now counts only replicas that have a vote. That widens it. |
| 6031751 | A replica restarted before its own log held its promotion, and returned to its old head while the next one moved. | Fixed in eba2720 |
| 6026306, 6037602 | A restore took over during a move, so it claimed heads that were not yet the voters'. The old ledger reported its counters until it read the record. | Open; a stated limit |
| 6039442 | A replica lost its disk while another's head moved. | Open; the status asks for a refill |
| 6041865 | A restore during a move lost its leader before the followers had caught up. | Open; `NotReady` without a seal |

Two more pass with the corrected check, and the other seven were not read. A changed move shifts every later event, so a replay on eba2720 says little; there, 6020666 and 6085969 fail.

## The last stalls
Most of those failures had one cause, which [head-transfer.md](head-transfer.md) removes. The searches below ran on 8-core EPYC VMs in the `simulation` profile, at about 4 seeds a second per core.
*Focused* seeds used an uncommitted patch: every seed moves its stores, and faults come two to three times as often.

| code | ordinary seeds | failures | focused seeds | failures |
|---|---|---|---|---|
| the transfer and the tighter checks | 36,000 | 2 | 34,000 | 9 |
| with their fixes | 67,000 | 1 | 44,000 | 3 |
| b3f336f and b1d1978 | 113,000 | 8 | 41,000 | 2 |
| 3b3e67b, before its last rebase; from seed 40,000,000 | 112,000 | 0 | | |
| 6e4812f; seeds 50,000,000 to 50,099,999 | 100,000 | 1 | | |
| 9c4771f; seeds 60,000,000 to 60,099,999 | 100,000 | 1 | | |

The run on 6e4812f made 17.5 million signatures, with 179,000 memory reverts, 33,000 clones and drills, 28,000 moves, 70,000 transferred heads, 44,000 restores and 7,000 refills.
In 124 runs a store was rolled back unreported, and in 19 of them the resulting violation was exempted.
Its failure, seed 50055818, is a stall. The election's jitter was seeded with `nonce ^ slot`, and a bootstrap's nonces are `n + slot`, so two slots had the same jitter and always campaigned in one millisecond.
The higher ballot had the shorter log, and a clone had forked the third voter, so neither won. Each voter now has its own jitter.

**The failure on 9c4771f.** In seed 60044805 a replica resumes from a snapshot while it coordinates a restore with `--take-over`, and the operator starts the restore again on another replica.
Judging by the log, the first attempt then draws a higher epoch, and claims the heads just after the second has committed. The ledger seals, and asks for another restore. No leaf is reused.
The check was not widened for it. An attempt [now ends](bug-recovery-does-not-end.md) once it sees a claim that is newer than its request.

A model-made second reading of the checks below found none that excuses a reused leaf with intact stores. One is too broad: any earlier fault of a link or a store sets `has_failed_store`,
so a needless new ID during a move can excuse a restore. It is now [tracked per store and interval](simulator-exemptions.md).

No seed reused a leaf with intact stores. The other defects of the product:

| symptom | cause | fix | scenario |
|---|---|---|---|
| A catch-up never ended. | Altered memory had written other archive records, so the copy began inside a record. At a boundary it would have kept the wrong ones. | The copy starts at the last confirmed checkpoint, and compares. | yes |
| Sealed replicas voted forever. | A pre-vote compares positions, and a vote compares hashes. | No campaign while the ledger is sealed. | yes |
| "The stores have lost their heads" for 100 ms. | A commit was compared with statuses that were older than it. | A seal needs a status from each peer that answers a report sent after the diagnosis. | `stalls.rs` |
| `NotReady` without a seal after a restore. | The followers still used their old heads. They had followed the new leader, yet counted as electable. | They use the heads of the latest record once a peer has logged a later epoch. The diagnosis reads the process's vote. | yes |
| The same, caused by that fix. | It looked only in the configured stores. | It also reads those of the log. | yes |
| The same, after a rollback. | The diagnosis counted a voter of an earlier epoch. | The epochs must be equal. | unit test |
| The same, with emptied stores. | A replica without a head guessed that a shorter log could win, by the wrong membership. | The guess is deleted; each peer reports that itself. | `stalls.rs` |
| A leader stayed `NotReady`. | It had committed the replacement of its own ID, and only followers are promoted. | It resigns. | unit test |
| "Every node has restarted" beside a survivor. | Its uptime began only if it had its head when it applied an entry. | Either may come first. | `stalls.rs` |
| A move was refused after a skip by time. | The lost history had retired the destination with a higher generation. | Such a restore takes its epoch's number as the generation. | yes |
| A frozen key answered 503 forever. | Every shortcut was sent twice once a commit took over 250 ms. | d5670be, and [a second fix](bug-frozen-key-unavailable.md) | `stalls.rs` |

Of the 14 new scenarios for moves, seals and catch-ups, 11 fail on 7f0b35d. The others are a dead store's replacement, a restart with other stores, and a restore that loses its leader;
the last one therefore does not reproduce seed 6041865.
That stall needs followers whose logs pass their old heads. `recovers_when_a_restore_during_a_move_loses_its_leader_before_its_first_append` has them, and stalls on a030cc5 as the seed does.
The four other scenarios of `stalls.rs` in the table each fail with their fix removed.

`diagnose_group` now predicts each vote with the election's own `Log::counts_vote`, and one `assess_heads` serves the gate, the diagnosis and the restore.
It keeps both earlier conditions, since each detects a rollback that the other misses: a quorum of known voters behind a commit, or no head at all with it.

### Changes to the checks
| tighter | before |
|---|---|
| The simulator records itself which slot has lost its head, until that slot's promotion. | Any move or emptied store excused every replica that reported no vote. |
| A leaf must be reserved by the latest filled set of stores, unless a store was rolled back or declared lost. | A retired set counted, and one emptied store turned the check off. |
| A rollback of stores excuses only a fork that begins before it. | It excused every later fork. |
| Every transfer keeps the head's value, and its ID in one store. Random builds and moves vary `head_stores`. | Neither existed. |

| looser | why the scenario has no healthy majority, or no truthful operator |
|---|---|
| A slot has no vote while a new ID replaces a head in another store, in a run with failing stores or links. | That head's store has failed. This is what remains of the first row above. |
| A restore is allowed after a copy of a replica, if no log passes the marks of most heads. | The copy acknowledged entries that ended with it. The manual states this limit. |
| A restore is allowed if a false `refill-stores --stores-lost` has claimed a head. | The operator's assertion was false. |
| A process is a survivor only by an entry that was logged after its last clock gap, resume or split. A signer's session counts only if a signature began in it. | The check took reverted processes for survivors, which S7 forbids. |

The simulated operator changed too. It takes a store with an earlier generation for lost, and after the faults it empties a destination that an abandoned restore has used, as the refusal advises.

## Searches before release 0.4.0
These ran from f01302f to 6adeaa4, at about 4.5 seeds a second per core. *Focused* seeds used an uncommitted patch that always chooses the most frequent faults and the most kinds;
2,000 of them always lost stores, and 2,000 damaged files more often. 3 of 34,000 ordinary seeds failed, and 29 of 92,000 focused ones. None reused a leaf outside an exemption.
The last 14,000 focused seeds, on 6adeaa4, had no failure.

| failures | cause | state |
|---|---|---|
| 2 | [A reverted signer repeated its sequence numbers](bug-repeated-operation-id.md#a-reverted-signer-repeated-its-sequence-numbers). | Fixed |
| 1 | [A refused update was applied later](bug-altered-counters.md#the-check-of-the-counters-dropped-a-refusals-outcome). | Fixed |
| 2 | [No leader was elected](bug-slow-stores.md#a-shorter-logs-campaigns-blocked-the-highest-log). | Fixed |
| 10 | [The checker or the simulated operator was wrong](simulator-exemptions.md#changes-since-030). | Corrected |
| 17 | The only copy of a record was damaged. | Four occurred with the [fixes for lost records](bug-record-lost-everywhere.md). If its index is lost too, nothing signs; the status now names the remedy. |

## The first simulator
This section describes the simulator of release 0.1.0, which ran the Raft library on paused tokio runtimes.

### Design
| choice | reason | rejected without a trial |
|---|---|---|
| One paused tokio runtime per replica | A freeze is a runtime that is not stepped, a crash one that is dropped. Each crash asserts that the replica's memory is freed. | One runtime for all, which cannot freeze one replica's tasks |
| Fixed steps of 2, 5 or 8 ms | A paused runtime does not tell its next timer. No link is faster than one step, so the replicas can run one after the other. | Jumping to the next event |
| Each seed enables a random subset of the fault kinds | With all kinds at once the signers could rarely vouch, and every run would end in a restore. | One mix for all seeds |
| The operator is sequential code that advances the world | It reads like the runbook, and clients and faults go on while it waits. | A state machine |

A seed is 6 to 20 s of faults on 3 or 5 replicas and 1 to 3 signers, then a recovery. It costs 0.14 s of CPU in the `simulation` profile (3,000 seeds) and
about 0.25 s in the dev profile. The test suite took 117 s on 2 cores of a heavily loaded machine.

**Replay did not work at first.** Seeding the Raft library's generator was said to be enough, and the first seed that I tried did replay. But two runs of 32 seeds
returned 3,832 and 3,547 signatures. Tokio's watch channel wakes its receivers in an order drawn from a generator that only `--cfg tokio_unstable` can seed.
That flag would apply to the release binary too, and any `RUSTFLAGS` would silently drop it. So `raft/runtime.rs` wraps the channel with an ordered wake-up,
in production as well. A test compares a hash of every frame between two runs.

### Checks
| property | check |
|---|---|
| P1 | Every level of every returned signature, by tree identifier and leaf. Also every committed certificate, seen by a client or not. |
| P2 | Every signature verifies. For 4% of the replies, the synced data of each disk is opened and searched for the entry. No cold start without a skip loses a returned signature's entry. |
| P3 | One signature per request ID. No more spent leaves than request IDs. |
| P4 | The counters add up and cover the leaves that clients hold. A restore whose state is used resumes at or above every ceiling of every history, which needs no client that saturates the key. |
| P5 | Each accepted batch carried the token of a session open at that entry. |
| tokens | A request that starts after its token's revocation is not signed. |
| consensus | Replicas reach the same state at the same mark. The history forks only after a rollback. |
| progress | Within 30 s of the last fault, every replica is ready and every signer signs. The operator may use only the cheapest remedy that the ground truth promises. No cold start happens unless a replica gave up its ID. |

**Exemptions**, each counted. The first three end the run at a violation; a scripted scenario shows that each is needed.

| exemption | applies when |
|---|---|
| `ShortReplicaRevert` | a replica resumed from a memory snapshot younger than the clock tolerances |
| `JointRevert` | a majority resumed with old clocks, and a signer's clock is as far back |
| `CutOffVouchers` | a vouched cold start dropped entries, and those had closed every voucher's session, or a voucher is a memory copy |
| `BindingLostInRestore`, `RevocationLostInRestore` | the two answers come from different branches, with a restore since their fork |
| `BindingVoidedByRestore` | a restore came before any active session had shown a mark at or past the binding (bug 5) |
| `ClocksAheadOfSkip` | an entry was stamped further ahead than `max_clock_error`, and that lead covers the skip's shortfall |
| `RaftFailureInRevertedMajority` | a majority has resumed with old clocks, and an assertion of the Raft library fails on a replica whose clock is still behind from its own revert; the process restarts, and all other checks go on |
| `replica_stopped_by_divergence` | after a majority has resumed, a replica stops because its history differs from the leader's (bug 8) |

### Bugs found
| | seed at the time | bug | fix |
|---|---|---|---|
| 1 | 2, 19, 45 | Reordered appends gave a conflict after a success, which the library takes for a follower that lost entries. | The stream treats it as a transport error. |
| 2 | 21 | The leader purged faster than one catch-up round, so a replica copied the archive forever. | The log keeps at least 2 s of entries. |
| 3 | 1473 | The last signer drained for 30 s, waiting for a tree that only it could build. | A draining signer refuses such requests. |
| 4 | 1099 | The library takes every membership but the last for committed. A rollback leaves tails where that is false. | A joiner truncates the memberships that its sponsor's higher log lacks. |
| 5 | 2797 | **A leaf signed two messages.** See below. | A restore voids unwitnessed bindings. |
| 6 | 107 | A reverted signer repeated a `CreateToken`, and so revived a revoked token. | The ledger remembers revoked tokens. |
| 7 | 11705 | A deposed leader forwarded its session expiries, and the new leader committed them, against R3. | An expiry applies only in its proposer's own entries. |
| 8 | 20982 | A majority that was reverted twice wrote different entries at the same positions. Raft compares only positions, so after a restore the replicas' states differed. Some sealed and some did not, and no recovery could start. | Each tick carries the leader's history hash. A replica that disagrees stops, and replaces its data. |
| 9 | 16870, 39468 | A follower resumed with a higher commit index than the whole log of a leader that a reverted majority had elected. The library takes any index at or below its commit index for a match. It acknowledged entries that it lacked, and the next append left a gap, which stopped the process. | A follower compares each request's log IDs with its last committed one, and gives up its Raft ID if they contradict it. |
| 10 | 26467 | A promiser found its log damaged just after `recover --nothing-lost` had founded an epoch. The ledger was sealed again within 2 s, but the command waited its full 20 s. That left too little time for the two restores that further damage needed. | The command is refused as soon as the ledger is sealed again, with the new cause. |

For bug 9, treating the follower's data as damaged, as in bug 8, was rejected: in seed 39468 the follower held the true history, and its mark is the evidence that
seals the ledger. The check reads the commit index outside the library's task, so a commit that is still queued can escape it; the process then stops as before.
Seed 26467 first looked like a deadlock, with the only full log `Detached`. That replica had just been given a backup, and was in its hold time.
With both fixes applied to their commit (ef28429), all three seeds pass.

The scenarios of bugs 1-4, 6, 7, 9 and 10 were checked to fail with the fix removed. That of bug 8 asserts that the new check fires, and bug 5 is kept as a mutant.
The fix of bug 8 detects a divergence at the first tick that the leader writes after applying the differing entry; it does not prevent one. Comparing the hashes of the
whole unapplied tail before a join would, at the cost of hashing that tail on both sides.

**Bug 5 was a hole in the design that the models had not shown.** A restore skips the unspent leaves, but it kept the chosen log's bindings for retries. Such a binding need not
belong to the history that served. In the seed, a majority reverted with old clocks bound a batch that was in flight. The signers ignored the reply, as designed. The true history had
returned the same leaf for another message. After the restore a retry got the kept binding. A plain disk copy is enough too: its uncommitted tail binds X to a leaf,
and the next leader binds Y to it. Two fixes were possible. Voiding every binding at a restore gives up P3 for all of them. The chosen one keeps a binding once an active session has shown a
mark at or past it, because that signer would then not vouch for any history without it. It costs the last 0.2 s or so of bindings, and one command after each burst of traffic.

After the fix of bug 8, seeds 20,000 to 22,999 passed in the dev profile: 367,973 signatures, and 688 automatic, 462 `--nothing-lost` and 1,439 `--restored` cold starts.
Ten of those runs ended under a stated limit (7 short reverts, 2 cut-off vouchers, 1 joint revert).

### Checks that were wrong
These failures were errors of the simulator. Each change follows the design's text, except the last two, which loosen a check.
- "A cold start needs a majority of lost IDs." One lost ID and a partition among the other voters are enough, by design.
- "One entry per position." A majority that is reverted with old clocks can reuse a term. No signer listens to it, so the history is keyed by mark.
- A receipt's line for a key that the restored backup lacks is only carried forward, and bounds nothing yet.
- A signer that is shutting down may have closed its session, and so promises no automatic cold start.
- A memory image without the proposal counter made a resumed replica's proposals look like duplicates. That hid what a reverted majority can bind.
- If the log's tail expires every session, `--nothing-lost` is allowed. R3 ignores such expiries, but the sessions model showed that one session must be open at both ends of the tail.
- `RaftFailureInRevertedMajority` was not a stated limit. It was needed in 3 of 5,000 dev-profile seeds, all for debug assertions.

### Review of the exemptions
A model that wrote neither the simulator nor the ledger compared each exemption with docs/internals/safety.md. Neither of the two loosened checks was exactly a stated limit.

| exemption | verdict | change |
|---|---|---|
| `--nothing-lost` when the tail expires every session | The ledger is right to refuse: if the expiry was committed, a new session bound without any voucher's acknowledgement. But the manual promised an automatic cold start. The check also accepted expiries that were applied without effect, and those in a deposed leader's tail. | The manual states the condition. Only an expiry above the last committed entry counts. |
| `RaftFailureInRevertedMajority` | Not stated, and **it hid bug 9**: in the dev profile that bug is a panic in the library, and its scenario passed without the fix. It never tested for "different moments", and any later wrong clock enabled it again. It also covered any error of the library; the two such cases that I traced were damaged log files. | Bug 9 is fixed. The rest is a stated limit with a scenario. It covers only assertions, the clock must be behind from the replica's own revert, and a regression scenario fails if it needs this exemption. |
| `replica_stopped_by_divergence` | An exemption from the stability check that neither this file nor the manual listed. | Stated, in the same limit. |
| `ShortReplicaRevert` | Stated, but it also covers one replica alone, an age hidden by a wrong clock, and crashes or lack of progress. | The manual says so. |
| `JointRevert` | Wider than stated: the signer need not be reverted, only its clock as far behind. | The manual says so. |
| `CutOffVouchers` | Wider than stated: it covered every reverted signer, even one whose clock showed the gap. | Such a signer is no longer exempt. |
| `ClocksAheadOfSkip` | Wider than stated: the manual needed all clocks ahead by the whole margin, the check one entry ahead by `max_clock_error`. | The manual has the check's condition and bound. |
| `RevocationLostInRestore` | Only implied by the suspension of teams. | Stated. |
| `BindingLostInRestore`, `BindingVoidedByRestore` | Exactly as stated. | None. |

One looseness remains: the three rollback limits last to the end of their run, so an unrelated later violation in it is exempted too.

### Mutants
`leafsign_protocol::is_mutant!` is constant false without the `mutants` feature. Each scripted scenario passes on the production code and fails with its mutant.

| mutant | rule | the scenario fails on | random seeds that catch it, of 300 |
|---|---|---|---|
| `ReusesRaftId` | I8 | consensus | 109 |
| `AcknowledgesBeforeSync` | I7 | P2 | 56 |
| `MatchesBySequenceNumber` | I2 | P1 | 21 |
| `SkipsFencingCheck` | P5 | P5 | 7 |
| `IgnoresReceipt` | receipts | P4 | 4 |
| `BindsBeforeRaisingMark` | R1 | P2 | 0 |
| `RaisesCeilingAtColdStart` | R2 | P4 | 1 |
| `ActivatesSessionAtOnce` | R3 | P2 | 0 |
| `DropsAbsentKeysFromReceipt` | R4 | P4 | 0 |
| `CountsEmptiedDisk` | R5 | consensus | 0 |
| `CertifiesAboveCeiling` | R6 | P1 | 0 |
| `CommitsEarlierTermOnFollower` | follower commit | consensus | 0 |
| `ReplaysUnwitnessedBinding` | bug 5 | P1 | 0 |

The zeros matter: random search is weak on failures that need five or more specific steps. Bug 5 showed in 1 of 3,000 seeds. Each of R1-R6 has one mutant here; the
other clauses of those rules, such as discarding outstanding replies at a vouch, have mutants only in the models (journal/model.md).

### Not simulated
- The signer's HTTP layer, thread pool and driver, TLS, and the command-line tools. The operator speaks the operator protocol directly, over a link without faults.
- Races between threads: a replica's tasks and blocking jobs run on one thread, and a job is atomic unless a disk operation fails in it.
- A replica resumes from memory with a new Raft instance under the old ID, so a leader resumes as a follower. Replicas are never cloned live.
- Clock drift, trees above height 10, and false assertions by the operator.

### Long runs
All used the `simulation` profile.

| commit | seeds | result |
|---|---|---|
| ef28429 | 0 to 99,999 | 3 failures: 16870, 26467 and 39468, none a reused leaf. All are fixed. |
| cbdf191 | 0 to 100,199 | No violation outside the stated limits. |
| 3681a50 | 0 to 100,199 | 4 failures, all defects of the checker; see below. |
| 7e7a9a0 | 0 to 99,999 | No violation outside the stated limits; 12.4 million signatures and 48,209 restores. Only the checker differs from 3681a50. |
| 1064e86 | 0 to 99,999, now with slow links | 1 failure (97981), a defect of the checker; see below. |
| 8581cab | 0 to 99,999 | No violation outside the stated limits; 12.3 million signatures and 46,818 restores. |

The second run had 12.4 million signatures, 2.8 million identical retries, 23,140 automatic cold starts, 16,567 by `--nothing-lost` and 48,429 restores.
Exemptions: `ShortReplicaRevert` 60, `JointRevert` 19 and `CutOffVouchers` 5, in the 2,744 cases that entered one of these limits; 34,610 bindings and 1,429
revocations that a restore lost, and 2,250 bindings that a restore voided.

The four failures of 3681a50 reused no leaf. Each checker defect appears to predate 70ad4ab, where the seeds were not replayed. A model-made second reading accepted the
changes for 41419 and 87990. All three now have [scripted scenarios](#tests-of-the-three-corrections).

- **30884 and 58377.** A founder logged a restore, and died before committing it. That entry closes every session, so the ledger correctly stayed sealed. The checker expected an automatic
  cold start, and now allows `--nothing-lost`. The seal's message, "no signer had an open session", did not mention the interrupted restore; [now it does](cold-start.md#an-interrupted-restore).
- **41419.** Restore A (ceiling 1184) was logged and never committed. Restore B signed leaves 1280 to 1286. All disks then returned to a copy with A, and restore C, given B's receipt,
  committed A as a prefix of its own entry, and resumed at leaf 2368. The checker compared A's receipt with B's leaves. Such a shortfall is now a violation only when a reply,
  or a cold start without a skip, uses that state. No random seed has triggered that deferred check.
- **87990.** One entry held an expired session's `Sign`, and then its `OpenSession`. The ledger ignored that mark, so a restore voided the binding, as documented.
  The checker tested the session after the whole entry, and counted the mark.

### Tests of the three corrections
They are in `tests/simulator/checker_rules.rs`. Each legal history fails with its correction removed.

| seed | accepted | rejected |
|---|---|---|
| 30884, 58377 | `--nothing-lost` after a founder logged a restore and was killed | The ledger waits for an operator (`IgnoresVouchers`) after that restore is committed: progress |
| 41419 | A stale restore as the prefix of the next restore | A false `--nothing-lost` on the same disks: P4, by the deferred check |
| 87990 | A voided binding whose only mark precedes `OpenSession` in one entry | The same with the two commands swapped (`VoidsWitnessedBinding`): P3 |

A reply from a stale restore's own epoch needs a revert that a stated limit exempts, so that half of the deferred check has a unit test on constructed entries.
The scenario for 87990 submits its two commands directly, since a real signer puts them in one entry only by chance.

With these tests and the [withheld seal](cold-start.md#a-seal-reported-while-a-voter-was-only-delayed), seeds 9,310,000 to 9,315,999 showed no violation outside the stated limits
(`ShortReplicaRevert` 3, `JointRevert` 1): 740,876 signatures, and 1,332 automatic, 1,016 `--nothing-lost` and 2,930 `--restored` cold starts.

### Seed 97981
The ledger stayed sealed where the checker expected an automatic cold start. A dead session's expiry was committed at index 123, but the founder knew only 122 to be committed, so R3 required that session's vouch.
The checker had assumed that a founder knows all but the last second, and commits had stalled for 2 s. It now also uses the founder's known commit index. The first correction did not fix the seed, because it chose another founder on equal logs.
The rule has no scripted scenario, and [its review](independent-check.md) lists where it is still looser than R3.

Another replica with the same log had applied index 125. Preferring it as the founder would have avoided the operator; that was not built.
