# Bug: unused keys cost time on the replicas' threads

A model-made test of the limits saw 10,000 unused keys raise the replicas from 0.3 to 1.2 cores at 50 requests a second, in one run. Another saw handovers with 99,990 keys cause further elections on an overloaded machine.

## Cause

The 1.2 cores did not repeat: release 0.5.0 used 0.43 in that case. A profile with 99,990 keys, while three clients listed the keys, showed what grows with them:

| work | share of the replicas' samples |
|---|---|
| The [checksum of all counters](bug-altered-counters.md), for each admin call and login | 33% or more |
| The leader's sweep of idle leases | 5% |

By reading, a new leader also hashed every key and computed its ceiling in one step, and its first key creation indexed every identifier.

## Fix

From cluster version 6, the checksum is a sum with one term per key, and a check recomputes only the terms of the changed keys.
That alone would miss a memory fault in an unchanged key, which is what the checksum is for. So a replica compares each key that it reports with the key's term, and stops on a difference.
A checksum of only the reply's keys was the alternative, but a read passes through the log as a barrier that names no key.

The sweep skips each key that was idle at its last visit and has not changed. A new leader visits 2,048 keys per step, for the record, the certificates and the identifiers.

With 99,990 keys and 50 requests a second, the leader's thread now uses 0.03 cores, and each applier 0.02 (one run).

## Cost

Each replica keeps 16 more bytes per key, and the leader now always keeps the identifiers. A fault in a key that nobody reports is found only at the next checkpoint.
A new leader's first write of the record starts after one step per 2,048 keys.

These still read every key once: the end of a signer's session, an import, a team's deletion, and a new leader's search for keys without sectors.

## Tests

`state::counter_checksum`, and `adds_a_bounded_count_of_keys_in_one_step`.
