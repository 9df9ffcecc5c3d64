# A region without its replica

## The problem

While central's replica is down, its signers use west's. A request then goes to west and back (65 ms), and the commit goes to europe and back (140 ms).
On 60 signers, p50 was 230 ms and p99 297 ms, for a tenth of the fault schedule. The two routes share no leg, but one trip around the three regions takes only 143 ms:
central to the leader, the leader to the follower, which then knows of the commit, and the follower to central.

## Options

| option | why not, or why |
|---|---|
| The follower answers a submission that it has never seen, from the log alone. | It could not compare the decision with the request (I2), and would need a name for the signer's connection in the log. |
| The signer submits to both, and both propose. | Every batch is logged twice, and every reply must report another copy, which turns each refusal into a 503. |
| As before, and the leader drops the second copy. | The leader needs a table of recent proposals, and a follower whose copy arrives after the entry never answers. |
| **The signer sends both the same random counter. The leader decides its copy as the follower's proposal. The follower waits for that decision, and forwards its copy only after 250 ms, or to a new candidate.** | No new state in the leader or the log. Every failure ends in the ordinary path. |

A signer does this when its home is more than 20 ms away. Heartbeat replies name the leader, and a replica of 0.2.0 names no role, so it never gets the new message.

With 5 replicas the nearest follower is the wrong one: with two left in west and one in europe, the second in west learns of the commit only from europe.
The signer takes the follower whose distance completes a majority.

## Results

Slowest request of central in simulated time, with central's replicas down (`region_without_a_replica_takes_the_shortcut`):

| replicas | nearest follower | the follower that completes the majority |
|---|---|---|
| 3 | 147 ms | the same follower |
| 5 | 209 ms | under 160 ms |

On 60 signers, central's p50 without its replica fell from 230 to about 165 ms, and its p99 from 297 to about 227 ms, in one run each.

A retry or a cold key still fetches its leaf hashes from the home, which adds that round trip. When the region's signers are gone too, its clients call another
region themselves, and nothing here helps.
