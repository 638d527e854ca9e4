# A compaction backlog did not resume after a restart

A model reported this as a lead, without a script.

**Cause.** Only an ingest started compactions.

**Fix.** Opening the engine starts them too.

**Test.** `engine/TestOpenResumesACompactionBacklog`.
