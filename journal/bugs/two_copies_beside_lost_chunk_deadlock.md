# Two copies beside a lost chunk wait for each other

Case: `two_copies_beside_lost_chunk_deadlock`. A model tester found it.

**How it showed.** With a chunk lost on every node and no archive, neither of two learners was promoted. A learner and a wiped voter did the same.

**Cause.** A copy skips a chunk only on every member's statement, and a node answers 503 during its own copy.

**Fix.** A node without an open replica states from the names of its files which versions it lacks. The statement of a member that is being replaced does not count. [The design](../decisions/300-lost-chunks.md) has the rules.

**Second cause.** The first fix passed three runs, and then failed in CI. On a loaded machine, 2 of 10 concurrent runs failed, and a third stalled for more than 17 s.
The frames end before the lost chunk, and only the next record seals a chunk, so each learner still had the preceding chunk open. To seal it, each
asked all members for that chunk. The other learner, whose replica was closed, had a file of it and could not state its absence. That error ended the search, although three voters had the file.
A run passed only if one learner asked while the other's replica was open, or before the other had copied that far.

**Second fix.** The possible file of a closed replica now ranks like an unreadable file. It still prevents a gap and the copy of a damaged file, but not the copy of an authenticated or well-formed one, which discards nothing.
A replaced member must still answer from an open replica. Accepting only authenticated files passed the case, whose lost chunk starts at version 257, but not
`TestTwoCopiesThatEndBeforeALostChunkDoNotWaitForEachOther`: with other chunk boundaries, the preceding chunk is authenticated through the lost one. With the fix, 20 of 20 runs passed, ten at a time.

**Not fixed.** By the same rule, two nodes that have both copied the start of a chunk that is damaged on every other member can wait for each other until one finds the other's replica open. That has [its own case](two_copies_beside_damaged_chunk_deadlock.md).
