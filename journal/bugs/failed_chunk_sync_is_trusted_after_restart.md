# A start trusted pages whose writeback had failed

Case: `tests/cases/01-store/failed_chunk_sync_is_trusted_after_restart.py`. A model tester found it on commit 1ef112a.

**Symptom (K2).** After a failed sync of the open chunk and a kill, the next process kept the cached records. A flush then trimmed the WAL, and after a remount the chunk had zeros in their place.

**Cause.** Linux keeps such pages as clean. Only the failing process wrote them again, so a kill skipped that step.

**Fix.** Every start writes the unsealed chunks again from the last offset that the open index proves synced, before it reads their records. That replaces the rewrite after a failure.
A start also removes an index that reaches beyond the recovered end.

The lead on the new descriptor held in a model of Linux's error reporting, and I did not repeat it on a real disk: a descriptor that is opened after another has received the error does not get it.
Each chunk now has one handle for syncs, opened before its first write.

**Tests.** `chunkstore/TestOpenRewritesThePagesOfAFailedWriteback` and `chunkstore/TestSyncReportsAWritebackErrorThatAnotherProcessHasReceived`, each with a mutation.

**Cost.** A start writes about 2 MiB and the unsynced records. An unsealed chunk has two descriptors, so at most 256 wait for a sync, where 512 did.
