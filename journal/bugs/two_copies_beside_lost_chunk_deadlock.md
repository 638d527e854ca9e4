# Two copies beside a lost chunk wait for each other

Case: `two_copies_beside_lost_chunk_deadlock`. A model tester found it.

**How it showed.** With a chunk lost on every node and no archive, neither of two learners was promoted. A learner and a wiped voter did the same.

**Cause.** A copy skips a chunk only on every member's statement, and a node answers 503 during its own copy.

**Fix.** A node without an open replica states from the names of its files which versions it lacks. The statement of a member that is being replaced does not count. [The design](../decisions/300-lost-chunks.md) has the rules.
