# A removal that needed a long archive read never succeeded

Case: `removal_never_finishes_archive_read`. Found by a model tester.

**How it showed.** Each `member remove` was refused after 7.5 s, whatever its `--timeout`. An earlier fix had introduced this.

**Cause.** The client sent no timeout, and each check read the archive from the first version again.

**Fix.** The client sends its attempt timeout. The node keeps the archive reads of a failed check for a repetition of the same removal within 10 minutes.

**Test.** `tests/cases/02-last-copy/removal_never_finishes_archive_read.py`.

**Cost and limits.** Damage to an archived chunk between two such attempts goes unseen. An attempt still verifies for 45 s at most, and reads from members of an earlier release are not resumed.
