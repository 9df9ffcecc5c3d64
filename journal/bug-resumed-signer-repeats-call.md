# A resumed signer repeated an answered call

**Found by** a model-made test of release 0.5.0, which resumed signers from memory snapshots with CRIU and QEMU.

| how it showed | cause |
|---|---|
| An `unfreeze` without `Leafsign-Operation` took effect twice, and undid a later `freeze`. | A call that arrived while no replica responded got its start time with its first copy. Each history chose another, so the ledger saw two calls. |
| A request that got 409 for a frozen key spent a leaf after the unfreeze. | The leader deferred the first copy. The resumed signer believed that its caller still waited, and sent another with a newer mark. |
| A key whose creation was cancelled with Ctrl-C was created. | The same belief. The ledger records no cancellation. |

The signer dropped its calls only at a gap of 10 s in its own clocks. A resumed machine sees no gap until its clock is corrected, and a young snapshot never does.

## Options

| option | verdict |
|---|---|
| Treat a jump of the ledger's time as a clock gap. | It misses snapshots below its threshold, and clones, whose clocks are right. `ledger_time_ms` also steps by seconds. Kept only as a second sign, on the wall time of each frame. |
| Send every copy with the mark of the call's admission. | The leader would refuse the first request after a grant or a key's creation whenever the signer's last heartbeat preceded it, which is ordinary use. Kept only for requests that have met a sign of a resumption. |
| Let the replicas report the last heartbeat of each session. | It needs a new wire field, so it does nothing beside older replicas. It also misses an original that answered between two heartbeats. |
| Use the links. | Chosen. The transport already resets a link whose ends disagree, so a link that lasts shows that no other process has used it. That needs no clock and no new message. |

## Fix

- A change gets its operation ID at admission, from the last reported time of the ledger. If no replica was ready at the last reply, it waits for a time, but then ends with a loss of the links. A 503 in that case failed the first call after each bootstrap.
- `core/continuity.rs` follows the links. A new link is used only once an older one has answered the same heartbeat or a later one. If none does, the waiting calls count as stale. Without that wait, the first link to reconnect would carry the stale calls while the others had not yet noticed their resets.
- A stale request to sign keeps the mark of its admission, so the leader defers it if it has refused it since. The first version answered each with 503. That failed two simulator tests, in which all links drop for 20 ms or one clock steps, and it would have failed every request that waits for a starting signer.
- That version also still created the cancelled key in the simulator. When the first link reset, the signer sent a copy on the second, which delivered it just before its own reset. So a key creation gets a further copy only after a later heartbeat was answered.
- Reads and admins' changes survive a loss of all links, since the state records a change's outcome. They end too if the process has lost time, because a request that was still in its socket gets another ID in each history.

A model-made test of that fix found two faults in it, on real processes:

- A request to a starting signer with an empty disk hung for 30 s. Its pinned mark preceded everything, and the leader's deferral looks like a missing tree, so the signer held it. The unit test had answered with no result instead. A deferred pinned request now ends at its deadline, and a first link is no sign by itself.
  That also ended retries that waited for the repair of a record, as a simulator test showed. So replicas report the index of their last refusal, and a request ends only if its mark precedes that.
- A call that first has its token checked, such as a long message, was admitted as new after the resumption. A request now keeps the count of discontinuities from the arrival of its head.

## Cost

- A login, a team's own change or a key creation that waits through the loss of all links now gets 503 when the first link returns. The same holds after each restart of a single replica, and for any request whose body is still arriving. The clients retry it. A request to sign gets 503 there only if the leader still defers it 450 ms after its arrival.
- A replica that reconnects can be used one heartbeat, 100 ms, later than before.
- A forward step of a replica's clock by over 250 ms ends the changes that wait at that moment with 503.

A process that was only paused, with its links intact and its clocks right, still sends its calls. If its caller has left unnoticed, that is the limit of [a proxy that delivers an attempt late](../docs/internals/safety/limits.md#a-proxy-delivers-a-refused-attempt-late).

## Tests

`crates/leafsign-testkit/tests/simulator/resumed_signers.rs` resumes a signer with each of the three calls, 0 to 15 s after the original's answer, with old and with current clocks.
The simulator's checker now fails any seed that binds a request after its only attempt got a 4xx status, so the random reverts and clones of signers test this too.
`crates/leafsign-signer/tests/core/resumption.rs` tests each sign by itself.
