# Pages of the manual contradicted each other

**Finder.** A model-made list of the promises of release 0.5.0, and a model-made test that followed the manual as a new user.

**Cause.** A summary repeated a rule without the exception that the rule's own page has.

| the manual said | it now says |
|---|---|
| No restore undoes a retirement or required approvals. | That needs the stores. |
| Old keys get 503 after the upgrade from 0.4.0, in which no request fails. | They get it only while every replica verifies at once. A rolling upgrade that waits for each replica avoids that. |
| Losing most stores costs a generation, and losing one costs nothing. | Half of them suffice. One that held half of the heads costs a restore. |
| Public keys stay readable while the ledger is sealed. | Not through a load balancer that checks readiness. |
| A start on old data changes nothing. | It can rewrite the log's last bytes. |
| A restore needs `authority/` and a backup. | With a KMS, it also needs that secret. |

The link for a leaked operator certificate led to the renewal, which revokes nothing. Three commands lacked `--operator-config`. The clock that a backup needs, and Prometheus's targets after a replacement, were not mentioned.

**Test.** Only the check of the links.
