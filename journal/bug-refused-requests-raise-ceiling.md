# Requests without an approval raised a key's ceiling

A model-made test of approvals with restores found it on release 0.5.0, with separate processes. Refused requests must raise no ceiling, because a restore skips every leaf below it.

1. Create an `h10w4` key that requires one approval, and grant it to a team.
2. Approve one message, and take a backup.
3. As the team, send that message under 1,000 request IDs in one batch.
4. Restore the backup.

One request is signed, and 999 get `approval_pending`. In five runs, `reserved` was then 799 or 895 of 1,024 leaves. The controls, with one request ID, reserved 3.
At 895, `recover` reports that the key "can never sign again", and needs `--accept-key-loss`. So one approval lets a team use up a key at the next restore, although the key has signed once.

## Cause

The approval is used up only when a request is bound. Until the key has a lease, all 1,000 requests pass `check_controls`, and `defer_request` in `replica/leader/signing.rs` counts each as waiting.
`count_admissible` in `replica/leader/ceiling_manager.rs` limits the waiting requests by quotas, the team's rate and held leaves, but not by approvals.

## Fix

A team's requests for one message now count as waiting only as often as its approvals still allow that message. That costs one search of the approvals per deferred request.

The first fix counted waiting requests by message instead of by request ID. A model-made test showed two faults in it. An approval that listed one message 500 times took 33 s instead of 1.3 s, one write of the record after another. And 500 approved messages under one request ID reserved 223 leaves.

The tests are `requests_without_an_approval_raise_no_ceiling` and `approved_messages_under_one_request_id_raise_no_ceiling`.
