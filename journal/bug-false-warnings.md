# Bug: two warnings blamed healthy parts

**Found by** model-made runs of [the fault schedule on separate machines](where-the-time-goes.md).

| how it showed | cause | fix | test |
|---|---|---|---|
| 2.5 s after a replica's start, `cluster status` advised repairing a healthy store. | A store whose first read had not ended had the state and the advice of one whose read had failed. | The advice names the replica that waits, and says to check again. Any real error comes first. | `advises_no_repair_of_a_store_that_has_only_not_answered_yet` |
| Nodes warned that UDP packets are dropped, after a fallback to TCP of about a second. | The warning needed a connection that was 3 s old, and not a fallback that was. | It needs 3 s on TCP without a break, from the first bytes that arrive there. | `does_not_warn_of_short_fallbacks_or_of_a_silent_peer` |

The state stays `degraded` until the store has answered. Reporting `ready` was rejected, since a rolling restart would then stop the next replica before this one is known to reach every store.

Neither fix was tried on separate machines.
