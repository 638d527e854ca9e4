# A sealed chunk whose inode fails with EIO ends the process

Case: `unreadable_chunk_inode_ends_process`, an expected failure. Found by a model tester.

**How it showed.** `strace` failed each open, stat, link, unlink and rename of one sealed chunk with `EIO`. With both peers intact, the node exited with status 1 after both starts, at the rename of the copied chunk. The error was not produced with a real device. The build before b2c9199b has the bug too.

**Cause.** `repairFiles` (`internal/server/node/supervisor.go:163`) and `FindFailedLookup` (`internal/base/iofault/metadata.go:24`) require `IsCorruptionError`, which excludes `EIO`, even if a stat of the same path fails.

**Fix.** Open.
