# Generations

## Problem

Release 0.4.0 recovered from the loss of its reservation stores by a *skip by time*: each key skipped what its pacing allowed since the
backup, and went on in the same leaves. That needs a bound on a history that nobody can reach, and a way to stop that history for good.
It depended on all clocks, on the latest receipt, on a lineage of log positions, on the retirement of every old store, and on six assertions
of the operator. Each had a counterexample in which its evidence was lost too, and each fix added a rule:
see `bug-proven-lost-history.md`. About 20 expected failures were left, and several of them reused leaves.

One assertion is unavoidable, since two recoveries with the same inputs choose the same leaves. The aim was to need only one, which stays
true whatever an old cluster does.

## Options

| | refuse more | **generations** | fixed root stores |
|---|---|---|---|
| Idea | Keep the skip by time, but only after most old stores are retired | Each recovery without the stores moves to leaves of its own | Three stores that never move hold the ceilings; no recovery without them |
| Most stores are unreachable | A refusal, or an assertion | Keys go on | Every key is lost |
| The old cluster still signs | Reuse | No reuse | Not applicable |
| Default key, 2 hours after the backup | 82% left | 6.25% left (67 million leaves) | none |
| The same with a fresh backup and a true stop time | 99.9% left | 6.25% left | none |
| After 12 hours | none | 6.25% left | none |
| Key of 1,024 leaves | none | 64 leaves | none |
| Cost without a disaster | none | 1/8 of each key | No region with a root store can be left |

Generations won because a reused leaf is a recall, while 67 million leaves are enough to roll every device over to a new key.
The price is highest where the old design was free: losing the only store with intact disks now costs a generation.

## Decisions in the implementation

**The generation is part of the epoch's number** (bits 48 to 52). Every mark, head and record already carried an epoch, so no format needed a
field for it, and Raft's order makes a later generation win. Two places had used the number as a time, and now mask it.

**Existing keys need consensus on their sectors.** Two upgrades of one cluster, separated by a restore, see different ceilings. If one
placed the boundary lower than the other, generation 1 of the first would overlap generation 0 of the second. Neither the minimum nor the
maximum of two values is safe as a merge. So the records keep each value with the epoch that wrote it, a restore adopts the highest epoch's,
and a key can enter generation 1 only after a majority has held its value. That is single-decree Paxos, with the claim as its promise.
Keys that have used at most three quarters get the same boundary as a new key, so two upgrades usually agree anyway.

**A key without accepted sectors gets no ceiling in the new generation's records.** The first draft wrote its capacity there, since the key
is skipped to its end. A better backup, found a day later, could then never have rescued it.

**An interrupted recovery just runs again.** A separate path that resumes it as a restore was considered. A record that only the recovery's
claim has written shows that no leader has raised a ceiling there, so the same number is accepted on those stores, and nothing else is needed.

**A majority of the stores is enough to start a generation.** Requiring all would detect one more repeated number: after one store was
emptied while another is unreachable. It would also block the recovery while a region is down, and two emptied stores defeat it anyway.

**The seal in the records is the lost mark, and is never cleared.** A flag that the next generation clears would lose the suspect keys in
an interrupted recovery, or in a second restore of an older backup.

**The election's jump to the epoch's age stays.** It was built for the lineage, but it also puts a lost history's marks below the entries
after a restart. That is how a restore tells a fork from a log that merely ends early.

## What went wrong

- The claim of a new generation first replaced every earlier record by its own plan. A second run with the same number could read the stores,
  wait while the first run started and raised ceilings, and then overwrite those. A plain restore would have gone on below leased leaves.
  Reading the code found it. The claim now merges the ceilings of what it replaces.
- "The records' ceilings are below the data's" was first true after a legitimate restore: its skip rounds up to a whole tree, and no majority
  holds that value until the first leader writes it. A false refusal here costs a generation, so such a ceiling counts only once a leader has written every record that answers.
- A seal was first ignored if the restored data was of a later generation. The simulator showed data of generation 1 that had never seen the
  seal of generation 0. What counts is whether the history has handled that mark.

## What is no longer detected

The lineage noticed some sequences of a rollback of most stores, a false assertion and a later restore. Those have already broken the fault
model, and each of the lineage's false seals would now cost a generation, so it was deleted. They are limits in `docs/internals/safety.md`.
