# A signer with an old clock refused valid logins

**Found by** a model-made test of memory snapshots on release 0.5.0.

**How it showed.** One of two signers resumed from a snapshot of 75 s ago. It signed, and was ready. But 10 or 11 of 20 logins failed with a final 401, `the ID token is not valid yet`.

**Cause.** The signer compared `nbf` with its own clock, although the leader compares it with the ledger's.

**Fix.** Only the leader checks `nbf`. The signer still checks `exp`, so that expired tokens put no load on the ledger; an old clock only makes that check more lenient.

**Cost.** A token that is really not valid yet gets the ledger's general 401.

**Test.** The end of `reads_real_key_set_forms_from_an_issuer_with_a_self_signed_certificate`.
