# A reverted signer confirmed changes that were not applied

**Found by** a model-made test that reverted QEMU guests without a VM generation ID.

**Symptom.** A freeze got 200 and a revocation 204, and the key and the token still signed.

**Cause.** The guest repeated its random bytes, which were the whole operation ID. The leader took each new change for a copy of an earlier one.

**Fix.** An operation ID also hashes the request, the token and the clocks, and holds the ledger's time. Session IDs, the nonces of shortcuts and the counters of proposals hash the clocks too.
A TLS exporter was rejected, because the attempts of one call on two signers must share their ID.

**Cost.** One or two SHA-256 hashes per batch or admin call; not measured.

**Tests.** `signer_and_commands_generate_distinct_operation_ids`, on processes whose `getrandom` is constant; `resumed_snapshot_repeats_no_operation_id` and `resumed_snapshot_repeats_no_session_id`;
`gives_a_resumed_copy_other_counters_although_its_entropy_repeats`.
