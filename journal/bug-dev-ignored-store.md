# `dev` printed a store that it did not use

Found by a model-made test of the operator's tools, on release 0.3.0.

**How it showed.** With an existing `--data-dir` and another `--reservation-store`, `dev` printed and saved the new URL. The ledger went on writing to the old store.

**Cause.** The log names the stores, and only a move changes them.

**Fix.** `dev` refuses other stores for a bootstrapped directory. Running the move itself was rejected, since the ledger starts sealed.

**Cost.** None.

**Test.** `dev_refuses_another_store_than_that_of_its_directory`.
