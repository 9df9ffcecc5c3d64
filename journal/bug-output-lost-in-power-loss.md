# Output files were empty after a power loss

Found by a model-made test of the clients, on release 0.3.0.

**How it showed.** `sign`, `key public` and `audit export` exited with 0. After a power loss their files on ext4 were empty.

**Cause.** The temporary file was renamed without a sync.

**Fix.** Output files are persisted like configuration files: a sync, the rename, and a sync of the directory.
A model-made test of this fix found that it failed in a directory without read permission. There the file is synced again instead (`writes_to_a_directory_that_it_cannot_read`).

**Cost.** Two syncs per new signature file.

**Tests.** `output_files_survive_a_power_loss`, on a loop device.
