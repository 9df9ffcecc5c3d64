# A restore that lost very many keys never ended

**Finder.** A model-made test of the restore tools of release 0.5.0.

**Symptom.** With 80,000 or more lost keys, each attempt blocked the coordinator for longer than its step's timeout, and the ledger stayed sealed. The advised `--accept-key-loss` also exceeded Linux's limit of 128 KiB for one argument.

**Cause.** The coordinator and the command searched the list of accepted names once for each lost key. The plan's text did the same with its lists of causes.

**Fix.** All three use sets. `--accept-key-loss-file` reads the names from a file, and the command advises it for more than 100 keys.

**Tests.** `checks_the_loss_of_every_key_within_one_step` and `advises_and_reads_a_file_for_the_loss_of_many_keys`.
