# A late vote could crash a candidate

**Found by** a model's reading of the code. No run of real processes has shown it.

**Cause.** A vote made the replica count all votes again, which could raise its own vote. It then passed the lower ballot on to a voter with a longer log, and failed an assertion.

**Fix.** It compares the ballot with its vote again after the count. **Cost:** none.

**Test.** `ignores_a_vote_below_the_ballot_that_earlier_votes_have_won`.
