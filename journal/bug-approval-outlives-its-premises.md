# An approval outlived what its approvers had seen

**Found by** model-made tests of the access control of release 0.5.0, on real processes.

| how it showed | cause |
|---|---|
| One admin signed alone with a key that required two approvals. Invented approvers had approved a login rule for a scratch key, and the admin applied it after the real key had moved to that approver team. | The approval's hash covered the change and the rules that it empowers, but not the keys that it weakens. |
| A rule that was approved for a team's one key was created after the team had got a second. | The same. |
| Approvals that a higher count had voided showed as `approved`, took votes, and worked again once the count was lowered. | Nothing ended them. Each use only compared their quorum with the present one. |
| An approval that had expired while the clocks were ahead signed after their correction. It could not be rejected meanwhile. | Its state was computed from the present wall time. |
| A vote counted after its token was revoked, or its rule deleted. | A vote stored only the person. |
| The manual's rollover gave a successor key no approvals and the default parameters, and released the held leaves while the pipelines could spend them. | Its `key create` had no options, and its steps had the wrong order. |

## Options

| option | verdict |
|---|---|
| Hash each key's `quorum_revision`. | It repeats within one entry. It also rises when an approver rule is created, which need not void anything. |
| Hash a counter per key, and compare at each use. | A list that returns to its old value, as after a grant and its revocation, would revive the approval. The status could not show the end either, since the approval had only a hash. |
| Store the events, and compare after each change. | Chosen. The end is recorded when it happens, so no counter is needed. |
| A new state `void`. | `approval list` of release 0.5.0 reads every approval, and fails on an unknown state. So the ledger rejects a void approval, with the cause in `rejected_by`. |
| Void all approvals of a key when an approver rule is deleted. | It would fail every waiting release. Only the votes by that rule end. |

## Fix

From cluster version 6 on, the hash of a change includes the affected keys with their quorums, and the description names them. The request logs the events. After each admin change that is not a login, a token or a vote, every replica hashes the open approvals of changes again, and voids those that differ.
That also voids the second of two approvals of one `unfreeze`, which would otherwise undo a later freeze.

A change of a key's quorum voids its approvals of messages. A step back of the wall clock first marks the approvals that have expired.

A vote stores its token's ID and login. Three holes appeared while writing that: a holder could keep the vote by rotating the token, by logging out, or by waiting until the expired token was removed. So a rotation moves the vote to the successor, a token that has revoked itself can be revoked again, and an expired token stays while it has an open vote.

Two related lockouts are fixed too. A retired key no longer demands approvals, and raising the count after a restore keeps the operator's approvers.

## Cost

- The state and one log event change, at cluster version 6. Until then the old rules hold, since a replica of release 0.5.0 could lead at any time.
- The rise voids every open approval of a change. It keeps the approvals of messages, so that no waiting job fails.
- An admin change costs one hash per open approval of a change, of which there are at most 100. For a login rule, that visits every key that requires approvals. This was not measured.

## Tests

`crates/leafsign-ledger/src/replica/leader/tests/approvals.rs`, and `rollover_of_the_manual_keeps_the_protection_and_gives_no_team_the_held_leaves`, which runs the manual's commands.
