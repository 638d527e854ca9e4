# An unreadable inode of an expired base on all nodes stops the cluster

Case: `unreadable_base_inode_on_all_nodes_stops_cluster`. Found by a model tester. It is outside the fault model.

**How it showed.** All nodes stopped serving when the base expired. On a FUSE file system, they resumed without loss when the errors ended.
Different deltas on each node had the same effect there, with `EIO` of a store table, which shares the delta's inode.

**Cause.** The store does not open while it cannot remove an expired base. A node gives up a base only after a peer has verified its own files, and only an open store does that.

**Failed attempt.** Reopening between attempts, which fixed `unreadable_inodes_of_different_chunks_stop_cluster`. Each opening fails at the same removal.

**A second cause.** If the base belongs to the newest flush point, opening the store also failed at its `stat`, long before the expiry.

**Fix.** Opening ignores that failure, which the scrub then reports. A failed removal has the type `snapshot.ExpiryError`, and the node gives up the files that it names without a peer.
The node still stops serving for the 4 s in which the error must persist. `supervisor/TestOnlyAnExpiredBaseIsGivenUpWithoutACopy` and the mutation `disks/metadata-repair-omits-retained-base` cover it.

**Limit.** [An unreadable table of the store](../../KNOWN_ISSUES.md) on every node still stops the cluster.
