# `recover --accept-loss` failed on a quarantined sealed chunk

Case: `accept_loss_fails_with_quarantined_sealed_chunk`. A model tester found this regression of [an earlier fix](recover_ignores_quarantined_records.md).

**How it showed.** The only survivor had damage in its last sealed chunk and in the next header, and had started once. The command failed with "copy the earlier records".

**Cause.** The merged ledger omitted an incomplete chunk whenever a later file existed, even one without a usable header. The last kept records then had to come from `ledger/`, which no longer had them.

**Fix.** The incomplete chunk is always written, and removed only once a later chunk has a header. A quarantined file whose header names another ledger is ignored.
If a checkpoint contradicts the records, the error names the quarantined files.

**Test.** `backup/TestRecoverKeepsTheRecordsBeforeDamageInAQuarantinedSealedChunk`, `TestUnrelatedQuarantinedFileDoesNotPreventARecovery` and `TestRecoverNamesTheQuarantinedFileThatContradictsACheckpoint`. Mutation: `foreign-quarantine-counts`.

**Limits.** A quarantined record that was altered with valid checksums fails the command until its file is moved away. Omitting that file automatically would also drop a checkpoint that may expose an altered earlier record.
A `.from-N` file has no header, so one that was copied from another ledger is not identified.
