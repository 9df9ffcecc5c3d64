# `sign-batch` failed on slow links and under low rate limits, and left its region

**Found by** a model-made test of distant and failing signers, on real processes of release 0.5.0. All three causes were in `crates/leafsign-client/src/pipeline.rs`, which Python's `sign_batch` uses too.

## Slow links

Put the client in a network namespace behind a veth pair. Limit both directions with `tc qdisc replace dev DEVICE root tbf rate RATE burst 8k latency 200ms`, and use a key with `h10w4/h10w4`.

| link | signers | input | result | control |
|---|---|---|---|---|
| 1 Mbit/s | 12 | 4,000 short lines | 3 of 3 runs spent 4,000 leaves and failed after 52 to 71 s, with 0, 0 and 250 lines written. | With one endpoint, it finished in 85 s. |
| 512 kbit/s | 3 | 30 or 60 lines of 100 KB | 3 of 3 runs failed after 47 to 62 s, and signed nothing. | `sign` finished 30 such files in 179 s. |

In one run each, six signers at 1 Mbit/s failed at line 3,251, while 12 signers at 2 Mbit/s and three at 1 Mbit/s passed.

**Cause.** Each endpoint's window starts at 500 requests. The link's window starts at 2 MiB, and counts no reply bytes. Each concurrent transfer then falls below the signers' minimum of 16 KiB/s, the signer ends it, and the retries are as concurrent. By that arithmetic, 60 signers need about 8 Mbit/s.

**Fix.** `link_window.rs` counts 1 KiB of reply for each request. It admits one call, and beside it the bytes that the link has carried in the last 4 s. On a fast link, the rounds have 1, 5 and 25 groups.

**Options.** The window of `sign` has a period of 1 s, and stays at its minimum if a group takes longer, as on a busy signer. The endpoints' `DelayWindow` estimates the rate from one call's delay. That is wrong for a shared link, where a short call overtakes a long one.
With the slower start, the nearest signer's window grew until it took all 3,000 lines of a test. So each endpoint still gets its first two groups before any gets more.
A first version counted every running byte. A long message then ran alone, and the short lines behind it waited without need.

| link | signers | input | before | after |
|---|---|---|---|---|
| 1 Mbit/s | 12 | 4,000 short lines | Failed after 105 s, with 1,000 lines written | 86 s |
| 192 kbit/s | 12 | 750 short lines | Not run | 95 s |
| 512 kbit/s | 3 | 30 lines of 100 KB | See above | 178 s |
| 256 kbit/s | 3 | 10 lines of 100 KB | Not run | 162 s |

Each figure is one run, on a busy machine. Each run after the fix spent one leaf per line. The long lines take three times as long as their bytes need, as with `sign`; by reading, a call is repeated on another signer while the end of its upload waits in buffers.

**What remains.** A link that becomes several times slower during a run still has the calls of its earlier rate. A single transfer needs 16 KiB/s.

**Test.** `starts_only_the_calls_that_a_slow_link_can_carry`, and the tests in `link_window.rs`

## A long line under a rate limit

Give a team `--rate-limit 1`, and sign 70 lines, of which lines 21 and 41 have 600 KB. Line 21 timed out with `rate_limited` in 5 of 5 runs, while other lines took the leaves. With 500 KB, 2 of 2 runs passed. So did 3 of 3 at a limit of 20.

**Cause.** `Group::sign` sends a message above 512 KiB with `Client::sign`, which ignores `last_signature_time`.

**Fix.** Every upload of a pipeline is repeated after `rate_limited`, for as long as any group has got a signature within the timeout. That covers a batch that is refused as a whole too.

**Test.** `retries_a_long_message_while_the_rate_limit_admits_others`

## `--region` with one signer down

List one signer of `west` first in the client file, and three of `east`. Stop one of those three, and sign 20,000 lines with `--region east`. In 4 of 4 runs, `west` sent 18% to 37% of the reply bytes. With all signers up, it sent 3 KB.

**Cause.** `start_groups` keeps assigning groups to the stopped endpoint. Their calls then choose an endpoint by the client file's order.

**Fix.** A pipeline's calls rank the region of its first endpoint before all others. Without `--region`, that is the client file's first region, as before.

**Test.** `fails_over_within_the_selected_region`
