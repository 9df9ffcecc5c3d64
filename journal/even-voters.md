# Six replicas, two per region

**Problem.** With three replicas, a store that is down and a restart in another region seal the ledger, although every replica runs. So does a restart, a pause or a clock step while a region is down.
The restarted replica is unconfirmed, H10 then needs another voter, and none is left. Five replicas in three regions have the same problem when a region with two is down.

Two majorities of an even count share two voters. So six replicas can lose a region, and still count one voter that may have gone back.

## The quorum rule

`model/regions.rs` has one leader, one later candidate, and a region whose two stores go back at different times. A1 and A2 are that region's slots.

| rule for four of six voters | result |
|---|---|
| Any majority, if no heads share a store | Forks when a region's disks and stores go back, which three replicas survive: A1 and A2 are the two shared voters. |
| A majority with at most one unconfirmed voter per region | This was the plan, and it forks too. A2 acknowledges an entry, and A1 votes for a log without it. Both go back. Then A1 acknowledges and A2 votes. Each quorum has one unconfirmed voter, and one confirmed promise that is lost. It also cannot elect five restarted voters beside an emptied store. |
| The same, and the vote must be newer than the candidate's last entry | Rejected on paper: it holds only if both stores go back at one instant. |
| Without a region's unconfirmed voters, a majority remains, or exactly half and one of them is *current* | Kept. |

A voter is current if every message of the quorum is newer than its incarnation. In the trace above, each quorum would then be newer than the other.

- An acknowledged entry must be at or after the incarnation's own entry. The acknowledgement names the incarnation.
- Every vote must answer the candidate's own vote. The candidate knew the incarnation before it voted, and its log has not grown since.

Each of these four conditions has a mutant that loses a commit. The rule itself holds in 51 million states with six voters, two entries and two rollbacks.
The model also shows that the memory revert of one replica with its store loses nothing, and that two such reverts, or one with an odd count, do.

The rule costs time only in a tie: a vote that nobody asked for does not count, so the election needs a campaign.

**Not modelled:** proxy writes in a tie, which count as unconfirmed and never as current, and more than two ballots. The simulator's seeds with `--all-layouts` have both.
The random schedules of `consensus/tests/fuzz.rs` were tried with four and six voters, and dropped: in 3,000 seeds they did not even catch a replica that trusts every adopted head.

The simulator found that S7 needed the regions too. After a region's rollback beside a lagging region, four of six heads lack a commit, and no single store explained that.
It also found a tie that needed a proxy write which nothing planned, and that one or two replicas never moved their heads, since they have no spare vote. They now pause for the transfer.
With fewer than three replicas, the schedule alters no memory: two cannot tell which is wrong, and a single one reused leaves.

## Where a region is held

| option | result |
|---|---|
| In the log, beside the stores | Rejected: a candidate counts votes before it has applied its log, and three stored formats would change. |
| Each voter states its own | Rejected: a proxy write needs the region of an absent replica, and a replica that was started before `cluster apply` does not know its own. |
| Each configuration lists all, and replicas pass their lists on | Kept. A slot is never used again, so its region is a fixed fact. |

An unknown region allows no tie. Release 0.4.0 refuses unknown fields, so `cluster init` leaves the list out for the layouts that it runs.

A name can change between two configurations. So a replica that learns a new slot gives it the name that it knows for the slots beside it.

## Which region holds a store

The rule assumes that each head is in its replica's region, but no file states a store's region. The default took the stores in the order of the list.
So a growth from three to six with appended stores moved heads to other regions, and the status still listed the loss of a region as survived.

| option | result |
|---|---|
| A region for each store in the spec | Rejected: every existing spec has a plain list, and would keep the fault. |
| The order of the slots, not of the file | Rejected: it is right for appended stores, and wrong for the manual's interleaved ones. |
| A store stays in the region whose head it holds, and only new ones go by their order | Kept. `authority/heads.toml` records the result, so that `cluster init` and an interrupted `cluster apply` repeat it. |

The order of new stores can still be wrong, so the status measures. It takes each replica's fastest read of each record, which load does not raise.
On one machine it can tell nothing; only unit tests with stated times cover it.

## One copy of an entry per region

The leader's direct streams would carry each entry twice to each remote region. It now sends an append to one follower there, which passes it on before its own fsync.
Heartbeats and acknowledgements stay direct, so the commit rule and the failure detection are unchanged.

Merging equal appends after they were created was rejected on paper. Each stream has its own window, so under load their appends differ, exactly when the link is full. Instead the receiver's stream follows the forwarder's.
The pair ends if either is silent, rejects an append, or lags the other by an election timeout. The receiver then keeps its own stream for ten timeouts.

## Results

In the simulator, with round trips of 65, 80 and 140 ms, the slowest read through the log takes 74, 74 and 90 ms in the three regions with six replicas, and 74, 74 and 89 ms with three.
Each remote region gets the same bytes from the leader as the single follower beside it, within 10%.

On real processes, six replicas had six PostgreSQL stores, and each process its own network namespace, with 70 ms between regions. The binary was a test build, on a 32-core machine with a load of about 70.
The time runs from the end of the fault to the first new signature, over three runs. No run needed an operator. A temporary script took these times; `six_replicas.rs` tests the same faults without a clock.

| fault | signing resumed after |
|---|---|
| A store is down, and another region's replica restarts | 0.2 to 0.3 s |
| A region is down, and each other replica restarts in turn | 0.9 to 1.3 s |
| A region is down, and a replica pauses for 15 s | 1.3 to 1.9 s |
| A region is down, and a replica's clock is 30 s ahead for 3 s | 1.2 to 1.8 s |
| A store is emptied, and all replicas restart | 1.1 to 2.0 s |
