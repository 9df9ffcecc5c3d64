# One request put every replica in a crash loop

Model-made tests of release 0.3.0's storage and restore tools found three sizes that were checked too late.

| how it showed | fix |
|---|---|
| Revoking a certificate with over 524,288 admin tokens made one entry above the log's 16 MiB. Each new leader repeated it and exited. | A scan revokes 4,096 tokens per step, and also visits the tokens that are created meanwhile. `admin-token revoke --all` uses it too, and is answered by its last step. |
| A team update that named 84,000 keys was committed, but its audit record exceeded 2 MiB, so no replica could apply it. | The leader refuses such an update, and truncates any other description. Applying truncates only a record that 0.3.0 could not apply, so such a ledger starts again, and other logs replay unchanged. |
| Above 32,000 keys, a receipt exceeded an operator's frame of 4 MiB. | A ledger has at most 100,000 keys, and an operator's frame holds any receipt that a log record can. |

Reading the code showed two more:

- A round was bounded by the bytes of its requests, but suspending all teams lists every team. An entry now also ends after 1 MiB of decisions.
- A restore's entry has about 150 bytes per key, and exceeded the log record near 110,000 keys. A record now holds 32 MiB, for ledgers that already have more keys than the new limit.
  A longer entry is refused before the restore claims any store.

The other blobs have fixed sizes or were checked already, and lists to signers are paged.

## Rejected

- **All steps of a revocation at once, in separate entries.** The leader would send no heartbeat while it decides them, and could be replaced before it appends any.
- **A limit on admin tokens.** Revoked tokens stay, so a stolen token could use the limit up, and existing ledgers would not be helped.
- **Repeating the scan until it finds nothing.** A token could create one that the scan has passed, and then revoke itself.

## Cost

A revocation takes 50 ms per 4,096 admin tokens, revoked ones included, and has one audit record per step. A token works until its step.

## Tests

`replica/leader/tests/size_limits.rs`, `refuses_a_restore_whose_entry_exceeds_a_log_record` and `delivers_an_operators_receipt_as_long_as_a_log_record`.

**A gap in the first fix.** A model-made test of it sent 160 logins whose refusals each listed 6,000 teams, and two replicas exited: answers did not count toward a full entry.
They do now, and a logged refusal is cut to 2 KiB (`shortens_a_refusal_and_counts_it_toward_a_full_entry`).
