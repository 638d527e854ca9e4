# An import did not check the read right of an addition

Case: `import_omits_read_right_of_addition`. Found by a model tester.

**How it showed.** The rows before the addition committed, and the import then stopped with `permission_denied`.

**Cause.** `checkRights` predated additions, and required only `write` for a write.

**Fix.** It also requires `read` for an addition.

**Test.** `tests/TestImportChecksTheReadRightOfAnAddition`, with the mutation `outcomes/import-omits-read-right`.

**Cost.** None.
