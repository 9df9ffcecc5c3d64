# A candidate never learned a voter's term

**Found by** simulator seed 90022118 at commit 13666da. All three replicas ran, and none was elected in 45 s.

**Cause.** Two rules of this release met. A restarted replica takes its term from its clock (R3), and here it then lost with a shorter log. The replica with the highest log needed all three votes (H10).
It campaigned as soon as the nearer peer granted its pre-vote, and ignored the other grant, which alone named the higher term. Each campaign came one term closer, of 12,690.

**Fix.** A replica keeps the vote of every granted pre-vote, also a late one, and its next campaign exceeds it. The seed then elects a leader in the second campaign. **Cost:** none.

**Test.** `campaigns_above_the_vote_in_a_late_pre_vote`.
