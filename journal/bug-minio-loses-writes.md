# MinIO lost acknowledged writes in a power loss

Found by the store tests' power cuts, and shown to reuse leaves by a model-made test of the connectors on release 0.3.0. Only the manual's mount option `dirsync` guarded against it.

MinIO syncs an object's data, but not the rename that publishes it. A power loss so rolled a head or the record back.

The sync of any later file commits ext4's journal, and with it that rename. So after each write, and each read that transfers an object, the client writes `NAME-barrier`, and returns only then.
It does so on a server that applies `If-Match` to an absent object, which the client already probes, and which identifies MinIO 2025.01.

That test alone was wrong: a release that fixes `If-Match` passes the probe, and got no barrier although it still syncs no directory. The client now also recognizes MinIO's response headers.
A gateway such as nginx replaces `Server`, so the probe adds one `HEAD` of an absent object, which MinIO answers with `X-Minio-Error-Code`.
A barrier for every server with an `endpoint` needs no detection, but doubles the writes of servers that sync, and was rejected.
No later MinIO was available, so the test puts a proxy that corrects `If-Match` in front of 2025.01.

## Cost

A write to MinIO is two PUTs. That was not timed.

## What remains

Only ext4 was tested, and a gateway may remove all of MinIO's headers, so the manual still asks for `dirsync`.
No client can guard against every server: one that has synced a write and one that only says so send the same bytes.

## Tests

`minio_without_dirsync_keeps_its_writes_and_loses_one_without_a_barrier` cuts the power five times, and its control is a plain PUT.
`minio_that_refuses_if_match_on_an_absent_object_gets_a_second_write` checks the barrier behind that proxy, with and without the header `Server`.
