# One team filled a full ledger, and stalled the leader

**Found by** a model-made test of the access control of release 0.5.0, on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A team's approval requests grew a full ledger by over 100 MB in 15 s, until the replicas exited. Logins added 1 MB in that time. | Only bindings and keys checked for a full ledger. Its limit of 10 entries a second counts no bytes. | A full ledger answers approval requests with 503. A team keeps 100 logins or tokens, and then one a minute. | `full_ledger_takes_few_logins_and_tokens_of_a_team_and_no_approval_request` |
| Batches for a key with 50,000 approved messages caused elections. | Each request scanned every approved digest of its team. | Each approval sorts its digests at the first search. A request then costs one binary search per approval of its key. | `search_for_a_message_does_not_visit_every_approved_one` |

Refusing all logins would have stopped the retries that a full ledger still answers. One budget for all teams would let one team take the others' logins. The 503 is not recorded as the call's outcome, so a retry succeeds once there is room.

One index of all digests would save the at most 100 searches per request. But it would have to follow each vote, expiry and use, and be rebuilt with each checkpoint that is read.

**Cost.** No format changes. The sorted indexes take 4 bytes per approved message.

**What remains.** While the ledger has room, a team's approval requests have no budget of bytes. The deletion of a rule or a team still removes all its logins in one step.
