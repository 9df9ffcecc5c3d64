# `sign-batch` spent a key's last leaves on lines that it never wrote

**Found by** model-made tests of the clients and of the manual, on release 0.5.0 (LOSS-6).

**How it showed.** 1,100 lines on a key with 832 usable leaves gave 232 signatures and an error, and all 832 leaves were spent. A quota went the same way. A later line that repeated a request ID could also take it from the earlier one.

**Cause.** Groups of 250 lines run concurrently, on several signers, and reach the ledger in any order. The command stops at the first refused line, and drops the later results. That is harmless if a rerun can sign that line, since the later ones are then retries. It cannot once the leaves are gone.

**Options.**

| option | why not |
|---|---|
| Write the later signatures too, with gaps | The output is no longer a prefix of the input, on which resuming and its readers rely. The wrong lines still get the leaves. |
| Always one group at a time | A campaign would get 250 signatures per round trip. |
| Let the ledger order a job's groups | It needs state per job, and one slow signer would hold the others' requests in the leader. |
| **Run concurrently only within the leaves that are known to exist** | |

**Fix.** `LeafBudget` in the client's pipeline, which Python's `sign_stream` shares. A group that runs alone needs no budget. A second one makes the pipeline read the key's and the team's status, and it may start within half of the usable leaves. The other half is for other jobs until the next read, 10 s later, or 1 s while groups wait.
A group that runs alone is cut at the last known leaf, since a signer can reorder the requests that it defers. A group also waits while a running one has one of its request IDs with another message.

**Cost.** An input of over 250 lines makes three reads every 10 s, and its second group waits for the first of them. Retries on a key or a quota without leaves run at 250 per round trip. So does a job whose signers have release 0.4.0, which cannot name a token's team.

**What remains.** Another job can spend the last leaves between two reads. The later lines that were in flight then have leaves and no output.

**A gap in that fix.** A later model-made test found that a group which ran alone started uncut if no leaf was known. That held for every first group, and once replays had used up the count. With 158 leaves and 250 lines, a pause of the leader left 1 to 30 lines in 9 of 28 trials. A refused fifth line did it every time.
Such a group now waits for a read, and fails if that times out. It starts uncut only if it has one line, or if the read has just found no leaf or was refused. So every batch of several lines starts two round trips later, also in Python.

**Replays near the end.** A client cannot know that a line is a replay before it sends it. So with `n` leaves left, a rerun advances by only `n` lines per round trip. At first each such round also read the status: 1,000 replays with 2 leaves left took 41 s at a round trip of 20 ms, against 0.2 s with release 0.5.0. A replay from a call's only attempt now returns its leaf to the budget, which saves those reads.
Larger groups after a run of replays would be faster, but lose leaves where the new lines begin. The real remedy is a request that can only replay, which the ledger lacks.

**Tests.** `sign_batch_order::*`, of which the first four fail on the binary of 0.5.0, and the unit tests of `leaf_budget.rs`.
