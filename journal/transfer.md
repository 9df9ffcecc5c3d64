# Catch-up and backups over long links

The window below is gone: [link-paths.md](link-paths.md) leaves the yielding to the link.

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

## Jitter on short links
On separate machines under 12,000 requests/s, a catch-up within a region fell to 31 to 38 MB/s (wan-latency.md). Round trips there were 1 to 14 ms.

The model's jitter was independent for each reply, which the minimum of six samples removes: 82% of 150 MB/s with 13 ms of it. A busy host instead delays
consecutive replies alike. With deliveries at random intervals of up to 13 ms (*stalls*), the model gave 19%, or 28 MB/s: the target of 2 ms was below the noise.

Each cell has the utilization, and the median and maximum queue in ms.

| option | 150 MB/s, 1 ms | the same, stalls of 13 ms | stalls of 30 ms | 5 MB/s, 1 ms, stalls of 13 ms |
|---|---|---|---|---|
| Target of at least 2 ms (old) | 100%, 2, 4 | 19%, 0, 5 | 7%, 0, 4 | 100%, 9, 38 |
| Minimum of the last 20 ms of samples | 100%, 6, 19 | 32%, 1, 22 | 7%, 0, 9 | 100%, 9, 38 |
| Target always 10 ms | 100%, 10, 16 | 99%, 9, 24 | 20%, 1, 17 | 100%, 20, 76 |
| That, and the minimum of 50 ms | 100%, 21, 56 | 99%, 21, 64 | 70%, 12, 64 | 100%, 20, 76 |
| A round trip of 16 ms is allowed | 100%, 14, 21 | 100%, 13, 25 | 44%, 4, 22 | 100%, 9, 38 |
| A round trip of 20 ms is allowed (chosen) | 100%, 18, 26 | 100%, 17, 31 | 77%, 9, 30 | 100%, 9, 49 |

A longer filter was the first guess, and did little. The chosen rule costs 16 ms more queue on a short link that the copy fills, and changes nothing above a base round trip of 16 ms.
At 100 kB/s with half taken by other traffic, all options gave the same: 54%, and a queue of 3.8 s at most, from the two chunks of the minimum window.

`transfer-run --archive-megabytes 500 --round-trip-ms 1`, with old (085846a) and new binaries alternating, on 12 vCPUs with a load average of 12 to 32:

| `--max-jitter-ms` | version | empty replica until it votes, s | backup, s |
|---|---|---|---|
| 13 | old | 9.3, 9.3, 8.8 | 11.4, 10.2, 10.8 |
| | new | 4.4, 3.9, 4.3 | 2.8, 2.9, 3.0 |
| 0 | old | 4.2, 4.4, 4.1 | 2.5, 2.7, 2.6 |
| | new | 4.4, 4.6, 4.7 | 2.7, 2.6, 2.7 |

The cluster was idle. The fix was not measured on separate machines.

## Resuming a catch-up
A failed catch-up truncated the archive to its applied length.

| option | outcome |
|---|---|
| Keep the records across restarts | Not built. The disk would have to name the history that they belong to, which changes its format. |
| Keep them between calls of `catch_up` | Not built. Raft and cold starts run in between, and the index must not find bindings that the state lacks. |
| Retry inside `catch_up`, with Raft stopped (chosen) | The next `GetCheckpoint` names the interrupted checkpoint as its base. A source that contains it has the copied bytes as a prefix, by the rule that every catch-up relies on. |

The retries block the lifecycle task, which also gives cold-start promises. So they start only within 8 s of a failure that copied something.

`transfer-run --archive-megabytes 120 --round-trip-ms 20 --megabytes-per-second 10 --outage-seconds 18`, alternating: the replica voted after 42.7, 43.3 and 42.9 s before,
and after 33.4, 33.6 and 33.6 s now. The difference is the 10 s of copying before the outage. A change of source in mid-copy was not timed.

Simulator seeds 7,310,000 to 7,311,999 passed with both changes, with 1,298 catch-ups. How many of those resumed was not counted. The independent check's `overload-5`, with copies at 100 kB/s under load, passed with seed 731.
