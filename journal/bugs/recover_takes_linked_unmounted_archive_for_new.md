# A symbolic link hides that the survivors' archive is unmounted

Case: `recover_takes_linked_unmounted_archive_for_new`. Found by a model tester.

**How it showed.** With `--archive` as a symbolic link to the empty mount point, `recover` exited with status 0 and no warning, and kept version 6 of 8, without an archived revocation. The same happened with the exact path if the survivor lacked `archive.json`. Earlier builds have the bug too.

**Cause.** `HasUsedLocation` (`internal/storage/archive/progress.go:92`) compares the two paths as strings.

**Fix.** The comparison resolves the symbolic links in the part of each path that exists. A survivor without `archive.json` still has no evidence of its archive.

**Test.** `backup/TestRecoverRequiresTheArchiveThatASurvivorUsed`, and the case.
