# A corrupt inode of a snapshot file ended the process at its expiry

Case: `corrupt_snapshot_inode_ends_process`. Found by a model tester.

**How it showed.** On ext4 with a zeroed inode of a manifest, a delta or a base, the node exited, and did so at each later start.

**Cause.** The failed unlink counted as a failed write.

**Fix.** If a removal, rename, link or `mkdir` fails with a corruption error, and a read of the same path fails too, it counts as a failed read. The node exchanges `snapshots/` for a directory without that entry. The same applies to `catchup/` and `*.tmp/`, which hold hard links to the same inodes.

**Test.** `node/TestCorruptSnapshotInodeBecomesAMissingFile`, `node/TestCorruptInodeDiscardsItsTemporaryDirectory`, and the mutations `disks/metadata-error-is-a-failed-write` and `disks/metadata-error-hides-failed-sync`.

**Cost.** The node does not serve for about 5 s. While the original holds an unreadable directory, removed files may be freed at once instead of gradually.

**Failed attempts.** None.
