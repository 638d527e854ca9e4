# Restarts kept the other members from taking over archived snapshots

Case: `restarts_prevent_archive_takeover`. A model tester found it on release 0.3.0.

**How it showed.** The first member could not reach the archive, and the two others restarted every 14 s. No snapshot was archived in 70 s.

**Cause.** The waits before a takeover began again in each process.

**Fix.** The progress file has the start of the wait for a chunk's upload, for its attestation and for a snapshot, each with the version that it concerns. A start in the future is ignored. Measuring from the time at which the work became due was rejected, because all members would then take over at once after an outage.

**Test.** The case, `TestWaitsForATakeoverContinueAfterARestart` and its mutation.

**Cost and limits.** Three optional fields in `DATA/archive.json`. [The deletion index](restarts_prevent_deletion_index_repair.md) had the same fault.
