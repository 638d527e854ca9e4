# The increments of a skipped chunk were deleted

Case: `accepted_loss_deletes_increments_with_last_copy`. Found by a model tester. A regression of the fix for [accepted_loss_stops_archiving](accepted_loss_stops_archiving.md).

**How it showed.** After `accept_loss_through`, the only intact copy of a write disappeared from the archive.

**Cause.** A skipped chunk advances the archived version, which alone decided the deletion.

**Fix.** Within the setting, an increment is deleted only if an [intact, attested chunk](damaged_object_of_skipped_chunk_supersedes_increments.md) holds its versions.

**Test.** `archive/TestRunningArchiveResumesAfterAnAcceptedLossAndKeepsItsIncrements`, and the mutation `restore-source/skipped-increments-deleted`.

**Cost.** A lookup of an attestation for each skipped chunk with increments whenever a chunk is archived, until an operator moves them away.
