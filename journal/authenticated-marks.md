# Marks that no signer can invent

**Problem.** A signer reports the highest mark that it was answered with, and a ledger that lacks it seals itself. Nothing showed that a replica had issued the mark.
So one compromised signer could stop the ledger, and a seal now costs a generation. An invented epoch also counted towards the next cold start's.

**Decision.** A replica sends a 16-byte HMAC with each mark. Its key derives from the key-encryption key, which no signer has, and which survives every rollback.
The signer saves the tag, and returns it in its heartbeats. The check is at the one place where a signer's evidence enters a replica.

| option | result |
|---|---|
| Require two signers with the same mark | Rejected: signers share certificates, and one honest signer is often the only witness. |
| A signature | Rejected: only replicas verify, and it costs tens of microseconds per reply. |
| A tag in heartbeats only | Rejected: the evidence would lag behind the signatures of the last 100 ms. |
| Bind the tag to the cluster's first epoch | Rejected: a replica with an empty disk could not verify it. |

**Cost.** 17 bytes and one HMAC per reply, so per batch. Encoding and tagging a mark took 0.35 to 0.41 µs, in three runs of a million on a busy Xeon.

## Marks without a tag

Release 0.4.0 saves none, and its signers can outlive the upgrade of the replicas. A real mark of theirs that the ledger lacks looks exactly like an invented one.

| option | result |
|---|---|
| Ignore them | Rejected: the next reply would raise the signer's mark, and erase the only evidence of a rollback. |
| Let them seal if they precede the rise to version 5 | Rejected: a signer can invent an early position too. |
| Let them seal for a period after the rise | Rejected: it only postpones the question. |
| Let them seal below version 5, and afterwards stop only their signer | Kept. The status names the signer, and a person decides. |

So the upgrade loses the automatic seal, and only for signers that were absent at the rise or still run 0.4.0. Five details:

- A mark that the replica's log contains needs no tag, since nobody can guess the hash of an entry.
- A replica below version 5 does not pass an untagged mark on. Otherwise a replica that returns on an old disk would carry an invented mark to the leader.
- A signer whose untagged mark is missing is no witness for a restart (S7). The first draft only ignored the mark, so that signer's uptime would have confirmed a rollback of everything.
- The status warns while the ledger waits after a restart too, and `--nothing-lost` is refused while that signer is connected. With only the warning, the command unsealed a rolled-back ledger that 0.4.0 kept sealed. An invented mark costs the operator one stopped signer.
- A signer keeps its highest tagged mark beside a higher untagged one, which replicas of 0.4.0 send during the rolling restart.

**What remains.** An untagged mark from before a restore is raised without a warning, even if that restore did not cover it.

**Tests.** `replica/signer_evidence.rs`, `invented_mark_stops_only_its_signer`, and `signer_of_the_previous_release_reveals_a_rollback_of_the_replicas_and_the_store` with the real binary.
