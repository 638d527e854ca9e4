# If the inode of a store table fails with EIO on every node, no node serves until the errors end (open)

Case: `unreadable_table_inode_on_all_nodes_stops_cluster`. A model developer wrote it for a known limit of [the fix for a base](unreadable_base_inode_on_all_nodes_stops_cluster.md).

**Trigger.** Three nodes restart. On each, every open, stat, link, unlink and rename of its newest table in store/ fails with EIO. The snapshot files stay readable.

**How it shows.** Every node reported `waiting until a file is readable, or a peer can replace it`, although its snapshot files were readable.

**Cause.** A node gives up an unreadable file only after a peer has verified its own, and no peer's store opens.

**Fix.** None is built.
