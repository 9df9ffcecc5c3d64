# `recover --take-over` never ended beside a busy copy

**Finder.** A model-made test of the promises, on three emulated regions 80 ms apart. Release 0.5.0 has it too.

**Symptom.** The original cluster signed 200 to 300 requests a second. A restore on other machines gave up after 60 s, in 3 of 3 runs, and named no cause. No leaf was reused.

**Cause.** A claim reads a head, and writes it conditionally. Each original replica is beside its store, and rewrites its head every few milliseconds. So the coordinator got only the head in its own region, and the other two were a quorum.

## Options

| option | result |
|---|---|
| Claim the store records first, which seals the original | Rejected. A record's gap comes from the claimed heads (R6), and a failed attempt would stop the original for good. |
| Stop the original at one claimed head | Rejected. Any interrupted cold start would stop a healthy ledger. |
| Let each new replica claim the head in its region | Rejected. H13 guards the writes of one coordinator, and would have to cover each peer's snapshots. |
| Pause the original's writes once per claim | Kept. It equals a slow store, so no safety rule and no model changes. |

## Fix and cost

A committing replica writes no head for 2 s once a peer reports a head that a cold start has claimed in the last 12 s. So a cold start that claims a minority of the heads, and then fails, now pauses a running ledger for that long.

The claim still needs to get one head by itself, and the original must run this release. Otherwise the command now says that another copy may be writing the heads.

**Test.** `takes_over_from_a_busy_cluster_whose_other_stores_are_distant`
