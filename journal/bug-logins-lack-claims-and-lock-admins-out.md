# A login lacked a required claim, and logins locked admins out

**Found by** model-made tests of release 0.5.0 on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A job that matched two rules, or a person who matched an element of `groups`, got 403 for a claim that a rule names. | A login recorded only its first rule's claims, and no array. | It records those of all matching rules, and the matching elements. | `login_records_the_claims_of_every_matching_rule_and_the_matching_elements` |
| The end of a retirement named the actor `operator`. | Every change without a token did. | From cluster version 6 on, it names `ledger`. | `a_retired_key_answers_only_retries_even_after_a_restore` |
| After 10,000 logins of one auditor, no admin could log in. | A team had one count for all people. | Each role has its own count, and each person a limit of 1,000. | `logins_of_one_person_and_created_tokens_lock_no_admin_out` |
| Revoked tokens that logged-in admins had created counted as logins for ever. Such a token could not rotate either. | It inherits its creator's login. | A token counts as a login only if it has a login's lifetime. | The same |

Recording a whole array would not fit the 1,700 bytes of a login's claims. Recording one element fails when two rules match different groups, so several matching elements are kept too.

The lifetime tells the two kinds of token apart without a new field, so it also covers existing tokens. A created token of exactly one hour [gets 1 ms less](bug-small-access-limits.md).

**Cost.** One person can no longer log in more than 1,000 times in two hours to one team.

**What remains.** `recover --nothing-lost` leaves no audit record.
