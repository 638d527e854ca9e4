# A corrupt inode of a sealed chunk ended the process

Case: `corrupt_sealed_chunk_inode_ends_process`. Found by a model tester.

**How it showed.** On ext4 with a zeroed inode of one chunk, the node exited after a client read a history.

**Cause.** Only `EIO` counted as damage of a chunk, and the repair of unreadable blocks must open the file. A rename over it fails too.

**Fix.** The file system's corruption errors count as damage, so the node serves until it has a peer's copy. When the rename fails, it exchanges `ledger/` for a directory without that entry, and repairs the missing file. The same exchange covers the open chunk.

**Test.** `chunkstore/TestCorruptInodeIsDamageThatOpenDoesNotCorrect`, `node/TestCorruptChunkInodeWaitsForAPeer`, and the mutations `disks/metadata-error-is-no-chunk-damage` and `disks/metadata-repair-needs-no-peer`.

**Cost.** The node does not serve for 4 s plus the time for one hard link per local chunk. Without a peer, a node that must open or prune that chunk waits.

**Failed attempts.** None.
