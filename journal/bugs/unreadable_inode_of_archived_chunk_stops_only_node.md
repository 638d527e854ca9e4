# An unreadable inode of an archived chunk stopped the only node

Case: `unreadable_inode_of_archived_chunk_stops_only_node`. A model tester found it.

**How it showed.** 0 of 30 writes committed. Without an archive, or on 0.2.0-dev, the node kept serving.

**Cause.** The repair fetched the archived copy, and its failed rename closed the replica. The replacement of the directory then required a peer.

**Fix.** A repair does not use the archive while the inode is inaccessible, so the node keeps serving. Replacing the directory without a peer was rejected, because a node that lacks its newest chunk may not open again.

**Tests.** `catchup/TestRepairFromTheArchiveWaitsForAnUnreadableInode`, and the mutation `repair-source-unreadable-inode`. The case now waits for the node to open, because under a load average of 300 strace took over 18 s to start it.

**Cost.** Reads of that chunk fail until the error ends.
