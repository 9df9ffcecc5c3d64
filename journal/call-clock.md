# A clock for calls that never goes back

**Problem.** A change carries its start time, and the state forgets outcomes after two to three minutes ([why](bug-late-copy-undoes-change.md)). That time was the wall time.
After a correction of the clocks, new calls therefore had the times of forgotten ones, and the state listed the forgotten minutes to tell them apart.
The list failed in two ways, each with 503 for every change, freezes included: after more than 1,024 repeated minutes, and when callers had used all 32 residues of a minute.

**Constraint.** Released clients, and programs that follow the manual, copy only `time_ms` from `/v1/time` into their header. Whatever a call must carry has to fit into that number.

## Within one history

| option | result |
|---|---|
| A longer list, or more residues | Rejected: the same failure, later. |
| Advance by the larger of the wall and the monotonic difference | Rejected on paper. Both are rounded per entry, so at 1,000 entries a second the maximum gains a fraction of a millisecond each time. |
| The larger of the wall time and the previous time plus the monotonic difference | Rejected: while the clock is ahead, an outage of the whole ledger would not count, and a call would not expire during it. |
| Follow each forward step of the wall time, and no backward one | Kept. |

The reference is the tokens' time, which already stands still for a step back of up to a minute. So leaders with slightly different clocks do not push the clock ahead.
A forward step counts for at most four minutes, which expires every call. Without that bound, a machine that boots in 1970 a few times would use up the 44 bits of a start time.
While it is ahead, the clock runs at 63/64 of the speed. So it shows Unix time again after 64 times its offset, and a call lives 122 s instead of 120.

At the rise to version 5 the clock starts after the last forgotten minute, and the list is dropped. With correct clocks that is the wall time, so calls in flight go on.

## Across a restore

A restore refused the calls that started before it, plus a margin for clock errors. That is not enough any more: the lost history's clock may have been ahead by any amount, and the backup does not know it.

| option | result |
|---|---|
| Return the restore's epoch beside the time | Rejected: released clients would not send it. |
| Accept only times whose low bits name the latest restore | Rejected: it would refuse nearly every call that takes its time from the caller's own clock, and only after a restore, when operators can least afford it. |
| Issue such times, and refuse only those that name another history | Kept. |

Every issued time is 1 modulo 32. After a restore, eight more bits hold a tag, of which there are 128, and which always differs from the restored state's. So `/v1/time` then moves in steps of 8,192 ms.
A caller that uses its own clock, against the manual, gets 503 for 3% of its calls after a restore, and never for whole seconds.

A restore follows the whole time since its backup, without the bound of four minutes. Otherwise a clock that was ahead in the backup would restart behind the lost history's, and only the tag would separate the two.

**What remains.** Times without a tag, from version 4 or from a caller's own clock, have only the margin of 30 s, as before.

**The tags are consecutive.** At first the tag came from the epoch's random nonce, so it equalled that of a lost restore with a probability of 1/128. A copy was then accepted if the lost history's clock had also gained more than 30 s.
Now a cold start sets seven bits of its nonce so that its tag follows that of the highest known epoch, which the stores hold. So 128 consecutive cold starts have different tags, and no format changed.
A new generation may not know the last epochs of the old one. It skips 36 tags per generation, which separates it from 36 unknown cold starts in the previous generation, and from 4 in any other.
More tags were rejected, since `/v1/time` already moves in steps of 8 s.

A call without the header took the signer's own clock if no replica had just reported the time. It now gets the ledger's time with its first copy.

**Tests.** `state/calls/tests.rs` has a property test of 2,000 random histories with steps of the clocks, arbitrary start times, the rise and restores of any earlier backup.
After each step it delivers a copy of every answered call, and requires that a new call is decided.
