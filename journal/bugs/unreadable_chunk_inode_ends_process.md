# A sealed chunk whose inode fails with EIO ends the process

Case: `unreadable_chunk_inode_ends_process`. Found by a model tester.

**How it showed.** `strace` failed each open, stat, link, unlink and rename of one sealed chunk with `EIO`. With both peers intact, the node exited with status 1 after both starts, at the rename of the copied chunk. The error was not produced with a real device. The build before b2c9199b has the bug too.

**Cause.** `repairFiles` (`internal/server/node/supervisor.go:163`) and `FindFailedLookup` (`internal/base/iofault/metadata.go:24`) require `IsCorruptionError`, which excludes `EIO`, even if a stat of the same path fails.

**Fix.** A rename, link or removal that fails with `EIO` counts as a failed read if a stat or a listing of its path fails too. That also applies to snapshot files and to the rebuild of a store. `EIO` [does not prove damage](transient_listing_error_discards_last_chunk_copies.md), so `ledger/` is replaced only if every entry with that error is a sealed chunk, a peer has read and authenticated each of them for this request, and the copies [fit on the disk](transient_listing_error_fills_disk.md).

**Test.** The required case, `node/TestUnreadableChunkInodeStaysWithoutAVerifiedCopy`, `node/TestUnreadableSnapshotInodeOfTheOnlyVoterBecomesAMissingFile` and `catchup/TestDamagedChunkOfAPeerIsNotVerified`. The check of the free space and the store's `EIO` have no test.

**Cost.** While a condition fails, as with peers of an earlier release only, the node stops serving for at least 4 s after each attempted copy.

**Rejected.** Waiting with the replica closed until a peer verifies the chunk. A closed replica is no source, so nodes with different unreadable chunks would wait for each other.
