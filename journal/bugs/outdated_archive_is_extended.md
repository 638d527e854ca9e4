# An outdated archive was extended across its gap

Case: `outdated_archive_is_extended`. Found by a model tester.

**How it showed.** After the location lost its 20 newest chunks, the node uploaded later ones, reported them as restorable, and a restore failed.

**Cause.** The uploader continued from the node's remembered position, and only the slow inspection compared the names.

**Fix.** The uploader continues from the archive's real end. Each check of the location lists the chunks since the previous check's end, which also finds a gap that another uploader has left. After a loss the node lists everything again, and meanwhile neither prunes nor reports a restorable version.

**Test.** `archive/TestOutdatedLocationIsFilledAndNotExtended`. Mutations: `last-copy/extend-across-a-gap`, `last-copy/overlook-a-gap`.

**Cost.** One more listing for each check that finds a new chunk.
