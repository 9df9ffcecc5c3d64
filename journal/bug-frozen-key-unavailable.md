# A frozen key answered 503 while the disks were slow

**Found by** a model-made scenario for a fix of 0.3.0 that had no test. It was seen only in the simulator.

**How it showed.** With an `fsync` of 300 ms on every replica, a signer without a local replica answered each request for a frozen key with "the outcome is unknown". A client retried until its timeout, and never got `key_frozen`.

**Cause.** Such a signer submits by the [shortcut](shortcut.md). The follower forwarded its own copy if the decision was not applied within 250 ms, and a refusal of one of two copies is reported as an unknown outcome.
The first fix (d5670be) added the latency of the heads to that timeout, which covers only slow stores.

**Fix.** Before it forwards an overdue shortcut, the follower searches the leader's unapplied entries for the decision. If it is there, only the commit is late, and no copy is sent. A new ballot or a link reset still sends one.

**Tests.** `reports_a_frozen_key_while_the_disks_are_slow` fails without this fix, and `reports_a_frozen_key_while_the_stores_are_slow` without both.

**Cost.** While shortcuts are overdue, that follower decodes each entry a second time. This was not measured.
