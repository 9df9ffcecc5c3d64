# Each interrupted generation halved every key

**Finder.** A model-made test of the restore tools of release 0.5.0.

**Symptom.** `recover --stores-lost --generation 1` reached its timeout while the empty replicas copied the restored archive. The same command was then refused, and the runbook said to use the next number. That one was accepted, and timed out in the same way.
One loss of the stores ended in generation 2, 3 or 4, with down to an eighth of the planned leaves. A run that timed out wrote no receipt.

**Cause.** The coordinator's uncommitted first entry counts as a started generation. A replica that copies answers no heartbeat, so the coordinator resigned, and admitted another cold start. The command's timeout ignored the copy's progress.

## Options

| option | result |
|---|---|
| Plan the same number again | Rejected. Stores that were rolled back look the same, so that would assert `--stores-intact` for the operator. It would also restart the copy. |
| Refuse a higher number beside intact records | Rejected. A higher number is the only remedy for rolled-back stores. |
| Wait only while the coordinator leads | Not enough, since it resigns during the copy. |
| Wait while the epoch can elect a leader, and make a higher number need an option | Kept. |

The command now waits while any copy advances. A repetition waits for the starting generation, and writes its receipt. If the generation cannot go on by itself, the refusal names `--stores-intact`.
A higher number needs `--take-over` while a quorum of the records holds only the claim. The option is not needed once a leader has written them, since the runbooks for a rollback rely on that.

**Tests.** `starting_generation_makes_its_repetition_wait_and_refuses_the_next_number` in the simulator, and `repeated_command_waits_for_the_starting_generation_and_writes_its_receipt` on real processes.
`restore_outlasts_its_timeout_while_the_copies_advance` is the former test of the timeout, with the opposite result.
