# A replica returned late after very many small trees were built

**Open,** and without a test. A model-made run of the fault schedule on separate machines found it, in one run of four. Release 0.5.0 was not tried.

The leader lost power 4.5 minutes after 10,000 small keys were created, and voted again only 129 s after its restart. No request failed.
Its last checkpoint was five minutes old, and its directory had 269,942 files of leaf hashes. The likely cause is one sync per file; that is not confirmed, and no fix was tried.

[The run](where-the-time-goes.md#a-fourth-schedule-the-leader-returned-after-two-minutes) has the samples. The same runs showed two false warnings and a signer's slow exit, which are open too.
