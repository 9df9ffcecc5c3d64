# Fixes that are written and not in the product

Their commits are in this repository's history, through a merge that takes none of their changes. Cherry-pick them to continue.

- **A returning replica is confirmed before it counts:** 4159a10 and its parent. They implement the rules H9 to H11 that the model `incarnations` checks; the product does not follow those yet.
  Five tests fail, undiagnosed: the random simulator (progress, seeds 67, 73 and 226), `waits_for_the_absent_replica_after_the_rollback_of_a_region`, `elects_a_leader_once_confirmed_*`,
  `decodes_or_rejects_random_frames` and `signs_while_one_store_of_three_fails_and_refuses_without_two`. Their journal entry reads as finished, and their Python steps were never run.
- **Quoted request IDs, a token's text in a refusal, and an expired token after a leader change:** 15b356b and its parent. They make `known_issue_token_stays_expired_across_a_leader_change` obsolete.
