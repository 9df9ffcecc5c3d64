# A large state: its memory, its catch-up, and other long transfers

**Found by** a model-made test at the peak load on release 0.5.0, which measured the memory, and by a model's reading of the transfers (LIMIT-6). No run showed the failures of the catch-up or of the repair.

## Memory

**How it showed.** With a state of 583 MB, the replicas had peaks of 3.1 to 3.9 GB. The manual's sizing counted only the tokens.

**Cause.** A replica holds the state, and the encoding of its saved checkpoint for exports. A new checkpoint is a further copy until it is saved. To save it, the replica copied it into the encoding of the checkpoint, and that into the file's envelope.

**Fix.** The file is written in pieces of 4 MiB, with the same bytes. The sizing has the factors below.

Three replicas on loopback, with the most approvals for 100 teams, a checkpoint of 203 MB and a `log_retention_len` of 4 MiB. Each build ran once, without a cap on memory. The figures are MB, of which an empty replica has 60.

| memory | before | after |
|---|---|---|
| Idle: the leader; the followers | 750; 512 and 526 | 754; 514 and 516 |
| Peak through two backups: the leader; the followers | 1,474; 1,248 and 1,271 | 1,080; 836 and 850 |
| Peak of a start | 709 | 710 |
| Peak of a catch-up | 979 | 589 |

**What remains.** Up to four unconfirmed checkpoints and eight exported ones are bounded by their count, and not by their bytes. `known_issue_limits_the_bytes_of_unconfirmed_checkpoints` shows the former. The leader's additional 240 MB were not traced.

## The catch-up

**Cause.** A reset of the link lost the requested chunks. After 6 s the replica started a new attempt, which copied the state from its first byte. That attempt's first reply also waited behind up to 16 MiB of the earlier one, since the window started open.
The peers kept 16 MiB of log beyond `log_retention_len`, whatever the state's length. At the peak, that lasts for under two minutes (computed), so each copy of a long state could end too late.

**Fix.** An attempt that has advanced asks the same source again for its missing chunks, and its window starts closed. The peers keep as much more log as the state has bytes.

**Cost.** A source that stays ready, but stops sending chunks, is left after 12 s instead of 6. A lagging peer can cost the others one more state's length of memory.

**What remains.** Another source sends the state from its start, even of the same checkpoint.

## The repair of a record

**Cause.** A peer's reply has up to 4 MiB in one frame, and was dropped after 6 s. So below 700 kB/s no repair could finish, and each attempt added 4 MiB to the link's queue.

**Fix.** A late reply sets the timeout to twice its delay, until nothing is damaged. A timeout that doubles by itself was rejected, since a peer with the same damage can be silent, and requests wait for that verdict. The late reply's records are not used, since the scrub has taken further steps meanwhile.

**What remains.** The verification of records from before release 0.4.0 has the same timeout for replies of 1 MiB.

## Tests

`resumes_a_long_state_from_another_source_only_for_the_same_checkpoint` covers a later fix: a catch-up keeps the received part of the state when it changes its source. It needs the same mark, length and first chunk, so a busy ledger, whose next source has a later checkpoint, gains nothing.

`writes_a_checkpoint_in_parts_with_the_bytes_of_its_whole_encoding`, `resumes_a_long_state_after_lost_chunks_unless_its_source_stays_silent`, `keeps_as_much_log_for_a_lagging_peer_as_its_catch_up_would_copy` and `repairs_a_record_over_a_link_that_is_slower_than_the_first_timeout`. No test measures the memory.

An independent try of the repair finished at 500 kB/s, but repaired nothing at 250 kB/s. [That has its own entry](bug-slow-repairs.md).
