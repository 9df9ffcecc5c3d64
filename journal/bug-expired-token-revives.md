# An expired token signed again after a leader change

**Found by** a model-made test with a leader whose clock was 8 s ahead. A token got 401, and 200 from the next leader.

**Cause.** Expiry was judged by the latest entry's wall time, which goes back with a new leader's clock.

**Fix.** From cluster version 4 on, it is judged by the highest wall time so far, unless the clock steps back by over a minute.
A time that only grows was rejected: after all clocks were far ahead, it would expire every new token. **Cost:** a token can expire early by the clocks' difference.

**Test.** `expired_token_stays_expired_under_a_leader_whose_clock_is_behind`.
