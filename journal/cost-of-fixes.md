# What the fixes of 0.4.0 cost

Release 0.3.0 (00a21e5) against 26d94f5, which has the proven store writes, the confirmation of restarted replicas and the anchored archive records. Later fixes are not included.
Both ran alternately, three times each, on one otherwise idle AMD EPYC virtual machine with 32 cores:

```sh
fault-run --replicas 3 --signers 12 --rate 6000 --stores postgres steady --seconds 15
fault-run --replicas 3 --signers 12 --rate 6000 --stores postgres random leader-power-loss rolling-restart all-replicas-restart --interval 12
```

| in ms | 0.3.0 | 26d94f5 |
|---|---|---|
| p99 without a fault | 106, 104, 105 | 106, 105, 104 |
| Longest gap between signatures: the leader loses power | 331, 339, 245 | 334, 322, 357 |
| A rolling restart | 94, 156, 149 | 149, 150, 100 |
| Every replica restarts | 806, 768, 905 | 923, 1,152, 1,057 |

A second set ran the second command in the same way, against 6c9e48a. That adds H12, the stall detection and the confirmed counters.

| in ms | 0.3.0 | 6c9e48a |
|---|---|---|
| p50 before the first fault | 82.6, 83.7, 83.9 | 84.2, 85.4, 85.1 |
| p99 before the first fault | 104.0, 105.2, 105.7 | 106.2, 107.6, 107.5 |
| Longest gap between signatures: the leader loses power | 327, 332, 354 | 332, 334, 335 |
| A rolling restart | 148, 98, 152 | 100, 92, 89 |
| Every replica restarts | 831, 980, 808 | 844, 1,034, 859 |
| CPU seconds of the whole run | 771, 823, 843 | 867, 980, 903 |

No request failed in either set, and no leaf was skipped. In the first, only the restart of every replica is clearly slower, by about 250 ms.

A third set, against 67dd573, also has the fixes of elections, links and the archive's checksums. Each run ended with up to 25 s of `scripts/time-commands`, on a file system in memory. No request failed.

| in ms | 0.3.0 | 67dd573 |
|---|---|---|
| p50 before the first fault | 83.3, 83.6, 84.2 | 84.7, 84.5, 84.7 |
| p99 before the first fault | 105.0, 105.1, 105.9 | 108.9, 106.9, 108.0 |
| Longest gap between signatures: the leader loses power | 344, 332, 340 | 335, 345, 209 |
| A rolling restart | 89, 90, 105 | 96, 152, 106 |
| Its slowest request | 291, 332, 298 | 281, 494, 645 |
| Every replica restarts | 798, 819, 920 | 925, 966, 937 |
| `sign` of 10,000 files | 840, 871, 825 | 1,191, 1,251, 1,324 |
| CPU seconds of the whole run | 1,011, 1,015, 1,036 | 1,052, 1,111, 1,134 |

The slower requests during two of the rolling restarts were not traced.

The last set is against e3ba46e, the code of the release. No request failed, and no leaf was skipped. The gap of 2,423 ms was not traced.

| in ms | 0.3.0 | e3ba46e |
|---|---|---|
| p50 before the first fault | 87.3, 83.3, 82.5 | 84.6, 84.3, 85.2 |
| p99 before the first fault | 111.5, 106.0, 104.0 | 109.6, 106.0, 107.1 |
| Longest gap between signatures: the leader loses power | 336, 334, 331 | 344, 342, 426 |
| A rolling restart | 93, 149, 149 | 89, 93, 104 |
| Every replica restarts | 883, 841, 848 | 2,423, 1,002, 1,021 |
| Its slowest request | 1,332, 1,256, 1,289 | 3,260, 1,492, 1,457 |
| CPU seconds of the whole run | 896, 820, 791 | 959, 1,023, 963 |

## Where signing now waits

These waits come from H10, and have no duration of their own: each lasts until the named event, or until `recover --nothing-lost`. They were observed once each on loopback, not timed against 0.3.0.

| case | until | shown by |
|---|---|---|
| A replica restarts while another one's head is unreachable | that store answers; 0.7 s later the incarnations were confirmed | `moves-stalled` |
| A replica restarts while an absent one's mark is on no running disk | that replica returns | `stores`, "one region" |
| All replicas crash, and the leader's disk is lost with its last entry | only the command | `three-a` |
| A reverted leader forks its followers, and one of them restarts | only the command | `reverted_leader.rs` |
