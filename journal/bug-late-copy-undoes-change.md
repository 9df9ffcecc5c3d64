# A late copy of an answered request took effect

**Found by** four model-made tests of 0.3.0, on real processes. None of the project's checks looked at the order of changes.

**Symptom.** After a pause or 0.3 s of packet loss, a frozen key signed again, or a deleted rule or an ended token returned. A change that got 404 was applied later,
and a request whose retry got 409 spent a leaf. `team create` could also take another admin's 409 for its own success.

**Cause.** Each signer drew its own operation ID for an attempt. The ledger remembered only the last 1,024 accepted changes, never checked logins, and accepted a copy of any age.

## The fix

- The client reads the ledger's time, and sends it with a nonce in every attempt. The operation ID holds that time, and a hash of the nonce, the token and the request. The client no longer guesses whose refusal it got.
- The state records each ID's first outcome for two to three minutes, and answers an older copy as an unknown outcome.
- Refused requests to sign may be repeated, and anybody can cause a refused login, so those refusals stay in the leader's bounded memory. The leader defers a copy whose signer's mark precedes such a refusal.
  A signer sends no further copy once its caller has gone, or after a clock gap.

| rejected option | why |
|---|---|
| A sequence floor per session | It misses an attempt on another signer. |
| A signer's mark as a change's age | It misses an attempt that waits in a proxy. |
| The client's clock | A machine with a wrong clock could not freeze a key. |
| One monotonic watermark | After a clock was far ahead, it would refuse every change. The state lists the removed minutes instead. |
| A new leader defers every earlier copy | Each failover would cost another round trip. The state has the index of the last refusal instead. |

**Cost,** not measured. A change or a login takes one more round trip to a signer; creations and deletions lose their earlier read. A client's retries help for at most two minutes.
Requests in flight at a failover are submitted again if any request was refused since they were sent. A clock gap answers a signer's open calls with 503.

## Gaps in the first fix

A model-made test of the fix, on real processes, found six.

| how it showed | cause | fix | test |
|---|---|---|---|
| 401s of a revoked token starved a valid request with the same ID. | Every refusal superseded earlier copies. | A failed authorization supersedes nothing. | `refusal_of_a_revoked_token_defers_no_request_of_a_valid_one` |
| A large request spent a leaf after its retry's 403. | The signer's own read refused it, unseen by the leader. | A new grant or a resumption supersedes the team's earlier copies. | `defers_a_copy_that_was_sent_before_a_grant_or_a_resumption` |
| One signer's wrong clock failed `key freeze` everywhere. | `/v1/time` used that clock. | It answers only with the time that a ready replica has just reported. | `reports_no_time_while_no_replica_responds` |
| A revoked token read the present state. | A repeated change's reply describes it. | Such a copy gets an unknown outcome. | `copy_of_a_change_shows_no_state_to_a_revoked_token` |
| An expired call took effect under a slower clock. | Expiry used the leader's clock. | It uses the tokens' time, which does not go back at a failover. | `expired_call_stays_expired_under_a_leader_whose_clock_is_behind` |
| One of two attempts of a key creation hung. | The replica kept one submission per signer. | It keeps all. | `keeps_the_progress_and_answers_the_latest_submission` |

A request that is sent within a heartbeat of its grant now takes one more round trip.

## After a restore

A model-made review asked whether an outcome is final across a restore, and the simulator showed that it was not: the backup lacks the later outcomes, so for two minutes a held unfreeze undid a freeze again.
A call that started before the restore, and has no outcome in the kept state, now gets an unknown outcome. That includes the creation of a key. The lost history's clocks can have been ahead,
so the limit is the time that the restore covers, up to a minute ahead, and `/v1/time` reports no earlier time. The restore's epoch in each identity was rejected, since it changes the header and the operation ID.
A revocation that a restore repeats no longer has its call's ID, which confirmed the whole change to a retry.

A client that sends its own clock's time can get 503 for up to a minute after a restore; 26 s with the default timing.
The tests are `answered_unfreeze_is_not_applied_again_after_a_restore` and its two neighbours. The simulator checks the rule on every seed, and its clients now read the signers' time.

## While a signer still runs 0.3.0

A model-made test of the clients lost an upgraded signer's reply. The retry reached a signer of 0.3.0, which ignores the identity, so an applied creation got 409, and a revocation 404.
The client had taken one signer's `/v1/time` as proof that all are upgraded.

