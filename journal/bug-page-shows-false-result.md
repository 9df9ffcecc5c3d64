# The approvers' page showed false results

**Found by** a model-made test of release 0.5.0 in Chromium. The ledger's checks were not affected.

| how it showed | cause | fix |
|---|---|---|
| A set with an altered file showed "3 of 3", and no unmatched message was named. | Matches accumulated over all choices of files. | Each choice starts from nothing, and cancels the one before. Unmatched messages and unreadable files are listed. |
| An ended request looked pending, and a vote that came too late looked recorded. | The page never showed the state, and trusted any 200. | It shows the state and who rejected, looks for the caller among the votes, and reads the request again after a refusal. |
| A search said "No record" after an error, and for a prehashed file. | A `finally` block wrote the summary, and the page searched for one digest. | A failure has its own summary. The page searches for the same digests as `audit search --digest`. |
| A pasted token went into a URL. | Every field was sent as it was. | The page derives the token's ID, and refuses a token in any other field. |
| Results were off screen or behind the dialog. | | They stay at the top of the window, or are scrolled into view. |
| No rejection was offered to a requester, an admin or after a vote. | The button depended on `can_approve`. | It depends on the role, and approved requests are listed too. |
| The keys never refreshed, and an outage showed the login form. | | Both are retried every 10 s. |
| "Signatures left" matched no line of `key status`. | The command had no such figure. | It has the line `usable`. A retired key has none. |
| A change showed only its new values. | Its description is that of the audit record. | The leader adds the values that the change replaces. |

The page could have read the old values itself, but an approver may not read another team's settings.

**Cost.** A search by digest sends three queries. The old values are those at the time of the request.

**Tests.** `review_shows_the_present_matches_and_the_outcome_of_each_vote` and `search_and_keys_agree_with_the_commands_and_outlast_an_outage`, both in Chromium.
