# The documents contradicted each other

A model-made list of release 0.3.0's promises found 20 contradictions. Each was settled in the system where it could keep the stronger statement, and otherwise in the text.

| the stronger statement | outcome |
|---|---|
| No restore, snapshot or upgrade reuses a leaf | System: most cases are fixed. The README's first paragraph and the promises now point to the rest. |
| A retry returns the same bytes | Text: nothing can return a binding that no disk or backup holds. The README's limits say so. |
| Restoring a minority costs nothing | System for one replica ([H12](bug-reverted-leader.md)); text for two of five. |
| An emptied store is safe | System: a recreated head is [one store's rollback](bug-returning-replica.md). MinIO's recipe no longer stops the replicas, which the refill needs running. |
| A restore skips at most 0.4% | Text: one leaf of a small key is more, and so is the skip by time. |
| Unpaged lists end at 32 MiB | Text: 64 MiB of JSON. The smaller limit applies only to a signer of 0.2.0. |
| Any crash ends in an election | Text: if no process survived, nothing tells a restart from a rollback of everything. |
| Only a majority's failure stops signing | Text: one replica and another's store are two failures. |
| One store of three may fail | Text: unless it holds most heads, of which `cluster init` warns. |
| Only a restore changes a retry | Text: a leaf that fails verification never returned a signature. P3 names the grant and the suspension. |
| A restore voids no binding | Text: except in data of 0.2.0. |
| 2,300 signatures/s per core with AVX-512 | Text: the README has the measured range, without AVX-512. |
| A move finishes after any interruption | Text of 0.3.0: if the new stores work. See [the stalled recoveries](bug-recovery-does-not-end.md). |
| The backup runs with `backup-operator.toml` | Text: the runbook uses it. |
| Loss up to 10% slows nothing down | Text: it points to the measurements. |
| `scripts/test` runs every test | Text: the manual lists what it leaves out. |
| Data of every release opens whole | It does, and the tests upgrade 0.1.0's data and 0.2.0 directly. The manual no longer asks for each release. |
| `ca_file` is optional | System: the Python example follows the manual, and stops on `quota_exceeded`. |
| The alert counts every 503, and the units disable swap | System: it counts `ledger_sealed`, which `alerts_test.yml` shows, and the backup's unit disables swap and core dumps. |
| No object of a backup changes | Text: a damaged one is replaced, and the 32 MiB are repeated records. |
