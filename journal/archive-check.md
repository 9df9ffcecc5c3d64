# An independent check of the archive's verification and of lost certificates

A model that wrote neither change read [the verification](archive-verification.md), [the recomputed certificates](lost-certificates.md) and [the lost indexes](lost-indexes.md), and ran faults against them.
Every run used real processes of a dev build, on the fixtures of the real releases. The tests are in `crates/leafsign/tests/cluster/old_archives/`.

## A replay past a misplaced copy of a logged binding

The copy of a binding that is only in the log overwrote two earlier bindings. Its replay then found the request already bound.

| data | replicas with the copy | result before the fix |
|---|---|---|
| 0.3.0 | 1 of 3 | It refused the entry, diverged, and copied its peers' data. Every sampled retry was right. |
| 0.3.0 | 2 of 3 | The two outvoted the intact replica (D4), which replaced the only intact records. The keys then needed an acceptance. |
| 0.3.0 | 3 of 3 | 503 until an acceptance; then only the two overwritten requests changed. |
| 0.1.0 | 2 or 3 of 3 | **A reused leaf after the acceptance:** the retry of `load-6` got leaf 35, which had signed `load-3`. |

Release 0.1.0 logged requests and no leaves. Its replay took the request for a retry, and so gave each later request the leaf of its predecessor.

A true binding's leaf is spent, so a binding of an unspent leaf is misplaced. The replay of 0.1.0 now ignores such a binding.
The check of a logged `Bind` passes a binding of the same message and leaf, and `spend_leaf` still refuses that leaf if it is spent. The replicas then agree, and the intact copy repairs the others.

The opposite shift, in which the replay binds the retry of an overwritten binding again, has [its own entry](released-tail.md).

## Other damage in one block on every replica

One flipped bit per replica, each in another binding of one block, was repaired before the anchor. After it, every retry in that block failed. Release 0.4.0 repaired this record by record.

A replica now keeps the latest 16 MiB of received blocks that lack their hash, and searches for a combination that has it.

| candidates | needed for |
|---|---|
| The most frequent byte at each position | Any amount of disjoint damage in three copies |
| One copy for each of 8 parts, split at the longest gaps between differences | Two copies; or three, of which each pair has the same wrong bytes |
| The start of one copy, and the end of another | Adjacent damage in two copies. The parts alone failed this, since records have longer gaps inside than between them. |

One search hashes at most 64 MiB, and only after a new copy. At most 16,385 candidates against a hash of 64 bits give a wrong block with a probability of about 2^-50 (computed).
Damage at the same bytes of every copy still loses the whole block, where 0.4.0 lost one record. Serving its valid records would bring misplaced ones back.

## Lost certificates

| case | result |
|---|---|
| 0.4.0, upgraded; every certificate damaged everywhere; one replica without indexes, one empty; a backup, a restore, and a generation | Every retry was identical after each step. |
| 0.4.0; the first certificate damaged before the upgrade | Its tree's retries failed, as the limit says. The other sampled retries were identical. |
| 0.3.0, migrated and anchored; the first certificate damaged | All 15 sampled retries were identical. |
| 0.3.0; the first certificate damaged before the migration | The ledger stayed sealed at version 3, and advised a restore. That release wrote no index of its latest records. |
| A backup while a replica had a placeholder with unknown requests | The restore needed an acceptance, although another replica had the index. A later backup does not narrow the placeholder. |

Not run: archived trees on real processes, and a crash while the hashes are supplied. The simulator's `damage::certificates` covers the former.
Reading the code found no other caller of the top leaf than `certify_tree` and `recompute_certificate`, which compares the hash before it returns.

## Review of the changed and removed tests

This review is model-made. It compared the storage's `misplacement.rs` and the simulator's `damage.rs` with those of release 0.4.0.

| old test | verdict on its replacement |
|---|---|
| The hidden bindings: rebuilt index, run of 0.3.0, copy, blob, duplicate | As strict, with the same six cases. The refusal before the hashes has moved to the ledger, where a mutant checks it. |
| `merges_two_copies_unless_both_lack_one_record`, `repairs_a_span_in_which_each_replica_has_another_*`, and the last assertion of `copies_and_scans_pass_*` | **Weaker.** The old damage was within a few KiB, and the replacements' blocks were too short to hold two of them. That hid the loss above. `combines_two_copies_of_a_block_*` has the old four cases again. |
| `known_issue_repairs_a_span_in_which_each_pair_*` | It needs installed hashes. Before the anchor, only damage that fails a checksum is repaired in this pattern. |
| `placeholder_of_a_run_hides_no_overwritten_binding_of_its_span` | No direct one. Each block now has its own hash, which no placeholder disables. |
| Lost certificates, offsets, indexes and rebinds | As strict or stricter. The bodies that moved to cluster version 4 are unchanged. |
| `signs_no_misplaced_summary_*`, `certifies_no_misplaced_summary`, `misplaced_leaf_hashes_*`, `answers_retries_after_each_replica_has_overwritten_*` | **Weaker.** They now run on anchored records. `keys_decide_between_the_copies_of_a_tree` covers unanchored trees, but certifies no new one. `certifies_no_misplaced_summary_beside_a_damaged_record` has no replacement. |
| The exemption `RetryChanged.AcceptedLoss` | Wider than the promise: it excuses a request whose first binding is outside the accepted ranges. It excuses no reused leaf. |
| The narrowed fault `MisplaceRecords` | It hid the replay's bug above. It takes later records again, and the 460 fixed seeds pass. It was still off after a faulty builder, [until the fresh seeds](fresh-seeds-0.5.0.md#misplaced-records-after-a-faulty-builder). |
