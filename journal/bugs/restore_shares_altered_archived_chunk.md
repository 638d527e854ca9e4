# A restore from an intact backup relied on an altered archived chunk

Case: `restore_shares_altered_archived_chunk`. A model tester found it on release 0.3.0.

**How it showed.** The restore exited 0 without a warning. The history of a key got 503, and the first backup of the new cluster failed.

**Cause.** A shared chunk was read only if a ledger directory had it too. Otherwise only its size was compared.

**Fix.** Each checked chunk is read and compared with its attestation, whatever the sources are. From the first that differs, the chunks are copied from another source ([388](../decisions/388-checking-shared-chunks.md)).

**Test.** The case, `TestRestoreChecksOldSharedChunksOnlyIfAnotherSourceHasThem` and the mutation `archive-proof/shared-chunks-are-not-read`.

**Cost and limits.** A restore from a backup into the parent's archive reads that whole archive. One from the archive itself reads 256 chunks.
