# Two imports passed a check that should have refused them

Both were found by a model's reading of release 0.5.0, and a model-made test of the recorded bugs then reproduced them. Both reuse leaves.

## The seed of a lost key, with another height

**How it showed.** A restore lost an imported key. The same seed was imported again with a higher top tree, and both keys signed with the same one-time keys.

**Cause.** The state knows a lost key only by a hash of its public key. Another height gives another root, and so another hash. The store records have each key's identifier, but no check read it.
A restore also skipped its search for shared seeds from cluster version 4 on, so it could keep one of two such imports, and let it sign.

**Options.** Every replica applies the check in the state, so a stricter one there would make old and new replicas diverge. The state also lacks the identifiers of the keys that earlier restores have lost.

**The fix.** The leader compares an import's identifier with those of the lost keys in a quorum of the records. Without such a quorum, the import waits. A restore freezes each kept key whose identifier a missing key has.
The records alone would forget the identifiers in a new generation. So from cluster version 6 a restore also logs them, and each later restore merges them into its records.
A model-made test of this fix found that it missed a key that was lost before the upgrade. So each leader also logs the identifiers that only the records have (`refuses_the_seed_of_a_key_that_was_lost_before_the_upgrade`).

**Tests.** `refuses_the_seed_of_a_lost_key_with_other_parameters`, `refuses_the_seed_of_a_lost_key_after_the_loss_of_the_stores`, `restore_freezes_a_key_whose_seed_a_lost_key_has`

## Another key's last signature

**How it showed.** `key import --last-signature` accepted an outdated private key file of one level, together with an early signature of another key.

**Cause.** The command has no message, so it verified only the certificate of the lower tree. A key with one level has none.

**The fix.** The command has the seed. It computes the hash of the leaf's sibling, which must be the first node of the signature's path. That costs one subtree.

An outdated file with the key's own signature of that time still passes, since it looks like a current one.

**Test.** The refusals in `crates/leafsign/tests/cluster/key_import.rs`
