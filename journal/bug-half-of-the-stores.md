# A leader with exactly half of the stores never handed over

**Found by** a model-made test of six replicas with six stores, on release 0.5.0.

**How it showed.** Only the leader lost its links to three stores. No ceiling rose, so each key stopped once its reserve was used, for as long as the fault lasted. With four links cut, the leader handed over in 0.5 s.

**Cause.** A replica reported that it cannot write the records only if a *majority* of the stores failed. With an even count, half is no majority, but leaves none either.

**Fix.** It reports whether the usable stores are a majority of each set. Every other test of a majority in the ledger, the signer and the commands was read for the same mistake.
The status had it twice. With half of the stores failing it did not name the stores as the cause, and with half of them empty it advised a refill, which the leader refuses.

**Cost.** None.

**Tests.** `leader_that_reaches_only_half_of_the_stores_hands_over` and `advises_no_refill_if_half_of_the_stores_are_empty`.
