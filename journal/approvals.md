# Approvals, people and retirement

**Problem.** In release 0.4.0 a `manager`, which "cannot sign", created a team and a token, and signed with a ROM key: three commands. Tokens had no owner, so no rule about two people could be stated.

## Who approves

| option | why not, or why |
|---|---|
| Any two admin tokens | One admin creates the second token. |
| Any two tokens with different owners, where an admin names the owner | The admin sees the secret. |
| People from any login rule | An admin adds a rule for an issuer of its own, and invents people. |
| **A role `approver`, which only a login rule or the operator gives. A rule for a key's approvers needs their quorum.** | Chosen. An approver's token cannot request, and no other token can vote. |

A token inherits its creator's owner. Two owners are one person if the name or the provider's subject is equal: a wrong match only delays a release.

With one required approval, a person who is both an admin and an approver could still request under an invented name. So a rule for a team with a grant needs the quorum too.
So does a rule for admins. At first the approvers' own issuer was exempt, since each new admin group otherwise needs an approval from every approver team. But such a rule can admit a second account ([test](access-test.md)).

## What an approval covers

- **Creating an approval for each refused request** was rejected. A release of 100 files would be 100 approvals, or one that grows after a person has read it. It would also let the signing path grow the state.
  The CLI requests one approval for all its refused files.
- **Each message signs once.** Otherwise a leaked token could spend a small ROM key on an approved digest, under new request IDs.
- **A change is repeated by its admin,** and not applied by the last vote. It is then validated against the present state and a valid token. The approval names a hash of the events.
- **A wrong first design** hashed only the events. An admin could get `--approver-team other` approved, add a rule to that team, which was not protected yet, and then apply the change.
  The hash now covers the rules that the change would trust, and the approvers see them.
- The refused change and its request for an approval are one call. Under one operation ID, a late copy of the call would have counted as applied, so the request gets a derived ID.

## Restores

The record could hold the current requirement. But the leader writes from its speculative state, so an uncommitted removal could hide a committed requirement. Every recorded field therefore only rises.

The record does not name the approvers, who depend on login rules that older data may lack, or may have again. If the data lacks the last change, only the operator's approvers count.
Deleting the approvers' rules at every restore was the alternative. It would cost each ordinary restore a ceremony.

A retirement becomes final in the records first, and in the log afterwards. Its waiting period counts the ledger's elapsed time, since a wall clock that jumps ahead would end it early.
The seed stays, because a retired key answers retries.

## Checks

`leafsign-simulator --approvals` adds releases to the random faults. Its invariant uses only the clients' view. It catches two planted bugs: a person who counts twice, and a restore that ignores the records.
No exhaustive model was written: the new fields of the record merge by their maximum, like the ceilings, which the existing models cover.
