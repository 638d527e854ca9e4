# A corrupt inode of a top-level directory is not repaired (open)

Case: `corrupt_ledger_directory_inode_is_not_repaired`, an expected failure. Found by a model developer, in variants of a model tester's cases.

**How it showed.** On ext4 with a zeroed inode of `ledger/` or `store/`, the node does not become ready.

**Cause.** ext4 can neither rename nor remove that entry. Only a replacement of the data directory would free the name, and that directory may be a mount point.

**Fix.** None. The node answers recovery queries, and its status names the directory. A fix needs configurable names for these directories, which changes the stored format.

**Test.** The case.

**Cost.** The operator repairs the file system or replaces the disk.

**Failed attempts.** A move of `wal/` with such an inode failed, and ended the process.
