# Model checking the recovery design

## Problem
The rules for rejoin, cold start, vouching and restore were argued one at a time, and never together with Raft. Their failures need 10 to 20 specific steps,
which a test or a random simulation rarely takes. So three small explicit-state models (stateright; `leafsign-testkit/src/model`) check them exhaustively within bounds.

    cargo test -p leafsign-testkit --test model                  # 16 s on 2 cores
    LEAFSIGN_MODEL_DEPTH=deep cargo test --release -p leafsign-testkit --test model -- --nocapture --test-threads 1

The first prints every counterexample with `-- --nocapture`. The second takes about 6 minutes on 4 threads and under 1 GB.

## The models
Each one assumes what the others show.

| model | has | checks | leaves out |
|---|---|---|---|
| `raft` | a new ID per incarnation, learners, joint changes, empty and old disks, promises, competing and aborted cold starts, follower commit counting, a replaced machine that still runs | no two nodes commit different entries at one index | Time: a cold start may begin at any moment. A message and its handling are one step, but acknowledgements and promises outlive their sender. One learner at a time. No compaction. |
| `sessions` | sessions, leases, fencing, retries, replies in flight, signer clones and restarts, marks, vouching, all three ways out, disk copies with an uncommitted entry | P1-P5 | Raft (the ledger is one log) and pacing (a restore skips exactly what any history leased). P5 is only the fencing half; a lost majority is the Raft model's. |
| `restore` | ticks, pauses between clock reads, stale leaders, certification, receipts, nested and out-of-order restores, `--stopped-at`, clock error, dropped and re-created keys, vouched rollbacks | no lower leaf and no top leaf is used in two histories | Signers. One key at a time, with rate 1, burst 2 and trees of 2 leaves. |

None of them runs the production code; the simulator does that. Replicas that are reverted in memory, and liveness, are in no model.

**Exemptions.** The Raft model does not let a rolled-back disk count toward a cold start, because that case belongs to the vouchers; a test shows that it does lose entries there.
The sessions model exempts a cold start from rolled-back disks in three cases: the lost history had expired every committed voucher's session (or a restore had closed it), a voucher is a
memory copy that saw no clock gap, or the operator's `--nothing-lost` is false. The restore model exempts a false `--stopped-at`. For each, a test lifts the exemption and gets a reused leaf,
so each exemption is needed. The first is narrower than "a fleet that was cut off": being cut off is not enough, the sessions must also have expired.

## Results
No counterexample in the final design. Every reachability property (8, 7 and 4) holds in at least one configuration.

| model | configurations in CI / deep | states in CI / deep | the largest | random walks (deep) |
|---|---|---|---|---|
| `raft` | 7 / 16 | 0.37 M / 47.5 M | 3 slots, 3 elections, a proposal, a wipe, a restart, 2 promotions: 36.4 M | 10 M steps each on 3 slots, 5 slots, and 3 slots with a replaced machine |
| `sessions` | 9 / 14 | 1.8 M / 36.6 M | 3 signers, an expiry, a disk copy, a cold start: 18.3 M | 10 M steps each with ordered and inverted epochs |
| `restore` | 5 / 10 | 4.7 M / 71.3 M | 2 keys, 2 backups, 4 restores: 21.5 M | none |

Five slots are exhaustive only for two small configurations (1.2 M and 0.2 M states). The random walks are weaker than they look: in 5 M steps they caught 12 of 13 Raft mutants
on 3 slots and 10 of 13 on 5, and never the first hole below.

