# An election fails the requests of evicted logins

A model-made test of logins under lasting faults found it on release 0.5.0, with separate processes. An election should only delay a request, and an evicted login should work by its ticket.

1. Set `login_table_len = 60`, and log in 150 times.
2. Pause the leader.
3. Sign once with each of the first 20 tokens, at the same time.

In three runs, 39 of 60 requests got 503: "the outcome is unknown: the request was resent to the ledger, and one copy was refused (the bearer token is unknown, expired or revoked)". With only 20 logins, all 60 were signed.
Every retry was signed, so a client that retries sees only a delay.

## Cause

`sign_with_ticket` in the signer's `http/extract/tickets.rs` presents the ticket only after `Unauthenticated`. For a request that it has resent, `refuse_sign_request` in `core/submissions/outcomes.rs` turns that refusal into a 503 first.

## Fix

`sign_with_ticket` also resumes the login after that 503, and submits the same request ID again. If the ledger then refuses the request, the answer remains the 503, since an earlier copy may have bound.

The test is `resent_request_of_an_evicted_login_is_signed`. Its first form paused all replicas for 2 s, and still failed with the fix. The signer then replaces all its links, and cannot tell that from a resumed snapshot, so it ends every waiting login with 503. The test now pauses only the leader, like the steps above.
