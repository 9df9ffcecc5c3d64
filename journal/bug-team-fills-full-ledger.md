# One team filled a full ledger, and stalled the leader

**Found by** a model-made test of the access control of release 0.5.0, on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A team's approval requests grew a full ledger by over 100 MB in 15 s, until the replicas exited. Logins added 1 MB in that time. | Only bindings and keys checked for a full ledger. Its limit of 10 entries a second counts no bytes. | A full ledger answers approval requests with 503. A team keeps 100 logins or tokens, and then one a minute. | `full_ledger_takes_few_logins_and_tokens_of_a_team_and_no_approval_request` |
| Batches for a key with 50,000 approved messages caused elections. | Each request scanned every approved digest of its team. | Each approval sorts its digests at the first search. A request then costs one binary search per approval of its key. | `search_for_a_message_does_not_visit_every_approved_one` |

Refusing all logins would have stopped the retries that a full ledger still answers. One budget for all teams would let one team take the others' logins. The 503 is not recorded as the call's outcome, so a retry succeeds once there is room.

One index of all digests would save the at most 100 searches per request. But it would have to follow each vote, expiry and use, and be rebuilt with each checkpoint that is read.

**Cost.** No format changes. The sorted indexes take 4 bytes per approved message.

## Deletions, and approval requests while there is room

Deleting a login rule with 76,000 logins stopped all signing for 1.5 s, and caused an election. The entry removed every token, on the leader's event loop too.

From cluster version 6 on, the deletion of a rule or a team only *ends* its tokens: no lookup returns them. The leader then decides one `SweepTokens` per check, which visits at most 4,096 tokens and removes at most 256. The cursor is in the state, so a new leader continues.

A new rule with the same name must not revive the old tokens. A generation number in each token would cost every login some bytes. Refusing the new rule until the sweep has ended would delay the usual way to change a rule. So the sweep lists the IDs that the new rule has issued meanwhile.
The guard against late copies of a login had its own scan of all tokens at the deletion. It now collects their IDs as they are removed.

A team's approval requests could add megabytes a second to the archive. Each team now has 5 MiB of audit records, and gains 4 KiB a second. The request that exceeds the budget still passes, so a long request cannot starve. The refusal is a 403 with the time to wait: a 429 would be recorded as the call's outcome, and the clients would repeat it until their timeout.

**Cost.** The state and the log of version 6 change. An ended token keeps its room in the table until its removal. A new leader starts with full budgets. At version 5 a deletion still removes all tokens at once.

**Tests.** `ended_credentials::team_bounds::*`

## A campaign of approved messages

The binary searches were not enough. While one team signed 50,000 approved messages, another team's median latency was 0.20 to 0.25 s in four runs, with up to four elections. Without the requirement it was 0.06 s in two runs. All runs had an optimized debug build, on a machine with a load of 45 to 80.

A profile had over 40% of all samples in those searches, on the leader's and the appliers' threads: 50 approvals cost 500 comparisons per check. Each approval now has a bit filter with its own hash, which lets about one absent digest in 64 through. The median was then 0.04 and 0.08 s in two runs, without an election.

**Cost.** 8 to 16 bytes of memory per approved message. No format changes.

**Test.** `finds_every_copy_and_searches_for_few_absent_digests`
