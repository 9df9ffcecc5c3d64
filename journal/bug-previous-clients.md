# Commands and signers of 0.4.0 misreport what 0.5.0 has added

**Found by** a model-made test of mixed releases, on real processes with replicas of release 0.5.0.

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

## Fix

| case | what the new side can tell | result |
|---|---|---|
| An old command lists new roles | Its `User-Agent` | 400 with `upgrade the client` |
| An old command signs with a pinned `nxp-ahab` key | Its `User-Agent`, and the key's profile | The same, and no leaf is spent |
| An old signer lists new roles | The wire version of its link | The replica refuses, with `upgrade the signer` |
| An old signer reports a key | The absence of `required_approvals` | The command omits the new fields in JSON, and prints `unknown` |

Showing a maintainer as a signer would keep `token list` of 0.4.0 working, but is a wrong answer. Refusing an old signer's key status would stop `sign`, which reads it.

**Cost.** A signer reads a key's status before an old client's pinned request, until it has seen that the key has signed. An old client cannot sign with a pinned `nxp-ahab` key even with the right options. `token revoke` without a team searches the lists, so it needs the team where those are refused. An old command that has revoked a token or deleted a rule then fails at its confirming list.

**Tests.** `crates/leafsign/tests/cluster/previous_clients.rs`
