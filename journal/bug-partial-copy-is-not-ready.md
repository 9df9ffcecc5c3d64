# A partial copy that votes is taken for one that cannot serve

All are fixed. A model-made test of partial copies under faults and operator commands found these four on release 0.5.0, with separate processes.

A partial copy that hears a ready full copy is on standby: it votes, and reports `is_ready: false` (`Replica::is_ready`, `yields_to_full_copy`). On an old ledger that lasts half a day.
Each case below has three replicas, `max_catch_up_len = 0`, `max_history_rate = 1000`, and an archive of 40 MB. A replica becomes a partial copy by starting on an empty directory. Each control has three full copies.

## Nothing signs if the signers cannot reach the only full copy

1. Make ledger-1 and ledger-2 partial copies.
2. Drop all packets between the signers and ledger-0. Leave the replicas' own links alone.

In three runs of 40 s, all 337 requests got 503, "no contact with a ledger majority". The controls signed all 381.
The status said only `degraded: not a full copy yet`. Stopping ledger-0 makes it worse, since it is the only source of the old records.

**Cause.** `yields_to_full_copy` in `replica/history_routing.rs` asks only whether a full copy is ready, not whether a signer reaches it. So the two replicas that the signers reach stay `not ready`.
They cannot take the lead either: `find_handover_cause` returns before `NoTreeBuilder` for a peer that is not ready, and `PartialArchive` would hand the lead back.

**Fix.** A partial copy that hears a tree builder yields only to a full copy that hears one too, and `NoTreeBuilder` ranks above `PartialArchive`.

**Test.** `partial_copies_serve_if_no_signer_reaches_the_full_copy`

## The status says that the only full copy may be lost

1. Make ledger-1 and ledger-2 partial copies.
2. Read the status. Below `full copies of the history: 1 of 3`, it says `survives: a replica's restart; a replica's loss`.
3. Kill ledger-0.

A new request and a retry both got 503, in 3 of 3 runs. The controls signed both. If that disk is lost, only a restore helps, and it loses bindings.

**Cause.** `assess_tolerance` in `commands/cluster/status/tolerance.rs` knows only whether a replica votes.

**Fix.** `can_sign` also requires a full copy that runs. That also covers the region which holds every full copy.

**Test.** `status_says_that_one_full_copy_survives_no_loss`

## A move does not finish

1. Make ledger-2 a partial copy.
2. Run `cluster move-stores` with three new stores.

The command timed out after 45 s in 3 of 3 runs, and the controls took 1 s. Signing went on. The status said "it needs every replica", although all three voted. No replica can be added or removed during a move.

**Cause.** A replica transfers its head only if the others can commit without it. `can_spare_vote` in `replica/head_conditions.rs` counts the peers with `is_ready`, so each full copy counts one of the two that it needs.

**Fix.** It counts `Peer::is_voting`, which includes a standby.

**Test.** `move_finishes_beside_a_partial_copy`

## `recover` fails after it has succeeded

1. Make ledger-0 a partial copy.
2. Restart every node, and run `recover --nothing-lost`.

In 3 of 7 restarts, the command printed `refused: epoch ... did not serve within 20s` and exited with 1, while the ledger signed. None of 7 controls did.
After a rollback of the disks, `recover --restored --yes` waited for its whole timeout in 2 of 5 runs, and reported an unknown outcome.

**Cause.** The replica that has the command answers once it is ready itself (`AwaitedEpoch::find_answer`). `is_served_by_peers` in `replica/operator.rs` covers only a replica that does not vote. So a partial copy reports success only if it is ready before it hears that a full copy is.

**Fix.** A standby counts as served.

**Test.** `partial_copy_reports_the_success_of_its_recovery`
