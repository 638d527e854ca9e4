# `recover` took a failed open of an intact log for damage

Case: `recover_takes_failed_log_open_for_damage`. Found by a model tester.

**How it showed.** After one EIO at the open of a segment, `recover` succeeded without an acknowledged write, and without `--accept-loss`.

**Cause.** Since 653af94d, `OpenSalvage` skips a file after EIO of a listing, an open or a stat. That suits the rejoin responder, which first waits 4 s, but `recover` shares it. A failed open of `MANIFEST` was skipped even before.

**Fix.** The salvage reports such an error as `AccessError`, and `recover` fails with it. A failed block read and a corrupt inode remain damage.

**Test.** `wal/TestSalvageReportsAccessErrorsSeparatelyFromDamage`, the mutation `restore-source/log-access-error-ignored`, and the case, which is required.

**Cost.** If the EIO persists, `recover` needs a copy of that directory without the file.
