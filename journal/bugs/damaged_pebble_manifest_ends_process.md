# A damaged Pebble manifest ended a running node

A model tester found this. The case is `tests/cases/09-disks/damaged_pebble_manifest_ends_process.py`.

**How it showed.** At cluster version 1, the node exited at its next base with `pebble/record: unexpected EOF`.

**Cause.** A checkpoint reads the manifest again, and Pebble does not mark an invalid record as corruption.

**Fix.** That error is damage, so the node rebuilds its store.

**Tests.** The case, and `engine/TestCheckpointOfADamagedPebbleManifestIsDamage`.

**Cost.** None.

**How it ended.** No node [runs Pebble](../decisions/163-migration-of-old-stores.md) any more, so the case and its test are gone. `tests/TestNodeWithADamagedPebbleManifestRebuildsAfterTheMigration` and `migrate/TestCorruptPebbleManifestIsDamageOrAnEarlierState` cover the same damage.
