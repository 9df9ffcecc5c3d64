# Bugs in the operator's files

Found by a model-made test of the operator's tools, on the processes of release 0.5.0. All four are fixed.

## A rerun does not announce a new certificate series

1. Copy `authority/`, renew the certificates, and put the copy back.
2. Run `cluster apply`, which refuses and advises `cluster init`. Or kill a first `cluster init` at its third rename.
3. Run `cluster init`, and copy each directory as it says, one machine every 8 s.

Every earlier certificate is revoked, but the output lacks that notice, and the advice to copy `ca.pem` last. Signing stopped for 16 s in 4 of 4 runs. Without step 2, the longest gap in 2 runs was 0.5 s.

**Cause.** `merge_output` in `crates/leafsign/src/deployment/registry.rs` saves the series before its caller refuses or reports it.

**Fix.** Each command reports the series while a node of the spec has a certificate of an earlier one. That needs no further record, and has no cost.

Test: `announces_a_new_certificate_series_after_a_refused_command`

## `cluster apply` undoes a concurrent `cluster init`

1. Start `cluster apply` with two more replicas.
2. While it waits for them, exchange a signer in the spec, run `cluster init`, and start the new signer.
3. Start the replicas, and copy the files once `cluster apply` has ended.

The new signer is revoked, and answers 503. The removed one has a new certificate, and is back in `client.toml`, although clients check no revocation.
That happened in 2 of 2 runs, and in 0 of 2 with step 2 last.

**Cause.** `run` in `crates/leafsign/src/commands/cluster/apply/mod.rs` reads the spec once, and writes all files from it at the end. It holds no lock in between.

**Fix.** `cluster apply` locks the output directory, and `cluster init` and `cluster replace` refuse it meanwhile. A comparison of the spec before the last write would miss a command that was given another file.
The cost is that an urgent revocation must first stop `cluster apply`, which is safe at any step.

Test: `keeps_the_removal_of_a_signer_during_an_apply`

## A missing part of the index copy is neither reported nor repaired

Run a continuous backup of 300 MB of records. Delete one `access-*` part, or move the directory aside, and wait for five more restore points.

`verify-backup` exits with 0, and `restore --in-background` copies everything first. That happened in 3 of 3 runs, and not in one without the deletion.

**Cause.** `list_damaged_index_parts` in `crates/leafsign-ledger/src/backup/index.rs` skips missing parts. `IndexUpload` lists the stored parts once per process.

**Proposed fix.** Report a missing part if a second read shows the same list. List the parts again in each scrub pass, and whenever the backup has no restore point.

[Its fix](bug-missing-index-part.md) has its own entry.

## A signer that cannot save a revocation does not start

Fill a signer's disk, revoke another certificate, and copy the files. The signer goes on signing, but exits at its next start with `No space left on device`.
That happened in 2 of 2 runs, and in 0 of 2 without a revocation.

**Cause.** `load_and_watch` in `crates/leafsign-transport/src/credentials.rs` returns the error of its first save.

**Proposed fix.** Warn and retry, as `watch_files` does. A starting signer asks the replicas for the revocations in any case.

[Its fix](bug-small-access-limits.md) has its own entry.

## Smaller observations

Each is from one run, and has no test.

- `--keep-days 0` cannot free a full backup disk, since restore points expire only after a new one is written.
- If the replicas have loaded different second key-encryption keys, the advised rotation is refused even after their secrets are made equal. A replica keeps its loaded keys until it restarts, and no message says so.
- A `cluster restore` that is killed after it has written `metadata` refuses its rerun, although its marker is still there.
- One backup with all clocks 40 days ahead, and a second one after their correction, left only two of the five earlier restore points.
