# The audit log had no record of an unseal

**Finder.** A model-made test of the access controls of release 0.5.0.

**Symptom.** `recover --nothing-lost` added no record, although a false assertion can reuse leaves.

**Cause.** The command only allows an election, and so has no entry of its own.

**Fix.** Once the ledger serves, the coordinator proposes a record with the certificate's serial number, and answers the command after that. A record before the election is impossible, since nothing commits then.

**What remains.** If the coordinator stops between the election and that entry, the ledger serves without the record. Data below cluster version 6 gets none.

**Cost.** The command takes one more commit.

**Test.** `audit_log_names_the_operator_who_unseals_the_ledger` was a known issue.
