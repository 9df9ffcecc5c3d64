# The leader flooded a lagging follower, which did not answer for its status

**Found by** a model-made test of an old ledger with a slow disk, on emulated regions, on release 0.5.0 (LIMIT-2).

**How it showed.** A follower that applied more slowly than the load received 10 to 60 times the log's bytes. Each scrape of its `/metrics` took as long as its whole backlog, and failed after 10 s.

**Cause.** Above 4,096 unapplied entries, the follower dropped appends. Once it had room for one, it rejected it for the gap. The leader then sent its whole window again, of which the follower kept a few entries.
The status was a task at the end of the applier's queue. Only an applier that finished nothing at all was bypassed.

**Options.** None of the rejected ones was built.

| option | outcome |
|---|---|
| Restart a stream at the least window | The window grows about twelvefold per round trip, so most bytes would still be dropped. An ordinary gap would cost two more round trips. |
| The follower reports how much it accepts | It needs a new message, and does not help while the leader has the previous release. |
| Log every append, and hold back only its application | The log in memory then needs a bound, at which the same problem returns. |
| **Hold the appends in front of Raft** | They are unacknowledged, so the leader's window already bounds them. To the protocol this is a delay of the network. |

**Fix.** `consensus/deferred_appends.rs` holds up to 32 MiB of one stream. An append shows that its leader is alive when it arrives, and not when it is logged. A forwarder passes it on at once, so the other replica of its region does not lag with it.
A status now overtakes every task of the applier but the next entry's. So it has all its figures, unlike the reply for a stall.

**Result.** One run each at 6,000 requests a second, on a shared machine.

| figure | before | after |
|---|---|---|
| To the lagging follower, and to the other one, MB/s | 38.6, 1.6 | 1.9, 1.2 |
| Scrapes without an answer | 3 of 6 | 0 of 22; the slowest took 0.3 s |

**Cost.** Up to 32 MiB on a lagging follower.

**Tests.** `follower_with_a_backlog_logs_every_append_without_a_gap`, `status_overtakes_the_backlog_of_the_applier_but_starves_no_entry`, and those of `deferred_appends.rs`.
