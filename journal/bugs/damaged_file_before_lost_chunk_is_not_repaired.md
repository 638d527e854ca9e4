# A damaged file before a lost chunk stays unrepaired

Case: `damaged_file_before_lost_chunk_is_not_repaired`. A model developer reproduced it from a lead.

**How it showed.** Every node had lost one chunk, which is outside the fault model. Node 1 kept an earlier damaged file and its alarm, although both peers had that file intact.

**Cause, by reading.** A peer sends a chunk for a repair only if it authenticates the whole file, and that needs the lost chunk.

**Fix.** The repair accepts a well-formed file that agrees with every record that the node can still authenticate, and keeps the original. [The design](../decisions/300-lost-chunks.md) has the rules.
