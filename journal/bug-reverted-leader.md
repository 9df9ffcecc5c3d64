# A reverted leader forked its followers

**Found by** the `liveness` model, as a limit of release 0.3.0. Model-made tests with CRIU then showed it on real processes.

**How it showed.** The leader commits an entry with one follower, and marks a later one that only its own disk holds. It returns to a memory snapshot, and sends the other follower
another entry before its store answers. The three heads then have marks that no log passes two of, and only a restore ended the seal.
In a second case, a longer fork that nobody had acknowledged refused its vote to the only log that passed the marks.

**Cause.** A follower marked whatever its leader sent, so one ballot could have marks on two forks. A voter compared the ends of the logs, even across forks.

**Fix.** H12 of [Safety](../docs/internals/safety/rollbacks.md#reservation-stores). The leader's head follows one fork, and only one fork reaches a majority without the leader, so a follower waits for either.
The leader's acknowledgement shows the first, and each append repeats it for a follower that lags or has missed it. Followers tell each other of their fsyncs for the second.
The rule only delays acknowledgements, so it needs no new format or version. Followers of a leader of release 0.3.0 mark at once.

| rejected | why |
|---|---|
| The leader writes its mark before it sends | After a crash, that mark is on no other disk. |
| The leader writes the entry's hash to its head before it sends | Every commit waits for the leader's store, even one that fails. |
| Count the leader's disk in the majority | It is the one that goes back; the model deadlocks. |
| Find the dead fork in the election | The head would have to list the hashes of all uncommitted entries. |

**Cost.** A commit also waits for the shorter of the leader's write of its head and one message between the followers. With a follower down, that is the write, of which
[Store servers](../docs/operating/stores.md) has the times. Each follower sends the others one more small frame for each fsync. The simulator's limits on latency hold unchanged; real stores were not measured.

**Tests.** The `liveness` model now requires an election after any revert of the leader. `consensus/tests/mark_limit.rs` and the simulator's `reverted_leader.rs`
fail with the mutants `MarksAnyFork` and `ComparesEndsOfForks`, which are the old behaviour.

## A recovery chose the dead fork

A model-made test of this fix restarted the follower with the longer fork. By H10 the election then needs the operator, but the replica with the highest log coordinates, and that was the dead fork's.
It reported a rollback, refused `--nothing-lost`, and its restore **erased a confirmed binding** that a running replica held.

A replica now reports its log's end without the entries that conflict with a known commit, or with the marks of a quorum of heads. Ranking such a log last was rejected:
a much older disk would then win while the committed fork's replica is absent. The three new tests of `reverted_leader.rs` fail without the change, and the last one also without the heads' part.
No vote or commit rule changed, so it was not modelled.
A second such test kept the leader off. Its head is now read from the store (`head_of_an_absent_leader_shows_the_dead_fork`).
A third kept its store off too. One follower's mark now suffices against entries that no known head has marked (`head_of_one_follower_shows_the_dead_fork_after_the_loss_of_a_region`).

### Both forks marked

A review of these rules reproduced the remaining case in the simulator: the followers commit an entry, the resumed leader marks another, and one follower fails with its store. The restore started from the leader's fork.

One rule in `consensus/forks.rs` replaces those about the heads: an entry does not count if no quorum can have acknowledged it. An unknown head may have acknowledged anything that H12 allows.
The model in `consensus/tests/forks.rs` runs that code on every placement of two short forks on 3, 5 and 7 voters, with every majority that answers. It assumes one ballot, intact heads, and that each disk holds its own head's mark.

With three voters, the highest log then holds every commit. With five, the model found a tie: a follower cannot compare a leader's mark that is beyond its log.
So a restore refuses while a follower's head conflicts with an entry that is not known to be committed, until the operator names that follower with `--abandon-replica`. That option is the only cost.

`restore_starts_from_the_fork_of_the_followers_if_the_leader_has_marked_another` fails without the rule. Only the model and a unit test of the plan cover the refusal.

A model-made test of that rule lost a confirmed binding on real processes, with a reverted leader of release 0.3.0. Its followers mark at once, so two inferences from H12 were false, and discarded the committed fork.
They now apply only from cluster version 4. Before it, three voters can have the tie too, even if all answer; the model disproved the guess that they cannot. `restore_keeps_every_commit_of_a_leader_of_release_0_3_or_refuses` runs the model without H12.
The same test lost the binding if a replica of 0.3.0 coordinated the restore. Beside an upgraded replica, or a silent one that is not abandoned (a second such test), `recover --restored` now refuses that coordinator (`replica_of_0_3_coordinates_no_restore_beside_an_upgraded_one`).
