# `recover` takes an unmounted archive for a new one

Case: `recover_takes_unmounted_archive_for_new_archive`. Found by a model developer.

**How it showed.** With an empty mount point as `--archive`, `recover` succeeds without the archived writes that the survivors lack.

**Cause.** The location looks the same as that of a new archive.

**Fix.** A survivor's `archive.json` names its archive. If `--archive` is that location, or the file is unreadable, the location must hold an object of the ledger,
as one of `--history` must. Requiring that of every location was rejected, because it refuses a recovery to a new archive. An archive that has both moved and become unmounted therefore still looked new, until [a later fix](recover_takes_moved_unmounted_archive_for_new.md).
A first attempt also required that the survivor had found objects there. The case still failed, because a survivor can stop before it has seen what the others archive.

**Test.** `backup/TestRecoverRequiresTheArchiveThatASurvivorUsed`, the mutation `restore-source/unmounted-archive-is-new`, and the case.

**Cost.** A recovery that reuses the location of a lost archive needs `--accept-loss`.
So does that of a cluster that has not yet uploaded anything, because its archive is as empty as an unmounted one. `TestLiveOldNodesAreFencedOut` recovered such a cluster and failed.
It now waits for the first upload, and its assertions are unchanged.
