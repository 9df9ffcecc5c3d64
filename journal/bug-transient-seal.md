# A replica briefly reported intact stores as lost

**Found by** simulator seed 101017231.

**Symptom.** The only store refused writes for 10 s, and two of five replicas restarted. 244 ms after the outage, one reported `StoresEmpty`, and advised a refill.
With that check disabled, its seal ended after 100 ms, a leader was elected after 256 ms, and the run had no other violation.

**Cause.** The three other replicas wrote entry 75 to their heads, which committed it. The restarted replica knew that commit while one peer's status still had mark 74, so most heads seemed to lack it (S7).
A seal must rest on statuses that were sent after its diagnosis. But `check_group` kept its counter when the cause changed, and it had diagnosed `Unconfirmed` 100 ms earlier.

**Fix.** `DiagnosisTracker` takes a new counter whenever the kind of the cause changes, so each cause waits for its own round of statuses. A position within a cause does not count, since it can change with every status, and the seal would never be reported.

**Test.** On release 0.4.0 the seed fails, and passes with only this change. The simulator's schedule has changed since, and 120 scripted runs never reached that state, so `reports_no_lost_heads_after_a_store_outage` tests the tracker alone.

## A similar seed is a stated limit

In seed 102009212 the cluster has one store. One replica restarted while another still reported its head as unavailable after an isolation, so the third reported `Unconfirmed` for 200 ms.
That is [the documented wait](../docs/operating/recovery.md#a-replica-restarted-while-another-is-down). The simulator does not exempt it, because `get_store_failure_end_ms` ignores an isolation that names no store.
