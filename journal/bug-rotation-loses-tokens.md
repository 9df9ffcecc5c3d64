# `token rotate` lost both tokens, and `audit tail` lost records in a socket

**Found by** model-made tests of the commands, on real processes. Both bugs are in release 0.5.0.

## `token rotate`

The command exited with 1 and printed no token, but the old token was revoked. That happened when both followers paused until the command had given up, and when standard output was `/dev/full`.

**Cause.** The client chose the new secret inside `rotate_own_token`, and dropped it on every error. A closed pipe ended the process without a message.

**Options.**

- Deriving the new secret from the old one needs no storage. But a leaked token would then reveal its successor.
- Printing the token before the request gives `rotate | store-secret` an invalid token after each refusal.
- Waiting until the reader has taken the token deadlocks a caller that reads the pipe only after the exit.

**Fix.** The command chooses the secret first. Only a refusal discards it. After any other error, a failed write or sync, SIGINT or SIGTERM, the error has the new token. No message survives SIGKILL, and CI logs keep errors, so `--output FILE` syncs the token to a new file before the request.

**Cost.** An error can hold a secret. `Client::rotate_own_token` takes the successor as an argument.

**Tests.** `token_rotation::*`

## `audit tail`

Node.js and systemd give a child a Unix socket as its output. If the reader closed it without reading, the command exited with 0, and the next run printed nothing.

**Cause.** The command waited only for a pipe to become empty, and then saved its cursor.

**Fix.** It also waits for a socket's send queue, which `SO_MEMINFO` shows. An empty queue is not enough: the reader's `close` empties it too. The kernel sets the writer's error before that, so the command checks the error afterwards. `POLLOUT` was no option, since a socket with one short unread record is writable even with the smallest buffer.

**Cost.** Each page waits for its reader, in steps of 1 ms. The command depends on `nix`.

**Test.** `stream_saves_its_cursor_only_for_records_that_were_read_from_a_socket`
