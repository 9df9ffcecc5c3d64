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
