# `recover` takes an unmounted archive for a new one

Case: `recover_takes_unmounted_archive_for_new_archive`. Found by a model developer.

**How it showed.** With an empty mount point as `--archive`, `recover` succeeds without the archived writes that the survivors lack.

**Cause.** The location looks the same as that of a new archive.

**Fix.** Open; none was attempted. It needs evidence from the survivors that the old cluster had an archive. `--history` refuses such a location.

**Test.** The case, which is listed in `open_cases.txt`.
