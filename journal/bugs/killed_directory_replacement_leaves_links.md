# A killed replacement of a directory left hard links

A lead from a model's reading of the code. It has no case, and was not reproduced with a killed process.

**How it would show.** After a kill during `ReplaceDamagedDirectory`, `NAME.unreadable-TIME/` keeps a second link to each intact file. Pruning and the expiry of snapshots then free no space for those files.

**Cause.** Only the process that made the links knew of them.

**Fix.** Each start and each replacement unlink the files of those directories that are the same inode as the file in use. Every other file stays.

**Test.** `iofault/TestLinksOfAnInterruptedReplacementAreRemoved`, which also covers a directory in use that is a symbolic link to the kept one.

**Cost.** One listing of the data directory at each start.
