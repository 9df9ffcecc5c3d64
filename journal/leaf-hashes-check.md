# A check of the leaf hashes, and of shedding with other clients

A model-labelled review of [the move of the leaf hashes](leaf-hashes.md), by a tester who did not write it. All runs used a debug build of fcdef7e4 and release 0.4.0, on one busy machine.

## Leaf hashes

No run had a reused leaf, a changed retry, an invalid signature, or a skip without a restore.

| scenario | faults | attempts | distinct signatures |
|---|---|---|---|
| `leaves-damage`, seed 3 | Deleted, truncated, bit-flipped and swapped files: on the leader, on all running replicas, and on all stopped ones | 99,870 | 49,566 |
| `leaves-restores`, seeds 2 and 3 | Leader kills, old and empty disks, a backup's restore, a restore of all disks | 219,115 | 124,366 |
| `upgrade-leaves`, seed 3 | The upgrade, then the same disk faults, with the signers on 0.4.0 throughout | 95,210 | 47,290 |

Each ends with the deletion of the spent trees' files, within 2 s of the traffic's end, and a retry of every request on restarted signers.
Five earlier runs did not finish, through mistakes of the scenario: a wrong key ID, a setting that 0.4.0 lacks, and the expectation that every key has a file. Their recorded attempts broke no promise.

Single runs, by scripts that are not kept:

- **A tree across the upgrade.** An H15 tree had three slices in the archive and five in a file. All three disks were emptied in turn, and the files came back. 66,000 requests used leaves 0 to 65,999, and the file was deleted.
  5,077 retries had the same bytes on a signer of 0.4.0, and again on a new one. pyhsslms verified 1,146 signatures of that tree.
- **Retries in spent trees.** 3,072 in batches took 0.44 s on the new signer and 0.41 s on 0.4.0's (H10, W4).
- **An exhausted key** keeps no file. **A retired key keeps the files of its unspent trees for ever**, 21 in this run. They take 32 bytes per leaf that was built in advance; the manual now says so.

The changed simulator checks are as strict as before. `misplaced_leaf_hashes_change_no_retry` has 20 requests in place of 40, and still overwrites the record that they need.

## Shedding

One signer ran on one core, in some runs for only a fifth of the time. curl 7.88 sent 300 requests at once by HTTP/1.1 and HTTP/2. Node 20 had 800 to 3,500 streams, with stream windows from 100 bytes to 1 MiB, changing settings, and cancellations.
Every 503 was well formed, and pyhsslms verified a sample of 300 signatures per run. Each Node connection that reached its last step signed five further requests. curl's only failures were connections closed before the TLS handshake, as the manual states.
Two runs ended early, because the test's paused signer got SIGHUP when its shell exited; a paused `sleep` does too. Their repetition in the foreground finished.

Two behaviours were not in the manual, and are now:

- **`REFUSED_STREAM` in place of a 503**, in four runs with cancellations and a connection window of 64 KiB, or with small or changing windows: 17 to 498 streams. The filter does that by design if the window has no room. Node does not retry such a stream.
- **Node never emits `close` for some refused streams.** If the signer's connection window holds back a request's body for longer than the refusal's delay, the filter sends the 503 and `RST_STREAM(NO_ERROR)`, as RFC 9113 section 8.1 permits.
  Node emits `response` and `end`, but keeps the stream. A client that waited for `close` hung in three runs; in the traced one, its 278 open streams equalled the count of the filter's 503s. Three further runs waited for `end`, and left 282 to 6,202 streams open. Release 0.4.0 left no stream open in two runs.
  A mock server without TLS that sent the same frames did not reproduce it, so the condition inside Node is not known. Holding the refusal until the body has arrived would probably avoid it, and was not tried. [That was done later](shedding.md#a-refusal-waits-for-its-request).

## Not reached

- Faulty builders on real processes. Only the simulator can make a wrong hash, so the archiving of a faulty slice and its restore were only read.
- Power loss with unsynced files, five replicas, and partitions.
- Whether curl's 503s came from the filter or from `h2`. For Node, the filter's were counted: up to 12,363 in one run.
