# A corrupt inode of `wal/` kept a rebooted cluster from serving

Case: `corrupt_wal_directory_inode_stops_cluster`. Found by a model tester.

**How it showed.** On ext4 with a zeroed inode of `wal/`, the node exited at each start, and its rebooted peers waited for its answer.

**Cause.** `wal.Open` began with `mkdir`, whose EUCLEAN counts as a failed write.

**Fix.** It calls `stat` first, whose failure is a failed read, so the node answers as a lost disk until a peer is ready.

**Test.** `node/TestCorruptLogDirectoryInodeIsUnreadable` and the mutation `disks/corrupt-log-directory-is-a-failed-write`.

**Cost.** None. ext4 cannot rename that directory, so the node itself still exits once a peer is ready.
