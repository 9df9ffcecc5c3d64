# One team made other teams' requests fail

**Found by** model-made tests of the API and of slow links, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a token per job, a team took 98% of the spool, or the whole queue. | Only a binding told the signer a token's team, so each other token had a share of its own. | Admin replies name the team. A refusal without one gives a token no share. | `team_with_many_tokens_leaves_spool_space_for_another`, `gives_no_token_a_share_besides_its_team_s` |
| Beside a flood of logins, 34 of another team's 43 got 503. | All logins were one client. | A project's logins count toward their connection, and after a success toward their team. | `separates_the_logins_of_projects_but_not_of_their_jobs` |
| A key waited over 40 s for its next tree. | Earlier keys took all 256 slots of certification. | Keys take turns, in jobs of 8 trees. | `certifies_a_later_key_s_tree_beside_an_earlier_key_s_backlog` |
| Heavy retries stopped a signer's tree jobs. | Demanded subtrees counted toward the cores that building may use, and needed none themselves. | They no longer count. | `builds_while_demanded_jobs_run_on_half_of_the_cores` |
| Many searches or key creations made `/readyz` fail. | A full queue declined a call as an unready replica does. | The reply names the cause, and the signer resends that call after a heartbeat. | `keeps_a_home_with_a_full_query_queue_and_resends_after_a_heartbeat` |
| At 1 MB/s, changes with an auditor's or an invalid token stopped signing for up to 12 s. | The window counted calls, and an auditor could send 1 MiB. | It counts bytes too, and the signer checks the token's role before it submits a change above 256 bytes. | `sends_one_long_change_of_a_client_at_a_time`, `refuses_an_auditor_s_long_change_before_it_is_parsed_or_submitted` |
| A tall key's first signature stalled a slow link. | Its summary of 1 MiB had the priority of bindings. | Tree data above 64 KiB yields to them. | `sends_long_tree_data_behind_the_bindings_of_its_link` |
| On a shared connection, a new token's first request got 503 beside another new token's burst. | All unknown tokens of a connection were one client. | Each has a share of the budget, and a new one queues apart from a burst. | `admits_a_new_token_beside_another_s_burst_on_its_connection`, `submits_a_new_token_s_request_before_another_s_backlog_on_its_connection` |

**Cost.** A connection with bursts of several unknown tokens gets up to four turns instead of one. A token's first such change takes one more round trip. A client has fewer long changes and logins in flight, and a team's logins use its share of the queue. Building can run beside demanded subtrees, on more threads than before. Replicas of 0.3.0 name neither a team nor a full queue.

**Open.** A connection with half of `queue_capacity` in unknown tokens, of one request each, gets 503 for the next: until the ledger answers, nothing tells a quiet team's token from those. A manager's change of 1 MiB still delays signing by its transfer time, 1.2 s at 1 MB/s.
