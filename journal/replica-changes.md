# Changing the replicas of a running cluster

**Problem.** The number of replicas came from each node's configuration, and was fixed for the life of the keys. Raft already replaced a slot's ID by joint consensus, so the vote was the easy part.
The hard part is everything that can be older than a change: a disk, a memory snapshot, a backup, a configuration file, and a deposed leader.

## Why former replicas cannot sign

A candidate counts the voters of its own log, so a disk from before a change campaigns among the former ones. A majority of those has acknowledged the joint entry in its heads, and a log without that entry passes none of their marks (H4).
So no new rule is needed, and removed heads need no fence. What was open is whether H10 survives the change. The `incarnations` model now has sets of voters; slot 0's store is rolled back once, and removed slots keep voting.

| voters | bounds | states | result |
|---|---|---|---|
| 2 to 3, 3 to 2 | 3 entries, any snapshot | 135,642; 156,654 | safe |
| 3 to 4, 4 to 3 | 3 entries, the snapshot first | 1,091,278; 861,905 | safe |
| 1 to 2 | 3 entries | 33,869 to the failure | **reuse**, if the first voter's store goes back to before the change |

The rule for even counts needs no exception during a joint change: any two quorums of one set intersect safely, and a joint quorum is a quorum of each set. Five mutants fail, among them plain majorities in the joint membership.
The last row is the existing limit of a store that holds most heads, but it never expires: a former set of voters counts like the present one. So the leader refuses any step that gives one of several stores most heads, even for a moment.

## Which heads a restore claims

The ceilings make a restore safe for P1 with any replicas. But a restore that claims former heads leaves the present history running up to its ceilings, and computes too low a `covered_position`, so that a later mark seals the ledger and costs a generation.

| source of the replicas | result |
|---|---|
| The data | Rejected: a backup can be of any age. |
| The configuration | Rejected: it is right only if the operator's files are, and is wrong by design during a change. |
| The records | Kept. Their `head_urls` already list the slots; a removed slot keeps an empty element. |

A majority of a set blocks the majorities of each set that differs in one slot. So it suffices that each step waits until the records name the logged replicas. The `member_restores` model (3,662,071 states with two restores) needs three more rules, each shown by a mutant:

- A deposed leader's write must not lower the recorded replicas.
- Nor must a claim. An aborted restore would otherwise leave its outdated replicas under the highest owner, and mislead the next one.
- The count of changes does not order two epochs, because a minority can hold a change that a restore has dropped. The record's owner does not either, since a claim raises it. So the record has its own `replicas_epoch`.

## Addresses

With addresses only in the files, a change would have to stop until the operator had copied a file to every signer, and an old disk with its old file could not answer a new leader.
So each addition logs the addresses, and statuses and heartbeats carry them. A node's own file still overrides them, for proxies and for `cluster replace`.

The cost: a signer's first majority, which tells it the revocations, is now a majority of the replicas that a replica reports. A revoked replica that lies can shrink it.
Requiring a majority of the configured replicas too would keep a signer with an old file from starting once two of its three are replaced.

## Details that went wrong or nearly did

- A voter that holds the entry which removes it refuses shorter logs, and cannot campaign. The remaining voters may need its vote for the joint membership. So it never gets that entry, and a leader never removes itself.
- The leader's speculative state has no membership entries, since Raft appends those itself. A check that read it refused the second change of each term.
- A follower built a move's layout from the replicas that it knew, 50 ms after a removal, and gave the removed slot a head. One run in ten failed. The request now names its slots.
- The comparison of the heads with the highest commit used the log's voters. With an old backup, a lagging majority of those would look like a rollback of the stores. It now applies only if the log has that commit, or has the present voters.
- The command's timeout restarted whenever its progress text changed, and a store's error has a duration in it. It waited forever.

## In the simulator

`--member-changes` runs eight machines, and requests overlapping changes under the usual faults. Seeds 0 to 499 made 1,085 additions and 929 removals, and reused no leaf.
They found one bug: a signer panicked when a link was reset for a slot that it did not know.

Seven seeds failed a progress check. Six were errors of the harness, which looked at removed replicas or asked for an invalid move.
Seed 343 is a real limit: with four voters and three stores, it empties the store that holds two heads, which leaves no quorum. The check of a seal's cause now counts the voters of the last commit.
That seal's advice says that most stores have lost their heads, although one store has lost half of them.

Seeds 500 to 999 then made 1,244 additions and 1,171 removals, and reused no leaf either. Three still fail a progress check:

| seed | cause |
|---|---|
| 597 | The harness adds a machine whose build is too old for the cluster version, and never upgrades it. |
| 814 | Two voters and a new replica. While a partition cuts off one voter, the other reports a seal instead of an outage. |
| 899 | As 343, during a removal from five voters to four. |

All three are fixed. The operator upgrades such a machine. Replicas that are a majority only with one that is being added or removed report an outage.
The check of a seal's cause also counts the voters that are only logged. Half of the heads in one emptied store still stop the ledger, since two of four are no quorum, but the advice is now a restore on the intact records.

The checks of durability and of the heads had counted only the new set of a joint change. They now require the old set too, until the entry that ends the change is logged: a leader counts by the end of its log.
