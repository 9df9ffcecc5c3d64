# A follower with a blocked applier could run out of memory

**Found by** a model's reading of the code. No run of real processes has shown it.

**Cause.** A follower accepted 4,096 entries ahead of its applier, whatever their size.

**Fix.** It also stops at 64 MiB. **Cost:** such a follower stops acknowledging sooner.

**Test.** `follower_bounds_the_bytes_that_wait_for_its_applier`.
