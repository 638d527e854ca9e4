# A replay from a hung archive stalled the watchers of local records

Case: `replay_from_hung_archive_stalls_other_watchers`. Found by a model tester.

**How it showed.** The S3 server was paused, and two watchers replayed pruned records. A third resumed one transaction behind the end, and waited 29 s for it. It received progress events meanwhile, so it did not fail over.

**Cause.** Two goroutines served all watchers that were behind, divided by their distance from the end. Each waited 15 s for a read of the archive, also while a watcher of local records was due.

**Fix.** A third goroutine serves the positions before the first local version. A chunk that is pruned between the selection of a batch and its read can still send that one read of another goroutine to the archive.

**Test.** `watch/TestHungArchiveDelaysNoWatcherOfLocalRecords`, and the mutation `last-copy/replay-shares-the-local-reader`.

**Cost.** One more goroutine and batch buffer while a node has watchers. The budget of the three readers is unchanged.
