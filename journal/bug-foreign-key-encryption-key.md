# `cluster init` shipped another cluster's key-encryption key

Found by a model-made test of the operator's tools, on release 0.3.0.

**How it showed.** An operator ran `cluster init` in a new directory, replaced its `authority/` with the offline copy, and ran it again. The nodes' directories had valid certificates and the first run's key.
Once they were copied, each replica failed at its next start.

**Cause.** An existing key file was kept without a comparison.

**Fix.** `cluster init` refuses, before it writes anything, if a replica's key differs from the authority's. Replacing the file was rejected, because it may be the only copy of another cluster's key.

**Cost.** None.

**Test.** `refuses_the_key_encryption_key_of_another_authority`.
