# A repeated removal relied on the reads of an archive that had been exchanged

Case: `repeated_removal_trusts_exchanged_archive`. Found by a model tester.

**How it showed.** A removal was refused for a damaged chunk. The operator put another copy of the archive in its place, in which an earlier chunk was damaged. The repetition removed the last holder of that chunk.

**Cause.** The [saved reads](removal_never_finishes_archive_read.md) named only versions, and not the objects that had been read.

**Fix.** Each verification first lists its chunks. A saved read counts only for an object with the same name, size, modification time and revision. The revision is the ETag in S3, and the inode number and change time in a directory.

**Rejected.** Discarding the reads after an alarm would miss an exchange that follows a timeout. The size and the modification time alone would miss a copy made with `rsync -a`.

**Test.** The case and `TestEarlierReadCountsOnlyForAnUnchangedObject`.

**Cost and limits.** A verification lists its range, 1,000 chunks a request. Damage that changes no metadata between two attempts still goes unseen, like damage just after the removal.
