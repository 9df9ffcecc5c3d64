# CI ran no release build, and some tests had become weaker

**Finder.** A model-made review of release 0.5.0, and model-made comparisons of each changed test with its earlier form.

**Symptom.** CI ran only a debug server, and no scenario with changes of members, partial copies, approvals or logins. About twenty tests accepted more after a fix than before it.

**Cause.** Each feature had its own scenario, which is too long for CI. A fix that changed a trace or a message was usually followed by a looser assertion, not by an exact new one.

## The mixed scenario

| option | result |
|---|---|
| Run the five existing scenarios | Rejected. They never combine the features, and some limit the latency. |
| One scenario on the release build, with waits for conditions | Kept as `mixed`. The release build runs beside that of the static client. |

Its first version had faults of under a second, which could pass between two approvals. It now waits for a new approved signature and a new login's after each fault, and while the partial copy's vote is needed.

## The stricter tests

Two earlier forms failed when they were put back. Neither showed a bug:

- `refuses_a_refill_right_after_the_loss_of_most_records` read the statuses that the simulator polls every 40 ms. My first replacement asked the replica that had replied, but only the leader's status showed the empty stores. It now asks the leader.
- `completes_a_partial_copy_from_a_recent_snapshot` waited until all replicas were ready. A partial copy beside a full one is now on standby, which the test asserts.

A third showed a misleading reply. If a store refuses the coordinator's head from the start, the first restore reports "another cold start", although none runs. The next one names the right cause. `known_issue_blames_no_other_cold_start_beside_a_refusing_store` shows it.

The simulator's checker now demands that the mark behind a `SuspectKeys` is one that a rollback can have removed, and that only keys of earlier generations are frozen, once. Only scripted tests reach that rule: 360 fresh seeds logged no such decision.

## What remains

`restore_outlasts_its_timeout_while_the_copies_advance` is still weaker than its first form. Its emulated link can stall for longer than the timeout, so it passes if one of five clusters is unsealed. A command that ignores the progress fails on all five.

`signer_serves_within_a_second_*` still demands 1 s of a debug build. I let the fastest of 20 starts count, and undid that, because it missed a delay of only some starts. Two starts on a machine with twice as many runnable threads as cores took 181 and 268 ms.
