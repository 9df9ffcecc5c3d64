# Revoked logins counted against the limit for ever

Found by a model-made test of the HTTP API, on release 0.3.0.

**How it showed.** Three days after 10,000 of its logins were revoked, a team still got "has reached the limit of 10000 logins in two hours".

**Cause.** The limit counted every stored login, and a revoked token is never removed.

**Fix.** A revoked token does not count. Only the leader reads the counts, so builds still agree. Removing revoked tokens at their expiry was rejected, because a leaked secret could then be registered again.

**Cost.** None.

**Test.** `counts_no_revoked_login_against_the_limit`.
