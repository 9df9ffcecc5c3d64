# A gateway's success counted as a signer's

Found by a model-made test of the clients, on release 0.3.0.

**How it showed.** Behind a Caddy that forwarded only GET and POST, `token revoke` printed "revoked", and the token still signed. An empty 200 also ended `sign` without a failover.
The curl example saved a redirect's body as the signature, and signed the empty message if its file was missing. The Python example crashed on a gateway's page.

**Cause.** The client took every 2xx that was not HTML for a signer's. The examples checked less, and curl ran although the command before its pipe had failed.

**Fix.** Each request names the form of a signer's reply: a JSON object, bytes, or 204. Any other 2xx is a gateway's, and the call fails over. A gateway can send 204 too, so a deletion
is reported only after a list lacks its subject. A header that marks a signer's replies was rejected: 0.3.0 sends none, and load balancers may remove it.
The examples check the status and the type, and the curl example hashes before it sends.

**Cost.** One more list per revocation or deletion.

**Tests.** `fails_over_after_an_empty_success`, `reports_no_deletion_that_only_a_gateway_has_answered`, `examples_take_no_reply_of_a_gateway_for_a_signature`, `curl_example_signs_digest`.
Scripted signers that had returned an empty signature now return nine bytes.

## A gateway's JSON object

A model-made test of that fix had a gateway answer 200 with `{"message": "maintenance"}`, which ended each call although another endpoint worked.
The retry loop checked only the type and the first byte. It now decodes each reply itself, once, and a reply that lacks the route's fields is a gateway's.
A signer whose reply cannot be decoded now costs the call's timeout. The test is `fails_over_after_a_json_object_of_a_gateway`.
