# `recover` took a failed listing for a new archive

Case: `recover_takes_failed_archive_listing_for_new_archive`. Found by a model tester.

**How it showed.** After EIO at a stat in the location of `--archive`, or with a dangling symbolic link in it, `recover` succeeded without archived writes and a revocation.

**Cause.** Any error that wrapped ENOENT counted as an archive that does not exist yet, and a listing below a dangling link was empty.

**Fix.** Only a path that a reachable directory lacks is absent, in `recover`, in the search for earlier records and in listings. An [unmounted volume](recover_takes_unmounted_archive_for_new_archive.md) is still open.

**Test.** `backup/TestRecoverTakesNoOutageForANewArchive`, and the mutations `restore-source/archive-outage-is-absence` and `restore-source/dangling-link-lists-nothing`.

**Cost.** A few more stats in the listing of a missing directory.
