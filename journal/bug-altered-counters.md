# Altered memory could overstate `remaining`

The simulator found this before release 0.3.0, which recorded it as a limit, and exempted every status of a run with altered memory. It was never shown on real processes.

A status came from one replica's state, and replicas compared their states only at checkpoints, every 10 s.

## Fix

From cluster version 4, the leader logs a checksum of every key's counters before the first answer of an entry that is built from the state. A replica whose counters differ refuses it like any other decision, and drops the answer.
The leader's own replies already wait for a peer that has refused the same decisions. So two replicas agree on each reported figure, and the refusal triggers the checkpoint that replaces the faulty one.

A checksum that each replica keeps for itself would miss a fault that makes it apply a decision differently.

## Cost

Such an entry has up to 11 more bytes, and the leader and each replica read three counters per key for it; the time was not measured. Metrics pass through no entry, so they can still show altered counters until the next checkpoint.

## Tests

`reports_no_altered_counter` in the simulator, whose checker now exempts only a ledger before cluster version 4: release 0.3.0 could not apply the check.

## The check of the counters dropped a refusal's outcome

**Found by** a random simulator seed with frequent faults. An update was answered with 404, and a later copy of that call was applied.

**Cause.** After any failed check, the rest of an entry recorded no outcome but that of an applied change. The leader's speculative state still had the outcome, and answered a second copy with it in the next entry.

**Fix.** Only a change that fails its own check drops the later outcomes of its entry. `refusal_by_a_leader_with_altered_counters_is_final` fails without that. It costs nothing.

## A copy of a refused change was confirmed

**Found by** a model's reading of the code, and shown in a unit test. It needs a fault in the leader's memory or code.

**Cause.** A refusal dropped only the answers of its own entry. Until the leader had applied that entry, it answered a copy of the call with the success in its speculative state.

**Fix.** The logged checksum also covers the IDs of the recent changes. A change that the speculative state refuses gets no outcome there either. Before cluster version 4, no checksum is logged.

**Cost.** The checksum reads up to 1,024 more IDs; the time was not measured.

**Tests.** `confirms_no_change_that_only_the_speculative_state_accepted` and `confirms_no_change_that_both_states_refused`.
