# A cluster that has lost its newest sealed chunk on every node does not become ready

Case: `lost_newest_chunk_stops_cluster`. The README listed it as a limit, and a model developer wrote the script. The loss of synced data on all nodes is outside the fault model.

**Causes.** There are two.

1. `chunkstore.Open` quarantines an open chunk that follows a gap, because a power loss can drop a pending chunk that only a replay refills. The ledger then ends before the store, and each node waits for a peer.
2. A replica opens only after it has computed the roots at its store's flush point, and serves only after those at the checkpoints that it replays. Either can lie in the lost chunk.
   So an earlier chunk can have the same effect. A model tester saw an unready cluster in one of four runs with the eighth newest.

**Attempt.** On stopped nodes, the open chunk was moved back and an empty file took the lost one's name, which is what a fix of the first cause would achieve.
The nodes then failed with `compute the tree root at version 950`, the second cause. The control of the case passes because both points follow the lost chunk.

**Fix.** The replica takes the open chunk back if it has the root of the store's flush point, and `ledger.gap` keeps it there. [The design](../decisions/300-lost-chunks.md) has the rules.

**Limit.** The second cause remains if [the flush point itself needs the lost chunk](flush_point_in_lost_chunk_stops_cluster.md) on every node.
