# PostgreSQL as a store

## Problem

A reply waits for about two writes of a head. S3 Standard takes 46 ms for one, and MinIO 10 ms once it is durable. PostgreSQL's
conditional `UPDATE` takes [0.4 ms](store-backends.md#cost), of which the `fdatasync` is 0.14 ms and a round trip with TLS 0.14 ms.

## Choices

| question | options | chosen, and why |
|---|---|---|
| The version | A counter; `xmin`; random; a hash of the bytes, with or without a nonce | A hash with a nonce, in directories too. A counter recurs when a head is recreated, and `xmin` after a restore. The first version was random, until the model showed that a cloned virtual machine repeats the kernel's generator. Leaving the nonce out would allow pipelined writes, which 0.4 ms does not need. |
| Connections | A pool; one per store; one per object | One per object, pipelined. During the upgrade a replica has dozens of reads in flight to a distant store, which a pool would turn into server processes. With one per store, a head would wait behind a 100 KB record. |
| Connecting | Inside the call; in a task | A task. It takes about eight round trips, 1.1 s between continents, and a caller with a shorter timeout would never finish one. |
| When to check durability | At startup; in each write's `RETURNING`; in its `WHERE` | In `WHERE`, and on each connection. A reload changes `fsync` under an open connection. With `RETURNING` the write is applied, and the replica's next read would take it for a success. |
| `synchronous_commit = off` | Override it for the session; refuse | Refuse. A connection pooler can drop a session's setting, and the other settings cannot be overridden anyway. |
| The table | Require it; create it | Create it if the role may, and otherwise print the statement. The manual's role may not. Its schema is fixed, so that host, port and database identify a store whatever the role's `search_path`. |
| The default `sslmode` | `verify-full`; libpq's `prefer` | `prefer`, so that a URL that works in `psql` works here. `cluster init` warns of a remote server that is not verified. |
| A password in the URL | Accept and redact; refuse | Refuse. URLs appear in logs, metrics and `cluster status`. |

After 500 updates without a vacuum the table still has one page. A transaction that stays open in the store's database would stop that pruning,
which is one reason for a dedicated server. Writes of a 100 KB record had a p99 of 10 ms against a median of 1 ms; the cause was not traced.

`tokio-postgres` reads neither the environment nor the password file, and has no `verify-ca` or `verify-full`, so the crate adds those.
Its `tcp_user_timeout` is in seconds where libpq's is in milliseconds, and it calls `keepalives_count` `keepalives_retries`.

## Connection poolers

Release 0.4.0 prepared its three statements under names. PgBouncer in transaction mode accepts that, and then runs a statement in a session that lacks it, or that has another process's statement of that name.

| option | cost | verdict |
|---|---|---|
| Name the pooler in the error | Nothing | The store stays unusable, and a lightly loaded pooler fails only now and then. |
| Prepare, and fall back after an error | Nothing on a direct connection | Two paths, of which one is rarely run. The driver does not expose the process ID that would reveal a pooler in advance. |
| **Unnamed statements** | The server plans each one: 0.066 ms | One path, still one round trip. |

The cost is from `pgbench` on the update, over a Unix socket with `synchronous_commit` off, in three alternating runs of 5,000: 0.032 to 0.033 ms prepared, and 0.098 to 0.101 ms unnamed.
A pooler also replaces the server behind an open connection, so a read now checks the durability too. Tested with PgBouncer 1.18.

Not tested: a managed service.
