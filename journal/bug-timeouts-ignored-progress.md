# Transfers timed out while they advanced

Found by model-made tests of the clients, on release 0.3.0.

**How it showed.** `sign dist/*` signed 0 of 16 files of 2 MiB at 10 Mbit/s. It also failed when its own uploads filled the team's share of the spool, or its batches competed for a rate limit.
`audit export` failed at 4 Mbit/s. A large upload timed out on a name's silent addresses.

**Cause.** A call's timeouts assumed 1 MB/s for that call alone, from its start. `sign` ran 16 calls at once, and their duplicates shared the same link.

**Fix.** The timeouts of a large attempt count from its last progress: the connection, 32 KiB of the request, or 16 KiB of the reply. Until it has a connection, it gets only 1 s more than a small one.
`sign` keeps as many bytes in flight as it uploaded in the last second, and repeats rate-limited files for as long as any file gets signed.
The bound is not in the library, where calls would queue behind each other's timeouts.

**Cost.** Files that take over half a second are signed one at a time. An upload that trickles is not duplicated on a faster signer.
Buffered bytes show no progress, so the end of an upload below 1 MB/s can still be duplicated.

**Tests.** `sign_uploads_many_files_over_a_slow_uplink`, `sign_receives_a_long_reply_over_a_slow_downlink`, `sign_continues_while_the_rate_limit_admits_any_file`,
`neither_hedges_nor_gives_up_while_a_transfer_advances`, `large_upload_skips_silent_back_ends`.

## Pings closed advancing uploads

A later model-made test ran 24 commands with 2 MiB each on one link of 10 Mbit/s. Some failed with "connection lost".
The socket accepted megabytes at once, which hid the progress, and the HTTP/2 ping waited behind them for over 8 s.

A ping's timeout now counts from the connection's last 16 KiB in either direction. On Linux the socket takes 32 KiB of unsent data, and a stream buffers 64 KiB.
All 24 are signed in about 50 s, against 42 s with curl; duplicates still add over half to the bytes sent.
Data that a frozen signer's kernel accepts also postpones the timeout. The test is `sign_uploads_a_file_for_longer_than_the_ping_timeout`.

## Replies shared a slow downlink

In a model-made test, `sign` of 4,096 files of 100 bytes at 2 Mbit/s took 130 to 190 s, received 32 to 48 MB, and once left 256 files unsigned.
The window counted only the messages, so 16 batches ran at once, and those whose replies waited were duplicated.

Each file now counts at least 1 KiB, for its signature. The test takes 70 s and 17 MB. On loopback, those files take 3.7 s instead of 2.1 s.
The regression test is `starts_two_full_batches_of_short_messages_on_an_unmeasured_link`.
