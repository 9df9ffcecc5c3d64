# A replica discarded data that no peer could supply

Model-made tests of release 0.3.0's storage found four cases on real processes.

| how it showed | cause | fix |
|---|---|---|
| One flipped bit in an obsolete log record of each replica, then a restart: no replica had a history. | The log was opened without the checkpoint's index, so any damage quarantined the directory. | If the damage lies before the checkpoint, the later records are written as a new log, which the manifest selects atomically. |
| A retry of a record that no replica had stopped all teams. After 20 s the leader discarded its data, and could never copy it again. | The lookup blocked every later task of the applier. Ready peers counted as proof that they held the record. | The leader logs a replay, and only the replica that replies reads the record. The signer holds that request while a peer may supply it; then it gets 503. No timeout discards data. |
| Such a record blocked every repair at a higher offset. | The scrub tracked only the lowest damaged offset. | It tracks all, and asks first for the one with the fewest requests. A scan continues at the next zone. |
| An empty replica deleted foreign files. A second quarantine overwrote the first. | Every name counted as the replica's own, and all quarantines shared a prefix. | Only names that a replica writes match, and quarantines are numbered. |

Reading the code showed the same mistake in four more places:

- A quarantine was deleted after a restore too, although it can hold the entries that the restore lost. It is now kept.
- Nothing read `metadata` or `log-manifest` between starts, so their damage could accumulate on all replicas. Each checkpoint now verifies them.
- A damaged block of entry hashes blocked the applier. Only the check of that mark now waits.
- The lookup of a *new* request ID can meet a damaged record, through a hash collision or an index rebuild. That happened in the middle of an entry, and quarantined the directory.
  Every binding is now looked up before its entry changes anything.

## Rejected

- **Discard once a peer has supplied the record.** That shows nothing about the other records.
- **Only defer the request.** The signer probes a key with its first held request, so a lost record would delay that key's requests that wait for a tree, and end in a wrong message.
- **Treat the request as new.** Its retry would spend a second leaf.
- **Repair log records from peers.** The next checkpoint makes them obsolete within 10 s.

## Cost

Applying looks each new request ID up twice; that was not measured. A quarantine from before a restore takes disk space until an operator deletes it.

## Tests

`disk/tests.rs`, the tests of `replica/maintenance/scrub.rs`, and the simulator's `damage.rs`.
