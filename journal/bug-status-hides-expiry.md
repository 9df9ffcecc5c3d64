# The status and the alerts missed expired certificates and held leaves

**Found by** a model-made test that followed the manual of release 0.5.0.

| how it showed | cause | fix |
|---|---|---|
| 45 s after the signers' certificates had expired, no client could connect. The status was `ready`, `/readyz` was 200, and no critical alert fired. | Established links outlive a certificate, and readiness ignored it. | An expired signer is not ready, and says so in its heartbeats. It keeps its links, since it may be the only witness. `LeafsignCertificateExpired` is critical. |
| With expired replicas the status said `unavailable`, and advised starting them, while the cluster signed. A restart then made the outage real. | The command took a failed handshake for a stopped replica. | It names the expiry and the renewal. If it reaches no replica, the state is `unknown`. |
| A key with only held leaves refused every request, and `LeafsignKeyExhausted` was silent. | No metric had the held leaves, and the forecast counted them. | `leafsign_key_held_leaves`, which two rules subtract. The forecast leaves them out. A frozen key with held leaves raises no alert. |
| Empty replicas warned that a retired key-encryption key wraps the seeds. | An empty state reports the first key. | The warning needs a replica with a history. |

**Cost.** One more series per key, and a fifth first word of the status. A signer of 0.5.0 does not report its expiry.

**Tests.** `signers_with_expired_certificates_are_not_ready_until_the_renewal`, `status_names_the_expired_certificates_of_replicas_that_still_sign`, `exports_the_held_leaves`, `warns_of_a_retired_key_only_if_a_replica_has_a_history`, and two cases in `deploy/prometheus/alerts_test.yml`.
