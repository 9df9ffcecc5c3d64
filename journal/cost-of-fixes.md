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

No request failed, and no leaf was skipped. Only the restart of every replica is clearly slower, by about 250 ms.
