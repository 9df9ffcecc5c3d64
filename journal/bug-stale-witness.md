# A report from before a clock gap counted as a witness

**Symptom.** `status_and_503_name_a_step_of_all_clocks` failed in one CI run: after a step of every clock, the ledger elected a leader instead of waiting for the operator.

**Wrong guess.** The test's clock library caches its offset for 1 s, so a signer could step later than the replicas and be a real witness. Without the cache, the test failed 4 times of 4.

**Cause.** A replica keeps a node's last report for 1.5 s of monotonic time. A clock gap reset the replica's own uptime, but not the uptime in those reports.
The test had killed each signer less than 1.5 s before the step, and their last heartbeats satisfied S7. The cache had usually delayed the step beyond that timeout.
A resumed memory snapshot holds such reports too, and its monotonic clock need not advance. If the stores went back with it, the ledger could start by itself and reuse leaves. That reuse was inferred, not run. Release 0.4.0 has the same code.

**Fix.** A gap clears the uptime and the confirmation in every stored report. A real witness counts again with its next report. Reports that were in transit carry the old time, so the check of clock offsets already ignores them.
