# A move and the status miscounted partial copies

**Found by** a model-made test of release 0.5.0 under faults.

| how it showed | cause | fix |
|---|---|---|
| With one partial copy among three replicas, `move-stores` timed out after 45 s in 3 of 3 runs. | A replica transfers its head only beside a majority of *ready* peers. A partial copy votes, but leaves the signers to a full one, and so is not ready. | It counts the peers that vote. |
| With two partial copies among three, the status listed a replica's loss as survived. After the loss of the full copy, requests got 503. | The assessment knew only votes. | Signing also needs a full copy that runs. |

**Cost.** None.

**Tests.** `moves_the_stores_beside_a_partial_copy` and `does_not_survive_the_loss_of_the_only_full_copy`.
