# A damaged directory block of `ledger/` kept a rebooted cluster from serving

Case: `unlistable_ledger_after_power_loss_stops_cluster`. Found by a model tester.

**How it showed.** After a reboot of all five nodes, one could not list `ledger/` or `snapshots/` on ext4. It exited, and the other four waited for its answer.

**Cause.** Only files within those directories counted as replaceable.

**Fix.** The node answers recovery queries while it waits, and then exchanges the directory for one with hard links to its accessible files. An entry is omitted only if it fails twice, at least 4 s apart, and it stays in the original directory.

**Test.** `node/TestUnlistableDirectoryDoesNotEndTheProcess`, `iofault/TestReplacementOmitsOnlyEntriesThatFailedTwice` and the mutations `disks/metadata-error-of-ledger-ends-process` and `disks/metadata-repair-omits-intact-file`.

**Cost.** Chunks that the listing does not reach are copied again, and their originals use space until the operator deletes them. A directory whose own inode is corrupt cannot be renamed, so that node answers its peers but does not serve.

**Failed attempts.** None.
