# A recovery merged settings from log entries that had never committed

A model tester suspected it from the code. A package test reproduced it; there is no case. No release has the merge of settings.

**How it showed.** A stale survivor had an uncommitted write of the settings, and a later leader had committed others. `recover` removed the later retention policy, cleared the succession key, added the uncommitted rule and reduced a principal.

**Cause.** Each unkept entry counted as later than the kept state. A setting is written whole, so the old value lacked everything that followed it.

**Fix.** An entry that provably never committed supplies only the restriction of a principal that no later kept record has written ([431](../decisions/431-settings-in-replaced-entries.md)).

**Test.** `TestEntryThatNeverCommittedUndoesNoLaterSetting`, and two mutations.
