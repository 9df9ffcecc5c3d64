# A report from before a clock gap counted as a witness

**Symptom.** `status_and_503_name_a_step_of_all_clocks` failed in one CI run: after a step of every clock, the ledger elected a leader instead of waiting for the operator.

**Wrong guess.** The test's clock library caches its offset for 1 s, so a signer could step later than the replicas and be a real witness. Without the cache, the test failed 4 times of 4.

**Cause.** A replica keeps a node's last report for 1.5 s of monotonic time. A clock gap reset the replica's own uptime, but not the uptime in those reports.
The test had killed each signer less than 1.5 s before the step, and their last heartbeats satisfied S7. The cache had usually delayed the step beyond that timeout.
A resumed memory snapshot holds such reports too, and its monotonic clock need not advance. If the stores went back with it, the ledger could start by itself and reuse leaves. That reuse was inferred, not run. Release 0.4.0 has the same code.
The simulator had shown the unattended restart: one scenario of `shows_limit_of_a_lost_mark_whose_position_the_stores_passed` relied on it, and now expects the seal.

**First fix, since replaced.** A gap cleared the uptime and the confirmation in every stored report. A real witness counts again with its next report. The check of clock offsets ignores a report in transit only if it is older than `max_clock_error_ms`.

**Check on real processes.** The tests are in `witnesses.rs`, and the review is model-made. With running signers, the ledger resumes by itself after a pause of all replicas, or a step of their clocks within `max_clock_error_ms`.
It stays sealed if a replica is killed just before all clocks step. That test needs three stores: with one, H10 prevents the election even without the fix.

Two kinds of frames that wait in a socket during the gap still caused an election without a witness. No test rolled the stores back.

- **Appends**, with the default timing. A data frame was accepted at any age if its sender's last report had a correct time. By the code, the follower then commits an entry, which starts its uptime again. Without queued appends, the same test ended sealed. The second fix excluded frames whose wall time was before the latest gap.
- **Heartbeats**, if the gap is above `max_pause_ms` and below `max_clock_error_ms`. The defaults are equal.

## The fix: a challenge

Both earlier fixes compared clocks, so each left the frames that are younger than `max_clock_error_ms`.

| option | result |
|---|---|
| Require `max_pause_ms` of at least `max_clock_error_ms` | Rejected on paper: a sender whose clock is ahead still passes, and the signers have their own settings. |
| Close every connection after a gap | Rejected on paper: the sender's own queues, and the driver's, still hold old frames. |
| Only the echo of the status counter | Kept for peers of release 0.4.0. Signers have no such counter, and a snapshot repeats the counters of its lost history. |
| The echo of a nonce that is chosen after the start and after each gap | Kept. It costs a witness one more report, about 100 ms. |

A queued append needed a second rule: a replica's own uptime starts only once its incarnation is confirmed (H9). That entry holds a nonce from after the gap, so it is the same proof. A signer already had it, in its new session ID.
That alone failed `counts_a_survivor_that_adopted_its_head_after_its_last_entry`, since a replica whose store is slow is confirmed late. So a witness of the same history that answers the challenge is proof too.
Both clock-based fixes are deleted. A gap also discards the diagnosis, so that a queued `recover --nothing-lost` finds no seal to confirm.

A signer of release 0.4.0 echoes nothing. It counts after a restart, as it did, since the upgrade of a single replica has no other witness. After a clock gap it does not count.

**Model.** `model/witnesses.rs` has two replicas and a signer, whose frames wait across any gaps. It has no clock. Its three mutants are the first fix alone, a challenge that survives the gap, and uptime from a queued commit. Each elects a leader after every node went back.
