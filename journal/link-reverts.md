# Links after a memory revert

## Problem

In the independent check's `qemu-majority`, two replicas and a signer go back 6 s. In one of two runs, the reverted leader then did not hear the third replica and a signer for 45 s.
The logs show that the three links which carried nothing were the three that had not reset. Their packets were still acknowledged, so they counted as healthy.

Only one rule noticed a revert: an acknowledgement of a packet or a transmission that was never sent. It fails once the reverted end has caught up, which a paused peer or a short partition allows.
`session/tests/reverts.rs` reproduces four cases in simulated time. All five of its tests fail without the change.

| reverted end | effect |
|---|---|
| receiver | It lacks bytes that it had acknowledged. It buffers all later ones, and acknowledges them. |
| sender | Its frames are dropped as duplicates, without a reset. |
| sender | The receiver continues inside a frame, reads payload as a length, and waits for up to 64 MiB. |
| sender | With equal lengths, frames of both histories arrive as one sequence. |

Which case that run met is not known.

## Options

- **A timeout on a gap.** Not built. It covers only the first case, and needs a new constant.
- **A running hash of each byte stream.** Not built. The sender would need that hash at every offset at which a segment can be split.
- **Positions and chained checksums** (chosen). Five times a second, an acknowledgement states for each channel how far its sender's bytes are acknowledged, and where the last frame that it has begun to read ends.
  Frames are queued whole, so that end can never exceed what the peer has queued. Both statements stay true later, so reordering between the paths causes no false reset.
  Each frame's checksum continues the previous one. That costs about 30 bytes per report, and no packet.

`qemu-majority` then passed six runs of six (seeds 11 three times, 12, 13 and 14). In the one whose logs were read, the new rule reset three links, for both of its reasons.

## Nonces

A reverted sender keeps its keys and repeats its nonces. Datagrams already had AES-GCM-SIV, which then shows only whether two packets are equal.
The TLS streams had AES-GCM, which reveals the XOR of two plaintexts, and they carry the seeds within a region. The manual stated that as a limit.

- **Encrypting the segments a second time.** Not built. It needs a format, and costs both ciphers.
- **A key update on resuming.** Not built. A process cannot tell that it was resumed before it sends.
- **A private TLS cipher suite with GCM-SIV** (chosen). rustls takes it as about 100 lines, and negotiates AES-GCM with 0.2.0.

On loopback at 45 MB/s, with the positions too, the sender took 0.175, 0.188 and 0.205 cores, against 0.160, 0.155 and 0.203 before (`link-run`, development builds, alternately, load average 60 on 32 cores).
The signers' HTTPS and the stores' connections still repeat nonces.
