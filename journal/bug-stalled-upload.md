# A stalled upload delayed the later files of `sign`

`sign` bounds its concurrent uploads by what the link has recently carried. Behind a load balancer that kept using a frozen signer, one stalled upload filled that window
until its timeout, so each stall delayed all later files by 20 s. The test is `uploads_the_next_file_beside_a_stalled_upload`.

| signal of a stall | verdict |
|---|---|
| The upload has run for a second | Rejected by reasoning: so has every upload on a slow link, where concurrent ones slow each other below the signer's minimum rate. |
| The connection carries nothing | Rejected by reasoning: the stalled call's further attempts upload the file again. |
| The call starts another attempt beside an unanswered one | Chosen. The retry policy already postpones that while a transfer makes progress. |

Each successful upload lets one stalled upload leave the window. Without that bound, an outage would start every file at once.
Leaving the window counts like a timeout for the detection of an outage, so `sign` still stops after two consecutive stalls (`sends_no_more_files_after_two_consecutive_timeouts`).
That test had required the two files' attempts in sequence, which is the bug. It now requires that only those files were sent, and no second pass.
