# A restore into its own archive succeeded although an old chunk was missing

Case: `restore_misses_lost_chunk_before_newest_256`. A model tester found it on release 0.3.0.

**How it showed.** The restore exited 0 with the same warning as for an intact archive, and the history of a key got 503.

**Cause.** Of the chunks before the newest 256, only the first was looked for.

**Fix.** They are listed, and a gap makes the command check all of them, which ends in the usual refusal ([388](../decisions/388-checking-shared-chunks.md)).

**Test.** The case, `TestRestoreChecksOldSharedChunksOnlyIfAnotherSourceHasThem` and the mutation `archive-proof/old-shared-chunks-are-not-listed`.

**Cost and limits.** One request for each 1,000 chunks. If the archive is the only source, an old chunk that is altered is still left to the scrub, with the warning.
