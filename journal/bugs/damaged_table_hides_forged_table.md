# A damaged table hides a forged one

- **Found by:** a model developer, from the limit of [an earlier fix](detected_forgery_is_served_after_repair.md).
- **How it shows:** the only voter is stopped. One table is rewritten with valid checksums, tags and hash tree, and the last byte of another table or of the `MANIFEST` is inverted.
  The node rebuilds its store from the delta that links to the rewritten table, and answers with the forged transaction ID, in 2 of 2 runs of each variant. Without the inverted byte it refuses the read. A cluster of three was not run.
- **Cause:** the `MANIFEST` has one hash for all tables, which `openTables` can compare only if they all open. The verification of a delta accepts a file that was rewritten as a whole.
- **Failed attempt:** treating each table that fails to open as a mismatch. The case then passed, but `CASE_VARIANT=manifest` still returned the forgery, and an only voter with one inverted byte and no forgery no longer repaired itself.
- **Not tried:** a hash per table, which changes the format of the `MANIFEST` and would not help if that file is the damaged one. A fix needs evidence of a delta's content from outside the store, such as a comparison with the ledger.
- **Test:** the case of this name, as an expected failure.

**How it ended.** Each delta now has a [hash in two copies](../decisions/164-table-hashes.md) outside the store, so the rebuild omits the forged one. Both variants of the case pass. Test: `store/TestRebuildUsesNoReplacedFileWhateverElseIsDamaged`.
