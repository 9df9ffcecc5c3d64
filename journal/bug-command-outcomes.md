# Six commands report a wrong outcome, or wait without need

**Found by** a model-made test of the command and the Python package, on real processes of release 0.5.0. Each showed in 3 of 3 runs, and not in one run of its control.

## `sign --wait` ignores another approval of its files

Request an approval of `a`, `b` and `c`. Start `sign --wait a b`, which requests a second one, and approve the first. The job still waits after 20 s, although a second `sign` succeeds. Control: the first approval has only `a` and `b`.

`wait_for_approval` (`crates/leafsign-cli/src/sign_approvals.rs`) polls only its own ID. It [now](bug-certificate-approvals.md) also looks for approvals that cover its digests.

## `audit verify` accepts an empty export

Make two continued exports, truncate the second to 0 bytes, and verify both. The result is `valid`. Control: the second keeps its first line.

`verify_files` concatenated the files. The verifier now requires a head at the end of each.

**Test.** `refuses_an_empty_file_among_continued_exports`

## A killed export overlaps the next one

Kill a continued `audit export` at the rename of its cursor file, with `strace -f -P CURSOR -e inject=rename,renameat,renameat2:signal=KILL`. The rerun demands a new name. That file repeats the records, so `audit verify` of all files fails. Control: no kill.

No order of the two renames avoids both a gap and an overlap. A rerun could adopt the killed command's file, but not if it has another name, or if that file was a pipe or has been moved. So the verifier accepts an export that starts where the one before it started. The repeated records must lead to the same hash, and count once.

**Tests.** `repeats_an_export_that_has_not_saved_its_cursor`, `counts_the_records_of_a_repeated_export_once_if_they_are_equal`

## `audit search` misses certificates

After `certificate self-sign --output root.pem`, `audit search --file root.pem` prints `no record matches`, and `--signature root.pem` fails. Control: a file of `sign`.

`SearchedFile` and `find_signed_leaf` now use the signed part and the signature of a file that is exactly one certificate or request. `approval approve` shares `SearchedFile`, so a file that only quotes a certificate does not match.

**Test.** `finds_the_audit_record_of_a_certificate`

## Deleting one's own login rule fails

This one is [fixed](bug-status-is-not-the-outcome.md).

## Python reads no public key of a sealed ledger

Restart all nodes. `key public` works, but `Client.get_public_key` failed with `ledger_sealed`, since it read the key's status. It now calls `fetch_public_key`.

**Test.** `python_package_reads_a_public_key_of_a_sealed_ledger`
