# A damaged detached chunk blocks a removal while the archive cannot supply the first chunk after accept_loss_through, although the file precedes that chunk (open)

Case: `damaged_detached_chunk_before_accepted_loss_blocks_removal`. A model developer wrote it for a known limit of [an earlier fix](damaged_detached_chunk_blocks_replacement_after_accepted_loss.md).

**Trigger.** Three nodes with an archive. Node 3 is down while the others prune. accept_loss_through covers the first 40 chunks. Node 3 returns and detaches its open first chunk, which is intact in the archive. One byte of that file is inverted, and one of the 41st archived chunk. "member remove 3" follows.

**How it shows.** `member remove` was refused, and succeeded with an intact file. The archived chunk in the case is altered. If it is deleted, its alarm blocks the removal and a replacement beside an intact file too.

**Cause.** The member bounds the versions of a damaged file by its size, and the check reads the archived chunk with the first of them after the accepted loss.

**Fix.** None is built.
