# A late copy of an answered request took effect

**Found by** four model-made tests of 0.3.0, on real processes. None of the project's checks looked at the order of changes.

**Symptom.** After a pause or 0.3 s of packet loss, a frozen key signed again, or a deleted rule or an ended token returned. A change that got 404 was applied later,
and a request whose retry got 409 spent a leaf. `team create` could also take another admin's 409 for its own success.

**Cause.** Each signer drew its own operation ID for an attempt. The ledger remembered only the last 1,024 accepted changes, never checked logins, and accepted a copy of any age.

## The fix

- The client reads the ledger's time, and sends it with a nonce in every attempt. The operation ID holds that time, and a hash of the nonce, the token and the request. The client no longer guesses whose refusal it got.
- The state records each ID's first outcome for two to three minutes, and answers an older copy as an unknown outcome.
- Refused requests to sign may be repeated, and anybody can cause a refused login, so those refusals stay in the leader's bounded memory. The leader defers a copy whose signer's mark precedes such a refusal.
  A signer sends no further copy once its caller has gone, or after a clock gap.

| rejected option | why |
|---|---|
| A sequence floor per session | It misses an attempt on another signer. |
| A signer's mark as a change's age | It misses an attempt that waits in a proxy. |
| The client's clock | A machine with a wrong clock could not freeze a key. |
| One monotonic watermark | After a clock was far ahead, it would refuse every change. The state lists the removed minutes instead. |
| A new leader defers every earlier copy | Each failover would cost another round trip. The state has the index of the last refusal instead. |

**Cost,** not measured. A change or a login takes one more round trip to a signer; creations and deletions lose their earlier read. A client's retries help for at most two minutes.
Requests in flight at a failover are submitted again if any request was refused since they were sent. A clock gap answers a signer's open calls with 503.

**Still open.** An attempt to sign that a proxy or a paused signer holds open, unread, looks like a new request, which is legal after a refusal.
Changes without the header are calls of their own. Before cluster version 4, no refusal is recorded, and the simulator checks none.

**Tests.** `tests/simulator/delayed_copies.rs`, with the mutants `ForgetsOperations` and `AcceptsSupersededCopy`; the simulator's `checker/changes.rs` on every seed;
`leader/operations_tests.rs`; the signer's `identities.rs`; the client's `changes.rs`. The independent check's scenario `changes` had five findings on 0.3.0, and has none now.
