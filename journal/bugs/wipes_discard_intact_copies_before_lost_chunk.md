# Wipes in turn discarded the intact files before a lost chunk

Case: `wipes_discard_intact_copies_before_lost_chunk`. A model tester found it.

**How it showed.** A wiped node was ready before it had a chunk of which one peer had an undamaged file. The next wipe removed that file. 0.2.0-dev fails the case too.

**Cause.** A lost chunk prevented the authentication of the file, and only the check of a removal counted such files.

**Fix.** If no member authenticates a chunk, a rebuilt node counts the well-formed files, and needs a majority of them or the end of its copy.

**Tests.** `catchup/TestRebuildCountsTheFilesThatALostChunkAuthenticates`, and the mutation `last-file-ignored-by-rebuild`.

**Cost.** Such a node is ready later.
