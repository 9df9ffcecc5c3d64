# A refill hid the loss of most store records

**Found by** two fresh seeds of the simulator on release 0.5.0, and shown on real processes by a model-made test.

**How it showed.** One of three stores had lost its record. A second one lost it just before `cluster refill-stores`. The command timed out, the status called every store `current` and showed a move that never ended, and no ceiling rose any more.

**Cause.** The leader checked for a quorum of the present records once, when the command arrived, by reads that could be seconds old. The enrolment then read the stores again, and gave both empty ones a record. The joint membership that it logged could never get a majority of its old set.

**Fix.** The command needs a quorum by reads that start after it, and the leader checks that again before each step of the enrolment.
A store can still be emptied after the joint membership is logged. So the status now calls a refilled store `empty` until that membership is accepted, and then gives the advice for the loss of most stores.

**Cost.** A move waits for one read of the old stores, which runs before its reads of the new ones.

**Tests.** `refuses_a_refill_right_after_the_loss_of_most_records` and `reports_a_refill_whose_majority_is_lost_afterwards`.
