# A backup that failed at a corrupt inode named no remedy

Case: `backup_names_no_remedy_for_corrupt_inode`. Part of a model tester's [open case](backup_never_repairs_corrupt_inode.md).

**How it showed.** Each run ended with a failed `renameat`, and nothing said that repeating it cannot help.

**Cause.** The directory object store passed on only the error number.

**Fix.** If corrupt metadata prevents the creation, move or deletion of an object, the error says so, and names `fsck` and a new location.

**Test.** The case, and `objectstore/TestChangeThatCorruptMetadataPreventsNamesTheRemedy` for the message.

**Cost.** None.
