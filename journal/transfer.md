# Catch-up and backups over long links

## Problem
Both kept one 4 MiB read in flight, because a read had to start at a record boundary, which only the previous reply revealed.
Between regions that gave about 19 MB/s. On a slow link each reply was also a burst, which held heartbeats back for most of a second.
A checkpoint travelled in one frame, so a state above 64 MiB could not be copied at all.

## Design
A read names any 64 KiB of a checkpoint's state or archive, and the receiver joins the records. The source keeps the checkpoint and a reader
of its archive, so a read takes no lock of the applied state. It can no longer verify what it sends. So a receiver that finds a damaged
record asks for it with the old, verifying read, and the source still quarantines its own damage.

| window | outcome |
|---|---|
| Fixed | Not built. By calculation, the 14 MB that fill 100 MB/s at 140 ms are a queue of 2.7 s at 5 MB/s. |
| Doubling until the delay rises | Not built. The signal comes a round trip late, so the queue would overshoot by a round trip or more. |
| Grows by `(target - delay) / round trip`, and by 25% after three round trips without a queue; reads are paced (chosen) | On a modelled link of 5 to 150 MB/s and 1 to 140 ms: 88% to 100% of the bandwidth over 30 s, a median queue of 2 to 17 ms, 70 ms at most. |

The window drains every 5 s to measure the base round trip again, which costs about 3% at 140 ms. Without that, a longer route would look like a queue forever.

The first version gave up after three failed reads of any one chunk, and its test with 10% loss failed: many small chunks make three losses in a row likely.
A failure now counts only if no other read was answered meanwhile.

## Measurements
`transfer-run`, with old (70ad4ab) and new binaries alternating, on a 32-vCPU machine with a load average of 20 to 40 from other work.
The cluster was idle. Times include connecting, joining and the backup's 0.6 s delay. The queue is the wait for the proxy's bandwidth limit, from a temporary counter.

| link, archive | version | empty replica until it votes, s | backup, s | queue median, ms | queue maximum, ms |
|---|---|---|---|---|---|
| 100 MB/s, 140 ms, 1 GB | old | 47.5, 47.6, 47.2 | 47.3, 47.0, 46.9 | 18 to 19 | 41 |
| | new | 17.7, 17.9, 15.2 | 16.3, 15.1, 15.0 | 5 to 11 | 49 |
| 5 MB/s, 140 ms, 60 MB | old | 16.5, 17.0, 16.6 | 15.9, 15.9, 15.9 | 366 to 403 | 834 |
| | new | 15.7, 15.4, 15.5 | 15.0, 15.0, 15.0 | 15 to 16 | 78 |
| unlimited, 1 ms, 1 GB | old | 8.7, 8.7, 10.4 | 4.7, 6.0, 4.6 | | |
| | new | 8.0, 9.2, 15.0 | 3.7, 5.3, 5.8 | | |
| the same, repeated | old | 11.5, 12.9, 10.1 | 4.8, 4.1, 4.3 | | |
| | new | 8.0, 9.9, 8.0 | 3.0, 2.6, 2.9 | | |

The run of 15.0 s at 1 ms overlapped a build and a fault check. The window takes scheduling delay for a queue, which may explain it.

The proxy hides TCP's own window and loses no packet. Real links between regions were not measured, nor was a copy under signing load.
