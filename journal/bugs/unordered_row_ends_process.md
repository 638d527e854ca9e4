# An unordered row in a compaction ended the process

A model tester suspected it from reading commit 1ef112a. It has no case on real processes.

**Cause.** The writer's refusal of a key counted as a failed write, although the order is that of an input table.

**Fix.** A compaction reports it as damage, so the node rebuilds its store.

**Tests.** `engine/TestUnorderedInputOfACompactionIsDamage`.

**Cost.** None.
