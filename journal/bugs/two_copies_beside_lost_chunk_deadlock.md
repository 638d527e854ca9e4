# Two copies beside a lost chunk wait for each other (open)

Case: `two_copies_beside_lost_chunk_deadlock`. A model tester found it.

**How it showed.** With a chunk lost on every node and no archive, neither of two learners was promoted. A learner and a wiped voter did the same.

**Cause.** A copy skips a chunk only on every member's statement, and a node answers 503 during its own copy.

**Why it is open.** A 503 is no proof that a node lacks a chunk. A fix needs a closed replica that answers for its files, which was judged too risky for a fault outside the model, and not attempted. The log now gives the reason for the wait.
