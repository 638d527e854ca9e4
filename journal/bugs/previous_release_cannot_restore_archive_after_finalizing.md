# After finalizing, 0.2.0 could not restore the archive even to its own versions

Case: `previous_release_cannot_restore_archive_after_finalizing`. A model tester found it on release 0.3.0.

**How it showed.** Its `restore --to` failed with "unknown record kind", also for a version several chunks before the finalize step.

**Cause.** Release 0.2.0 decodes every record of a location. New code cannot change that, and cannot keep the later records out of the archive either, because a chunk's bytes and name follow from the ledger.

**Fix.** `audit extract --before-upgrade` writes a backup of the records before the finalize step, which 0.2.0 restores. `upgrade finalize` and `fleet finalize` name that command for a cluster with an archive, also in a dry run. A notice alone would have passed the case, and left no way back.

**Test.** The case, and `TestPreviousReleaseRestoresAnExtractOfAFinalizedArchive` with the binary of 0.2.0.

**Cost and limits.** The command reads the archive twice, and the restore replays from version 1. It refuses a ledger that was restored without its whole history, whose snapshots from before the step may have expired.
