# A process aborted while it exited

**Found by** a model-made run of the upgrade tests on a busy machine: release 0.3.0 printed its error, and then got SIGABRT in place of exit status 1. A replica whose `metrics_listen` was in use did so in 1 of 218 starts.

**Cause,** by reading AWS-LC: its destructors free the random generator's state at exit, while threads that the process does not wait for may still use it.

**Fix.** The process flushes its output and calls `_exit`. Waiting for the threads was rejected, since a store's write can hang. With it, none of 959 such starts aborted. **Cost:** none.

**Test.** `exits_without_the_destructors_that_race_with_running_threads`.
