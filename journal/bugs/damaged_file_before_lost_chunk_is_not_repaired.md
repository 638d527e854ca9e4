# A damaged file before a lost chunk stays unrepaired (open)

Case: `damaged_file_before_lost_chunk_is_not_repaired`. A model developer reproduced it from a lead.

**How it showed.** Every node had lost one chunk, which is outside the fault model. Node 1 kept an earlier damaged file and its alarm, although both peers had that file intact.

**Cause, by reading.** A peer sends a chunk for a repair only if it authenticates the whole file, and that needs the lost chunk.

**Why it is open.** No fix was attempted. It would overwrite a file that has authentic records with a copy that no node can authenticate. The alarm stays, and the peers keep their files.
