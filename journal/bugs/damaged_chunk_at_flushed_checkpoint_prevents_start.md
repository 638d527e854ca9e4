# A damaged chunk at the flush point's checkpoint prevented a start

Case: `unreadable_inode_of_archived_chunk_stops_only_node`, which failed once in a run of all cases. A model developer found the cause.

**How it showed.** The only node never became ready, and repeated `compute the tree root at version 1: chunk ... is damaged`.
A copy of the case with fewer writes failed in 20 of 60 runs. Release 0.2.0-dev has the same check.

**Cause.** A start compared the ledger with the newest checkpoint of the store's flush point. If the case's import ended before the next checkpoint was recorded,
that one was of version 1, and the authentication of its root read the unreadable chunk. The node then waited for a repair that an unreadable inode prevents.

**Fix.** At a start, damage to a sealed chunk does not fail that comparison. The checkpoint was compared before the flush, and the root at the flush point,
which a start still requires, covers its version. A root that differs still stops the node. The scrub or a read reports the chunk, like any other.

**Tests.** `replica/TestReplicaOpensWithADamagedChunkAtItsFlushedCheckpoint`, `replica/TestReplicaComparesItsFlushedCheckpointWithAnIntactChunk`, and the mutations `stored-ledger/flushed-checkpoint-*`.

**Cost.** A node with peers now repairs that chunk after it has opened, and no longer before.

**What remains.** The roots at the flush point and at a replayed checkpoint [still need their chunks](lost_newest_chunk_stops_cluster.md), since no earlier comparison covers them.
