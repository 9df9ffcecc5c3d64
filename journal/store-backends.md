# Reservation store backends

Since 0.3.0 every reply waits for a write of a head: about 200 bytes, by compare-and-swap, one at a time. In 0.2.0 the request path
only read the stores, and a record of up to 100 KB was written about once a second. [PostgreSQL](postgres-store.md) and
[faults of the clients](store-faults.md) have their own entries.

## Cost

`cargo run --release -p leafsign-store --example time_store URL`, with the server on the same otherwise idle 32-core AMD EPYC virtual
machine, where `pg_test_fsync` gave 0.12 to 0.16 ms per `fdatasync`. Ranges are over three alternating runs of 1,000 writes of a head,
at 1faa1b5 (before) and 4b1d37b (after). "Loop" is ext4 with a journal on a loop device, mounted with `dirsync`.

| store | before: median; p99, ms | after: median; p99, ms | the change |
|---|---|---|---|
| directory | 0.69-1.02; 1.0-1.5 | 0.32-0.34; 0.50-0.57 | an append instead of a rename |
| PostgreSQL with TLS | | 0.36-0.47; 0.50-0.70 | |
| PostgreSQL with TLS, loop | | 0.50-0.58; 0.83-0.92 | |
| MinIO, not durable | 2.7-3.6; 3.7-5.6 | 3.4-5.1; 5.6-6.9 | a read before each write |
| MinIO, loop | 7.1-8.1; 11-13 (two runs; the third failed on a connection reset) | 9.9-10.5; 14-15 | the same |

## The directory store

The record keeps the layout of 0.2.0, whose processes share it during an upgrade.

| option | result |
|---|---|
| `object_store`'s local file system | It has no conditional update. |
| `flock` around compare and rename | Rejected, not built. A replica that is paused while it holds the lock stops every other writer, and so all signing. |
| One file per generation, created with `link` | Rejected, not built. After old generations are deleted, a paused writer can create one again; readers must list the directory. |
| The version as a file's name, swapped with `rename` | Rejected, not built. A copy of a live directory can hold no version or two. |
| Each writer removes the others' pending files before it compares | Kept: one file, and no lock. With that removal left out, the test of five concurrent writers lost 81 of 500 writes. |

A rename is visible before it is durable. A reader could act on a record that a power loss then takes back, so a reader syncs the
directory once per new version. An unchanged read opens the file and compares its header, on the caller's thread.

A head needed fewer syncs. These are medians of 600 bare system call sequences in Python, at a load average of 50:

| option | root file system, no journal | loop device, with a journal | result |
|---|---|---|---|
| Write, sync, rename, sync the directory | 1.10 ms | 2.30 ms | The record's method. |
| Overwrite in place, `fdatasync` | 0.22 ms | 0.42 ms | Rejected: the comparison needs a lock, and a paused process would block its successor. |
| Append with `O_APPEND`, `fdatasync` | 0.29 ms | 1.09 ms | Kept. The first entry that expects the current version wins. |

Compaction needs no lock either. Entries that end beyond 256 KiB do not count, so a full file's value is fixed, and the rename replaces it.
The first version took the first valid line as the base, so with that line damaged a losing entry could have become the head. A test found it.
A damaged last entry still looks like a torn write, and so like a store that was rolled back by one write.

## Buckets

- A read is a `GET` with `If-None-Match`. Fifty reads of a 100 KB record are 50 requests on one connection, and one body.
- S3's ETag is a hash of the contents, so the same bytes get the same version again. The probe object therefore has random contents.
- Google's condition is the generation, but its ETag is a hash too. After a rewrite of the same bytes, a cached copy would keep its
  old generation and conflict forever, so a conflict drops the cache.
- The probe is one fixed object. One object per process would need the right to delete, or would accumulate.
- `object_store` does not read `~/.aws/credentials`, and the environment has room for only one key, while three sites have three.
  So the crate reads that format itself, and the URL names the file and the profile.
- S3's error responses echo the signed request, with the key ID and any session token. Errors keep only the response's code.

MinIO is the test server: one port, and its first write succeeded after 0.5 s, against eight ports and 2.5 s for SeaweedFS 4.18.

### `If-Match` on an absent object

MinIO 2025.01.20 applies such a write. A process with an outdated version could thus recreate a deleted head with an old value.

| option | result |
|---|---|
| Refuse such servers | Every cluster that followed the 0.2.0 manual would stop. |
| Read after the write | The old value is already there, and looks like a successful write. |
| Read before each write, on every server | It would add 20 ms at S3 Standard's times. |
| Recognize the `Server` header | A gateway hides it, and other servers may have the flaw. |
| Read first only where a probe shows the flaw | Kept. Each process sends `If-Match` to `probe-absent` once; that object exists only where a server has applied it. |

A deletion between that read and the write is still not noticed. The gap is about a millisecond, unless the process is paused there.
The read at first hid from the probe that a server ignores `If-Match` altogether. The existing test caught that, and the probe now skips the read.

### Other servers

The example also passed once against SeaweedFS 4.18, which refuses `If-Match` on an absent object, and against the Azure emulator Azurite.
Google's backend has run only against the mock in the tests. No backend has run against its provider's service.

## Power loss

Each test counts the record and a head up, shuts an ext4 image down without flushing its journal, and compares with the last acknowledged values.

| store | lost writes in five cuts | control, which loses writes |
|---|---|---|
| directory | 0 | a copied file that no reader has synced |
| PostgreSQL | 0 | an update with `fsync = off` |
| MinIO with `dirsync` | 0 | the default mount options, as the 0.2.0 manual had them |

Since `dirsync` suffices, MinIO evidently syncs an object's data but not the rename that publishes it. No client can detect that, so it is a step in the manual; [a second write](bug-minio-loses-writes.md) now guards against its omission.
At first every cut came during writes, and the MinIO control lost nothing in 2 of 12 runs: the next write's sync commits the journal.
Three of the cuts now follow the last write.
The loop device does not model a drive's volatile cache: the tests find a missing sync, not a drive that ignores one.
