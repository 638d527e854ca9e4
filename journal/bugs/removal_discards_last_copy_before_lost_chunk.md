# A removal discarded the last intact file of a chunk that precedes a lost one

Case: `removal_discards_last_copy_before_lost_chunk`. A model tester found it. Release 0.2.0-dev has it too.

**How it showed.** One chunk was lost on all nodes, and an earlier one was damaged on two. The third node was removed, and the earlier chunk's readable histories fell from 82 to 19.

**Cause.** The lost chunk prevented the authentication of the earlier file as a whole, so the removal's check took that file as absent.

**Fix.** A member also lists the files whose only fault is in a later chunk. The removal of their holder needs enough other members with such a file or a verified one, or the archived copy.

**Tests.** `catchup/TestRemovalKeepsAFileThatALostChunkAuthenticates`, and the mutation `well-formed-file-discarded`.

**Cost.** One optional field in the answer of `/catchup/v1/holding`.

**Limit.** A repair still does not copy that file, since it would overwrite authenticated records with unauthenticated ones. The removal stays refused until an operator copies it.
