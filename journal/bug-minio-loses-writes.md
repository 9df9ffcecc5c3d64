# MinIO lost acknowledged writes in a power loss

Found by the store tests' power cuts, and shown to reuse leaves by a model-made test of the connectors on release 0.3.0. Only the manual's mount option `dirsync` guarded against it.

MinIO syncs an object's data, but not the rename that publishes it. A power loss so rolled a head or the record back.

The sync of any later file commits ext4's journal, and with it that rename. So after each write, and each read that transfers an object, the client writes `NAME-barrier`, and returns only then.
It does so on a server that applies `If-Match` to an absent object, which the client already probes, and which identifies MinIO 2025.01.

## Cost

A write to MinIO is two PUTs. That was not timed.

## What remains

Only ext4 was tested, and a later MinIO may pass the probe, so the manual still asks for `dirsync`.
No client can guard against every server: one that has synced a write and one that only says so send the same bytes.

## Tests

`minio_without_dirsync_keeps_its_writes_and_loses_one_without_a_barrier` cuts the power five times, and its control is a plain PUT.
