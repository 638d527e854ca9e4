# `restore --to` still refuses an unsigned version

A model tester saw that `restore --to` refuses the `restorable_version` of an idle cluster: "cannot restore version 4: the checkpoints in the source cover version 3".
That version is the checkpoint record, which only a later checkpoint signs.

| Option | Result |
|---|---|
| End at the signed version with a warning, if no unsigned transaction precedes `--to` | Built, and undone. Someone who can write to the location could replace its newest transactions with unsigned records of other kinds, and `--to` would exit 0 with an earlier state. It also loosened `TestRestoreAuthenticatesItsSource` |
| Report the signed version | Not built. It would stay below `committed_version` on an idle cluster, and monitors compare the two |
| Keep the refusal | Chosen. The error names the version that works, and a restore without `--to` keeps every transaction through `restorable_version`, which is the promise |
