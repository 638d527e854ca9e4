# Damage in `scrub.tmp` marked an intact store as damaged

Case: `tests/cases/09-disks/scrub_cache_damage_marks_store_damaged.py`. A model tester found it on commit 1ef112a.

**Symptom.** A one-node cluster never served again.

**Cause.** Every error of the pass counted against the store, also for a table that a compaction had removed.

**Fix.** Damage in a table that the store no longer has starts a new pass over the current tables.

**Limit.** Damage that a long scan finds in a table of `scan-states.tmp/` still causes a rebuild.

**Tests.** `store/TestDamageInARetiredTableOnlyRestartsThePass`.

**Cost.** None.
