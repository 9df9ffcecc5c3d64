# Model checking the ledger's protocols

This describes release 0.2.0. [heads-model.md](heads-model.md) replaces all but its `leases`, `restore` and `skip_cost` models.

## Problem
The rules for elections, cold starts, reservation stores and restores fail only after 10 to 20 specific steps, which a test or a random simulation rarely takes.
So seven small explicit-state models (stateright; `leafsign-testkit/src/model`) check them exhaustively within bounds. [Testing](../docs/internals/testing.md#model) has the commands; `-- --nocapture` prints every counterexample.

## The models
Each one assumes what the others show. None runs the production code; the simulator does that.

| model | has | checks | leaves out |
|---|---|---|---|
| `raft` | ballots, votes without a request, votes and promises that are not durable, a new ID per incarnation, joint changes, empty and old disks, competing cold starts, follower commit counting; 3 and 5 slots | no two nodes commit different entries at one index | Time, compaction. An append and its handling are one step. |
| `ownership` | up to 4 clusters on 1 or 3 stores, each started from any earlier state while the others run; interrupted claims and writes, emptied stores, refills, moves | P1 for lower and top leaves; no false missing mark; a reported revocation survives | Uncommitted entries, memory copies. One key. |
| `replies` | a memory copy of a whole cluster with its clocks, as a snapshot or a live clone; stale stores, hashes, the mark's age, a claim or a restore beside it | a fork stops once the other reached the stores; only one fork's marks are accepted; P5 | Elections. One request per fork. |
| `decisions` | logs that state each leaf, elections, the stored term, a cold start from any disk or copy, a memory revert of any subset; 3 and 5 replicas | P1; P3 and no missing mark after a crash of everything | Three stores, membership, live clones of single replicas. |
| `leases` | a leader that decides anything, fencing, retries, signer clones | P1-P5 | Raft, recovery. |
| `restore` | pacing, clock error, receipts, every answer to `recover`, stores that are emptied or restored, dropped keys, the upgrade | P1 for lower and top leaves | Signers. One key at a time, with rate 1, burst 2 and trees of 2 leaves. |
| `skip_cost` | reservations, leases, waiting requests, freezes, for keys of 4, 16 and 64 leaves | the bound on what a cold start skips | The real sizes. |

In no model: liveness, state digests and version negotiation, the record's authentication, the mark that a leader writes when a voter goes silent, and the freeze after evidence of two histories.

## The rules
The mutants cite these labels. A mark or a ceiling is *accepted* once a majority of the stores holds it.

| | rule |
|---|---|
| D1 | Applying checks every decision: the fencing token, the range, the ceiling, the leaf and the request ID. |
| D2 | A refused decision loses no leaf uncounted. |
| D3 | Replies come only from applied state. |
| S1 | No leaf at or above the accepted ceiling is leased. A tree is certified only if it starts below a ceiling accepted in this epoch, is not skipped whole, and has an accepted mark after its last slice. |
| S2 | A reservation, unspent leases included, stays within its share of the capacity and within the pacing. A frozen key reserves nothing. |
| S3 | Each compare-and-swap refuses a higher owner, and a mark of the own epoch that the log lacks. Marks are committed. A revocation reports success once its mark is accepted. |
| S4 | A reply needs its term accepted, and reads of a majority of stores, begun after the request arrived, that show no higher owner and a recent mark of the own history. One read begins after the entry is applied. |
| S5 | A cold start claims a majority, keeps each store's mark and ceilings, checks the replaced records, reads them again, and skips to the highest ceiling. It drops the entries that the stored term's leader lacked. |
| S6 | If a mark is missing, it also voids the bindings after the last accepted mark, and skips to the end of a tree whose certificate it lacks. |
| S7 | It is automatic only with no missing mark and a surviving process whose mark is in the log. |
| S8 | After a loss of the stores the skip goes by time, from the last accepted mark and the latest receipt. Logs from before that restore need the same again. |
| S9 | An absent record counts toward no majority. A refill follows fresh writes to the other stores. A move first writes the new list to a majority of the old stores. |
| S10 | The upgrade creates the record only if it is absent. A key from before it that has no ceiling needs S8's skip. |

## Results
No counterexample with these rules, and every reachability property holds in at least one configuration. The default run takes about 40 s of CPU, and the deep run about 27 minutes of CPU (dev profile, a shared 32-core VM).

| model | configurations, default / deep | states, default / deep | mutant tests |
|---|---|---|---|
| `raft` | 7 / 17 | 1.4 M / 63 M | 18 |
| `ownership` | 8 / 18 | 1.6 M / 49 M | 22 |
| `replies` | 5 / 9 | 1.5 M / 31 M | 12 |
| `decisions` | 6 / 14 | 0.8 M / 41 M | 14 |
| `leases` | 1 / 2 | 0.3 M / 16 M | 9 |
| `restore` | 8 / 13 | 0.7 M / 21 M | 22 |
| `skip_cost` | 3 / 3 | 0.02 M | 5 |

Six mutant searches start from a fixed prefix of actions to stay short. Five replicas are exhaustive only with one election. The Raft model also has random walks, of 10 M steps each in the deep run.

## What broke
The first draft had passed two reviews and millions of random histories. Most holes below were found by argument while writing the models, and then confirmed as mutants. The deep search alone found 11 and 12.

| | the draft | the trace | the fix (mutant) |
|---|---|---|---|
| 1 | A reply reads the nearest store only. | That store misses the writes after a snapshot. The reverted cluster finds its own mark there, recent by its reverted clock. | Read a majority. The far read begins when the request arrives, so it runs beside the commit. (`ReadsNearestStoreOnly`) |
| 2 | One recent mark suffices. | Only one store takes writes, so the cluster answers for hours, unseen by a copy that reads the other two. | The mark is recent in a majority. (`ChecksAgeInOneStore`) |
| 3 | Entries match by term and index. | A reverted leader writes other entries at the same positions, and followers acknowledge them. | Match by hash. (`MatchesEntriesByPosition`) |
| 4 | Every mark that the log lacks is missing. | A stale store keeps a mark that a restore already skipped. The next crash voids answered bindings. | A mark below the last accepted one is superseded. (`ReportsSupersededMark`) |
| 5 | A refill follows fresh writes. | A drill claims `a`, which is emptied and refilled, and then claims `b`. Production continues on `a` and `c`. | Read the claimed stores again. (`OmitsClaimConfirmation`) |
| 6 | A tombstone retires each removed store. | After a move from `a` to `a b c`, a drill with the old list claims `a`, and production has `b c`. | The record names its list. (`IgnoresListOfKeptStore`) |
| 7 | A record is trusted once it exists. | `--stores-lost` creates empty records and is interrupted; `--restored` then trusts their ceilings. | The record keeps that epoch. (`TrustsRecreatedRecord`) |
| 8 | The upgrade stores the frontier, and the receipt's lines. | Version 1 certified trees ahead of the frontier, and a key was used after its line was written. | Cover those trees, and leave such keys out. (`UpgradeIgnoresCertifiedTrees`, `UpgradeStoresReceiptLine`) |
| 9 | The term is written beside the first append. | Its start is on the leader's disk only, so a plain crash looks like a rollback. | Accept a prefix of the start, and write early only after a term with a mark. (`RequiresTermStartInLog`, `WritesTermAfterUnmarkedTerm`) |
| 10 | Promises are not durable. | A promiser restarts and helps a lower epoch to commit. The higher one then claims, and its log wins the next cold start. | Abort if the owner changed since the first read. (`ReplacesUnreadOwner`) |
| 11 | The skip raises the ceiling. | One cold start reads a ceiling that only one store holds, and certifies the next tree. Another, on the other two stores, certifies a different root. | Certify only after the epoch's first accepted write. (`CertifiesBeforeFirstAcceptance`) |
| 12 | A reverted leader may drop its own uncommitted entries. | A follower had answered one. The leader votes for a replica with the lost entry at that position, and acknowledges it. | It stops being a voter first. (`TruncatesOwnEntry`) |

The models of the earlier design, in which signers vouched for the disks, had found an emptied disk that voted in a new epoch, an uncommitted session as the only voucher, and a restore bounded from the pacing's ceiling instead of `frontier + burst`. Commit ef22d01 has them.

## What remains
A test lifts each of these exemptions and gets a reused leaf.

| limit | tests |
|---|---|
| A memory revert or a live clone whose other history has no accepted mark. Top leaves and ceilings are safe even then. | `shows_limit_of_short_history` (two models) |
| A reverted leader is harmless while a majority holds what it forgot, unless a cold start picks its log first. | `shows_limit_of_cold_start_on_reverted_leader` |
| With three stores, a request that is in flight at a memory snapshot, if one store is stale. A majority read after applying would close this, for one more round trip between regions per request. | `shows_limit_of_request_in_flight` |
| Lost or restored stores, together with a false statement of the operator. | `shows_limit_of_restored_stores`, `shows_limit_of_older_receipt`, `shows_limit_of_false_stop_time` |

The models assume that no cluster still signs after `--stores-lost`, that stores go back only together with the disks, and that timestamps keep a resumed snapshot from rewriting lost entries bit for bit.
Without the last, the search rebuilds the stored mark after a revert and reuses the leaves that were bound after it.

## Rules that safety does not need
- With a test: unique epochs (each owner lacks the other's marks), a promiser's new ID, that only counted promisers become voters, comparing the logs again when a candidate takes the lead, and a correct speculative state.
- Left out of the models, which are safe without them: reading a majority before a write, sealing, the check before a claim, matching old marks by hash, and counting a restore's claim as a missing mark. They stop a cluster sooner or explain why.
- A reply's owner check is needed for P5 only, and the fencing token too.

## What did not work
- A wrong guess: a partial append can lower a candidate's log end, so we expected it to have to compare the votes again. No leader truncates an entry that can be committed, and the search found nothing.
- Saving copies in their own action multiplies the states. In `ownership` a cold start picks any earlier state instead, and the stores are sorted after each action.
- The first `restore` model wrote a mark only when it spent leaves. No backup then had a full pacing bucket, and the mutants for the clock margin and the order of clock reads survived.
- A receipt mutant that needs four restores was not found in 30 M states; with a prefix it takes 12,000.
- stateright's random search ends a walk at the first action that changes nothing, and panics when it rebuilds a trace after `next_state` has refused an action. `search.rs` has its own walk, with random weights per kind of action.
