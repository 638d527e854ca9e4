# `restore --to` refused the `restorable_version` of an idle cluster

Case: `restore_refuses_restorable_version`. A model developer reproduced this lead.

**How it showed.** "cannot restore version 4: the checkpoints in the source cover version 3".

**Cause.** That version is the checkpoint record, which only a later checkpoint signs.

**Fix.** An unsigned `--to` is refused only if an unsigned transaction is at or before it. Otherwise the restore ends at the signed version, with a warning. It keeps no unsigned record,
and treats `--checkpoint` as a plain restore does.

**Rejected.** Reporting the signed version, which would stay below `committed_version` on an idle cluster, and so disturb monitors that compare them.

**Test.** `backup/TestRestoreToAnUnsignedVersionOmitsNoTransaction` and its mutations. `TestRestoreAuthenticatesItsSource` expected the refusal, and now requires that such a restore ends at the signed version.

**Cost.** Someone who can write to the location can replace its newest transactions with unsigned records of other kinds. `--to` then gives an earlier signed state and the warning, where it failed before.
A plain restore has the same exposure to a deleted end, for which `--checkpoint` exists.
