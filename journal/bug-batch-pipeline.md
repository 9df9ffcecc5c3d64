# `sign-batch` fails on slow links and under low rate limits, and leaves its region

**Found by** a model-made test of distant and failing signers, on real processes of release 0.5.0. **Open.** All three causes are in `crates/leafsign-client/src/pipeline.rs`, which Python's `sign_batch` uses too.

## Slow links

Put the client in a network namespace behind a veth pair. Limit both directions with `tc qdisc replace dev DEVICE root tbf rate RATE burst 8k latency 200ms`, and use a key with `h10w4/h10w4`.

| link | signers | input | result | control |
|---|---|---|---|---|
| 1 Mbit/s | 12 | 4,000 short lines | 3 of 3 runs spent 4,000 leaves and failed after 52 to 71 s, with 0, 0 and 250 lines written. | With one endpoint, it finished in 85 s. |
| 512 kbit/s | 3 | 30 or 60 lines of 100 KB | 3 of 3 runs failed after 47 to 62 s, and signed nothing. | `sign` finished 30 such files in 179 s. |

In one run each, six signers at 1 Mbit/s failed at line 3,251, while 12 signers at 2 Mbit/s and three at 1 Mbit/s passed.

**Cause.** Each endpoint's window starts at 500 requests. The link's window starts at 2 MiB, and counts no reply bytes. Each concurrent transfer then falls below the signers' minimum of 16 KiB/s, the signer ends it, and the retries are as concurrent. By that arithmetic, 60 signers need about 8 Mbit/s.

**Proposed fix.** Count the expected reply bytes in `link_window`, and start it at one group, as `sign` does. Measure the start of a campaign on a fast link afterwards.

**Test.** `known_issue_starts_only_the_calls_that_a_slow_link_can_carry`

## A long line under a rate limit

Give a team `--rate-limit 1`, and sign 70 lines, of which lines 21 and 41 have 600 KB. Line 21 timed out with `rate_limited` in 5 of 5 runs, while other lines took the leaves. With 500 KB, 2 of 2 runs passed. So did 3 of 3 at a limit of 20.

**Cause.** `Group::sign` sends a message above 512 KiB with `Client::sign`, which ignores `last_signature_time`.

**Proposed fix.** Repeat that call after `rate_limited` while any group advances.

**Test.** `known_issue_retries_a_long_message_while_the_rate_limit_admits_others`

## `--region` with one signer down

List one signer of `west` first in the client file, and three of `east`. Stop one of those three, and sign 20,000 lines with `--region east`. In 4 of 4 runs, `west` sent 18% to 37% of the reply bytes. With all signers up, it sent 3 KB.

**Cause.** `start_groups` keeps assigning groups to the stopped endpoint. Their calls then choose an endpoint by the client file's order.

**Proposed fix.** Skip endpoints that are not ready while the region has others, and rank the selected region first for failovers.

**Test.** `known_issue_fails_over_within_the_selected_region`
