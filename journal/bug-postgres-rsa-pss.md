# An RSA-PSS key made a PostgreSQL store unavailable without a cause

Found by a model-made test of PostgreSQL's settings. A certificate from `openssl req -newkey rsa-pss` works with psql, and the store's error was only `received fatal alert: HandshakeFailure`.

**Cause.** rustls offers no `rsa_pss_pss_*` signature scheme, so the server ends the handshake before it sends its certificate.

**Fix.** The error for that alert names the supported key types. The alert does not distinguish a key type from a cipher, so the error names both.

**Test.** `names_an_unsupported_key_type_of_the_server`.
