# Trees built in advance stopped all signing after a restore

**Found by** a model-made test at the peak load, on emulated regions, on release 0.5.0 (LIMIT-1).

**How it showed.** After a restore from a backup, or after each disk had been replaced in turn, 9,000 requests a second fell to almost none within a second. The collapse outlasted the load, and stopped other keys too.

**Cause.** A backup and a catch-up have no [files of leaf hashes](leaf-hashes.md). For a missing unchecked slice the replica computed the hashes itself, for each fetch, on the two threads that serve all reads of trees. A fetch took 34 ms, a signer repeats it after about 30 ms, and the replica computed each repetition, also after its deadline.
The design had rejected exactly this for released slices, and kept it for unchecked ones as a rare case. Trees built in advance made it the ordinary one.

**Options.**

| option | why not |
|---|---|
| A queue of its own on the replica, with merged fetches and deadlines | It ends the collapse, but the load still needs a replica's cores, and those do not grow with the signers. |
| Count such trees as unbuilt | It needs a new decision, and a second build that keeps the committed roots and the certificate. |
| **Answer without hashes, as for a released slice** | The signers compute 32 leaves per 32 signatures, in turns by team, and compare them with the summary. |

**Fix.** A replica computes nothing for a signer that can, whether a file is missing or a record is damaged.
That changes the path of a wrongly built slice whose file only the signer's home lacks. The signer used to get no reply, and ask another replica. Now it computes another subtree than the summary has, and disputes it. The home cannot judge that without the file, and its background pass can take half an hour to reach the tree. So it now asks every peer for that one tree at once.

**The first attempt was not enough.** It held in two of three runs, and collapsed in the third as before. A profile showed a second cause. The leader often asks to certify a tree just before that is allowed, and the replica took the missing certificate for an unreadable tree.
With files missing everywhere, it then made every replica search that tree for lost hashes, every 250 ms for 10 s. Each search computed the whole tree, on the threads of the reads.
Now only a failed read makes a tree unreadable. The searches have one thread of their own and a queue of 8, and compute only subtrees with an unspent leaf.

**Result.** Twelve signers in three emulated regions got 9,000 requests a second for 35 s after a restore, with an outage of the links for 2 s. The builds ran alternately on an idle machine with 32 cores; each run had about 315,000 requests.

| build | failed requests |
|---|---|
| 0.5.0, six runs | 87,123 to 254,742 |
| The first attempt alone | 0, 0 and 252,766 |
| Both changes | 0, 0 and 0 |

With both, p99 was back below 130 ms within 5 s of the outage's end. Beside other work, at a load of 85, one run failed 413 requests, and drained its backlog slowly. The replacement of all disks failed none in one run.

**Cost.** A signature in such a tree costs its signer one more leaf computation, as if the tree had not been built in advance.

**What remains.** [A later fix](bug-leaf-hash-fetches.md) makes `cluster status --wait` wait for these files. For signers of release 0.4.0 the replica still computes.

**Tests.** `leaves_the_missing_hashes_of_an_unchecked_slice_to_the_signer`, `tree_that_cannot_be_certified_yet_is_not_unreadable`, `check_of_a_tree_delays_no_read_and_no_certification`, and the simulator's `signs_with_a_faulty_tree_whose_files_only_the_home_has_lost`.
