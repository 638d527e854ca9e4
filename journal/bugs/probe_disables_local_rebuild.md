# A learner's probe could disable the local rebuild until a restart

**Found by** a model tester, from the code.

**How it showed.** Only in a unit experiment, and not with real processes. A writer opened the WAL and appended three groups between two file operations of a read-only `wal.Open`. In 6 of 3,049 interleavings, the reader reported a missing group.

**Cause.** The local rebuild read the WAL while the responder for probes could write it. Any failure of that rebuild counted as final, also one from a transient read error.

**Fix.** The rebuild reads the bounds of the WAL before it starts the responder. A failed rebuild is repeated after 30 s, or ten times its duration if that is more.

**Tests.** `node/TestLocalRebuildDoesNotReadTheLogWhileTheResponderMayWriteIt` and `node/TestFailedLocalRebuildIsRepeated`.

**Cost.** A node that needs `ledgerkv recover` reads its snapshot files for up to a tenth of the time.
