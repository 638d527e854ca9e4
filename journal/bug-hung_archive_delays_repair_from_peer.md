# A hung archive delays the repair of a chunk that the peers have (open)

Case: `hung_archive_delays_repair_from_peer`. A model tester found it. Release 0.2.0-dev has it too, and it returned with [the repair from the archive](bug-damaged_chunk_is_not_repaired_from_archive.md).

**How it showed.** A node lacked five chunks that its peers had pruned, and the S3 server hung. Reads of a damaged recent chunk got 503 on that node until the archive returned.

**Cause, by reading.** `repairChunks` works serially, oldest first, and each old chunk waits for the node's own read of the archive and then for each peer's.

**Why it is open.** No fix was attempted. Another order still leaves a new report behind a hung read. A second worker would run two repairs on one run of missing files, which risks more than this delay on one node costs.
