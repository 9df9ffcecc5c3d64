# Refused requests grew a full ledger

**Symptom.** A full ledger refuses new bindings, but each refusal took a log entry, and the archive keeps 8 bytes of every entry. At 10 entries a second, callers that retry added 7 MB a day to disks that were already short.

| option | result |
|---|---|
| Keep no hash of such entries | Rejected: signers' marks name them, so a rollback would go unnoticed. |
| Answer with the next idle entry | Rejected: that takes up to 4 s, far above a caller's timeout. |
| Let the signer or its home replica refuse | Rejected: a retry must still be answered, so it needs the leader's authorization and lookup, a second time. |
| The leader refuses after the lookup, without an entry | Kept. |

That refusal is a 503, which promises nothing, so it needs no commit. A batch with a retry, or with a 4xx, still takes an entry.

An entry also told later leaders that copies sent before it may have been refused (I11). Without one, a delayed copy could bind after the disks were enlarged.
So the log has the start and the end of the full period. The end counts as a refusal of every request, and the leader refuses without an entry only once the start is committed.
That costs the requests in flight at the end one more round trip, and needs cluster version 5.

A round fixes the entry's clocks before it authorizes a request. A round that decides nothing now puts the earlier state back.
Idle entries count from the last entry and no longer from the last round, or a flood of refusals would have suppressed them.

**Tests.** `refused_requests_do_not_grow_a_full_ledger`, `full_ledger_refuses_through_every_replica_and_answers_retries`, and `defers_a_copy_that_a_full_ledger_may_have_refused_without_an_entry`.
