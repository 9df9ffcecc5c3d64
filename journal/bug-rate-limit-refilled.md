# Each new leader refilled the teams' rate limits

**Found by** a model-made test that killed the leader under load. In 3 of 3 kills a team got another second's leaves.

**Cause.** The buckets were in the leader's memory.

**Fix.** Spending a leaf withdraws from a bucket in the replicated state, on the ledger's monotonic clock. No checkpoint before cluster version 4 holds the buckets, so the raise clears them.
Starting a new leader's buckets empty was rejected: it would refuse teams that had signed nothing.

**Cost,** not measured: each replica makes one map lookup per leaf of a team with a rate limit.

**Test.** `rate_limit_holds_across_a_leader_change`.
