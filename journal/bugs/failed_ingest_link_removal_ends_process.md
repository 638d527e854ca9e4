# One failed removal of an ingest input ended the process

Case: `tests/cases/09-disks/failed_ingest_link_removal_ends_process.py`. A model tester found it on commit 1ef112a.

**Symptom.** At cluster version 1, the next flush failed with "file exists".

**Cause.** Pebble only logs a failure to remove its input, and the next ingest used the same name.

**Fix.** The ingest removes the name before it links.

**Tests.** `engine/TestIngestReplacesALinkThatWasNotRemoved`.

**Cost.** One more system call per flush at cluster version 1.

**How it ended.** No node [runs Pebble](../decisions/163-migration-of-old-stores.md) any more, so no such link exists, and the case and its test are gone. `migrate/TestFullDiskAtEveryWriteOfAConversionLosesNothing` fails each removal of one of Pebble's files.
