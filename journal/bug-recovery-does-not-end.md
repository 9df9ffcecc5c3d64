# A refill, a restore or a move did not end

Found by the simulator's random runs, and by model-made tests of the connectors, of the operator's tools and of memory snapshots, on release 0.3.0.

| symptom | cause | fix |
|---|---|---|
| A coordinator resumed from a snapshot, and claimed the stores after the restore had finished | Its attempt went on, and drew an epoch above all that it then read | An attempt ends if the stores show an epoch that they had not shown before its request. Its own epoch has the request's time, so a claim on older reads loses too. |
| `refill-stores --stores-lost` was refused between a move and its rolling restart | A cold start used the configured stores, which were retired | If those are retired in favour of the log's stores, a refill uses the log's |
| The same refill failed after two moves, or after a move that replaced a failed store. If that store was empty, it undid the move. | That fix needed a retired record that named exactly the log's stores | A process that has served since it read its configuration follows the log. After a restart, any retired record suffices. A record of a later move forbids both. |
| The same refill failed, or undid the move, while that move waited for a replica (found by a model-made test of the previous fix) | It followed only a finished move | It uses the destination (`refill_follows_an_unfinished_move`) |
| It still did so until most heads had moved (a recorded limit of that fix, then shown by a model-made test) | A refill of the destination could have missed every head, so it used the configured stores | It uses the destination in every step, searches the heads from where the log has them, and waits unless most of those stores answer. Records that the fill would replace count as empty. The replicas also read the destination's records, to find their claimed heads. |
| It refused a configured destination that was filled, if the old stores were gone before most heads had moved (found by a model-made test of that fix) | Beside intact records it required most heads, although empty stores in the configuration need none | A configured destination is the same assertion as any other stores, and only adds evidence. An unconfigured one still needs most heads. |
| `refill-stores --stores-lost` took 20 to 26 s directly after the emptying | The replica still proposed it, and waited for the proposal's timeout | It declines the proposal once nothing commits, so the retry starts an epoch |
| The status said "not voting" directly after a refill | The command did not wait for the peers' reports | It does |
| Refills of one store after another sealed the ledger | The command returned before the emptied store had a voting head, or before its replica had noticed the loss | It waits until every running replica is confirmed, and its head holds the command's entry |
| A restore failed while the store of its coordinator's head was down | The epoch's leader had to adopt a claimed head | It leads under an ID that no head has, so only the claimed heads count. Nobody can elect it again, so it waits for their copies, and adopts no head until it has handed over. |
| Signing stopped when one new store failed after its placeholder | A fill could recreate a claimed and emptied record, so it needed every store | A placeholder shows that its store lost nothing, so any write replaces it, and a majority ends the fill. An absent record is created only by a refill's rule. |

Dropping the attempt at a clock gap was rejected, since a short revert shows none.

## Cost

A restore that races with another one must be repeated, which the command does. A refill exits with 1 while a running replica cannot vote.
A replica that restarts with an outdated configuration, and finds no retired record, still refills the configured stores: the runbook for lost stores looks the same.
If a move's destination is lost too, the refill needs a restart with other stores in the configuration.
A restore without one head waits up to 4.5 s for the peers to adopt theirs, since it could not confirm them afterwards.
A restore must be repeated if its coordinator has no head, and stops before another replica has the first entry. A new store that is emptied during the fill needs `refill-stores`.

## Tests

`resumed_coordinator_does_not_claim_the_stores_again`, `refill_works_between_a_move_and_its_rolling_restart`, `refills_one_store_after_another_without_a_pause` and `refill_returns_only_once_the_new_head_is_confirmed`.
`tests/simulator/refills_during_moves.rs` refills in each step of a move to each kind of destination.
The three `refill_follows_*` tests refill without a pause after the emptying.
`resumed_coordinator_does_not_overtake_the_restore_of_another_replica` scripts seed 60044805.
`restore_finishes_with_any_two_stores_of_three` and `restores_while_the_coordinator_s_store_is_down`; the `heads` model never required the coordinator's own claim.
`signing_continues_while_one_new_store_refuses_the_fill`; in the `records` model, a fill that recreates a lost record reuses a leaf.

## A pause before a restore's commit

A model-made test of the restore tools paused the coordinator for 2 s while `recover` saved its receipt, with one store down. The new epoch then waited for `--nothing-lost`.
It confirmed only the replicas that it had heard in the last 1.5 s, and H10 needed both that had a head. It now also confirms the last reported incarnation of those that answered at its plan.
Each of those began before the epoch's first entry, as H9 requires. The test is `restore_serves_after_a_replica_was_silent_at_its_commit`.
