# Heads: Raft's durable state in the stores

This replaces the reads per reply and the marks of [reservations.md](reservations.md), and the automatic cold start of [cold-start.md](cold-start.md).
[heads-model.md](heads-model.md) has the models, and [release-0.3.0.md](release-0.3.0.md) the latencies.

## Problem
Release 0.2.0 read the stores before each reply. A history that had written nothing outside left no trace, so no read could stop its copy.
Its real binary reused 2,356 leaves under CRIU and 677 under QEMU in the independent check. The reads also added the store's latency to every request.

## Options
| option | reuse after a snapshot | cost |
|---|---|---|
| Keep the reads, and write marks more often | still possible within the interval | more requests |
| Read the platform's VM generation ID | possible where there is none, and for CRIU | |
| The leader writes each commit to a majority of the stores | none | one more round trip between regions |
| **Each replica writes its own head before it votes or acknowledges** | none | about two local writes |

## Decisions
**The head is the acceptor, and a process only speaks for it.** The first design gave each process a new Raft ID, and had it take the head over by a write.
The model showed that neither is needed, so a process adopts the ID, the vote and the mark that it reads. That removed most of the earlier recovery:

- A crash of every replica is an election. The automatic cold start, its promises between replicas, its skip and its voided bindings are gone.
- A replica with an old or empty disk votes at once, since its head has lost nothing.
- Two clones may write identical bytes and both believe that they won one ballot. Marks are hashes, so their entries part at the next write.

**Only operators start epochs.** The coordinator writes the claims itself. The record's owner fences a restore even when the claimed heads are not the live voters, as during a move.

**A move is a state machine in the log** (retire, fill, one head at a time), and the log names the stores. In 0.2.0 it was a sequence of commands and restarts,
and a second run could finish without retiring the old stores. A moved head gets a new ID and is promoted like any new member, so moving needed no rule of its own in Raft.

**The successor does not write its own vote on suspicion.** That would save one write per failover, but its raised vote deposes a live leader, so every stall of its one link would cost an election.

**Not built:** the first append together with the campaign, and pipelined writes for slow buckets. The model accepts both under conditions.
[failover-tail.md](failover-tail.md) and [head-writes.md](head-writes.md) say why neither pays.

## What went wrong
| found by | defect | fix |
|---|---|---|
| model | A raise accepted by the old stores was logged after the new ones were filled. | No ceiling rises between the two sets. |
| model | A claim in a new store was missed during the fill. | The fill ends after a second read of every store. |
| independent check | **84 reused leaves.** The stores went further back than the disks. A restarted replica moved its head up to its log at once, which erased the evidence. | A head stays as it is until a leader is heard. A quorum behind a known commit seals the ledger. |
| simulator | The highest log lacked its own head's mark, so it never campaigned, and no other log could win. | A candidate needs only the others' votes. |
| simulator | A restore during a move judged the destination's stale heads: it reported intact stores as rolled back, or froze a key. | The record says that the heads are moving. |
| simulator | A lagging replica counted as settled, and then followed an older placement, so two heads moved at once. | Its report names the generation. |
| simulator | A restore compared the operator's clock after its claims, and refused slow ones forever. | The elapsed time is added. |
| simulator | Damage to the only checkpoint file blocked every catch-up. | Exports use a copy in memory. |
| simulator | A seal's cause mixed an old diagnosis with a new view of the peers. | One view decides. |
| simulator | **One reused leaf,** with altered memory: a deposed leader answered a retry from its own unchecked binding. | Every reply waits for a peer's check of the replica's own decisions. |
| independent check | A resumed process compared the stores with its observations from before the snapshot, and took them for another copy's writes. | Only fresh reads count. The first fix, which counted the objects, did not help. |
| simulator | After two interrupted moves, retired records named each other. | The advice names new, empty stores. No mechanism was added. |

[heads-review.md](heads-review.md) has the findings of the review.

## The price
A store is now part of its replica's disk. Release 0.2.0 tolerated the rollback of one store of three together with anything else; now that store's replica must not go back with it.
