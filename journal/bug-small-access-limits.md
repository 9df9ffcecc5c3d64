# A full disk, a team's tokens and a retired key stopped or wasted work

**Found by** model-made tests and reviews of release 0.5.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| A signer with a full disk exited at its start after a revocation. | The start demanded a saved copy of the revocations, although a running node enforces an unsaved one. | The start logs a warning, and the watcher of the files keeps trying. | `starts_a_signer_that_cannot_save_a_revocation_and_saves_it_later` |
| A team could not rotate after 10,000 tokens. | No revoked static token was ever removed. | Above 5,000, the leader removes those that were rotated over 30 days ago. | `team_rotates_beyond_its_limit_of_tokens_and_keeps_the_rotations_of_30_days` |
| A new key had no usable leaf. | Its held leaves were compared with a capacity that includes the recovery leaves. | They are compared with the rest, also in `key update`. | `refuses_held_leaves_that_leave_no_usable_leaf` |
| Signers built trees for a retired key. | A setting of `--prebuilt-leaves` overrode the key's state. It also took the cluster's budget. | The setting of a retired key counts as 0, and a new one is refused. | `retired_key_gets_no_trees_and_none_of_the_budget` |
| Tokens that a person had created for exactly one hour could not rotate, and 1,000 of them locked that person out. | They inherit the person's login, and only the lifetime tells them from it. | The leader gives such a token 1 ms less. A flag would need a new encoding of every token, and would not hold before cluster version 6. | `created_or_rotated_token_with_the_lifetime_of_a_login_counts_as_none` |

## Which revoked tokens can go

| option | verdict |
|---|---|
| Do not count them | A team could grow the state without a bound. |
| Remove the oldest at the limit | The holder of a leaked token could rotate until the ledger had lost the link to its successor, which the response to a leak needs. |
| Remove by the age of the token | The same for a leaked token that is old. |
| Remove by the ages of the token and of its successor, if it has one | Built first. A model-made test revoked an old token, and registered its secret again 10 s later. |
| Remove only rotated tokens, by the age of their successors | Chosen. The successor's creation is the time of the rotation, so no format changes. |

**Cost.** In a team with over 5,000 tokens, whoever may create tokens can register a removed secret again. A team that makes 5,000 tokens within 30 days can still reach the limit. So can one that creates and revokes its tokens instead of rotating them, or has rotated them before cluster version 6: the state has no time of those revocations.
The count of teams has no limit, but only admins create them.
