# A check of the last fixes, and of `key import`

A model that wrote none of these changes read each one, and aimed faults at it on real processes. Every verdict here is model-made.

## Bugs

| bug | fix |
|---|---|
| Two imports of one public key with different lower heights, and then a restore, [reused a top leaf](key-import.md#a-reused-top-leaf). | The restore skips that sector. |
| After an accepted loss, release 0.4.0's `audit search` printed `no record matches` for a lost binding and exited with 0, since it ignores a page's `gap`. Before the acceptance it got 503. | A signer refuses such a page unless the request has `Leafsign-Accept-Gaps: true`. A query parameter was rejected, because signers of 0.4.0 refuse unknown ones. |
| `--last-signature` accepted a signature of another key, so it could pass an outdated file. It refused the bare signature of a bare LMS key. | It verifies the certificate of a two-level signature, and reads every format of `verify`. With one level, another key's signature still passes. |

## Runs

Each ran once, unless it is a committed test.

| subject | run | result |
|---|---|---|
| Witnesses | One and then two upgraded replicas beside the real 0.4.0, without a signer: a pause of the new ones, a pause of the old ones, a restart of the new ones | Resumed without an operator |
| | The same mixtures with a signer of 0.4.0, and a pause of every node with queued heartbeats | Sealed; `--nothing-lost` skipped no leaf |
| | Three new replicas and a signer of 0.4.0 | Resumed after a restart, and sealed after a pause, as documented |
| Restore tags | The epochs of repeated restores of one backup, in three clusters | Consecutive tags |
| Import | 14 keys of pyhsslms, each under three names at once, with the leader killed after 15 to 119 ms, and a signer too in 9 rounds | One success per key, and no reuse in 560 signatures |
| | With one level and with two: a restore before the first signature, another after it, a second import in generation 1, and the first backup on those stores | No reuse |
| | Private keys in Base64, hexadecimal and UTF-16, with a final newline, empty, or swapped with the public key | Refused with their cause |
| Replay of 0.1.0 | The real release answered retries and three new requests, and was killed. The retried binding was then overwritten on 0, 1, 2 or 3 disks. | The three requests kept their signatures, and the next got a higher leaf. |
| | The same, without the records after the checkpoint | One such disk copied a peer. With two, `recover --nothing-lost` was refused. |
| | `migrate` on that release's intact data from after a restore | The audit hash matches |
| Accepted loss | Four lost bindings in three gaps, one at the archive's end; pages of 1, 2, 3 and 1,000 records; restores of a backup with them and of one without | Each intact binding and each gap appeared once. The backup that had the records kept them, and its restore answered the retry. |

These were only read, and no bug was found: the proofs of records in a lost block, the repair of a backup's prefix, the migration past a shared damaged record, the end of a scan, and the [fixes for simulator seeds](fresh-seeds-0.5.0.md).

## What remains

All three are from reading.

- A history that lacks an imported key can import its seed under another public key, with another level count or top height. Its sectors then cover other top leaves. The [limit](../docs/internals/safety/limits.md#a-key-also-signs-outside-the-cluster) now says so.
- A replica of 0.4.0 echoes only a counter, which a snapshot repeats. If its snapshot is slightly later than a new replica's, a queued report could count as a witness. That is possible only during the rolling restart.
- The tail index that a restart saves from a run beyond the archive's end is not compared with the records.

## Changed tests and checks

| test or check | verdict |
|---|---|
| `known_issue_replay_spends_no_leaf_on_the_retry_of_an_overwritten_binding`, replaced by four tests | Stricter: they compare the whole state and the records, after a power loss at each step. |
| The known issues of the queued heartbeat, the repeated tag, the lost block and both backups, now ordinary tests | As strict or stricter. The property test of the tags now draws colliding nonces. Its model calls `assign_next_tag` itself, so it does not cover `choose_epoch`. |
| `restart_without_bindings` flips the last match | As strict: the same counts and assertions. |
| `shows_limit_of_a_lost_mark_whose_position_the_stores_passed` | Stricter: its scenario with a clock gap now also requires the seal. |
| The backup tests flip a bit in the longest first piece | As strict. The former choice could be a piece that the latest generation does not need. |
| libfaketime without its wrapper | The same library and variables. It needs conda-forge's layout, and panics on another. |
| The checker's accounting for imports | Unchanged for a created key, with two new checks for an imported one. |
| The simulated operator replaces a superseded generation | A new rescue, which restarts the timeout of progress once. It needs an entry of a later generation, and follows a runbook. Accepted. |
| The simulated operator ignores a minority's retirement | It changes the operator's choice, and no check. |
| `MisplaceRecords` also after a faulty builder | Stricter. |
| `applies_the_rebind_of_a_lost_binding`, `repeats_the_catch_up_past_a_rebind_*` | **Weaker.** By their author's account they no longer reach `drop_blocked_entries`, which a key with both faulty and void leaves still needs. No test replaces that coverage. |
