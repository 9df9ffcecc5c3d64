# Runbooks, and the order of the safety rules

## Problem

A model-made review found that a newcomer could not follow the recovery page or the safety page. The deployment page held six tasks, from a local cluster to a migration of 0.1.0.
The steps for a damaged archive were on the page of the storage formats. The safety page had 8,600 words, and its rules named their terms only in a table at the top.

## Options

| question | options | choice and reason |
|---|---|---|
| One page per runbook, or one page for all | Separate pages are shorter. | One page. Most runbooks continue in another one, messages name its headings, and one search finds any text of the status. Only the archive's runbooks and the alerts have their own pages. |
| Renumber the safety rules in reading order | H1 to H12 would then be consecutive. | No. Hundreds of comments and journal entries cite the codes. The rules are now in reading order on four pages, and an index maps each code to its rule. |
| Rewrite the lists of tests with the rules | | No. A script carried each rule's tests over, and compared the names before and after. None was lost, and each name occurs in the source. |

## What running the runbooks found

The expected outputs come from one loopback cluster with three directory stores. It went through the deployment, a lost machine, a lost majority, an emptied store, a move, a restart of every node, a rotation, a restore from a backup, and a new generation.
A second cluster went through the upgrade from the real 0.4.0, with one return to it, and through the repair of an archive record. The PostgreSQL recipe ran on one server.
The manual shows the outputs with example addresses. The other runbooks' messages come from the source, and the steps with systemd were not run.

- **The restore could not be followed from its symptom.** The status `no replica that answers holds a history` needs running replicas. A replica that has started on an empty disk writes a `checkpoint`, and `cluster restore` then refuses the directory as not empty. The runbook now says to stop the replica and to move the directory aside.
- **The repair from a backup failed for the archive's last segment,** which in a young ledger is the only one. The old page required the whole segment, but a backup almost never has all of the last one. After `cp`, the replica found its segment too short, and copied the damaged archive from a peer. With `dd conv=notrunc` the same repair succeeded, and the retry returned its first leaf.
- **The plan of a new generation had the wrong second line.** With emptied stores it says that they show no earlier history, and gives no time.
- **With empty replicas and a running signer, the status advised deleting `signer.state`.** That sentence is meant for a migration.
- The deployment installed from `REPOSITORY_URL`, never installed the stores' certificates and passwords, and left the spec outside the directory in which every runbook expects it.
