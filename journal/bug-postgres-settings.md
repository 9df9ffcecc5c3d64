# Unsafe PostgreSQL settings were accepted

**Finder.** A model-made comparison of release 0.5.0 with PostgreSQL's manual.

**Symptom.** A server with `full_page_writes = off` or `data_sync_retry = on` passed the check of a store's durability. With the first, a power loss can leave a torn page. With the second, a failed `fsync` is retried after the kernel may have dropped the data. Either can roll the store back. No loss was reproduced.

**Cause.** The check listed only `fsync`, `synchronous_commit`, a standby and an unlogged table.

**Fix.** Every statement checks both settings too. A second reading added the three developer options that let a server drop or serve a damaged page: `zero_damaged_pages`, `ignore_checksum_failure` and `ignore_invalid_pages`.

**Cost.** A server on ZFS, where `full_page_writes = off` is safe, is refused as well. A replica cannot see the server's file system.

**Test.** `refuses_a_server_that_could_undo_a_write`
