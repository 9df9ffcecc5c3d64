# A store write counted although it was not saved

Model-made tests of memory snapshots, of the store connectors and of disk faults found five cases on release 0.3.0. Each reused leaves, and no store was restored in any.

| how it showed | cause | fix |
|---|---|---|
| A reverted replica voted, or raised a ceiling, without a write | The store's kernel dropped the request as a duplicate, and retransmitted the lost history's response | The response must name the bytes |
| Heads went back after a reboot | After a failed `fdatasync`, a read found the line in the page cache, and a second sync succeeded | Each line is written again in place before its sync |
| Signing went on behind a maintenance page | The HTTP client followed a 303 with a GET | No redirect is followed, for backups neither |
| Another server at the address counted as the store | libpq's default `sslmode` | Every mode but `disable` authenticates a remote server |
| A head went back by one write | A flipped bit in its file's last line read as a torn write | Only a missing end or a zeroed sector is torn |

PostgreSQL returns the row's version, which is a hash of the bytes. A bucket's ETag must be their MD5 digest; otherwise an unconditional read must return them.
Neither check rests on a nonce, which a snapshot would repeat.

## Rejected

- A conditional read after the write: its 304 would confirm the wrongly cached copy.
- Replacing a head's file after a failed sync: that drops another process's acknowledged append.
- Remembering the failure: another process, or the next one, does not know of it.

## Cost

A bucket with opaque ETags (Azure, S3 Express, SSE-KMS) needs one more GET for each write. A directory needs two more system calls. Neither was timed.
A remote PostgreSQL server needs a trusted certificate.

## What remains

A last line that is later truncated, or whose sector is zeroed, has the bytes of a torn write. That is a rollback of one head.
A failed sync of a directory is repeated, which relies on a journaling file system failing it again.

## Tests

`tests/stores/unsaved_writes.rs` has each case. The simulator has the fault `ReplayStoreResponses`, for reads too, and its scenario catches the mutant `AcceptsAnyWriteResponse`.
The simulator stands in for the bucket's client, so it checks the rule, and only the store tests check the clients.
