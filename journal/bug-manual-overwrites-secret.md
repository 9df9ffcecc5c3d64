# The manual's commands could overwrite the key-encryption keys

**Found by** model-made tests of the recovery tools and of the manual, on release 0.5.0 (LOSS-5).

**How it showed.** With a token that may write the secret but not read it, the rotation stored only the new key. The running replicas went on, and the next one to restart exited. On a store without versions, no backup could be opened any more.

**Cause.** The block was three separate lines, so each ran whatever the previous one did. The test of the manual ran them under `sh -e`, unlike an operator who pastes them.

**Fix.** The steps are joined by `&&`, the read must give a value, and the write is a compare-and-swap on the version that was read.

A pass over every `sh` block of the manual found the same mistake in five more places:

| block | what a failed or repeated step did | now |
|---|---|---|
| Creating the secret | It replaced the secret of an existing cluster. | It needs Vault's answer that the path is empty, and writes with `-cas=0`. |
| Rotating with files | It created a file with only the new key, or joined two keys on one line. | The file must exist, and the key gets its own line. |
| Importing a key | It shredded the private key although the backup had failed. | The cluster must have that public key, in a finished backup. A first version only ran `verify-backup`; an independent try showed that this passes on a backup without the key. |
| Starting MinIO | It started on the root file system, without `dirsync`, if the mount failed. | `findmnt` must show that option. |
| Signing for wolfBoot | It signed the digest of an earlier build. | The steps are joined. |

**Wrong guess.** `! vault kv get ... && vault kv put` looked sufficient for a new secret. But a forbidden read fails too, and an unknown secret is not an absent one.

**What remains.** Version 1 of Vault's KV engine has no compare-and-swap, so two rotations within the same second can lose one new key there. A replica refuses a secret that does not continue its keys.

**Cost.** The examples need `jq`.

**Test.** `manual_never_replaces_a_secret_in_vault` runs the first two blocks without `-e`, on both engines: again, without the right to read, and with a concurrent write. It failed on the earlier text. Of the other blocks, tests run only the successful path of the rotation with files and of the import.
