# A damaged chunk directly before a lost one blocks a new node

Case: `damaged_chunk_before_lost_chunk_blocks_learner`. A model tester found it with random losses and damage on real nodes. The loss is outside the fault model.

**How it showed.** Without an archive, one chunk had only damaged files and no node had the next one. `member replace` did not complete.

**Cause.** A damaged file does not yield the state after it, so the copy asked its peers for the header of the next chunk, which was lost too.

**Fix.** The copy takes the next header that a member has, by the same rule as after a lost chunk. The versions in between become a gap.
