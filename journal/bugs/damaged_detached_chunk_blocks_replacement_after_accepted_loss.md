# A damaged detached chunk blocked a replacement after an accepted loss

Case: `damaged_detached_chunk_blocks_replacement_after_accepted_loss`. Found by a model tester, as a regression of [an earlier fix](wipes_discard_records_after_damage_in_detached_chunk.md). No release had it.

**How it showed.** The archive had lost chunk 41, and `accept_loss_through` covered it. A member had a damaged detached file of chunk 1. Its replacement did not end, and its removal was refused.

**Cause.** The member bounds the versions after the damage by the file's size, which covered hundreds of chunks. The check required all of them from the archive, and for a leaving member it ignored the accepted loss.

**Fix.** A file has records of one chunk, so the check reads only the archived chunk with the first possibly detached version after the accepted loss. Copies on members must still cover the whole range.

**Tests.** The case, and `catchup/TestDamagedDetachedFileRequiresOnlyItsOwnArchivedChunk`. Mutation: `last-copy/require-later-chunks-for-a-damaged-file`.

**Limit.** If the accepted loss covers the file's whole chunk, the check can still require the first chunk after that loss.
