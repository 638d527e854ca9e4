# A record that was altered on a stopped node was never repaired

Case: `tests/cases/09-disks/altered_open_chunk_is_not_repaired.py`. A model tester found it on commit 1ef112a.

**Symptom.** The node was marked as diverged for good, and `recover` from it failed, although its WAL had the right record.

**Cause.** Any difference between the WAL and the ledger counted as divergence, and `recover` used a log only for a frame with a wrong checksum.

**Fix.** If both have the same transaction ID, the node moves the records from there on to `ledger.damaged/` and writes them again from its WAL. The next signed checkpoint judges the result. `recover` makes a last attempt with the records of the logs.

**Limit.** A record with another ID, or one before the last flush point, still marks the node as diverged: it may be the evidence of a fork.

**Tests.** `tests/TestRecordThatIsAlteredOnAStoppedNodeIsTakenFromItsLog`, `chunkstore/TestLedgerContinuesAfterADiscardFromAnyVersion`.

**Cost.** None.
