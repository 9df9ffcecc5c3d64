# Commands and signers of 0.4.0 misreport what 0.5.0 has added

**Found by** a model-made test of mixed releases, on real processes with replicas of release 0.5.0. **Open.**

Each row showed in 3 of 3 runs, and not with the binary of 0.5.0. A failing command blames a gateway, after `timeout_ms`.

| steps with 0.5.0 | then | result |
|---|---|---|
| `token create boot --role maintainer` | `token list boot` or `token revoke TOKEN` of 0.4.0 | It fails, and the token stays valid. |
| `login-rule create` with `--role` | `login-rule list` or `delete` of 0.4.0 | It fails. |
| `key create srk --profile nxp-ahab` | `sign --key srk --public-key srk.pub FILE` of 0.4.0 | It exits with 0, and spends a leaf on an HSS signature of the unhashed file. |
| `key update rom --require-approvals 2` | `key status rom` of 0.5.0, through a signer of 0.4.0 | It shows no required approvals, and the recovery leaves as leased. `token list` shows a maintainer as `signer`. |

## Cause

Release 0.4.0 parses `TokenRole` as a closed enum, and `LoginRule` with `deny_unknown_fields`. Its `sign` asks for the profile only if the pinned key fits a profile that it knows. The manual says that `nxp-ahab` needs newer clients, but nothing refuses an old one.

A signer of 0.4.0 drops the new fields of `KeyStatus`, and the client defaults them to 0. The ledger still enforces the approvals.

## Proposed fix

Choose the reply's form by `User-Agent`, and refuse an old client's request to sign with an `nxp-ahab` key. Show an absent field as unknown. Let the client's parsers accept unknown roles, fields and error codes, so that the next release does not repeat this.

**Tests.** `known_issue_previous_release_revokes_a_token_beside_a_maintainer`, `known_issue_previous_release_signs_no_unhashed_file_for_nxp_ahab`, `known_issue_previous_release_signer_hides_no_required_approvals`
