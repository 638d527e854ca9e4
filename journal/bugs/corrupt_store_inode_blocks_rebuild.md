# A corrupt inode in `store/` ended the rebuild after its commit

Case: `corrupt_store_inode_blocks_rebuild`. Found by a model tester.

**How it showed.** On ext4 with a zeroed inode of `store/MANIFEST`, the node copied a peer's store and then exited, as it did at each later start.

**Cause.** A committed rebuild deletes the old directories, and ext4 refuses to unlink such a file.

**Fix.** If the deletion fails with a corruption error, the rest of the directory moves to `store.damaged/` or `snapshots.damaged/`. The rebuild is committed by then, so nothing more is discarded.

**Test.** `store/TestRebuildMovesADirectoryWithACorruptInodeAside` and the mutation `disks/corrupt-inode-ends-rebuild`.

**Cost.** The operator deletes that directory. A corrupt inode of the open chunk in `ledger/`, or of `store/` or `snapshots/` itself, is not covered.
