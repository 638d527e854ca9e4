# An unreadable inode of an expired base on all nodes stops the cluster (open)

Case: `unreadable_base_inode_on_all_nodes_stops_cluster`. Found by a model tester. Open, and outside the fault model.

**How it showed.** All nodes stopped serving when the base expired. On a FUSE file system, they resumed without loss when the errors ended.
Different deltas on each node had the same effect there, with `EIO` of a store table, which shares the delta's inode.

**Cause.** The store does not open while it cannot remove an expired base. A node gives up a base only after a peer has verified its own files, and only an open store does that.

**Failed attempt.** Reopening between attempts, which fixed `unreadable_inodes_of_different_chunks_stop_cluster`. Each opening fails at the same removal.

**Not tried.** Opening the store despite a failed expiry. That changes the handling of failed writes in a flush, which risks more than this outage costs.
