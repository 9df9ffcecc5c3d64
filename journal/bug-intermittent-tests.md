# Four tests failed now and then

Two cluster tests failed in one run of CI on another machine, after they had passed here. Repeating all 710 cluster tests twice on a busy machine showed one of them again, and a third. A later run showed a fourth.

## A head returned with a write that got no reply

**How it showed.** `refill_writes_nothing_to_the_store_at_the_address_of_an_emptied_one` timed out once, with the ledger sealed: "ledger-1 has restarted or paused". It had done neither.

**Cause.** The test killed a store's server just after it had applied a write of the head, and before its reply. The URL then led to an empty server, so the replica released its head, and forgot the write. When the head returned, it differed from the last known one, and counted as another process's. That began a new incarnation, which cannot be confirmed while a second replica lacks its head. An operator had to end the seal, although the status had promised that signing resumes once the objects return. Release 0.5.0 has the same code.

**Fix.** The incarnation remembers the unanswered write, and continues if the head returns with exactly those bytes. A read that finds them without a missing head in between already counts as that write's reply, so the fix admits no new history. A rolled-back or abandoned head still ends the incarnation. It has no cost.

**Test.** The simulator's `resumes_once_a_missing_head_returns_with_an_unanswered_write` fails without the fix, with the same seal.

## A filter counted as loaded during its pause

**How it showed.** In `status_waits_for_the_filters_of_a_restarted_replica`, `status --wait` succeeded although the rate of reads was 1 byte a second.

**Cause.** The replica installed a filter, and only then paused for its read. A review, which runs every 5 s, found no filter due. The status was true, but depended on whether a review fell into the test's one second.

**Fix.** The pause comes before the installation. The test now waits 7 s, so that it always includes a review, and it fails without the fix.

## A call started just before the rise from version 4

**How it showed.** `copies_have_no_effect_across_the_upgrade_from_the_previous_release` timed out in 1 of 20 runs, while it repeated one freeze.

**Cause.** The test sets the clocks 600 s ahead and back. The rise to cluster version 5 then moves the calls' clock past those minutes, since their outcomes are gone. The last replica's restart triggers the rise, and the test sometimes read its start time just before it. Such a call looks like a copy of a removed one, and must get 503.

**Fix.** The test was wrong to expect success for it. It now sends only copies during the rise, starts its next call after the signer has the moved clock, and also asserts the 503 for a call from before the rise.

## A restore started before every store answered

**How it showed.** In `restore_waits_for_two_stores_that_exchanged_addresses`, `recover --restored` was once refused with "not every reservation store answers".

**Cause, by its logs.** It ran 0.3 s after the stores' names were corrected. Two stores suffice to show the rollback, which was all that the test waited for. The refusal was right.

**Fix.** The test also waits until every replica reaches every store. Its assertions are unchanged.
