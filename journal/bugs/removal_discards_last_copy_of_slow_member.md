# A removal discarded the last copy of a slow member

Case: `removal_discards_last_copy_of_slow_member`. A model tester reproduced this limit of [an earlier fix](removal_discards_briefly_unreadable_last_copy.md).

**How it showed.** A chunk was damaged on two of three nodes, which is outside the fault model. The third was ready, but took 3 s to open it or `ledger.detached`. `member remove` succeeded for that node, and a history then got 503. 0.2.0-dev fails the case too. 7ca4e594 also permits the removal, but its repair still gets the chunk.

**Cause.** By reading: `CopyCheck` takes a leaving member that misses the 2 s survey for a lost disk. A repair now queries the peer's holding before it requests the chunk, and the removal ends first.

**Fix.** A leaving member that is connected to the checking node counts as a possible holder, even if it misses the survey. That matters only for a chunk that no other voter has.

**Test.** `catchup/TestErrorIsNoProofThatAMemberLacksAChunk`, and the mutation `last-file-holder-slow`.

**Cost.** Beside a chunk that all others lack, a member with a hung disk must be stopped before its removal. In the case, the command ends with a timeout and not with the refusal, and the repair gets the chunk.
