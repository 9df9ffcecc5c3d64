# The last fixes of release 0.5.0, tested on real processes

This check is model-made, by a model that wrote none of the changes. It found no bug, and repaired four checks that had become weaker.
Temporary scripts drove three replicas and mock buckets on loopback, on an overloaded machine, with builds from between 665e609b and f6fa78db.

## Runs

| change | scenario | result |
|---|---|---|
| A cold start plans with both heads of a slot (3e664d3c, 4c53bedb) | A move stalls at one of five points, or finishes. A second cluster runs up to three restores or generations, while random stores refuse its heads, its records or every request. One store is then emptied, rolled back or down, and it recovers. | 48 runs, 116,105 signatures, no reused leaf. Of 191 cold starts, 64 succeeded. In 38 runs, the destination held heads after a failed generation. |
| The configured stores' records (aba20c4b, 29a5df72) | Disks from before a change of two replicas start on the present stores, and the two new replicas are paused. The stores are down, emptied, partly emptied, or emptied and put back. | 5 runs. Each restore was refused, the known replicas did not alternate, and signing resumed. 665e609b refuses the generation on emptied stores. |
| A move's destination fails (f6fa78db) | After its acknowledgement, the destination is down, hangs, is emptied, refuses, delays or loses writes' replies, or is stale; or one store is down or rolled back. A restore ends each run. | 25 moves in 5 runs, 38,773 signatures, every rule of the checker. All 8 revocations succeeded; 665e609b refuses one. Five more moves, to stores with 300 to 800 ms, finished by themselves. |
| Revoked logins (c8607f34, a87efd18) | Random logins and revocations in two teams, with a table of 20, against a model. Clocks run 2 h, 3 h and 2 days ahead and return; replicas crash and lose disks; rules are deleted; a restore. | 3 runs. 1,925 uses of ended tokens got 401, and 1,096 of valid ones got 200. On 665e609b, another team's revocation ends a login. |
| Admin rules (c8607f34) | One admin who is also an approver tries a rule for each team and role, and then every token that those and her own can create. | With 18 tokens, no vote counted and nothing was signed. Another person's vote allowed the signature. |
| A backup's damaged piece (f9c39301) | Three records are placeholders in the backup. The ledger repairs them, and pieces are deleted, truncated or altered. In one run the ledger loses a record that only the damaged piece has. | 3 runs. The backup kept that piece, and failed until the repair. After each restore, all 150 retries had the same bytes. |
| A destination that release 0.4.0 has used | Its stores are emptied or rolled back to their stubs, in six combinations. | Five restores were refused. The one after a single rollback succeeded, and reused no leaf. |

The first two scenarios checked only the signatures and their reuse, beside their direct expectations.

## Mistakes of the scripts

- The old stores first refused every write of the record, so the ledger often refused the command, and no move started. Five runs of the third scenario showed nothing, and were discarded. Six runs of the first have no move for that reason. The stores now refuse only a record that names the destination.
- `cluster move-stores` refuses a destination that takes 600 ms or more for each request, with "no answer within 1.0s". The slow stores therefore become slow after the command.
- Two runs with backups failed their first retry on a connection from before the restart.
- In one run of the second scenario, both paused replicas were killed from outside, when the shell that had started the script ended. Another run failed because the operator's files revoked the old replicas.

## The changed checks

| check | verdict | now |
|---|---|---|
| The simulator's `check_record` | Looser | Only an enrolment may drop ceilings, at a higher revision whose membership lacks the store. It reports a planted enrolment of a present member at that write. 420 seeds from 710000000 pass. |
| `migration/interrupted_fill.rs` | Untested refusals | Four unit tests, each of which fails without its condition |
| `move_continues_after_a_crash_of_every_replica_in_each_step` | Weaker than its name. With f6fa78db it would not even have stalled in the final step. | It waits for the final membership, which most new stores refuse, and crashes there. It fails if that step is skipped. |
| `keep_one_copy` | Looser | A trial in which both copies seal is repeated, and the third such run fails. One split trial ran, and needed no repetition. |
| The quota test's retry (c72f2e9a) | As strict | It repeats only `unavailable`, until a timeout, and still requires the exact counts and codes. |
| The operator's removals (41c6377d) | As strict | No check changed. It omits only a removal that could go below the smallest cluster. 40 seeds still had 64 removals. |
| The operator's restores (e6785264) | As strict | No check changed. Both are remedies that the ledger's advice names, and both add restores that the checker judges. |

## Not reached

PostgreSQL stores, power losses, a first cluster that still signs after a second one's generation on a move's destination, and backups with an accepted prefix or a record that two pieces share. The redaction of a key command's error (9b916084) was only read.
