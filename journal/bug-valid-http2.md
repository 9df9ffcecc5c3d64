# The signer broke some valid HTTP/2

**Finder.** Model-made tests of release 0.5.0 with Node's client and with raw frames, and a model-made review of the HTTP layer.

## Short DATA frames closed the connection

**Symptom.** Node piped 500 digests into 500 requests, and got `GOAWAY ENHANCE_YOUR_CALM` and no response.

**Cause.** `h2` charges each buffered DATA frame below 256 bytes that does not end its stream to a budget of half the window, which is 292 frames of 32 bytes. It reads all input before it delivers a request. And a handler reads nothing while the ledger checks its token, or while the disk takes its message.

| option | result |
|---|---|
| A budget of 256 bytes for each of the 4,096 streams | Rejected. It allows an unknown client 1 MiB more per connection, and one upload in short frames still exceeds it. |
| Pause the reading after some frames | Not enough alone, since a waiting handler leaves its frames in `h2`. |
| Pause, and move the frames out of `h2` at once | Chosen. |

**Fix.** The filter stops reading after 64 short frames. Each unfinished body has a receiver, which runs before reading resumes, and joins short frames in a buffer of its own. The window is released only when the handler reads, so it still bounds the memory.

**Cost.** One or two small allocations per request, and a copy of each short frame. The effect on throughput was not measured.

**What remains.** `h2` also charges the short frames that it ignores on a stream which the signer has reset, and refunds them only for long frames. The signer resets a stream after it has discarded its body for 5 s.

## Trailers of a shed request

**Symptom.** Under overload they got `PROTOCOL_ERROR`, or closed the connection.

**Cause.** The filter passed them to `h2`, which took them for a new stream.

**Fix.** The filter discards them with their CONTINUATION frames, also after the refusal has left. A discarded block must not change HPACK's table. Parsing it cannot help, since `h2` can take no block without a stream. So the filter sheds only once the client has acknowledged the table size of 0.

## `Expect: 100-continue`

**Symptom.** A client that waited for the interim response got 503 after 10 s.

**Fix.** The signer sends it when it accepts the stream. Sending it at the first read, as in HTTP/1.1, would also send it when a refused body is discarded. The filter sheds no such request, since its refusal would wait for the body.

## One request, three parsers

The path that skips the router ignored an invalid `Leafsign-Operation`. Both now build the caller in one function.
The filter hashed `Bearer  TOKEN` with its second space, admitted it as an unknown token, and so skipped its team's admission. It now decides only about the plain form, and leaves any other to the router's parser.

**Tests.** `api_http2::*`, `discards_the_trailers_of_a_shed_request`, `sheds_only_without_a_dynamic_table_and_discards_trailers_that_cross_the_refusal`, `parses_no_request_that_expects_100_continue`, `only_a_request_whose_token_the_filter_has_checked_needs_no_second_admission`
