# Load generators that send real requests

**Problem.** Every published rate came from requests with a short ID, no annotation and a static token. The CLI in CI sends an ID of 71 bytes and two annotations, under a login whose claims each record repeated.
`ledger-load` bound 263,000 such requests a second in a first run, against the published 639,000.

`leafsign_bench::traffic` now holds the keys' distribution, the requests and the jobs for `leafsign bench`, `ledger-load` and `signer-run`.

| decision | reason |
|---|---|
| No request waits for a login. A job that has signed its files continues until the next one has logged in. | The load stays open loop. `ledger-load` prints the logins that it missed. |
| The annotation `file` holds the request's name. | A default ID is a hash, and the checker must still find each request in the audit log. The history's format is unchanged. |
| `bench` runs its own issuer on loopback, and deletes its rules at the end. | A signer accepts plain HTTP only there. A rule that stayed would trust whichever process gets the port next. |
| A stub signer runs one job per key. | That interleaves 960 jobs. One job per team would interleave 18,000, most of them idle. |
| Each stub signer keeps its own results, which are merged once a second. | They shared one lock. The generator takes 5.5 µs of CPU time per binding, so by calculation 8 cores offer over 1,000,000 a second. |
| The fault tests that call the library keep minimal requests. | Their workload must not change. So `fault-run` does not send real requests yet. |

**Found:** the ledger admits 200,000 logins in two hours, and then 100 per team. At 12,000 signatures a second and 100 per login, it reaches that number after 28 minutes.
