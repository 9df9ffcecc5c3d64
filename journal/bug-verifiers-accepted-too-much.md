# Three verifiers accepted what they must refuse

Found by a model-made test of the clients, on release 0.3.0.

**How it showed.** `verify dist/*` never opened an unsigned `X.sig.sig`. `audit verify` accepted an added, earlier copy of an annotation, which SQLite then read.
`bench check` accepted an export in which a request had two leaves, or a leaf two requests.

**Cause.** A path was skipped as the signature of another even if that one was skipped itself. A map kept the last of two members. `bench check` only searched for the returned leaf among a request's bindings.

**Fix.** Only the signature of a listed file is skipped. Every map refuses a repeated member. `bench check` groups the bindings by leaf too, and reports a request's second binding
unless a restore or a skip of faulty leaves can explain it. With `--ledger` it reads a part of the log without a gap, which therefore has any such event between two bindings.

**Cost.** None measured.

**Tests.** `verify_checks_a_file_that_is_named_like_the_signature_of_a_signature`, `audit_verify_refuses_a_repeated_annotation`, `detects_second_binding_of_a_request_or_a_leaf`, `detects_a_second_binding_in_a_growing_log`.
