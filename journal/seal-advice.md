# What a sealed ledger advises

Model-made fault tests of release 0.4.0 found two seals whose text was wrong. Generations then made a wrong advice expensive: one gives up most leaves of each key.

| fault | the status said | now |
|---|---|---|
| All clocks step by 30 s | Every node has restarted | The clock of this replica stepped by +30 s |
| One store is emptied, and the replicas restart | Start a replica that already ran, and signing resumes by itself | That replica runs, its head was lost, and only `recover` ends the wait |

## The text is local

Replicas exchange the cause of a seal, and release 0.4.0 decodes it, so a new cause would need a cluster version. Each replica already words the advice itself, and knows what is needed: its own clock gap, and the absent voter's status.
So the causes are unchanged. A replica that has restarted cannot know why the others' uptime ended, and names both reasons.

## A generation comes last

Each text lists its remedies in the order of their cost, and names a generation only while every store answers.

A separate round of new connections before that advice was considered. It would replace the clients under a running recovery, and add nothing: an object that exists names its store with an HMAC, and the client [reports a missing record](bug-wrong-store-answers.md) only after a new connection has confirmed it.
The command also withholds it while the replicas disagree on an empty store. A test with one replica of 0.4.0, which keeps its connection to the wrong server, showed the need.
A store that is destroyed never answers, so for an unavailable store the text refers to the runbook, and gives no command.

## Placement

One store with most heads can reuse leaves by its rollback alone. Release 0.4.0 only warned of that layout. `cluster init` now refuses it for a new cluster, and the replicas refuse it in a bootstrap and a move, whatever command sends those.

| case | decision |
|---|---|
| An existing cluster | It only gets warnings, since it must be able to renew its certificates, restart and move away. |
| One replica | Allowed. No layout avoids it, and a refusal would push it to a single store, which is worse. |
| `dev` | It needs no exception, since it spreads the heads over its stores. |
| A `gs://` store among three | It holds no head, so one of the others has most, and a new cluster is refused. |

Tests: `advice.rs` of the cluster tests, and `seals.rs` of the simulator's.
