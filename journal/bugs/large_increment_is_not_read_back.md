# An increment above 4 MiB was not read back

Case: `large_increment_is_not_read_back`. Found by a model tester.

**How it showed.** A 6 MB increment that the server stored damaged was reported as restorable, and the restore failed.

**Cause.** The writer and the first inspection skipped large increments to save a read.

**Fix.** Both read every increment.

**Test.** `archive/TestIncrementThatIsStoredDamagedIsNotRestorable`. Mutation: `last-copy/no-read-back`.

**Cost.** Under load the uploader reads each record from the archive once more, and each inspection reads up to a chunk.
