# Journal

Each entry records one design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its time;
[the manual](../README.md#documentation) describes the present release. **Replaced** marks an entry whose design or figures a later one supersedes, wholly or in part.

## Never reusing a leaf

- [Bindings against a plain lease with a timeout](lease-and-timeout.md): the price of one round trip per request.
- [The log holds the leader's decisions](decisions.md), which every replica checks.
- [Heads](heads.md): Raft's durable state in the stores. Its move of the heads is **replaced** by the next entry.
- [A head moves with its ID](head-transfer.md), so a move costs no vote.
- [Confirmed checkpoints](confirmed-checkpoints.md): no copy of altered memory.
- [Reservations outside the cluster](reservations.md). **Replaced** by [heads](heads.md), except the ceilings.
- [Cold start on an unmodified Raft library](cold-start.md). **Replaced** by [an own core](consensus.md) and [heads](heads.md).
- [Operating a ledger with reservation stores](recovery-operations.md). Its move and its `--nothing-lost` are **replaced** by [heads](heads.md).
- [Generations](generations.md): disjoint leaves for each recovery without the stores.
- [Marks that no signer can invent](authenticated-marks.md).
- [A clock for calls that never goes back](call-clock.md).
- [One protocol version in the running ledger](single-version.md).
- [One migration for older data](migration.md).
- [Upgrades](upgrades.md): wire and cluster versions. Operation below cluster version 4 is **replaced** by the two entries above.
- [Replaying 0.1.0's log over an overwritten binding](released-tail.md).
- [Migrating disks that have all damaged one recent record](unindexed-migration.md).
- [Importing keys of other signers](key-import.md).

## Consensus and the ledger

- [An own Raft core](consensus.md), which the simulator can clone.
- [Follower commit counting](follower-commit.md) saves a round trip.
- [The pause when the leader changes](failover.md). Its elections are **replaced** by [an own core](consensus.md).
- [The slowest request of a failover](failover-tail.md), with heads.
- [Shortening a failover](suspicion-timeout.md): stalling hosts, writes in series, and the signer's backlog.
- [The steps of one request](request-steps.md), and the attempts to shorten them.
- [Duplicated and pipelined writes of a head](head-writes.md).
- [A region without its replica](shortcut.md).
- [Overload of the ledger](ledger-congestion.md). Its fixed target is **replaced** by the next entry.
- [Backlog instead of delay](backlog.md): what may shrink a signer's window, and recovery from pauses.
- [The ledger's apply task](ledger-apply.md).
- [The leader's two serial threads](ledger-pipeline.md), an idle replica's wake-ups, and reads ahead on an old ledger.
- [Less work on those threads](serial-threads.md), by hashing once and copying packed requests.
- [Bounds at ten times the size](bounds.md). Its figures beside floods are **replaced** by the next entry.
- [A quiet team beside a flood](quiet-teams.md): where its requests waited.
- [Six replicas, two per region](even-voters.md).
- [Changing the replicas of a running cluster](replica-changes.md).
- [Changing the stores by joint majorities](store-changes.md): one protocol for moves and refills.
- [Release day on six signers](release-day.md), on one machine and on eighteen.
- [Where the time goes](where-the-time-goes.md): the campaign and release day at full size, against their limits.

## Storage, stores and backups

- [The Raft log's files](raft-log.md).
- [Segments, and indexes on disk](archive-segments.md). Its figures for retries and first pages are **replaced** by [bounds](bounds.md#retries-and-searches).
- [The request ID index](request-index.md) of 0.1.0. **Replaced** by [segments](archive-segments.md).
- [Reservation store backends](store-backends.md).
- [PostgreSQL as a store](postgres-store.md).
- [Faults between a replica and its stores](store-faults.md).
- [Verifying an old archive once](archive-verification.md).
- [Computing a lost certificate again](lost-certificates.md).
- [Passing a record that is lost with its index](lost-indexes.md).
- [Accepting what psql accepts](libpq-compatibility.md).
- [Backups that can be trusted](backups.md).
- [A request index whose cost does not grow with age](request-partitions.md).
- [Compact records, packed requests and the applier](compact-records.md).
- [Periodic work that grew with the history or the keys](periodic-work.md).
- [An hour at ten years, and the ageing against a real fill](ten-year-soak.md).
- [A quiet team beside 100,000 keys, or beside cold retries](many-keys.md).
- [Resuming a catch-up](catch-up-resumption.md).
- [Voting before the history has arrived](partial-copies.md): partial copies, and restores in the background.
- [Leaf hashes outside the archive](leaf-hashes.md), deleted with their spent tree.

## Links

- [Links after a memory revert](link-reverts.md): positions, chained checksums and the cipher suite.
- [Returning to UDP, and the packets of a link](link-trials.md).
- [Paths and congestion of links](link-paths.md). Its retries of UDP are **replaced** by [trials](link-trials.md).
- [Links between nodes](links.md): UDP with erasure coding. Its rules for paths and queues are **replaced** by [paths](link-paths.md).
- [Catch-up and backups over long links](transfer.md). Its window is **replaced** by [paths](link-paths.md).
- [Tail latency and failover across regions](wan-latency.md) in 0.1.0. Its TCP settings are **replaced** by [links](links.md).

## Signers

- [The hash kernel](hash-kernel.md).
- [Work per signature](work-per-signature.md).
- [Signer throughput](signer-throughput.md).
- [The signer's pool](signer-pool.md): divided or simple.
- [Packets, system calls and wake-ups per request](signer-packets.md).
- [Admission at every entrance of a signer](signer-admission.md). Its credit for building is **replaced** by [the pool](signer-pool.md).
- [The signer's CPU time](signer-cpu.md). Its scheduler is **replaced** by [admission](signer-admission.md).
- [The signer under overload](signer-overload.md). Its rule for refusal is **replaced** by [admission](signer-admission.md).
- [The tail of a local cluster](local-latency.md).
- [Latency on one machine](loopback-latency.md). Its scheduler is **replaced** by [CPU time](signer-cpu.md).
- [Building trees in advance](prebuilt-trees.md), and [faster, away from the peak](building-speed.md).
- [The signer against its roofline](signer-roofline.md), with built trees.
- [Refusing requests before the HTTP library](shedding.md).
- [Overload from each kind of plain client](plain-clients.md).
- [Signer pools](signer-pools.md), and clients that use every address.

## Clients and operators

- [The client's retries and failover](client-retries.md).
- [The client: networks, start-up and wide inputs](client-stack.md).
- [Large files](large-files.md): the passes of `sign`, and the other commands on wide inputs.
- [Interfaces](interfaces.md): each way of calling the service, against its floor.
- [Who signed, and who may sign](access.md).
- [Devices](devices.md): runs with real verifiers.
- [The client-only build, Python, and certificates](client-packages.md).
- [What a sealed ledger advises](seal-advice.md).
- [Running nodes](node-operations.md): replacement, revocation and the allocator.
- [Revocations that survive a restored authority](revocations.md).
- [Signing a stream of millions of messages](bulk-signing.md).
- [Unsealing on call, and public keys while sealed](sealed-reads.md).
- [Approvals](approvals.md): who approves, what an approval covers, and restores.
- [Any number of logins in a bounded state](login-tickets.md).
- [Rotating the key-encryption key](key-encryption-rotation.md).
- [The audit stream](audit-stream.md): a cursor that survives restores.
- [The manual, by reader](manual-by-reader.md), and the check of its links.
- [Runbooks, and the order of the safety rules](manual-runbooks.md).

## Checks and reviews

- [The models of the generations](generations-model.md).
- [Generations on real processes](generations-check.md).
- [Archive verification and lost records on real processes](archive-check.md).
- [The migration on real processes](migration-check.md), with a review of changed checks.
- [Partial copies and the applier's fast paths on real processes](partial-copies-check.md).
- [Approvals, logins and the key's rotation on real processes](access-test.md).
- [Joint changes of the stores on real processes](store-changes-check.md), with a review of changed checks.
- [The last fixes of release 0.5.0 on real processes](last-fixes-check.md), with four repaired checks.
- [The last changes of 0.5.0, and the reproductions of 0.3.0's bugs](release-0.5.0-repro.md), on real processes.
- [Leaf hashes on real processes](leaf-hashes-check.md), and overload from curl and Node.
- [Model checking heads](heads-model.md).
- [Model checking the ledger's protocols](model.md). Four of its seven models are **replaced** by [those of heads](heads-model.md).
- [Simulating the production code](simulator.md).
- [Fresh seeds after the generations](fresh-seeds-0.5.0.md).
- [What the simulator accepts](simulator-exemptions.md).
- [Fault runs and the history checker](fault-runs.md).
- [One process per cluster test](test-isolation.md).
- [The history checker's audit search](checker.md).
- [Independent check of the promises](independent-check.md).
- [Review of the heads' implementation](heads-review.md).
- [Review of the code's design](code-review.md).
- [Review of the operators' manual on running clusters](manual-review.md).
- [Review of the structure](structure-review.md): cycles, components, names and assertions.
- [Review of the checks that changed with the fixes](changed-checks.md).
- [Review of the checks that changed for 0.5.0](changed-checks-0.5.0.md), with a test of marks, clocks and store identities.
- [Assumptions about libraries and the file system](library-assumptions.md).
- [A check of later fixes, and of `key import`](fix-check-0.5.0.md).
- [Both copies of a cloned cluster can seal](split-clones.md).
- [Compact records, the index and backups on real processes](storage-check.md).

## Measurements and releases

- [Capacity](capacity.md): the limits of 60 signers, one by one.
- [Measuring the ledger alone](ledger-throughput.md).
- [Figures of release 0.5.0 on one machine](release-0.5.0.md), against 0.4.0 and the baseline.
- [Figures of release 0.3.0](release-0.3.0.md), against 0.2.0 with each store. **Replaced** by those of [0.5.0](release-0.5.0.md).
- [Release 0.5.0: the check of every promise](release-0.5.0-promises.md), its runs and its four failures.
- [Release 0.4.0](release-0.4.0.md): the last checks, and their failures.
- [Figures of release 0.2.0](release-0.2.0.md). **Replaced** by those of [0.3.0](release-0.3.0.md).
- [Figures of release 0.1.0](release-0.1.0.md). **Replaced** by those of [0.2.0](release-0.2.0.md).
- [The baseline](baseline.md), and what changed until 0.1.0.
- [Load generators that send real requests](real-requests.md).

## Bugs

[What their fixes cost](cost-of-fixes.md).

- [Altered memory could overstate `remaining`](bug-altered-counters.md).
- [A process aborted while it exited](bug-abort-at-exit.md).
- [A backup reported success, and did not hold the data](bug-backups-without-data.md).
- [A cached copy hid damage to a store's record](bug-cached-record-hides-damage.md).
- [Commands failed, or waited too long, in plain use](bug-commands-failed-in-plain-use.md).
- [`dev` printed a store that it did not use](bug-dev-ignored-store.md).
- [Ordinary network trouble stopped signing](bug-connection-failures.md).
- [A signer with a snapshot's clock accepted expired ID tokens](bug-expired-id-token.md).
- [An expired token signed again after a leader change](bug-expired-token-revives.md).
- [A forced move left valid records behind](bug-forced-move-leaves-records.md). **Replaced** by [generations](generations.md).
- [`cluster init` shipped another cluster's key-encryption key](bug-foreign-key-encryption-key.md).
- [A frozen key answered 503 while the disks were slow](bug-frozen-key-unavailable.md).
- [A gateway's success counted as a signer's](bug-gateway-success.md).
- [Half of the expected public key's hash was ignored](bug-half-public-key-hash.md).
- [Routes ignored parameters that they did not know](bug-ignored-parameters.md).
- [A restore dropped or exhausted keys without need](bug-keys-lost-without-need.md).
- [A late copy of an answered request took effect](bug-late-copy-undoes-change.md).
- [A late vote could crash a candidate](bug-late-vote-panic.md).
- [A leader that could not serve kept leading](bug-leader-cannot-serve.md).
- [One signer behind a load balancer failed a call](bug-load-balancers.md).
- [Proxy variables that work in curl failed in the client](bug-proxy-variables.md).
- [An RSA-PSS key made a PostgreSQL store unavailable without a cause](bug-postgres-rsa-pss.md).
- [Valid records in the wrong place hid bindings](bug-misplaced-records.md). **Replaced** by [one verification](archive-verification.md).
- [MinIO lost acknowledged writes in a power loss](bug-minio-loses-writes.md).
- [A move to a second URL of one store never ended](bug-move-to-one-store-twice.md).
- [An older build discarded every replica's data](bug-older-build-discards-data.md).
- [Operator commands reported the wrong outcome, or could not be repeated](bug-operator-commands-wrong-outcome.md).
- [Output files were empty after a power loss](bug-output-lost-in-power-loss.md).
- [The ledger had proof of a lost history, and reused its leaves](bug-proven-lost-history.md). **Replaced** by [generations](generations.md).
- [A quoted request ID found the wrong binding](bug-quoted-request-id.md).
- [Each new leader refilled the teams' rate limits](bug-rate-limit-refilled.md).
- [A record that no replica had stopped catch-ups and restores](bug-record-lost-everywhere.md).
- [An election and a repair waited for each other](bug-election-waits-for-repair.md).
- [A candidate never learned a voter's term](bug-late-pre-vote.md).
- [A refill, a restore or a move did not end](bug-recovery-does-not-end.md).
- [The status and the runbooks misled the operator](bug-runbook-deviations.md).
- [An older build reported healthy archives as damaged](bug-older-build-reports-damage.md).
- [Refused requests grew a full ledger](bug-full-ledger-grows.md).
- [A stalled upload delayed the later files of `sign`](bug-stalled-upload.md).
- [Two stores that exchanged addresses sealed the ledger](bug-wrong-store-answers.md).
- [Faults stalled the upgrade from 0.2.0](bug-stalled-upgrade.md).
- [A reverted signer confirmed changes that were not applied](bug-repeated-operation-id.md).
- [A reverted VM repeated master seeds and token secrets](bug-repeated-seeds-and-secrets.md).
- [A replica discarded data that no peer could supply](bug-replica-discards-only-copy.md).
- [A replica never came back](bug-replica-never-returns.md).
- [A restore dropped confirmed entries that a disk held](bug-restore-drops-confirmed-entries.md).
- [A replica that returned with an old disk and an old head voted at once](bug-returning-replica.md).
- [A certificate worked after its revocation was reported](bug-revoked-certificate-works.md).
- [A reverted leader forked its followers](bug-reverted-leader.md).
- [Revoked logins counted against the limit for ever](bug-revoked-logins-counted.md).
- [`sign` succeeded with a signature that did not match the file](bug-signature-of-another-file.md).
- [A signer's mark from another cluster sealed the ledger](bug-signer-from-another-cluster.md).
- [One request put every replica in a crash loop](bug-size-limit-after-proposal.md).
- [The documents contradicted each other](bug-documents-contradict.md).
- [A report from before a clock gap counted as a witness](bug-stale-witness.md).
- [Slow stores stopped signing](bug-slow-stores.md).
- [A replica briefly reports intact stores as lost](bug-transient-seal.md).
- [Very lossy or slow links stopped signing](bug-impaired-links.md). Its timeout is partly **replaced** by [a shorter one](suspicion-timeout.md).
- [Transfers timed out while they advanced](bug-timeouts-ignored-progress.md).
- [Two tokens with one ID could not both be revoked](bug-token-id-collision.md).
- [A live token was written to every Raft log](bug-token-text-in-log.md).
- [One team made other teams' requests fail](bug-team-starves-others.md).
- [A follower with a blocked applier could run out of memory](bug-unbounded-applier-queue.md).
- [A store write counted although it was not saved](bug-unsaved-store-write.md).
- [Three verifiers accepted what they must refuse](bug-verifiers-accepted-too-much.md).
- [A backup kept bytes that the ledger had corrected](bug-backup-keeps-old-bytes.md).
- [One damaged record lost its whole block](bug-lost-block.md).
- [The known issues before release 0.5.0](known-issues-0.5.0.md): their fixes, and what stays open.

## Bugs of release 0.5.0

[Release 0.6.0](release-0.6.0.md) has the state of each one, and what its fix costs.

- [An approval outlived what its approvers had seen](bug-approval-outlives-its-premises.md).
- [`audit tail` advanced its cursor past records that nobody could read](bug-audit-tail-cursor.md).
- [An incomplete backup hides a used generation](bug-backup-hides-generation.md).
- [A backup lacked the hashes of a wrongly built tree](bug-backup-lacks-leaf-hashes.md).
- [One bad block stopped a replica at every start](bug-bad-block.md).
- [`sign-batch` signed a line that was in no version of its input](bug-batch-files-change.md).
- [`sign-batch` failed on slow links and under low rate limits, and left its region](bug-batch-pipeline.md).
- [`sign-batch` spent a key's last leaves on lines that it never wrote](bug-batch-spends-leaves-on-later-lines.md).
- [A catch-up starved beside TCP transfers, and between busy hosts](bug-bulk-starvation.md).
- [A key that requires approvals could not make certificates](bug-certificate-approvals.md).
- [Clients signed other bytes than the caller meant, or misreported the outcome](bug-clients-sign-other-bytes.md).
- [Six commands report a wrong outcome, or wait without need](bug-command-outcomes.md).
- [The commands and the runbooks misjudged the cluster after an interrupted `cluster apply`](bug-commands-after-interrupted-apply.md).
- [The completion of a partial copy discarded records](bug-completion-discards-records.md).
- [Two backups in one bucket damaged each other, and a lost index list went unreported](bug-concurrent-backups.md).
- [A credential that had ended signed again](bug-ended-credential-signs.md).
- [An election fails the requests of evicted logins](bug-evicted-login-fails-in-election.md).
- [A continued export and a search could miss records](bug-export-and-search-miss-records.md).
- [A replica that lacked records counted as a full copy](bug-false-full-copy.md).
- [Two warnings blamed healthy parts](bug-false-warnings.md).
- [A generation's number was accepted although the seal named it](bug-generation-accepted-twice.md).
- [A generation forgot a seal in stores that it could not reach](bug-generation-forgets-seal.md).
- [A leader with exactly half of the stores never handed over](bug-half-of-the-stores.md).
- [A leader that the signers ignore gets no trees, and keeps the lead](bug-ignored-leader-builds-no-trees.md).
- [Two imports passed a check that should have refused them](bug-import-checks.md).
- [The rebuild of a run filled the disk, or discarded the later runs](bug-index-rebuild.md).
- [An intact backup could not be restored, or was never finished](bug-intact-backups.md).
- [Four tests failed now and then](bug-intermittent-tests.md).
- [An interrupted change blocked the commands that would repair it](bug-interrupted-change-blocks-repair.md).
- [Each interrupted generation halved every key](bug-interrupted-generation.md).
- [The leader flooded a lagging follower, which did not answer for its status](bug-lagging-follower.md).
- [A large state: its memory, its catch-up, and other long transfers](bug-large-state.md).
- [A replica returned late after very many small trees were built](bug-late-return-after-small-trees.md).
- [Fetches of leaf hashes had no flow control, and nothing waited for them](bug-leaf-hash-fetches.md).
- [A step of the load failed on an old ledger](bug-load-step-needs-disk.md).
- [A long job failed when its login ended](bug-login-ends-during-job.md).
- [A login lacked a required claim, and logins locked admins out](bug-logins-lack-claims-and-lock-admins-out.md).
- [With 10,000 keys, packet loss stopped all signing](bug-long-record.md).
- [One damaged old record lost its neighbours](bug-lost-neighbours.md).
- [Pages of the manual contradicted each other](bug-manual-contradictions.md).
- [The manual's commands could overwrite the key-encryption keys](bug-manual-overwrites-secret.md).
- [A restore that lost very many keys never ended](bug-many-key-losses.md).
- [A missing part of a backup's index was not reported](bug-missing-index-part.md).
- [The status was `ready` beside a signer with a missing mark](bug-missing-mark-status.md).
- [Lost records discarded the later runs](bug-moved-chunk-ends.md).
- [A new replica reported a seal during a partition](bug-new-replica-false-seal.md).
- [`audit verify` had a size limit, and `verify` printed too low a generation](bug-offline-check-bounds.md).
- [A signer with an old clock refused valid logins](bug-old-clock-refuses-logins.md).
- [A node's old secrets kept their power](bug-old-secrets-keep-power.md).
- [One replica with a one-way link kept a healthy majority from being unsealed](bug-one-way-link-blocks-unseal.md).
- [Bugs in the operator's files](bug-operator-files.md).
- [Ordinary outside programs and files were refused](bug-outside-programs.md).
- [The approvers' page still showed stale and false results](bug-page-late-replies.md).
- [The approvers' page showed false results](bug-page-shows-false-result.md).
- [A panic looked like the end of the audit log](bug-panic-ends-audit-search.md).
- [A partial copy fell behind under load](bug-partial-copy-falls-behind.md).
- [A partial copy that votes is taken for one that cannot serve](bug-partial-copy-is-not-ready.md).
- [The runbook for partial copies discarded confirmed bindings](bug-partial-copy-runbook.md).
- [Unsafe PostgreSQL settings were accepted](bug-postgres-settings.md).
- [Trees built in advance stopped all signing after a restore](bug-prebuilt-trees-stop-signing.md).
- [Commands and signers of 0.4.0 misreport what 0.5.0 has added](bug-previous-clients.md).
- [The operator's files did not refuse a lost seed, or a number on other stores](bug-receipt-lacks-evidence.md).
- [A refill hid the loss of most store records](bug-refill-hides-lost-records.md).
- [Requests without an approval raised a key's ceiling](bug-refused-requests-raise-ceiling.md).
- [The repair from a backup gave a replica another history](bug-repair-mixes-histories.md).
- [Signers and the status miscounted the replicas during a change](bug-replicas-without-votes.md).
- [64 restarts removed the evidence of a rollback](bug-restarts-remove-gap.md).
- [A later restore hid a rollback of the stores](bug-restore-hides-rollback.md).
- [A restore puts heads in other regions](bug-restore-misplaces-heads.md).
- [A restore stalled while a store was down after a generation](bug-restore-stalls-after-generation.md).
- [A memory snapshot resumed a recovery that had long ended](bug-resumed-recovery.md).
- [A resumed signer repeated an answered call](bug-resumed-signer-repeats-call.md).
- [`token rotate` revokes the old token and discards the new one](bug-rotation-loses-token.md).
- [The runbooks prefer an old disk to a later backup](bug-runbook-ignores-later-backup.md).
- [Four simulator seeds of release 0.5.0 had no diagnosis](bug-simulator-busy-loop.md).
- [Repairs did not end on a slow link, and fetched a long gap slowly](bug-slow-repairs.md).
- [A signer needed 14 s to exit](bug-slow-signer-exit.md).
- [A full disk, a team's tokens and a retired key stopped or wasted work](bug-small-access-limits.md).
- [The SPSDK providers failed for some hashes, and spent a leaf on a wrong key](bug-spsdk-providers.md).
- [The status and the alerts missed expired certificates and held leaves](bug-status-hides-expiry.md).
- [A change or a login got a status that was not its outcome](bug-status-is-not-the-outcome.md).
- [`recover --take-over` never ended beside a busy copy](bug-take-over-starves.md).
- [One team filled a full ledger, and stalled the leader](bug-team-fills-full-ledger.md).
- [Trees behind a slow link stopped the signing of other keys](bug-tree-results-flood-link.md).
- [A restore dropped confirmed entries that intact disks held](bug-unproven-tail.md).
- [A replica wrote over records that it could not read](bug-unreadable-overwrite.md).
- [`key create` did not end while most store records were lost](bug-unrecorded-key.md).
- [A change passed through a layout in which one replica or one store decides](bug-unsafe-intermediate-layouts.md).
- [The audit log had no record of an unseal](bug-unseal-not-audited.md).
- [Unused keys cost time on the replicas' threads](bug-unused-keys.md).
- [The signer broke some valid HTTP/2](bug-valid-http2.md).
- [`verify` accepted an unsigned file that quoted a certificate](bug-verify-accepts-quoted-certificate.md).
- [CI ran no release build, and some tests had become weaker](bug-weak-checks.md).
