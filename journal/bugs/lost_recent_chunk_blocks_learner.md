# A recent chunk that every node has lost blocks a new node

Case: `lost_recent_chunk_blocks_learner`. A model tester found it. Release 0.2.0-dev has it too. The loss is outside the fault model.

**How it showed.** Without an archive, and without the eighth newest sealed chunk on any node, `member replace` did not complete.

**Cause, by reading.** The learner installs the base of the snapshot files before it reaches that chunk. A node whose store has a root skips nothing, because that root may need the skipped chunk.

**Fix.** A node with a store may leave a gap too, and the root of the peer's newest flush point replaces each root that needs the lost chunk. [The design](../decisions/300-lost-chunks.md) has the rules.
