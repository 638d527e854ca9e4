# A removal discards the last copy of a slow member

Case: `removal_discards_last_copy_of_slow_member`. A model tester reproduced this limit of [an earlier fix](bug-removal_discards_briefly_unreadable_last_copy.md).

**How it showed.** A chunk was damaged on two of three nodes, which is outside the fault model. The third was ready, but took 3 s to open it or `ledger.detached`. `member remove` succeeded for that node, and a history then got 503. 0.2.0-dev fails the case too. 7ca4e594 also permits the removal, but its repair still gets the chunk.

**Cause.** By reading: `CopyCheck` takes a leaving member that misses the 2 s survey for a lost disk. A repair now queries the peer's holding before it requests the chunk, and the removal ends first.

**Why it is open.** No time was left for an attempt. A fix could await a silent leaving member if no other voter has the chunk, as a replacement does.
