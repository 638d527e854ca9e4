# An outdated copy in `--history` excused an unmounted `--archive`

Case: `recover_takes_outdated_copy_for_archive`. [An earlier fix](recover_takes_moved_unmounted_archive_for_new.md) left it, and a model developer reproduced it.

**How it showed.** `recover` exited with status 0 and kept version 6 of 9, without an archived revocation.

**Cause.** Any location that nodes had written counted as the old cluster's archive, and a copy has the same objects.

**Fix.** `--history` counts as that archive only at the location in a survivor's `archive.json`.

**Test.** `backup/TestRecoverRequiresTheArchiveThatASurvivorUsed`, whose row "archive as history" expected the bug, and is now the refused "copy as history".
`TestRecoverTakesNoOutageForANewArchive` now gives its survivor an `archive.json`. Mutation: `outdated-copy-is-the-archive`.

**Cost.** A recovery to a new archive needs `--accept-empty-archive` if the old one has moved. An outdated copy at the archive's own path still passes for it.
