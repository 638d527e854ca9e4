# A recent chunk that every node has lost blocks a new node (open)

Case: `lost_recent_chunk_blocks_learner`. A model tester found it. Release 0.2.0-dev has it too. The loss is outside the fault model.

**How it showed.** Without an archive, and without the eighth newest sealed chunk on any node, `member replace` did not complete.

**Cause, by reading.** The learner installs the base of the snapshot files before it reaches that chunk. A node whose store has a root skips nothing, because that root may need the skipped chunk.

**Why it is open.** No fix was attempted. The bug costs only availability, and the first version of the skipping [lost data](transient_read_error_makes_replacement_skip_chunks.md).
