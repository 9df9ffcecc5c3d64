# Any number of logins in a bounded state

**Problem.** Each login's token stayed in the replicated state for two hours, so all teams together got 200,000. Release day, at 100 signatures per login, reaches that in 28 minutes.
Jobs that sign one file each would need 86 million tokens, and their recorded outcomes another 2 million entries.

| option | result |
|---|---|
| A larger limit | 86 million tokens with their claims are tens of gigabytes in each checkpoint. |
| Short-lived tokens | Breaks `export LEAFSIGN_TOKEN=$(leafsign login)`, which is promised an hour. |
| Evict the oldest, and answer 401 | The same, and at 12,000 logins a second a token lives for 17 s. |
| Stateless tokens, checked on every request | Each request to sign carries the claims and an HMAC through the leader. That slows every signature, and release 0.4.0's signers cannot send them. |
| Tokens in the archive | A disk lookup before each authorization, on the leader's path. |
| **A cache, and a ticket in the token that refills it** | Chosen. A request to sign is unchanged. A token that is still cached costs nothing more. |

Only a login that the table would have refused gets a ticket, so nothing that worked before changes.

**Eviction by count, not by time.** With a residence of 10 s, every longer job would pay extra round trips on release day. A cache of 66,667 keeps a login for 9 minutes at 120 a second, and for 5 s at 12,000.

**What ends a ticket** must stay in the state, and each such entry is bounded:

- A revoked token moves to the table. An evicted one is unknown there, so its revocation adds a token that has only the ID.
- A deleted rule leaves the cache's sequence number, so that creating the rule again revives nothing.
- A restore replaces the salt of the HMAC, since the lost history may have revoked any token. So does a [correction of the clock](access-test.md). The salt also keeps the key-encryption key from being a credential by itself.

**A trap.** A login is decided while earlier requests to sign are still being looked up, and a binding copies its token's claims when it is applied. Removing a token at its eviction would
have written audit records without claims. So eviction only ends authorization, and the leader removes the token once those rounds have finished.

**No outcomes.** A cached login records none. From cluster version 6 on, the state keeps [a hash of its call](bug-status-is-not-the-outcome.md#copies-of-cached-logins) instead.

**Revoked logins are now removed** an hour after their expiry, like the others. A team can revoke its own tokens, and could otherwise grow the state without a bound.
Whoever then logs in with the leaked secret creates that token again, as was always so for an expired one.

People and admins get no tickets: `admin-token revoke --all` must find every token.

## First measured: no limit, but too slow at one file per login

`leafsign bench --rate 12000 --duration 32s --files-per-login N` against `leafsign dev --signers 6`, with the load and all nodes on one 32-core AMD EPYC, built without LTO. Three runs each, on commit 7b81cbf2.

| N | result | peak memory of a replica |
|---|---|---|
| 100 | No failed request; p99 42, 43 and 57 ms. These runs do not fill the table. | 222 to 255 MB |
| 1 | Overloaded in all three runs, and only one gave a report. It had about 440,000 logins in the audit log and 2,876 failed ones. 141,017 of 383,079 requests timed out, and no answer was wrong. | 0.7 to 1.5 GB |

The cause was not known. The runs with N = 100 already use about 20 cores, and the load signs each ID token itself. Two suspects in the service were untested:
a request that waits longer than its token stays cached needs a resumption, which adds load; and a signer remembers only 65,536 tokens, so the others lose their team's share of its queues.

## One file per login

Reading the login's path found four limits, and all were removed together. So their separate gains are not known.

| limit | change |
|---|---|
| Each reply was a job. It waited in the queue of invalid tokens, which declines beyond 256, and each needed the leader's busiest thread twice. | The applier puts the token into the reply. |
| Each job held a snapshot, so the next login copied a path of every persistent map. | The same; and the tokens are in hash tries. |
| A signer had about 32 logins in flight. At a round trip of 140 ms that is 230 a second (calculated). | Logins have their own window of about 1,000, which shrinks under a backlog. |
| A signer with 65,536 known tokens remembered no new one. | It forgets the oldest. |

`leafsign bench --rate 12000 --duration 25s --files-per-login 1 --params h10w2/h15w2 --verifiers 2` against `leafsign dev --signers 6`, on one 32-vCPU AMD EPYC, without LTO. Three alternating runs:

| | 665e609b | after |
|---|---|---|
| Failed requests, of 300,000 | 27,853; 49,546; 26,599 | 0; 0; 0 |
| Failed logins | 8,955; 27,171; 12,340 | 0; 0; 0 |
| p50, ms | 1,238; 8,430; 6,783 | 28; 19; 18 |
| p99, ms | 21,561 to 30,655 | 128; 160; 194 |
| The load's own delay at p99, ms | 5,259 to 13,197 | 50; 116; 174 |

The load shares the machine and causes much of that p99. The leader's replica thread still took 21 s of CPU time in such a run, so the margin is small, and the leader's RSS was 1.1 GB.
These keys sign more cheaply than the default ones, and no run had delays between regions.
