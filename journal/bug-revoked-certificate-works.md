# A certificate worked after its revocation was reported

**Found by** model-made tests of the operator's tools and of reverted machines, on release 0.3.0.

| how it showed | cause | fix |
|---|---|---|
| Through one follower on an old disk, or on a new machine with old files, a revoked operator created lasting tokens. | Each node knew only its own files. | Any replica logs what its files revoke, and all enforce the log. A request names its sender's certificate, and the leader checks it, since a replica serves before it has applied everything. |
| After a restore of `authority/`, a removed signer was reported as revoked, and signed. | Only serial numbers on record were revoked. | A serial number starts with a hash of the name and the time of issue, and revokes all lower ones of that name. Each `ca.pem` counts the issued certificates, so a restored copy notices one whose directory is gone. |
| A damaged `tls/revocations.toml` stopped a replica for ever. | It was the only copy. | The replica rewrites it from the log. A checksum catches damage that still parses. A signer has no other copy, and still refuses to start. |
| After an interrupted `--renew`, a rerun kept a new key beside the old certificate (found by reading). | It checked only that the key exists. | It compares them. |

A replica logs a revocation only after it has seen a commit 2 s later. Otherwise a new generation's files on a single replica would revoke the whole cluster, instead of cutting that replica off.
The log keeps each authority's revocations apart, so that a backup can be restored under a new one.
A restore from an older backup gets the later revocations from any replica's `ca.pem` or saved file.

A model-made test of this fix restored the ledger with a revoked certificate, through a coordinator with old files, although both other replicas refused it. A replica that does not commit now sends its
revocations with each status, and its peers enforce them for operators (`coordinator_on_an_old_disk_refuses_an_operator_that_its_peers_have_revoked`).

More gaps were closed later:

| gap | fix | test |
|---|---|---|
| The admin token of a restore named no certificate. | The epoch's first entry creates it again with the operator's, by decisions that 0.3.0 applies too. | `revocation_ends_the_admin_token_of_a_restore` |
| Revocation by name missed the tokens of a forgotten certificate of 0.3.0, whose serial number is random. | Such a token counts as the operator's earliest. | `old_output_directory_revokes_the_admin_tokens_of_a_certificate_of_release_0_3` |
| Such a certificate restored the ledger through a coordinator with old files. | The peers' revocations also count by the operator's name. | `coordinator_refuses_an_operator_of_release_0_3_that_its_peers_have_revoked_by_name` |
| A revoked operator's token signed for 0.2 s after a restore through a coordinator with old files. | The coordinator adopts the revocations of the peers that answer, and a leader checks the admin tokens before any request. | `restore_revives_no_admin_token_that_only_the_coordinator_s_peers_have_revoked` |
| That check covered only the first 4,096 tokens (found by reading). | A new leader keeps all requests queued until its scan has finished. Once a certificate is revoked, each election costs one entry per 4,096 admin tokens. | `new_leader_answers_no_request_before_every_token_of_a_certificate_is_revoked` |
| A signer with old files trusted a revoked replica for ever. | A heartbeat's reply carries the log's revocations, once per connection and change. The signer saves them. | `signer_refuses_a_replica_that_only_the_ledger_has_revoked` |

**What remains.** Before cluster version 4, only the leader's and the receiving replica's files count. Revocation by name takes the operator's clock as correct for certificates that the authority has forgotten.
The bootstrap's token is permanent, as the manual of 0.3.0 says.

**Cost.** About 42 bytes for each forwarded batch, and a lookup for each frame of a signer; neither was measured. Revocations stay in the state for ever, at 41 bytes each.

**Tests.** `revocations.rs` of the cluster tests and of the simulator, and `holder_revocation_covers_an_earlier_certificate_with_a_random_serial_number`.

## A false revocation after a return to 0.3.0

A model-made test of the operator's tools replaced the operator, returned to 0.3.0, renewed with it, and upgraded. The ledger then refused the current certificate, since a serial number of 0.3.0 has no time of issue, and counts as earlier than every revocation.

**Fix.** The replica passes on the certificate's own time of issue, which TLS already compares. A coordinator uses it, the leader gets it from cluster version 4 on, and each token of such a certificate stores it as a claim.
The tests are `accepts_an_operator_that_release_0_3_issued_after_a_revocation`, which then revokes that certificate by name, and `coordinator_accepts_an_operator_that_release_0_3_issued_after_a_revocation`.

**Cost.** The revocation of a forgotten certificate of 0.3.0 now relies on the clock that issued it, as for any other.

**What remains.** The request and the tokens of 0.3.0 have only the random serial number, which a forgotten, revoked certificate could have too, so both are still refused
(`known_issue_accepts_a_later_operator_of_release_0_3_before_version_4`, `known_issue_keeps_an_admin_token_that_release_0_3_created_after_a_revocation`).

## A starting signer trusted a revoked replica

A signer with old files used the first replica that called itself ready. A revoked one thereby got the hashes of the callers' tokens, and decided what the signer answered.
This journal had called that unavoidable, since the signer reads the same bytes as if nothing were revoked. It can wait instead.

| option | result |
|---|---|
| Wait for every replica | Rejected: no signer could start with a region down. |
| Wait for a majority that is *ready* | Rejected: the ledger serves with a voter that is still catching up, and that one is not ready. |
| Wait for any reply from a majority | Kept. The revoked replica takes no part in the commit of its revocation, so the other replicas of a majority include one that has logged it. |

The first reply on a connection already carried the revocations in 0.4.0, so the rule needs no new message. It applies again after a clock gap, since a memory snapshot has old revocations too.

The rule alone was not enough. TLS took new revocations from a thread that polls, and a connection noticed them at its own next poll. The reply that completed the majority would have made the signer use the revoked replica until then.
So the signer now closes that link, and drops its frames, before it counts the reply.

A reply counts even if the signer otherwise ignores that replica for its clock. Without that, a signer did not start with one replica down and another's clock 14 s behind its own, although that of 0.4.0 did.

**Cost.** A session opens after the round trip to the second nearest replica instead of the nearest. A signer that reaches only one replica does not start to serve, although that replica may have a majority.

**What remains.** A running signer that reaches only the revoked replica keeps using it. A replica on an old disk counts, although it may lack the revocation.
Revocations are not signed, so a revoked replica that answers first can make the signer refuse the others. That stops the signer, and gives the replica no request.

**Tests.** `signer_refuses_a_revoked_replica_before_it_reaches_another` puts a stub that calls itself ready in the revoked replica's place. The signer's `startup.rs` has the rule itself.
