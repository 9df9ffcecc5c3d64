# A report from before a clock gap counted as a witness

**Symptom.** `status_and_503_name_a_step_of_all_clocks` failed in one CI run: after a step of every clock, the ledger elected a leader instead of waiting for the operator.

**Wrong guess.** The test's clock library caches its offset for 1 s, so a signer could step later than the replicas and be a real witness. Without the cache, the test failed 4 times of 4.

**Cause.** A replica keeps a node's last report for 1.5 s of monotonic time. A clock gap reset the replica's own uptime, but not the uptime in those reports.
The test had killed each signer less than 1.5 s before the step, and their last heartbeats satisfied S7. The cache had usually delayed the step beyond that timeout.
A resumed memory snapshot holds such reports too, and its monotonic clock need not advance. If the stores went back with it, the ledger could start by itself and reuse leaves. That reuse was inferred, not run. Release 0.4.0 has the same code.
The simulator had shown the unattended restart: one scenario of `shows_limit_of_a_lost_mark_whose_position_the_stores_passed` relied on it, and now expects the seal.

**Fix.** A gap clears the uptime and the confirmation in every stored report. A real witness counts again with its next report. The check of clock offsets ignores a report in transit only if it is older than `max_clock_error_ms`.

**Check on real processes.** The tests are in `witnesses.rs`, and the review is model-made. With running signers, the ledger resumes by itself after a pause of all replicas, or a step of their clocks within `max_clock_error_ms`.
It stays sealed if a replica is killed just before all clocks step. That test needs three stores: with one, H10 prevents the election even without the fix.

Two kinds of frames that wait in a socket during the gap still caused an election without a witness. No test rolled the stores back.

- **Appends**, with the default timing. A data frame was accepted at any age if its sender's last report had a correct time. By the code, the follower then commits an entry, which starts its uptime again. Without queued appends, the same test ended sealed. That exception now excludes frames from before the latest gap.
- **Heartbeats**, if the gap is above `max_pause_ms` and below `max_clock_error_ms`. The defaults are equal. **This is open.**
