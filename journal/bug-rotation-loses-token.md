# `token rotate` revokes the old token and discards the new one

**Found by** a model-made test of interrupted commands, on real processes of release 0.5.0. **Open.**

## Steps

Create a team and a token. With that token, do one of these:

| steps | runs that left no valid token |
|---|---|
| Pause both followers with SIGSTOP. Run `token rotate` until it fails, and resume them. | 3 of 4 |
| Run `token rotate > /dev/full`. | 4 of 4 |
| Control: neither fault | 0 of 4 |

The command exits with 1 and prints no token. The old token then gets 401, and only an admin or a maintainer can issue another. In the first case the error advises a retry.

## Cause

Only the client knows the new secret. After an unknown outcome, `rotate_own_token` (`crates/leafsign-client/src/admin/own_token.rs`) tries it once, and drops it if that call fails too. The leader's entry commits later.
The command (`crates/leafsign-cli/src/commands/token.rs`) has no fallback for a failed write.

## Proposed fix

After an unknown outcome or a failed write, print the candidate token on standard error, with the advice to try both tokens. CI logs keep standard error, so an option `--output FILE` is safer. It must write and sync the token before the request, which also covers a signal.

**Tests.** `known_issue_reports_the_new_token_after_a_rotation_with_an_unknown_outcome`, `known_issue_keeps_a_token_if_the_rotation_cannot_write_its_output`
