# With an archive that has lost a chunk, the earlier records get 503 once every member that pruned them has been wiped (open)

Case: `wipes_discard_roots_before_lost_archived_chunk`. A model developer wrote it for a known limit of [the fix for one rebuilt node](rebuilt_node_refuses_reads_before_lost_chunk.md).

**Trigger.** Three nodes prune their chunks. The archive loses the chunk with version 1024. Each node is wiped, once the previous one is ready.

**How it shows.** After three wipes in turn, every node answered 503 for a record in an intact archived chunk.

**Cause.** Only a node that has pruned a chunk has its root, and a peer asks for that only when it reads the chunk.

**Fix.** None is built.
