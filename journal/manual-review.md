# Review of the operators' manual on running clusters

This is a model-made review. The model had read neither the source code nor this journal. It followed the manual of e8d74572 from the README, with the later `dd` step of the archive's repair, and caused each runbook's symptom before it ran the runbook. Each case ran once, unless the table says otherwise.

## Set-up

- The binary was built from e80f0087, which is 13 commits older than the pages. So `verify-backup` still printed `GENERATION` where the page has `RESTORE POINT`. Release 0.4.0 was built from 780e8d3.
- Each node and each PostgreSQL store had its own network namespace, `/etc/leafsign` and `/var/lib`, and ran as the manual's user. The stores used TLS and `create-store.sql`.
- There was no systemd, so the units' commands ran directly. The units' sandboxing is not covered. The links had no added delay.
- During most runbooks, the rotation, the change to six replicas and the upgrade, a loop ran `leafsign sign` up to three times a second. Its 1,086 and 201 signatures on two clusters had distinct leaves. No call printed an error, but the client retries for 20 s, and a call that the loop ended after 25 s would have printed none. So that load shows availability only roughly, and is no test of safety.

## Outcomes

| page or runbook | cause of the symptom | outcome |
|---|---|---|
| Getting started; A local cluster, with `--data-dir` and `--nothing-lost` | | As written |
| Store servers (PostgreSQL); Deployment | | As written |
| Monitoring: the status, `/metrics`, `/readyz`, the logs | | `full copies` still counted a replica 1 s after SIGKILL, and no longer after 12 s. Added. |
| Backups: single, continuous, `verify-backup` | | The page did not say how to start a new backup with the unit's fixed directory. Added. |
| Nodes do not answer | SIGKILL of two replicas; SIGTERM of all signers | As written |
| A replica lost its data | An emptied data directory | As written |
| A machine is lost | SIGKILL, and a new address | It omitted the operators' files, which list the addresses. Added. |
| A disk is full | A file system of 300 MiB, then enlarged | As written. A slow disk was not tried. |
| A replica restarted while another is down | The other replica's store was stopped too. | As written, with step 2. The first status, `the replicas have no quorum yet`, was not among the symptoms. Added. |
| Everything restarted; a pause of all nodes | SIGKILL; SIGSTOP for 13 s | As written, also with `unseal-operator.toml` |
| A store does not answer | One, then two servers stopped | `signing needs a majority of the reservation stores` was not among the symptoms. Added. |
| A store was emptied | `TRUNCATE`, with one of three heads, and with two of four | As written |
| One store was rolled back | One store and its replica's disk, while another replica was down | As written |
| Moving to other stores | One store gone; an interrupted move | As written |
| Disks were rolled back | Copies of all data directories | The status was briefly `degraded` where the page says `ready`. Added. |
| Restore from a backup, with `--accept-key-loss` | Three new machines | Step 6 failed with `Permission denied` on the copied backup. The continuous backup reached no replica until it got its new operator file. Both added. |
| Restoring the authority; `--in-background` | An old copy of `authority/`, and an archive of 146 MB | As written |
| The stores were lost too | Two of three stores emptied; all servers replaced | With replaced servers, step 5 showed `unavailable`, not `sealed`. The commands worked. Added. |
| A later generation holds a replica | One replica returned with the disk of a later generation on other stores (2 runs) | **The status differed;** see below. Step 3 worked. |
| A key is suspect | Disks and stores rolled back and unsealed, then a signer with a later mark started | As written |
| A signer has a missing mark | The same, with the mark of a 0.4.0 signer | **Step 2 was impossible,** since the ledger was sealed. A new generation worked. Added. Steps 3 and 4 ran only after the warning had ended. |
| A former store blocks the upgrade | A move on 0.4.0 away from a stopped store | `declare-destroyed` worked. The page's URL was unquoted, though it contains `&`. Step 1 was not tried. |
| A damaged archive: both repairs, and the acceptance | One binding overwritten on all replicas, with and without its index | As written |
| Partial copies, also with no full copy left | Emptied disks | As written |
| Changing the replicas: 3 to 6 to 3, 3 to 4, giving up a change | | As written. With a region down, `survives` matched Layouts. |
| The key-encryption key: with files, the move to Vault, with Vault | | It did not say how the client gets its variables under the unit. Added. |
| Routine changes; renewing and revoking certificates | | As written |
| Upgrading from 0.4.0, and going back | | No request failed. `sectors` was undefined, and the last `cluster init` changed `ca.pem` without a step to copy it. Both added. |
| Known issue: a lost machine blocks a move | A new store refused a head, and its replica was killed | The workaround worked. |
| CI login, with a mock issuer and `LEAFSIGN_ID_TOKEN`; `sign_with_python.py` | | As written |

## Faults of the product

Neither reused a leaf. The review changed no code.

- A replica whose disk is from a later generation on other stores seals the serving ledger of the earlier generation. The status says that the other replicas' heads are lost, and advises `recover --restored --stores-intact`. That command is refused, with correct advice. The ledger stays sealed after the replica stops. The runbook now has this symptom.
- A continuous backup whose certificate is revoked logs only `no replica is ready after 60s`. `cluster status` with a revoked certificate names the cause.

## Not followed

| subject | reason |
|---|---|
| The installation commands, `time_store`, the Python package | The review compiled nothing. |
| The systemd units, Prometheus, Grafana, the alerts, MinIO's `mc` commands | The programs were not available. |
| Buckets, signer pools, migrating from 0.3.0, records from before 0.4.0, the other pages of `docs/using` | Not attempted |
| A diverged replica; `--abandon-replica`, `--take-over` and `--replace-admin-tokens`; a step of the clocks | Not attempted |
| The status `A node or a store shows generation N` | Both attempts gave the other status above. |
| The other known issues | They need a fault at one exact step, a faulty signer, or a high load. |
