# A hung archive delays the repair of a chunk that the peers have

Case: `hung_archive_delays_repair_from_peer`. A model tester found it. Release 0.2.0-dev has it too, and it returned with [the repair from the archive](damaged_chunk_is_not_repaired_from_archive.md).

**How it showed.** A node lacked five chunks that its peers had pruned, and the S3 server hung. Reads of a damaged recent chunk got 503 on that node until the archive returned.

**Cause, by reading.** `repairChunks` works serially, oldest first, and each old chunk waits for the node's own read of the archive and then for each peer's.

**Fix.** The one worker first tries every reported chunk with only the peers' files. A new report cancels the second pass, which reads the archive, and the delay after it.

**Test.** The case, which CI requires, and `node/TestDamageReportCancelsARepairFromTheArchive`. Mutations: `last-copy/read-the-archive-in-the-first-pass`, `last-copy/queue-a-report-behind-the-archive`.

**Cost.** With an archive, a chunk that no peer has is verified twice in each attempt, and a new report restarts the transfer of one chunk.
