# A full disk made `restore --to` drop a revocation

Case: `restore_on_full_disk_drops_revocations`. Found by a model tester.

**How it showed.** The later snapshot did not fit on the output disk. The command warned, exited with status 0, and a revoked token could write.

**Cause.** Every error but a failed request counted as damage of the source.

**Fix.** `error_classes.go` classifies for `backup`, `restore` and `recover`. Every error of the operating system that invalid data cannot cause ends the command.
Only the readers of a source turn EIO into damage: for a survivor's files, and for an object that opens and then fails its read.

**Siblings.** A missing directory of `--history`, and EIO from opening a location, counted as a lost chunk. One EIO hid any outage that was joined with it.
Failed reads were ignored in the check for overlapping histories, in a copy's header, and in a survivor's last chunk, newest delta and bases.

**Rejected.** With every EIO as an outage, one bad sector would prevent `--to` and `--accept-loss`.

**Test.** `tests/TestFailedLocalWriteIsNoDamageOfTheSource`, `backup/TestNoOutageIsAVerdictOnTheSource`, `backup/TestMissingHistoryLocationIsNoLostChunk`, and the mutation `restore-source/local-failure-is-damage`.

**Cost.** `restore --to` needs the space for the later snapshot. `recover` fails for a survivor's snapshot file that it may not open.
