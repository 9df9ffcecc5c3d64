# One signer behind a load balancer failed a call

Found by model-made tests of the clients and the API, and by a review, on release 0.3.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| The client stayed on a signer that answered 503. | Only silence or a gateway's reply replaced a connection. | So does a retry at an endpoint whose `/readyz` fails. A signer that only sheds load gets no new handshakes. | `reconnects_after_503_from_an_unready_signer` |
| One invalid certificate ended the call. | It excluded the endpoint. | Only eight in a row do, over the name's addresses. | `reconnects_after_one_invalid_certificate` |
| `key create` hung on a frozen signer. | Its attempt had 6 hours, and no probes. | It is probed, and hedged after 10 s. All attempts share one build. | `key_creation_leaves_a_frozen_signer_behind_a_balancer` |
| `key create` failed if the balancer's timeout was shorter than the build. | The call's timeout ran out, and a retry could start a build on another replica. | The timeout restarts while the endpoint holds an attempt and answers probes. For a tree above height 10, every signer derives the same replica from the operation ID. | `key_creation_outlasts_the_timeouts_of_a_balancer_only_if_probes_are_answered`, `signers_with_different_homes_send_a_long_key_build_to_one_replica` |
| An interrupted `key create` finished. | A build outlives its caller by 3 s, and was proposed if it ended by then. | The replica withholds the key once a heartbeat omits the caller. Cancelling at once would lose the build at each timeout of a balancer. | `withholds_a_finished_key_until_a_caller_waits_for_it` |
| A frozen signer made a build start again (found by reading). | The replica cancelled it after 3 s without a heartbeat, and the client hedges after 10 s. | A build whose signers are silent outlasts two hedges, or 33 s. Its key is withheld until a caller returns. | `keeps_the_build_of_a_frozen_signer_for_the_hedged_attempt` |
| It still did if a balancer's timeout had ended an earlier attempt (a model-made test with HAProxy). | Each heartbeat of the first attempt's signer marked the caller as disconnected. | The replica tracks the waiting callers by connection. The 3 s apply once all have left. | `keeps_the_build_of_a_frozen_signer_after_an_earlier_attempt_has_ended` |
| `sign` of many files failed if a balancer without health checks had a frozen signer (a model-made test with HAProxy). | One call's timeout failed its file, and all later ones. | `sign` stops only if nothing was signed since an earlier timeout, or since the pass began. Otherwise another pass retries the unanswered files, except pipes. | `signs_every_file_after_one_call_times_out_behind_a_balancer`, `sends_no_more_files_after_two_consecutive_timeouts` |

**Cost.** If all signers become unreachable during `sign` of many files, it fails after two timeouts instead of one. A build runs 30 s longer if its signer and its caller both fail. A wrong `ca_file` is reported after eight handshakes. While no signer is ready, a retrying client reconnects to each endpoint about once a second. A distant replica may build a key.

Only the balancer chooses the signer, so the client cannot tell a call whose attempts all stall from a cluster whose signers are all frozen. With one of three signers frozen behind HAProxy, 200 files of 300 kB took from 102 s to over 250 s without health checks, and 5 to 9 s with them. That delay is open: a stalled upload counts in the upload window like a slow one, so later files wait (`known_issue_uploads_the_next_file_beside_a_stalled_upload`).

Signers of release 0.3.0 ignore a call's identity, so with them `key create` still makes one long attempt.
