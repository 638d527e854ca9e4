# A cluster whose flush point needs a lost chunk does not become ready (open)

Case: `flush_point_in_lost_chunk_stops_cluster`. It is what remains of [the loss of the newest chunk](lost_newest_chunk_stops_cluster.md). The loss of synced data on all nodes is outside the fault model.

**Cause.** A replica opens only after it has compared the root at its store's flush point with its ledger. If that root needs the lost chunk, it asks for a later store, and no node has one.

**Why it is open.** The replay would also need the roots at later flush points in that chunk. Each flush point would have to store its Merkle compact range, which changes the replicated deltas.
