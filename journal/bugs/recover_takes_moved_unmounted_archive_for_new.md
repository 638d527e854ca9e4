# `recover` took an unmounted archive at another path for a new one

Case: `recover_takes_moved_unmounted_archive_for_new`. Left open by [an earlier fix](recover_takes_unmounted_archive_for_new_archive.md); a model developer wrote the case.

**How it showed.** With an empty mount point as `--archive`, `recover` exited with status 0 and kept version 7 of 10, if the path had changed or the survivor lacked `archive.json`.

**Cause.** An empty location counted as new unless a survivor proved otherwise. A data directory cannot prove that its cluster had no archive, or where that is mounted now.

**Fix.** An empty location is refused unless `--history` holds the old cluster's archive and no survivor has used that location. A backup does not suffice, since the archive may be newer.
`--accept-empty-archive` confirms a new location. `--accept-loss` alone would also accept a damaged log, and hide that loss.

**Test.** `backup/TestRecoverRequiresTheArchiveThatASurvivorUsed`, whose row "other location" expected the bug and now expects a refusal, and the mutation `restore-source/moved-archive-is-new`.
`TestRecoverTakesNoOutageForANewArchive` runs with the new option and with `--history`, and shows that neither accepts an outage.

**Cost.** A recovery to a new archive needs the flag, unless `--history` names the old one. An outdated copy of the archive in `--history` passed for the archive, until [a later fix](recover_takes_outdated_copy_for_archive.md).
