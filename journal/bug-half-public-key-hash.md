# Half of the expected public key's hash was ignored

**Found by** a model-made test of the HTTP API. A request signed although the last bytes of its `Leafsign-Public-Key-SHA256` were wrong.

**Cause.** The signer sent only the first 128 bits to the ledger.

**Fix.** It sends all 256 once its home reports cluster version 4. Until then a replica may run 0.3.0, which cannot decode them.

The first version of this fix then rejected the ledger's reply, which echoes the short form, so an upgraded signer answered 503 until the version rose. A model-made test of the upgrade found that.

**Cost.** 16 more bytes on the links for each request with that header.

**Tests.** `whole_public_key_hash_is_compared`, `keeps_the_encoding_of_wire_version_4`, `upgraded_signers_sign_for_an_expected_key_before_the_version_rises`.
