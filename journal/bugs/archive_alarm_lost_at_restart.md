# A restart cleared the alarm for an altered pruned chunk

Case: `archive_alarm_lost_at_restart`. Found by a model tester.

**How it showed.** After SIGTERM the node had no alarm, reported the archive as restorable, and pruned again.

**Cause.** The alarm was saved only as a position of the scrub, which runs on the highest ID alone.

**Fix.** `archive.json` holds the first damaged version, and a start raises the alarm until a read clears it. A node that had an alarm for a snapshot file reads those files again at any rank. A node with a full disk now also repeats these checks.

**Test.** `archive/TestAlarmForAPrunedChunkOutlastsARestart`, `archive/TestAlarmForASnapshotFileOutlastsARestartAsAnotherRank`. Mutations: `last-copy/forget-*`.

**Cost.** Two optional fields in `DATA/archive.json`.
