# A WAL with a damaged directory block could not be moved aside

Case: `damaged_wal_directory_block_ends_process`. Found by a model tester.

**How it showed.** On ext4 with an overwritten block of `wal/`, the node exited after each start. A rebuild failed in the same way on `store/`.

**Cause.** A move into `wal.damaged/` must update `..`, which is in the damaged block.

**Fix.** After such an error, the directory is renamed within its parent.

**Test.** `iofault/TestDirectoryWithADamagedBlockIsRenamedWithinItsParent` and the mutation `disks/metadata-error-prevents-move`.

**Cost.** The operator deletes `wal.unreadable-TIME/` after a repair of the file system.

**Failed attempts.** The first fix for an unlistable WAL was tested with injected errors, under which the move succeeds.
