# A credential that had ended signed again

**Found by** model-made tests of release 0.5.0 on real processes: of its access control, of recorded histories, and of memory snapshots.

| how it showed | cause | fix | test |
|---|---|---|---|
| A late copy of a cached login revived its revoked token, after its rule was deleted and created again. | A cached login has no recorded outcome, and the deletion removed the token with its revocation. | The state keeps [a hash of each such call](bug-status-is-not-the-outcome.md#copies-of-cached-logins) until its copies expire. | `copy_of_a_cached_login_revives_no_token_under_another_rule` |
| An admin's `token revoke` with the wrong team succeeded, and the evicted login went on signing. | Its tombstone applied only to the named team. | An admin's tombstone applies to every team. | `admin_s_revocation_ends_an_evicted_login_of_any_team_and_a_maintainer_s_does_not` |
| A removed admin logged in right after `recover --replace-admin-tokens`. | The restore revoked the tokens, but left the rules of the team `admin`. | It disables those rules. Repeating a rule's creation enables it, which needs no approval. | `restore_that_replaces_the_admin_tokens_disables_the_admins_rules_until_they_are_repeated` |
| A static token passed `--require-claim KEY:person=...`. | The check read the claims of the audit record, which name each token's owner. | Only a token from a login has claims. | `static_token_of_a_person_passes_no_required_claim` |
| The response to a leak missed a token that its holder had rotated. | Nothing linked the two tokens. | The state keeps the link, and the revocation names the last successor. It does not revoke it, since the owner may have rotated. | `revocation_of_a_rotated_token_names_its_last_successor` |
| A signer that resumed from a snapshot of two hours accepted a withdrawn key of an OIDC issuer. | Its cache aged by the monotonic clock. | Each [sign of a resumption](bug-resumed-signer-repeats-call.md) ends the cached keys. | `ignores_keys_that_were_cached_before_a_discontinuity` |

**A wrong guess.** The claim `person` seemed to need a new field in each token, because a token that an admin creates inherits that admin's login. But only tokens of the team `admin` inherit it, and that team has no required claims.

**Cost.** All but the last fix change the state, and hold from cluster version 6 on. A restore of older data does not disable the rules. A signer that has lost all its links fetches the issuers' keys again.

## The bootstrap's token, and data from before version 6

| how it showed | fix | test |
|---|---|---|
| Revoking the operator's certificate left the token of `cluster bootstrap`, and its descendants. | Those tokens name no certificate. The state records that an operator was revoked, and the leader's scan then revokes them. | `revocation_of_only_the_operator_ends_the_token_of_the_bootstrap_and_its_descendants` |
| A removed admin logged in after `recover --replace-admin-tokens` of version 5 data. | That state cannot disable a rule, so the restore deletes the admins' rules. | `replacement_of_the_admin_tokens_deletes_the_admins_rules_of_version_5` |
| A vote counted after the upgrade, although its token had been revoked before. | The rise ends every vote on an open approval. | `rise_to_version_6_ends_the_vote_of_a_removed_token_beside_a_second_one` |

Binding the token at the bootstrap would leave every existing cluster as it is. Ending it for any revocation that the log already has would lock admins out in the middle of an upgrade.
The first attempt also obeyed the leader's own files. One replica with the files of a restored authority then revoked the token. The second one waited for the log, and so left the token 2 s more than the operator's others. Now only a new series waits for the log, except in a new leader's first scan.

An earlier vote names no token. The first fix looked up the voter's tokens of the vote's time, and ended the vote if one was revoked or none was left. That kept the vote of a token that had been removed, by its age or with its rule, if the voter had a second one. The state of version 5 has no trace of a removed token. The audit log names the token of each vote, but a partial copy lacks it, so the appliers cannot use it. Every kept vote was thus a guess.

**Cost.** After the upgrade, the approvers vote again on each approval that is not used yet. The approval keeps its ID, and `sign --wait` goes on waiting. If the operator's certificate is replaced before the bootstrap, the first token ends too.
