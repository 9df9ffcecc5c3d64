# Testing approvals, logins and the key-encryption key

A model that did not write these features read their code, and then used them on real processes: 3 replicas, 2 signers, a directory store and a mock OIDC provider, all on loopback.
The review is model-labelled. The runs used the test profile of commit fcdef7e4, and scripts that are not committed.

## Finds

Reading the code suggested the first four. Each was reproduced on a cluster, and has a regression test that failed before its fix.

| history | cause | fix |
|---|---|---|
| A cached login is revoked. The clocks run 3 h ahead, and are corrected. The revoked token signs. | The leader removes a revocation an hour after the expiry, but the ticket outlives the state. | A decrease of the expiry time replaces the tickets' salt. |
| A retirement is scheduled, backed up and cancelled. After a restore the key retires, irreversibly. | The restored data had the schedule, and no store records a cancellation. | A restore ends every schedule. The key stays frozen. |
| A key is created and retired after the backup. After a restore its name can be created again. | Only the restored keys' names were taken. | The restore copies the retired names from the record. |
| With one required approval, an approver who is an admin signs alone. | An admin rule at the approvers' issuer needed no approval, so it could admit her second account. | Every admin or manager rule needs the quorum. |
| A failing key command prints 30 digits of a key to standard error, and the replica logs them. | Only runs of 43 characters were redacted. | Hexadecimal runs are redacted from 16 digits. |

For the first find, remembering the highest expiry of a removed revocation was the alternative. A token from a clock that is years ahead would then end all tickets for years.
The salt also replaces the day for which a deleted rule was kept against clocks that go back.

## What held

| run | result |
|---|---|
| 18 requests by each of 7 tokens: admin, manager, auditor, maintainer, job, and one person's two approver tokens | No leaf spent, the requirement unchanged, one vote counted |
| 6 rounds of 8 clients that race for 10 approved messages and an unapproved one, with a SIGKILL of a replica and evictions of their login | 528 requests, each of the 60 messages signed once, no leaf skipped |
| One batch with an approved message under 20 request IDs | One signature |
| A new generation, and then three restores of data from before it, with and without the controls | The requirement and the retirement held, and the retired key answered its retry |
| 8 key commands that print a part of the secret, fail, print nothing or hang | Each reload was refused, the hanging one after 30 s, and signing went on |
| 97 rounds under load, with 116 added key-encryption keys and a SIGKILL in each: at a random time, at a change of the log's files, between two rotations, with an old disk or with an empty one | 4,237 signatures and no failed request. All 319 keys that were created meanwhile signed, and 1,200 sampled retries were identical. |
| A restore of data from before the last rotation | The rotation ran again, with the same result for the keys and the retries |
| `audit tail --follow` during those rounds | Its 4,995 lines equalled the export. After the restore it reported the 2 lost records, and `--accept-restore` continued. |

The tests that these features changed are as strict as before, with one intended exception: a revoked login now counts toward the table.

## Left, and not reached

- Two limits were added to the manual: a CI job has no owner, so its approver may have started it; and a vote outlives its token.
- A maintainer who knows the ID of another team's evicted login can revoke it, since the ledger no longer knows its team. This was read, not run.
- Not run: power losses, partitions, a change of the stores or the replicas, and a rotation beside a large partial copy.
- The approvers' page was only searched for ways to insert markup, such as `innerHTML`. It has none.
