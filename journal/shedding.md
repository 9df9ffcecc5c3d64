# Refusing requests before the HTTP library

**Problem.** Plain HTTP/2 clients at three times the capacity got a goodput of 21% to 41%, and most attempts timed out although the manual promises a 503 within 450 ms.
`signer-run --cases saturated,overload:3` shows it: each call makes up to three attempts, of 500 ms each.

## The budget

At five times the capacity, 13 attempts are refused for each signature. A signature in a built tree takes about 205 µs on this host, so 90% goodput leaves 1.5 µs per refusal.
A refusal through `h2` took about 14 µs: the Huffman decoding of every field, a header map, a stream's state, and the encoding of the response.

| option | outcome |
|---|---|
| Tune the path through `h2` | By calculation, even 8 µs give 72% at three times the capacity and 48% at five. |
| Lower `SETTINGS_MAX_CONCURRENT_STREAMS` | Rejected on paper. The client then queues first-in, first-out, gets no 503, and sends each request as it times out. |
| Write an HTTP/2 server | Rejected: every request would depend on it, for a gain only under overload. |
| A filter in front of `h2` that answers without a body | Rejected: the manual promises a problem document with every error. |
| **A filter that also shares the flow control** | Chosen. |

The filter must leave three shared states consistent; `http/shedding/mod.rs` lists them. The signer now announces a header table of size 0, so that a head depends on no other.
The filter inspects heads only on a connection that already has four refusals waiting. Its frames are checked by the `h2` client in the tests, and once by Node's (nghttp2) against a running signer.

## The filter alone gained nothing

Goodput was 21% with it. Four faults kept requests from reaching it, or wasted the admitted ones.

| fault | how it showed | remedy |
|---|---|---|
| A connection with a refusal paused for 25 ms even if its poll had ended at the time slice. So it read about 15 requests per pause. | Timeouts instead of 503s | It pauses only once its socket is empty. |
| The backlog was in the sockets. Requests were cancelled just after their admission, so no queue grew and no deadline was missed. | The profile had `h2` and resets, and hardly any of the filter. | A cancellation counts as a missed deadline, and a stale socket is shed whole. With the first remedy: 56%, while building trees. |
| The 250 ms of bound requests all belonged to the busy teams, which got only what the light teams left. | In the model of `tests/core/overload.rs`, answers took up to 499 ms. | During overload, a round trip and 30 ms. |
| Every job has a new token, which is unknown until its first answer. Unknown tokens were never refused early, and starved in their few groups. | 3,430 requests in the ledger stage's queue during overload | A login makes its token known, and an unknown token with a backlog is refused. |

The last step took the signer's CPU time per signature under overload from 346 to 225 µs, against 205 without overload, and the timeouts from 62,674 to 13,834 in 7 s. These are single runs on a busy machine.

## Against 0.4.0

Three alternating runs of 6 s on an idle Zen 3 machine; [signer-roofline.md](signer-roofline.md) has the method. Goodput is relative to each version's own saturated rate.
Release 0.4.0 built trees meanwhile and the new version did not, so the new one was offered about 40% more attempts.

| | 0.4.0 | now |
|---|---|---|
| Goodput at three times the capacity | 47%, 41%, 53% | 81%, 70%, 80% |
| At five times | 39%, 30%, 24% | 73%, 64%, 61% |
| Timeouts among the failed attempts, at three times | 39%, 55%, 55% | 5%, 4%, 5% |
| At five times | 87%, 87%, 94% | 2%, 10%, 11% |
| p99 in the third second after three times the capacity, ms | 1,778, 1,696, 360 | 47, 70, 48 |
| After five times | 705, 762, 1,393 | 73, 22, 145 |

The generator itself fell up to 390 ms behind against 0.4.0, and at most 18 ms against the new version, so 0.4.0's figures may be too low.

**90% is missed.** A profile at five times the capacity, on the busy Intel host, has 67% in signing, 6% in reading and filtering (TLS and the kernel included), and 19% in the rest of the connections' work, against 12% without overload.
So refusals are no longer the main cost. What remains is presumably the admitted requests that are refused later, and the logins, which continue at the offered rate.
The first 1.35 s are a fifth of these runs, and in them a signer still treats the overload as a burst. Longer runs were not made.

[plain-clients.md](plain-clients.md) continues with HTTP/1.1, `sign-batch`, default windows and new connections.

## A refusal waits for its request

The filter sent its 503 and `RST_STREAM(NO_ERROR)` after 250 ms, whether or not the request's body had ended, and `REFUSED_STREAM` after 125 ms more without room in the client's window.
Node 20 [then omitted `close`](leaf-hashes-check.md#shedding). Presumably it waits for a write that the window still blocks; that was not traced.

| option | outcome |
|---|---|
| Send the 503 on time, and no reset | Rejected on paper. curl 7.88 can fail on a response during its upload, and the filter must remember the stream anyway. |
| **Hold the 503 until the body has ended and the window has room,** for up to the 5 s for which any refused body is read | Chosen. Such a refusal moves to a second queue, so it delays no other. |

One Node 20 client kept 3,400 streams open against a slowed signer, with default windows, and cancelled a fifth of them. Before, five runs left 53 to 161 streams unclosed, and had 18 to 1,004 `REFUSED_STREAM`.
Afterwards one run had 1,925 refusals, and neither fault; a second had no refusal. Without cancellations the script reproduced nothing.

The filter also gave up on an `Authorization` value of more than 128 bytes. So it shed no token with a [ticket](login-tickets.md), which every login gets late on release day. No benchmark is long enough to show that; it was found by reading.
