# A signer needed 14 s to exit

**Found by** a model-made rolling restart of 18 signers under load. One of them went on building trees for 14 s after SIGTERM.

**A wrong guess.** The trees seemed to keep it alive. But its samples show an empty queue from the first second on: it waited for its connections, and built only because it was idle.

**Cause.** The graceful end of an HTTP/2 connection sends a GOAWAY and a PING, and waits for the PING's answer. A client that is paused, gone or not reading never answers, so the signer waited for up to 30 s with no open request. The run's logs do not show which connection it was, so a body that stalled cannot be excluded there.

**Fix.** Once a second, a closing connection that has no open request sends the final GOAWAY, and ends after it has flushed its replies. The GOAWAY names the last request that it has taken, so the client can repeat any later one.

**A fault of the first fix.** A model-made test showed that it truncated a batch's reply at 1 Mbit/s. The reply was still in the socket's buffer, and the client's next frame drew a reset. So the connection now also waits until a client that reads 16 KiB/s would have read every reply. The length of the kernel's queue would not do, since it misses what the client's own buffer holds.

**Cost.** A client that falls silent just after many replies looks like a slow reader, and still delays the exit by up to 30 s. The run above may have been such a case.

**Tests.** `stops_without_waiting_for_an_idle_client_that_answers_no_ping`, `connection_is_finished_only_once_the_slowest_client_has_read_its_replies`
