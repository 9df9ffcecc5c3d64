# Routes ignored parameters that they did not know

Found by a model-made test of the HTTP API, on release 0.3.0.

**How it showed.** `POST /v1/suspend-teams?team=boot` suspended every team. A login rule with a repeated claim was accepted with the later value.

**Cause.** A route without a query or a body parsed neither, and maps kept the last of two members.

**Fix.** Such routes parse both as an object without fields, and maps refuse a repeated member.

**Cost.** A caller that sent a meaningless query or body now gets 400, as the manual always said.

**Tests.** `routes_without_parameters_refuse_them`, `routes_refuse_a_repeated_member_of_a_map`.
