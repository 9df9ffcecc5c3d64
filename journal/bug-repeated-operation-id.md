# A reverted signer confirmed changes that were not applied

**Found by** a model-made test that reverted QEMU guests without a VM generation ID.

**Symptom.** A freeze got 200 and a revocation 204, and the key and the token still signed.

**Cause.** The guest repeated its random bytes, which were the whole operation ID. The leader took each new change for a copy of an earlier one.

**Fix.** An operation ID also hashes the request, the token and the clocks, and holds the ledger's time. Session IDs, the nonces of shortcuts and the counters of proposals hash the clocks too.
A TLS exporter was rejected, because the attempts of one call on two signers must share their ID.

**Cost.** One or two SHA-256 hashes per batch or admin call; not measured.

**Tests.** `signer_and_commands_generate_distinct_operation_ids`, on processes whose `getrandom` is constant; `resumed_snapshot_repeats_no_operation_id` and `resumed_snapshot_repeats_no_session_id`;
`gives_a_resumed_copy_other_counters_although_its_entropy_repeats`.

## A reverted signer repeated its sequence numbers

**Found by** a random simulator seed with frequent faults. A retry that began after its token's revocation got the request's earlier signature. No leaf was spent or reused. It was not tried on real processes.

**Cause.** A signer that resumed from a memory snapshot gave the retry's batch the sequence number of its lost first attempt, and took the delayed reply to that attempt for the answer.

**Fix.** The low 20 bits of a batch's sequence number depend on the nanosecond at which each of its calls arrived. `reverted_signer_takes_no_old_reply_for_a_retry_with_a_revoked_token` fails without that.
They are a hash: their first form, a sum, gave 2,000 calls of 256 requests only 512 values on a clock of microseconds (`hash_distinguishes_the_arrival_times_of_batch_calls`).

**Cost.** Each submission and each reply has 3 more bytes.
