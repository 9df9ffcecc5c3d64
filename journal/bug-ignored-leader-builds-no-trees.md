# A leader that the signers ignore gets no trees, and keeps the lead

A model-made test of clock faults found it on release 0.5.0, with separate processes.

1. Create an `h15w1/h5w1` key.
2. Set the followers' clocks 3 s behind the signers'. Set the leader's 11 s behind, in steps of at most 3 s.
3. Sign.

In 3 of 3 runs, the key signed only the leaves that were already built (1,056 to 1,280). Requests then waited for 30 s, and got 503, "the key's next tree is still being built". The leader stayed, and the status said `ready` with no warning.
With the leader 9 s behind, the controls signed all 4,000 requests.

By the code, a signer whose `max_clock_error_ms` is lower than the ledger's has the same effect with one wrong clock.

## Cause

The leader is within `max_clock_error_ms` of its peers, so they follow it. It is beyond that of the signers, so they drop its frames (`handle_frame` in the signer's `core/frames.rs`), and sign through a follower.
Their heartbeats still offer it a `job_capacity`. In `replica/signer_routing.rs`, the leader assigns them tree jobs and sets `is_tree_builder`, whatever their `clock_offset_ms`.
So `has_tree_builder` stays true, and the `NoTreeBuilder` handover never starts.

## Fix

A signer reports neither capacity nor jobs to a replica whose frames it drops. The existing handover then applies, whatever the two settings are.

The replica could instead compare the signer's clock with its own. That misses a signer with a lower `max_clock_error_ms`, and only the signer knows what it drops. The cost is that signers of release 0.5.0 keep the bug until their upgrade.

The test is `signing_continues_when_the_signers_ignore_the_leader`.
