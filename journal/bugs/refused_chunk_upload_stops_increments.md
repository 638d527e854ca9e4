# While the archive refuses a chunk, the increments stop early

Case: `refused_chunk_upload_stops_increments`. A model tester suspected it from the code of [531](../decisions/531-takeovers-in-an-overload.md). No release had it.

**How it showed.** A proxy refused bodies above 14 MiB, and chunks had 16 MiB. After a short outage, during which a chunk was sealed, the archive stayed at version 165 of 711. The build before 531 stored all of them as increments.

**Cause.** `isLeftToUploader` stored no increment for, or after, a sealed chunk of which more than half was unarchived, whether or not the chunk's upload could succeed.

**Fix and cost.** That rule is [undone](../decisions/533-increments-do-not-wait-for-a-chunk.md).

**Test.** `TestIncrementsPassASealedChunkThatIsNotUploaded`, and the mutation `redundant-uploads/increments-wait-for-a-partly-archived-chunk`.

**Wrong guess.** The first form of the case wrote 36 large values, and passed on the faulty build. The rule counted only the bytes after the block of the next version, and those values were in one block.

**Unchanged.** As in 0.3.0, a sealed chunk is left to its upload if no increment holds any of it, or if its successor is sealed too, and the chain of increments ends at about two chunks. An archive must therefore accept objects of a chunk's size.
