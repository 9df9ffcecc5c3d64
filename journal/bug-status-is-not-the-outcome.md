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

**What remains.** A copy of a cached login whose token was evicted and removed logs in again. A signer refuses an ID token, and a long change of a suspended team, without a record.

## A start time from the caller's own clock

The ledger took a start time up to two minutes ahead, but a restore expires untagged calls only up to 30 s ahead. So the copy of a change that was 100 s ahead took effect again after a restore.

A longer margin would refuse those callers for two minutes after every restore. The leader instead answers 503 while an untagged time is beyond the margin, so it decides only calls that a restore would expire. If the lost leader's clock was ahead of the restore's, such a copy still looks like a new call.

**Test.** `change_with_the_caller_s_own_time_is_not_applied_again_after_a_restore`
