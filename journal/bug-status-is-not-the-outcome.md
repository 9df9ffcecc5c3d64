# A change or a login got a status that was not its outcome

**Found by** model-made tests of release 0.5.0 on real processes: of its access control, of recorded histories, and under peak load.

| how it showed | cause | fix | test |
|---|---|---|---|
| A team's `token rotate`, or a login, got 403, and a later copy took effect. | The state recorded only admins' refusals, since anybody can cause the others. | It records those of every valid token and of every login, within a budget. Beyond that, a refusal becomes 503. | `copies_of_a_team_s_refused_change_and_of_a_refused_login_stay_refused`, `refusals_beyond_a_team_s_budget_are_not_final_and_add_no_state` |
| An applied change got 404 once its team or token was gone. | The reply was built from the present state. | A revocation succeeds without its token. Any other such change gets 503. | `retry_of_an_applied_change_gets_no_4xx_after_its_subject_is_deleted` |
| The retry of a login got 409 while its token was evicted, or after its revocation. | It found its own ID taken. | An evicted token gets its ticket again. A revoked one gets 503. | `copy_of_a_cached_login_succeeds_while_its_token_is_evicted` |
| An admin deleted the rule of her own login, and the command failed after 20 s. | The reply was hidden from a token that had ended, although it shows no state. | That reply is sent, and the client's check accepts a 401. | `reports_the_deletion_of_the_caller_s_own_login_rule` |

The 401 of an unknown token is not recorded, because a signer repeats that call after it has presented the token's ticket.

**Cost.** The budgets are the leader's, so no format changes. They let a team keep about 2,500 refusals in the state, and all logins 20,000. A flood of refused logins turns other refused logins into 503, but stops no valid one.

## Copies of cached logins

A cached login had no recorded outcome. Once its token was evicted and removed, a copy logged in again, with a second audit record, and after its rule's deletion even under another rule.

| option | verdict |
|---|---|
| Record the outcomes | About 1.5 million entries of a persistent tree at 12,000 logins a second |
| The highest start time of each rule's cached logins, as a floor | Built first, with the IDs of a deleted rule's tokens. New logins share a start time for 0.1 s, or for 8 s on a restored ledger, so a deletion failed them. A floor at each eviction would fail all of them, since the cache can turn over in 5 s. |
| Give the copy its ticket again | The state would need each login's rule, time and sequence too. |
| A hash of 8 bytes per call, in sorted arrays by start time | Chosen. It is exact, so it replaces the floors. |

The copy gets 201 while its token is usable, and else 503. The client then starts one new login.

**Cost.** By calculation, 12 MB in the state at 12,000 cached logins a second, and nothing below 10,000 logins of a team in two hours. A client of an earlier release fails if it loses a reply and retries only after the cache has turned over.

**Tests.** `copy_of_a_removed_cached_login_has_no_effect`, `copy_of_a_removed_cached_login_revives_no_token_under_another_rule`, `starts_a_second_login_once_the_first_one_has_expired`

## The signer's own refusals

A signer refused an ID token, or the approval request of a team that was suspended or had no grant, without the ledger. A copy succeeded once the issuer had a rule, or the team was resumed.

To answer 503 would hide every wrong ID token until the client's timeout. To forward the request would let a refused team send megabytes to the leader. So the signer computes the call's operation ID, and submits a short stand-in under it: an expired login, or a request without messages. The ledger records that refusal, or returns the call's earlier outcome. No format changes.
A long body is not read before its token is checked, and the ID depends on it. That attempt gets 503, and the next one finds its token known.

**Cost.** A refused call with a `Leafsign-Operation` takes a round trip to the leader, and counts toward the budget of refusals.

**Tests.** `copy_of_a_login_whose_id_token_a_signer_has_refused_stays_refused`, `copy_of_an_approval_request_that_a_signer_has_refused_stays_refused`

## A start time from the caller's own clock

The ledger took a start time up to two minutes ahead, but a restore expires untagged calls only up to 30 s ahead. So the copy of a change that was 100 s ahead took effect again after a restore.

A longer margin would refuse those callers for two minutes after every restore. The leader instead answers 503 while an untagged time is beyond the margin, so it decides only calls that a restore would expire.

That still failed if the lost leader's clock was ahead of the restore's, by an amount that nothing bounds. So a restored ledger now decides only start times with its own tag. The cost is that a caller with its own clock, which the manual rules out, gets 503 on such a ledger for good.
One own time in 8,192 has that tag by chance. No node can tell it from an issued one, so there only the margin applies.

**Tests.** `change_with_the_caller_s_own_time_is_not_applied_again_after_a_restore`, `restore_expires_a_caller_s_own_time_however_far_the_lost_clocks_were_ahead`
