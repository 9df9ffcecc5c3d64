# Release day on six signers

**Problem.** Six two-core signers must carry a step from idle to 12,000 requests/s, with a p99 within 10 ms of the bare round trips.
When a region fails, the clients of the others should see a p99 of 200 ms, and no request should take more than 400 ms.

## One machine cannot show it

`fault-run --pin-signers --keys 8 --stores postgres --prebuilt-seconds 12 steady --seconds 10` ran on a 32-core AMD EPYC VM, once per row. Its vCPUs waited for the host for 15% to 30% of their CPU time.
The bare round trips are 65 ms in central and west, and 80 ms in europe.

| | p50 in central, west and europe, ms | p99 |
|---|---|---|
| 780e8d3 | 137, 138, 154 | 228, 225, 262 |
| 7a240ed4 | 127, 127, 143 | 183, 184, 198 |
| The same without trees in advance, on a quieter host | 105, 105, 121 | 147, 138, 174 |
| Six replicas | 173, 183, 205 | 322, 370, 370 |
| MinIO | 223, 226, 246 | 345, 352, 357 |

The median is 40 to 110 ms above the round trip, and follows the host's load. All replicas and stores sync one virtual disk, and the emulated network's threads wait for cores too.
With a silent region, p99 was 2.0 s (780e8d3: 2.7 s). After a restart of all replicas, signing resumed in 1.9 s, but p99 was 6.7 s (780e8d3: 4.9 s).

**The question for separate machines:** how much of that excess, and of the slow recovery, is the service's, and how much comes from sharing one machine?
The smallest cluster that answers it has, per region, two replicas' machines, one for the stores, two signers and one for the load.
