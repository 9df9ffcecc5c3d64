# Revocations that survive a restored authority

`cluster init` signed each revocation list from `authority/issued.toml`, and nodes replaced their list with any new one.
The manual tells operators to copy `authority/` offline on the first day. A rerun from that copy therefore published an
empty list. The copy also lacked every later certificate, so it could never revoke those.

| option | covers | result |
|---|---|---|
| `init` merges the lists in its output directory | a copy put back beside the nodes' directories | Kept. It does nothing after the operator's machine is lost, which is what the copy is for. |
| Nodes keep every revocation in `data_dir` | any older `ca.pem`, on a node that has seen the newer one | Kept. A new machine, or a restore onto new machines, remembers nothing. |
| A generation in certificates and lists | a copy without the nodes' directories, even on new machines | Kept. The cost is that every node needs its new directory. |
| A list of valid certificates | nothing: the old copy calls the revoked certificate valid | Rejected. |
| A new CA | everything | Rejected: every client would need a new `ca.pem`. |
| A cutoff on `notBefore` | as a generation | Rejected: certificates have a resolution of 1 s, and a clock that is corrected backwards revokes new ones. |

The generation is the certificate's organizational unit, and the high bits of the list's number, so the files stay standard and
released ones have generation 0. A new generation is the Unix time in milliseconds, or one more than the highest known, since
two restores of the same copy cannot see each other's counter. It assumes that the second restore's clock is past the first's.

The first version put the node's file at the top of `data_dir`. The ledger took it for its own data and refused to bootstrap,
so it is in a subdirectory.

An old copy of the *whole* output directory looks current to `init`. [The ledger, and revocations by name](bug-revoked-certificate-works.md), cover that.
