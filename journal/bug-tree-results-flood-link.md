# Trees behind a slow link stopped the signing of other keys

## How it showed

A model-made test of release 0.5.0 at its peak load put all signers behind 8 Mbit/s, and had one key build trees in advance. Another key then failed 21% to 63% of its requests, also after the building had ended.

## Cause

A signer stopped listing a job when it queued the result. Its heartbeats overtook that result, so the leader issued the job again after 1.2 s, to up to eight signers.
The leader's limit on assigned bytes therefore bounded nothing. The duplicates stayed in the links' queues, and urgent results waited behind them.

## Options

| option | verdict |
|---|---|
| A longer timeout | A slower link has the same collapse, and a lost job waits longer. |
| An acknowledgement for each result | A signer ignores frames whose clock is behind, so one can be lost without a reset. |
| Each reply to a heartbeat names the listed jobs whose result is not expected | Chosen. It has no state of its own, and also ends needless duplicates and the jobs of an earlier leader. |

## The fix

- The leader records which connections build a slice. Only those renew it, and a result removes its sender. So a result that the leader had to drop still times out.
- The signer keeps its results, and sends them through a window of 0.5 s. Waiting results count against its capacity, except for urgent jobs.
- Listing a result would let a slow signer keep an urgent slice for long. After 2 s, a signer without an urgent job gets it too.
- The leader's queue of results was first-in, first-out too. The trees of the next 10 s now pass the others.

With a leader of release 0.5.0, a result ends at the next reply, as before.

An independent try held, but saw a signer behind 24 to 30 kB/s build five times what its link carried. By reading, its results passed a fixed timeout of 10 s in the link's queue, and it then sent a whole window more.
That timeout now doubles, and resets the window. In a second try, such a signer built 460 to 660 leaves a second, against 5,150 on release 0.5.0.
Beside it, the first requests of an unused key took 0.6 to 1.4 s in 10 of 21 steps, against 1 of 7; that was not examined.

## Cost

A result that vanishes without a reset of its link is issued again after 11 s instead of 1.2 s, or after 2 s if it is urgent and another signer is free. Only the simulator has that fault.
`catches_a_certificate_above_the_ceiling` used it to delay results for 1 s, and now delays the bulk channel instead.

## Tests

`builds_each_tree_once_behind_a_slow_bulk_channel` failed before the fix. The signer's `tree_results.rs` and the leader's `tree_jobs.rs` test each rule.
