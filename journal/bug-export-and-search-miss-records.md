# A continued export and a search could miss records

**Found by** a model-made test of the connectors, on real processes of the first fixes of release 0.6.0.

| what happened | cause | fix | test |
|---|---|---|---|
| `audit export --cursor-file C` into a pipe whose reader exited lost all 100 records of that export, and exited with 0. | It saved the cursor after a flush. [The fix of `audit tail`](bug-audit-tail-cursor.md) had not reached it. | It waits for the same delivery as `tail`, also for a named pipe. | `export_saves_no_cursor_for_records_that_are_still_in_a_pipe` |
| `audit search`, held by its reader during a restore, ended with 8,254 of 14,000 records and exit status 0. | It kept its cursor in the new history. | It compares each page's `history`, and fails if that changes. | `search_fails_if_a_restore_lies_between_two_pages` |
| `audit search --file` said only "no record matches" for a certificate with its chain, and for a Caliptra bundle. | Only a part of such a file is signed. | It says what to search for. | The search's test in `certificates.rs` |

Searching for every certificate in a file was the other option. It would show a record for a file that nobody has signed, which was [the mistake of `verify`](bug-verify-accepts-quoted-certificate.md).

Only an admin's pages had a `history`, so a team's search could not have noticed a restore. Every page now has one. A team gets empty heads in it, since those cover the records of all teams (`lets_the_search_of_a_team_notice_a_restore`).
