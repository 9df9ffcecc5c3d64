# A quoted request ID found the wrong binding

**Found by** model-made tests of the API and the CLI. A retry with `"job"` got other bytes, or 422, once the ID that contains those quotes was bound too. An audit search for `"job"` found nothing.

**Cause.** Release 0.1.0 stored an ID with its quotes, so the lookup tried that form first, against any binding. The search never removed the quotes.

**Fix.** From cluster version 4 on, the quoted form matches only a binding without an attribution, which only 0.1.0 wrote. A search matches both forms; only removing the quotes would hide the records of 0.1.0.

**Cost.** A search for a quoted ID cannot use the index of request IDs. A request that was wrongly answered with the other ID's binding gets its own leaf when it is retried.

**The client counted the quotes** toward an ID's length, as a later model-made test found. It now shares the signer's check.

**Tests.** `tests/cluster/api_identifiers.rs`, `sign_accepts_a_quoted_request_id_of_the_maximum_length`.
