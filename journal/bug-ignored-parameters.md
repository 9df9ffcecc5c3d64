# Routes ignored parameters that they did not know

Found by a model-made test of the HTTP API, on release 0.3.0.

**How it showed.** `POST /v1/suspend-teams?team=boot` suspended every team. A login rule with a repeated claim was accepted with the later value.

**Cause.** A route without a query or a body parsed neither, and maps kept the last of two members.

**Fix.** Such routes parse both as an object without fields, and maps refuse a repeated member.

**Cost.** A caller that sent a meaningless query or body now gets 400, as the manual always said.

**Tests.** `routes_without_parameters_refuse_them`, `routes_refuse_a_repeated_member_of_a_map`.

## Headers

A model-made test of the clients found two more cases.

| how it showed | cause | fix | test |
|---|---|---|---|
| A truncated body was signed despite `Content-Digest: SHA-256=...` or `sha256=...`. | The signer ignored every item but the first `sha-256`. | It ignores the case, and answers 400 unless the header has exactly one SHA-256 value. | `refuses_a_body_that_is_not_the_plain_message` |
| No generated function took `Leafsign-Operation` or `Content-Digest`. | The OpenAPI document lacked them. | Every change declares the first, and `sign` the second. | `client_generated_from_the_openapi_document_works` |
