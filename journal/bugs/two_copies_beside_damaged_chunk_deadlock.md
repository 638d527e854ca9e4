# Two nodes that have both copied the start of a chunk that is damaged on every other member wait for each other (open)

Case: `two_copies_beside_damaged_chunk_deadlock`. A model developer wrote it for a known limit of [the fix for a lost chunk](two_copies_beside_lost_chunk_deadlock.md).

**Trigger.** Three nodes without an archive. Two old chunks have an inverted byte on every node. Two learners are added and started.

**How it shows.** Of two learners that started together, one reported that the other `has no open replica, and may have version 311`, and the promotions did not end. Added in turn, both were promoted. It depends on a race.

**Cause.** The possible file of a closed replica prevents the copy of a damaged file.

**Fix.** None is built.
