# The approvers' page still showed stale and false results

**Finder.** A model-made test of the page in Chromium, after the first fixes of release 0.6.0.

| symptom | cause | fix |
|---|---|---|
| A green match stayed after the file was rebuilt and chosen again. | Chromium fires no `change` for the same paths. The project's test passed buffers, for which Playwright fires the event itself. | The page clears the chooser after each choice, and names the compared files itself. |
| A late reply for one request replaced the open review of another, and the approver approved the first. A late reply to a vote closed another review. | Every reply was shown. | Only the last click's reply opens a review. A vote's reply closes only its own, and otherwise names its request. The two lists also keep their newest reply, and a periodic refresh waits for the one before it. |
| A truncated or quoted token found "No record". | The pattern that keeps a token out of a URL also decided what to hash. | Only a whole token is hashed. Any other text is refused, as by the command. |
| A search that spanned a restore skipped records. | It kept its cursor. | It fails once a page's `history` differs from the first one's. |

At first only a token of the team `admin` got `history`. [Every team now does](bug-export-and-search-miss-records.md).

**Tests.** `review_shows_the_present_matches_and_the_outcome_of_each_vote`, `search_and_keys_agree_with_the_commands_and_outlast_an_outage`, `no_late_reply_changes_a_review_and_no_search_continues_after_a_restore`
