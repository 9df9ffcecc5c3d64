# Faults between a replica and its stores

Each of these stopped signing or a backup in 0.2.0, or let a bad store pass. Each now has a test. With the changes for dropped
connections, credentials, resets, SIGTERM and the console's marker taken out again, their tests failed.

| fault | cause | change |
|---|---|---|
| A firewall drops the open connections silently: no signature for 25 to 30 s | Each dead connection in the HTTP pool cost a timeout of 2 s. | One request without a response discards the whole pool, so the fault costs one timeout. A dropped call counts too. A late timeout on an earlier pool does not. |
| The credentials endpoint is down, or takes 2.5 s | `object_store` refreshes inside a request, with its timeout, from five minutes before the expiry. | A task refreshes, and requests take the last credentials. |
| A store with stale reads passes the probe | The probe never read after a successful write. | It does. |
| A gateway's 404 counts as an empty store, and a repeated 409 as a failed condition | `object_store` maps only the status. | Absence needs the store's error code, and a conflict needs status 412 or such a code. |
| A self-signed `ca_file` is refused, and drops the `AWS_*` client options | rustls refuses a CA certificate as a server's; the option replaced all others. | The store builds its own HTTP client, on the verifier that the signing client already had. |
| A write fails with a connection reset | MinIO closes a connection after a conflict, and `object_store` does not repeat a conditional write. | It is repeated once. At most one attempt can be applied. |
| A backup that may not delete adds a generation every second | The failed removal failed the run, which was retried. | The run succeeds with a warning. |
| A backup hangs for 600 s, and ignores SIGTERM | One timeout covered the largest object, and the request blocked the task that waited for the signal. | A request fails after 10 s without progress, and another task cancels it. |
| A prefix made in a console is refused as a foreign object | The listing returns its empty marker. | The marker is ignored. |

## Rejected

- TCP keepalive and `TCP_USER_TIMEOUT` alone. They do not notice a proxy that acknowledges and forwards nothing, and each connection still fails by itself.
- Using cached credentials only until they expire. `object_store` hides the expiry, and the server enforces it anyway.
- Stopping a backup that cannot delete. A growing bucket costs less than a missing backup.

An upload's progress is not visible through `object_store`'s client, so a server that reads 32 MiB and then hangs still costs up to 570 s.
A dropped connection during an upload ends after the HTTP library's TCP user timeout of 30 s.
