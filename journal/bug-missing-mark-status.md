# The status was `ready` beside a signer with a missing mark

**Finder.** A model-made test of the recorded limits of release 0.5.0.

**Symptom.** Disks and stores went back, and a signer with an unauthenticated mark of release 0.4.0 returned. Only that signer was refused. The others reused 200 of 200 leaves, and the status was `ready`, with a warning.

**Options.** A real unauthenticated mark looks like an invented one. To stop new bindings until the operator decides would let one signer stop any upgraded cluster, again and again.

**Fix.** The status is `degraded`, and its first line names the signer. The reuse itself stays a limit.

**Test.** `invented_mark_stops_only_its_signer`
