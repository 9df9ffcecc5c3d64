# A refill or a resumed restore left the ledger sealed

Found by the simulator's random runs, and by model-made tests of the connectors and of memory snapshots, on release 0.3.0.

| symptom | cause | fix |
|---|---|---|
| A coordinator resumed from a snapshot, and claimed the stores after the restore had finished | Its attempt went on, and drew an epoch above all that it then read | An attempt ends if the stores show an epoch that they had not shown before its request. Its own epoch has the request's time, so a claim on older reads loses too. |
| `refill-stores --stores-lost` was refused between a move and its rolling restart | A cold start used the configured stores, which were retired | If those are retired in favour of the log's stores, a refill uses the log's |
| Refills of one store after another sealed the ledger | The command returned before the emptied store had a voting head | It waits until every running replica votes |

Dropping the attempt at a clock gap was rejected, since a short revert shows none.

## Cost

A restore that races with another one must be repeated, which the command does. A refill exits with 1 while a running replica cannot vote.

## Open

- A restore needs the store of its coordinator's head. Its leader could take a new head in another store, but that head must then not count toward the majority that stops the earlier history. This was not built.
- If a new store fails between its placeholder and its fill, no ceiling rises until it returns or the move is forced elsewhere. Accepting a fill by a majority needs another rule for emptied stores, which was not modelled.

## Tests

`resumed_coordinator_does_not_claim_the_stores_again`, `refill_works_between_a_move_and_its_rolling_restart` and `refills_one_store_after_another_without_a_pause`.
