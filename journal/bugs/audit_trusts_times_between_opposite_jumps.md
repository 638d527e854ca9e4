# An offline audit by time trusted the records that were misdated between two opposite jumps of a majority's clocks

Case: `audit_trusts_times_between_opposite_jumps`. A model developer wrote it for a known limit of [decision 381](../decisions/381-reads-by-time-after-a-jump.md).

**Trigger.** Three nodes under a steady load. container/C1 is held by A. The wall clocks of two nodes are 10 s ahead for about 14 s, and are then corrected. Meanwhile the container passes to B. "audit get --as-of" names a time 3 s after that commit.

**How it showed.** With clocks that were 10 s ahead for a while, `audit get --as-of` exited 0 with the value that had been replaced 3 s before that time.

**Cause.** The commands looked for an uncertain period only if the time was in the gap that a jump left.

**Fix.** Each search by time looks up the newest time evidence in its source, as a node does ([432](../decisions/432-what-an-audit-by-time-reads.md), with the cost).

**Test.** The case, `TestTimeBetweenOppositeClockJumpsIsUncertain` and its mutation.
