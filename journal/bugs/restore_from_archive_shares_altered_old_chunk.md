# A restore whose only source is the shared archive succeeds although an old chunk is altered

Case: `restore_from_archive_shares_altered_old_chunk`. A model developer wrote it for a known limit of [the fix for a restore from a backup](restore_shares_altered_archived_chunk.md).

**Trigger.** A cluster with over 300 archived chunks, and a snapshot after them. One byte changes in one of the first 20 chunks. The cluster is lost, and "restore" reads the archive and gives it to the new cluster.

**How it shows.** The command warned that the chunks through version 649 were not read, as it does for an intact archive. The history of a key then got 503. The same damage in the 100th newest chunk fails the command.

**Cause.** Without a second source, the command reads only the newest 256 chunks ([decision 388](../decisions/388-checking-shared-chunks.md)).

**Fix.** The command reads every chunk and attestation that it shares, unless `--accept-unchecked-history` is given ([455](../decisions/455-restore-reads-the-whole-shared-history.md)). It now fails, and names the chunk.

**Test.** The case, and `TestRestoreChecksOldSharedChunksOnlyIfAnotherSourceHasThem`.

**Cost.** The time of a restore grows with the history.
