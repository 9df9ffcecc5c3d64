# A panic looked like the end of the audit log

**Found by** a model-made test of the command line, on release 0.5.0, which saw a filter of 70,000 bytes abort `audit search` (OUTAGE-5). The test that was written for it found the worse half.

**How it showed.** The server binary aborts at a panic. The client-only binary and the Python package unwind, as a debug build does. The debug build printed the panic, then `no record matches`, and exited with 0.

**Cause.** The URL was too long for the HTTP library, which an `expect` had ruled out. That panicked in the task that fetches pages. Its channel closed, and the reader took a closed channel for the last page. The reader thread of `sign-batch` had the same shape.

**Fix.** A query that makes no URL is an error. After the last page, the reader joins the task. The thread of `sign-batch` sends the end of its input as a message.

**Test.** `refuses_a_filter_that_is_too_long_for_a_url`; before the fix its command succeeded. No known input reaches the other two paths any more, so they have no test.
