# A restore stalls while a store is down after a generation

**Open,** and without a test. Model-made tests of the fixes of rollbacks found it on real processes. Release 0.5.0 has it too.

## How it showed

A generation runs on new stores, and the old ones stay reachable. A backup from before that generation is restored while one new store is down.
`recover` fails after about 18 s, elections repeat, and the ledger stays sealed after that store returns. It is a race, seen with three, five and six replicas. A second restore ends it, and skips another reserve.

## Probable cause

By the logs, a follower that copies the data adopts its head in the old stores, which the backup's placement names, and then its claimed head again. It then counts as restarted (H10), so no quorum is left. No fix was tried.
