# One process per cluster test

## Problem
Five fault tests failed in CI on a machine with 32 cores, and passed on the machine that wrote them. Their clusters held an election about once a second,
and up to 8,109 requests failed. No promise was violated. I had seen the same five fail beside other work, and had blamed the machine's load. That was wrong.

## What was tried
All runs shared the machine with builds, at a load of 140 to 340. Votes are those of one replica.

| run | result |
|---|---|
| One of the tests alone, on the disk and on tmpfs | 2 and 0 votes in 25 s; so neither the load nor the disk |
| The eight fault tests in one process | 0 to 6 votes in 30 s |
| The same beside 39 other tests, at a high priority | about 30 votes in 40 s, in every cluster at the same rate |
| A real-time thread beside them | no pause above 45 ms; so not the host |

The load generators reported a delay of their own of up to 1.4 s. They are threads of the test process, as are the emulated network and the store proxies.
Samples of `/proc/PID/task/*/stack` showed 14 threads on average waiting for the process's memory map, in page faults and in `mprotect`. A `fork` holds that lock while it copies the page tables,
and each change of a mapping interrupts every core that runs one of the 230 threads.

## Decision
`scripts/test` runs the cluster tests with nextest, which gives each a process. No limit, seed or workload changed, and all 220 passed at a load of 60 to 140.

Two other defects showed in the same runs:

- The churn test required that one of its kills hit a tree job. Signers with AVX-512 could finish the new key's trees between two kills. It now waits for a job before the first kill.
- After a stall, signers at 25 requests a second answered 503 for up to 20 s. [Their window](ledger-congestion.md) took the delay for congestion.

## The frozen signer's halved lease

`frozen_signer_loses_its_leaves_and_reuses_none` failed one CI run of 0.4.0, waiting for other signers to spend the frozen signer's leaves.
With five copies on two busy cores, that wait timed out in all 9 finished runs whose lease had just been halved, and in none of the other 9. Returned leaves are leased in order,
so the first half's 32,000 came before the frozen ones, at 150 requests a second. The ledger was right.

The scenario already discarded such a freeze and repeated it, but only after that wait. It now does so at once. Of 8 runs with four copies on two cores, 3 met the case, and all passed.

## A flood that was no overload

`refuses_an_overloading_team_at_the_head_while_another_is_served` failed one CI run, waiting for a refusal. The signer answered up to 5,400 requests a second, so the test's 4,000
met their deadline, unless other processes slowed it down. The test now sends 12,000, with a `queue_capacity` that admits them all. Its assertions are unchanged.
