# The ledger had proof of a lost history, and reused its leaves

Found by model-made tests of the restore tools, on release 0.3.0.

## How it showed

Disks and stores went back together, the operator denied that, and a signer later showed a mark of the lost history.

| symptom | cause |
|---|---|
| The runbook's skip by time ended at leaf 1060; the lost history had signed up to 1097 | The skip started at the log's end, since `--nothing-lost` starts no epoch |
| A restart of the sealed replicas lost the seal, the freeze and the suspect mark | The seal was the last entry, so nothing showed its commit |
| A restore then trusted the stores | A seal counted as proof only if its mark was below the log's end |
| After two restores the ledger did not seal | The second restore's covered position replaced the first's |
| A key that a clone had used too was not frozen | The time of the clone's last answer stood for the time of the branch |

The search for the same mistake found one more case: if the signer returned while no leader ran, no seal was logged, and the restore neither froze a key nor skipped from the branch.

## The fix

- From cluster version 4 the state has a timeline: the gaps between its batches, and for each cold start its time and the range of marks that it covers. A range has a lower end, so a later restore covers no history that had branched off before its kept entry.
- A branch is *located* only if the lost mark continues a ballot that a gap interrupts. Any other history is known to share only the first entry of its epoch, so the freeze and the skip start there. `--diverged-at` lets the operator shorten that skip.
- A restore looks for this proof itself, in the seal, in the entries that it drops, and in the nodes' marks. It then refuses to trust the stores, and logs the missing seal before its epoch.
- The leader appends one entry after its seal is applied.

Rejected:

- **Always skipping from the epoch's start.** It exhausts default keys after 12 hours, also where the log shows the branch.
- **Taking the gap that contains the mark's time, whatever its ballot.** A clone that ran beside the ledger can give its last answer during an outage of the ledger.
- **Counting every mark from before the last entry's time as proof.** Simulator seed 7149 then refused intact stores, after a signer resumed with an old clock. A time now counts only for a mark beyond the heads.
- **Older marks in each signer, at growing intervals.** They prove a shared prefix, but overstate its age by the ratio of the intervals, and a clone's new signer has none.

The model `restore::timeline` checks the coverage and the branch. Writing it showed that a rollback can repeat a ballot, so that a later outage in that ballot passed for the branch.
The gap must now contain the mark's time, and without that time the branch is the epoch's first gap. The model also shows that a restore can cover a mark that an earlier rollback lost, since it compares positions.

## Cost

A seal for a missing mark always needs the skip by time. If the lost history had an election, every key used in the epoch becomes suspect, and without `--diverged-at` the skip covers the epoch.
The same holds for a branch from before cluster version 4.

## Tests

`tests/simulator/divergence.rs`. They check their results outside the run, where the simulator's exemption for a denied rollback cannot hide them.
