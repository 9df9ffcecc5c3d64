# A replica briefly reports intact stores as lost

**Found by** simulator seed 101017231. It is open.

**Symptom.** The only store refused writes for 10 s, and two of five replicas restarted. 244 ms after the outage, one reported `StoresEmpty`, and advised a refill.
With that check disabled, its seal ended after 100 ms, a leader was elected after 256 ms, and the run had no other violation.

**Cause.** The three other replicas wrote entry 75 to their heads, which committed it. The restarted replica knew that commit while one peer's status still had mark 74, so most heads seemed to lack it (S7).
A seal must rest on statuses that were sent after its diagnosis. But `check_group` keeps `diagnosis_counter` when the cause changes, and it had diagnosed `Unconfirmed` 100 ms earlier.
A new counter for each cause is untried.

**Test.** `known_issue_reports_no_lost_heads_after_a_store_outage` replays the seed, since 120 scripted runs had no violation. A change of the simulator's schedule can require another seed.

## A similar seed is a stated limit

In seed 102009212 the cluster has one store. One replica restarted while another still reported its head as unavailable after an isolation, so the third reported `Unconfirmed` for 200 ms.
That is [the documented wait](../docs/recovery.md#a-replica-restarted-while-another-is-down). The simulator does not exempt it, because `get_store_failure_end_ms` ignores an isolation that names no store.
