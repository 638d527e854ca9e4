# Without an archive, a node that copies the ledger waits at a chunk whose trailer is damaged on every node (open)

Case: `damaged_chunk_trailer_on_all_nodes_blocks_learner`. A model developer wrote it for a known limit of the [rules for lost chunks](../../docs/internals/recovery.md#lost-chunks).

**Trigger.** Three nodes without an archive. Two old chunks have an inverted byte in their trailer on every node. A learner is added.

**How it shows.** The learner was not promoted. With the damage in the middle of the same files, it was. An inverted byte at offset 20 of the header did not block it, in one run.

**Cause.** A node copies a damaged file as it is only if its trailer is valid, and leaves a gap only if no member has a file.

**Fix.** None is built.
