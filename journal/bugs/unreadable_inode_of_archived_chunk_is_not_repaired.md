# An unreadable inode of an archived chunk was not repaired

Case: `unreadable_inode_of_archived_chunk_is_not_repaired`. Found by a model tester.

**How it showed.** The node stayed unready, because it required a local file on a peer, and the peers had pruned that chunk.

Its cause, fix and tests are those of [an unreadable inode of a pruned chunk](unreadable_inode_of_pruned_chunk_prevents_start.md).
