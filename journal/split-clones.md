# Both copies of a cloned cluster can seal

**How it showed.** The scenario `criu`, seed 7001, on b41ad6b8: in the trial in which the original reaches only store 0 and its live clone only stores 1 and 2, neither signed within 45 s. No leaf was reused. Four further runs of that trial passed.

**Cause.** Each copy writes its own fork of the same term to the heads that it reaches. In the failed run, a head had also changed between the snapshot and the resumption, so that replica of the clone was unconfirmed.
The original saw a fork in two heads, and sealed as rolled back. The clone had an unconfirmed voter, and a second one whose head named an entry that it lacked.

That is what a commit of the original on those two heads looks like, if the unconfirmed voter's store has since gone back. H10 exists to refuse exactly this, so the seal is right, and the check's expectation was wrong.
A first guess, that the sealed original kept taking the clone's heads, was wrong: an adoption only reads.

**Change of the check.** One copy must still sign by itself within 45 s. The only exception is a trial in which each copy reaches a store that the other does not, both are sealed, and one names H10's cause.
Then the other is stopped, and `recover --nothing-lost` must succeed. The checker accepts no lost binding and no skipped leaf there.

A temporary copy of the check delayed store 2's writes during the snapshot. Two of five such runs sealed both copies, once with the roles exchanged. The second ran the new branch, and passed.
