# `token rotate` revokes the old token and discards the new one

**Found by** a model-made test of interrupted commands, on real processes of release 0.5.0.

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

## Fix

**Options.**

- Deriving the new secret from the old one needs no storage. But a leaked token would then reveal its successor.
- Printing the token before the request gives `rotate | store-secret` an invalid token after each refusal.
- Waiting until the reader has taken the token deadlocks a caller that reads the pipe only after the exit.

**Fix.** The command chooses the secret first. Only a refusal discards it. After any other error, a failed write or sync, SIGINT or SIGTERM, the error has the new token. No message survives SIGKILL, and CI logs keep errors, so `--output FILE` syncs the token to a new file before the request.

**Cost.** An error can hold a secret. `Client::rotate_own_token` takes the successor as an argument.

**Tests.** `token_rotation::*`, `rotation_with_an_unknown_outcome_has_sent_the_token_that_its_caller_holds`