After reading the time, the client now uses the `Authorization` scheme `Leafsign-Operation`, which earlier signers refuse before they submit anything, and retries until an upgraded signer answers.
An echo of the header was rejected: it misses a first attempt that an earlier signer applied, and a load balancer hides which signer that was. Another path would evade gateways' access rules.

If no upgraded signer's reply ever arrives, the outcome is unknown. `token create` then still succeeds if the list has its token, whose secret no other call knows. Other changes cannot:
0.3.0 shows the same state whether this call's attempt or a concurrent call with the same token made the change, and guessing was part of the original bug.

**Cost.** Gateways must pass the scheme. If the only upgraded signer stops during a call, that call times out; the next one uses the earlier signers.
The tests are `confirms_a_change_behind_a_load_balancer_with_signers_of_two_releases` and `returns_a_created_token_although_every_successful_reply_is_lost`.

The OpenAPI document declared the header without the scheme (found by reading), so a generated client's retry got 409 from a signer of 0.3.0. Each change now lists the scheme first (`the_openapi_document_is_complete_and_its_references_resolve`).
`openapi-python-client` ignores a document's schemes, so its user must set `prefix` (`release_0_3_refuses_the_retry_of_a_generated_client_with_the_operation_scheme`).
Its default stays open (`known_issue_release_0_3_refuses_the_retry_of_a_default_generated_client`): no code of this release sees that retry. Refusing `Bearer` with the header on upgraded signers would break callers whose `/v1/time` gave 404.

## What no signer can fix

Take two histories. In one, a proxy holds an attempt to sign, its retry gets 409, an admin unfreezes the key, and the proxy delivers the attempt.
In the other, the first attempt is lost, and the caller sends the same bytes again after the unfreeze. The signer reads the same in both, and must sign in the second, since a refused ID may be used again (`shows_limit_of_an_attempt_that_arrives_after_its_retry_was_refused`).

A start time in each attempt, as for changes, was rejected: it would make signing depend on clocks or on another round trip, would expire long uploads, and would not help a caller that starts a new call.
Instead the client library, which knows that an attempt is unanswered, reports an unknown outcome (`reports_an_unknown_outcome_only_while_an_attempt_is_unanswered`).

Changes without the header are calls of their own. Before cluster version 4, no refusal is recorded, and the simulator checks none.

**Tests.** `tests/simulator/delayed_copies.rs`, with the mutants `ForgetsOperations` and `AcceptsSupersededCopy`; the simulator's `checker/changes.rs` on every seed;
`leader/operations_tests.rs`; the signer's `identities.rs`; the client's `changes.rs`. The independent check's scenario `changes` had five findings on 0.3.0, and has none now.

## The version rose during a call

`restored_replicas_keep_their_signatures_and_their_receipt` failed once in CI: a change timed out as one that precedes a restore. By reading, `/v1/time` had answered at cluster version 3, without the restore's margin, and version 4 then required that margin.
The reported time now has it at every version (`call_after_a_restore_outlasts_the_rise_to_version_4`).

## A restore that returned to version 3

A model-made test of the upgrade restored the backup of its first step without one replica. The cluster version stayed at 3, so the copy of an unfreeze that version 4 had answered undid a later freeze.
A restore now raises the version without waiting for an abandoned replica (`change_is_not_applied_again_after_a_restore_of_older_data_without_a_replica`). That replica returns only on this release.

The same test applied, at version 4, the copy of a change that version 3 had refused. That is open (`known_issue_applies_no_change_that_was_refused_before_version_4`).
The state of 0.3.0 records no refusal, so the copy takes effect before the rise too. Refusing every call from before the rise was rejected: it shortens that period by two minutes, and fails the changes that are in flight during each upgrade.

## A corrected clock reached removed minutes

A model-made test of wrong clocks ran two regions six minutes ahead. After the correction, every change got 503 for two minutes, freezes included, since the state had removed those minutes' outcomes.
It now keeps the start times modulo 32 of each removed minute, and refuses only those. `/v1/time` reports the first residue that is free, so it can be up to 63 ms further ahead
(`accepts_new_calls_and_no_copies_when_a_corrected_clock_reaches_removed_minutes`).

That list had 1,024 minutes, and refused every earlier one. Calls that did not take their time from `/v1/time` could use all 32 residues of a minute.
Cluster version 5 replaces it with [a clock that never goes back](call-clock.md).
