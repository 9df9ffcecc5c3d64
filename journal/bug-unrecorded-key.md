# Bug: `key create` did not end while most store records were lost

A model-made check of the promises of release 0.5.0 found this. With two of three stores empty, the command waited without a cause, for up to six hours.

## Cause

A new key is confirmed only once a majority of the store records has it. The leader held its answer until then, and a replica declined each later copy of the call. A creation has no deadline of its own, since a build can take hours.

## Fix

- While the empty stores leave no quorum, a replica builds no key, and answers with status 503 and the cause.
- Once the stores that are empty, or have failed for 5 s, leave no quorum, the leader returns its waiting creations to their signers. Their next copies get the same 503.

The refusal is not final, since an earlier copy may have created the key. Failing stores do not prevent a build: they may fail only for the replica that asks, and the leader may still reach them.
A signer of another release cannot decode the new refusal, and gets the 503 for an unknown outcome instead.

## Tests

The simulator's `unrecorded_keys`.
