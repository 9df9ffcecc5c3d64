# Altered memory could overstate `remaining`

The simulator found this before release 0.3.0, which recorded it as a limit, and exempted every status of a run with altered memory. It was never shown on real processes.

A status came from one replica's state, and replicas compared their states only at checkpoints, every 10 s.

## Fix

From cluster version 4, the leader logs a checksum of every key's counters before the first answer of an entry that is built from the state. A replica whose counters differ refuses it like any other decision, and drops the answer.
The leader's own replies already wait for a peer that has refused the same decisions. So two replicas agree on each reported figure, and the refusal triggers the checkpoint that replaces the faulty one.

A checksum that each replica keeps for itself would, alone, miss a fault that makes it apply a decision differently.

## Cost

Such an entry has up to 11 more bytes, and the leader and each replica read three counters per key for it; the time was not measured. Metrics pass through no entry, so they can still show altered counters until the next checkpoint.

## Tests

`reports_no_altered_counter` in the simulator, whose checker no longer exempts a status with too few spent leaves.

## Before cluster version 4

**Found by** a model-made simulator test of the checker's exemption. Release 0.3.0 cannot apply the logged checksum, so the bug remained until an upgrade had finished.

**Fix.** The applier keeps a local checksum of the counters and the leases' lengths. It adds the change that each run of entries causes, and compares the result with all keys before a reply is built from the state.
A difference counts as a failed check. A fault elsewhere in memory can make a replica refuse a binding, so after a refusal a follower too answers only once a peer has refused the same decisions. No format changes.
Unlike the logged checksum, the local one misses a fault in a key during a run of entries that changes that key: it looks like the entries' own change. That remains a known issue. Replicas that still run 0.3.0 check nothing.

**Cost,** only before version 4, with 100,000 keys in a test build on a loaded machine: 7 ms for a run of entries with such a reply. Any run costs 0.03 ms if it changes one key, and 0.6 ms for 100.
After a refusal, a follower's replies wait for a peer's next status report.

**Tests.** `reports_no_altered_counter_before_version_4` and `reports_no_counter_after_an_unshared_refusal_before_version_4` fail without the fix.

## The check of the counters dropped a refusal's outcome

**Found by** a random simulator seed with frequent faults. An update was answered with 404, and a later copy of that call was applied.

**Cause.** After any failed check, the rest of an entry recorded no outcome but that of an applied change. The leader's speculative state still had the outcome, and answered a second copy with it in the next entry.

**Fix.** Only a change that fails its own check drops the later outcomes of its entry. `refusal_by_a_leader_with_altered_counters_is_final` fails without that. It costs nothing.

A model's reading of that fix found the same fault after a failed change. Now only a success is dropped there, and every refusal is recorded. `refusal_after_a_failed_change_in_its_entry_is_final` fails without that.

## A copy of a refused change was confirmed

**Found by** a model's reading of the code, and shown in a unit test. It needs a fault in the leader's memory or code.

**Cause.** A refusal dropped only the answers of its own entry. Until the leader had applied that entry, it answered a copy of the call with the success in its speculative state.

**Fix.** The logged checksum also covers the IDs of the recent changes. A change that the speculative state refuses gets no outcome there either.
Before cluster version 4, no checksum is logged. There a replica that has refused any decision declines a success whose change its applied state lacks, and the signer submits the call again.

**Cost.** The checksum reads up to 1,024 more IDs; the time was not measured.

**Tests.** `confirms_no_change_that_only_the_speculative_state_accepted`, `confirms_no_change_that_both_states_refused` and `confirms_no_copy_of_a_failed_change_before_version_4`.