## What broke
**1. An emptied disk voted in a new epoch.** The founder needed promises from a majority of counted disks, but made a voter of every promiser.
C proposes epoch 1 and B promises; C stalls. A and B found epoch 2 and commit x. A is wiped, forgets its promise, and promises epoch 1. C has two counted promises (B's is stale),
and commits its first entry with A: x is lost. *Fix:* only counted promisers become voters. The stale promiser's ID is dead, so the entry cannot commit. (`UncountedPromiserVotes`)

**2. A session that was never committed was the only voucher.** The disks are copied with S's opening uncommitted. The live history drops that entry; T opens, is active at once since no other session exists, and signs.
The disks are rolled back, S vouches, and T's leaf is reused. No timeout is needed. *Fix:* one voucher must be open both at the known commit index and at the end of the log. (`NeedsNoCommittedVoucher`)

**3. A backup from a dropped branch bounded a restore too low.** A key is drained to its ceiling. The leader appends a tick that raises the ceiling, and is deposed. Its successor's tick counts none of that time,
so a backup now holds the old ceiling at a late wall time. The disks are rolled back to the deposed leader's log. No signature is missing, so the signers vouch, and they spend up to the raised ceiling.
Restoring the backup reuses those leaves. The excess is at most one burst; the margin hides it for large keys, but not for one with a burst of 1,024 at 1 leaf/s.
*Fix:* the bound starts from `frontier + burst` instead of the ceiling. That costs an idle key nothing, and a saturated one a burst. (`BoundsFromCeiling`)

**4. Two signer rules that the design does not state.** The signer's code already had both. A signer that sees a clock gap must discard outstanding replies, not only take a new session: otherwise a resumed copy
signs from a reply while the original, which never saw it, vouches (`KeepsRepliesAfterClockGap`). And it must refuse a reply from an epoch below its own mark's, or the higher mark hides the lost binding (`AcceptsReplyBelowOwnMark`).

**5. A limit was stated too generously.** "Signers may be reverted or cloned in any way" holds only while the ledger is not rolled back. A live clone, or a revert shorter than `max_pause`, can vouch for old disks until its twin is heard.

Comparing the code with the models gave three more: a counted disk whose `log-*` files were all deleted still counted (reproduced; it is the mutant `TruncatesLogOnRestart`); a cold start ignored a restore that a signer knew of;
and a signer that can send but not receive blocked binding, by keeping its session without ever acknowledging. All three are fixed. One assumption is in no model: if every replica's clock was ahead by more than the margin when a backup was written, its restore skips too little.

## Mutants
53 mutants have a counterexample. Three searches start from a fixed prefix of actions to stay short, as noted.

| rule | mutants |
|---|---|
| fencing, retries, counters | `SkipsFencingCheck` (breaks P5 at once, but P1 only together with a rollback, because the ledger picks the leaf), `SkipsRequestLookup`, `DropsReturnedLease` |
| replies | `MatchesReplyBySequence`, `RepliesBeforeCommit`, `AcknowledgesBeforeFsync` (needs a cold start: after a plain restart the new ID hides the loss) |
| membership | `ReusesRaftId`, `SkipsJointMembership`, `PromotesUncommittedLearner` |
| cold start | `PromisesEqualEpoch`, `FounderIgnoresHigherLog`, `UncountedPromiserVotes`, `NeedsOneVoucher`, `NeedsNoCommittedVoucher` |
| follower commit | `FollowerMixesTerms` (5 slots), `FollowerCountsInheritedEntry`, `FollowerIgnoresLaterMembership` (needs a replaced machine that still runs) |
| marks | `IgnoresMissingMark`, `AdoptsUnrelatedMark`, `AcceptsReplyBelowOwnMark` (after a false assertion, one process reuses its own leaf) |
| the skip | `IgnoresReceipt`, `AcceptsOlderReceipt`, `FreezesReceiptLine`, `OmitsMargin`, `OmitsRounding`, `BoundsFromCeiling`, `CountsTimeBeforeTerm` |
| R1 | `SignsBeforeRaisingMark`, `ReusesVouch`, `KeepsRepliesAfterVouch`, `AcceptsLowerEpochAfterVouch`, `ServesBeforeAcknowledgement` (prefix) |
| R2 | `SplitsCeilingFromWallTime`, `ReadsMonotonicTimeFirst`, `BoundsLastStateOnly`, `BoundsCommittedStateOnly`, `ColdStartRaisesCeiling` |
| R3 | `TrustsUncommittedExpiry`, `NamesSessionBySigner`, `IgnoresClockGap`, `KeepsRepliesAfterClockGap`, `ColdStartClosesSessions`, `BindsWithoutAcknowledgement`, `KeepsSessionTimers` |
| R4 | `NamesKeysByName` (prefix), `DropsLinesOfAbsentKeys` |
| R5 | `ForgetsTerm` (prefix), `TruncatesLogOnRestart`, `TruncatesForLowerLog`, `CountsEmptyDisk`, `CountsDiskBeforePromotion`, `InitializesEmptyDisk` |
| R6 | `CertifiesAboveCeiling` |

**Clauses that are redundant, or nearly.** We keep them all; they cost nothing.
- R1's "discards outstanding replies" and "refuses lower epochs" cover for each other. The first matters alone only if clock error gives the new epoch a lower number than the lost one.
  The second matters alone only if the old group still serves after a vouch, which collecting the promises first rules out. Their tests use those settings.
- R3's "sessions close on a clean shutdown" is liveness: without it no automatic cold start follows a shutdown until the session expires. Its test checks that reachability.
- R3's "a new leader resets session timers" only keeps the first exemption narrow. The model has no timers, so its mutant is simply an expiry of a session that was not silent.
- R6's "committed": a backup either holds the tree's committed root, or predates the uncommitted ceiling and bounds it. No counterexample in 0.1 M states.
- A promiser's new ID: with intact disks the saved vote already shuts the old leader out. No counterexample in 1.3 M states.
- "The founder promises before it asks others" has no mutant. The model always does so; the need is only argued.

## What did not work
- Bounds that looked modest were not: 3 signers with 2 expiries and uncommitted entries, and a replaced machine with 3 elections, were both stopped unfinished after 100 to 200 s.
- The sessions model is small enough only because a mark names a *segment* of the log, which changes at an opening, an epoch or a disk copy, instead of an entry.
- stateright's random search ends a walk at the first action that changes nothing, and panics when it rebuilds a trace after `next_state` has refused an action. `search.rs` has its own walk, with random weights per kind of action.
- The first R2 mutant moved the wall time at a lease. With the bound from `frontier + burst` it had no counterexample, so it became a backup that stamps its own time.
