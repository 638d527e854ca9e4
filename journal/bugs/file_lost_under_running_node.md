# A node exited when a file or directory went missing while it ran

Case: `tests/cases/09-disks/file_lost_under_running_node.py`. A model tester found it on commit 1ef112a.

**Symptom.** Without its open chunk, `ledger/`, `snapshots/` or `wal/`, the process exited at the next flush.

**Cause.** The supervisor had no response to a missing file that its finder had not marked as damage. The same was true of a lack of descriptors.

**Fix.** For both classes the supervisor reopens the data directory, which runs the repairs of a start. It still exits if opening itself lacks a file, or if the lock file is gone too, as when the volume was unmounted.

**Tests.** `tests/TestFilesThatARunningNodeLosesAreRepaired`, `node/TestLackOfDescriptorsReopensTheReplica`, `node/TestLossOfTheWholeVolumeEndsTheProcess`.

**Cost.** None.

The first fix was incomplete. If the first scrub had already ended, the lost snapshot files stayed missing for an hour, and `tests/TestFilesThatARunningNodeLosesAreRepaired` timed out
once on a loaded machine. Reopening now makes both scrubs due, and the test first waits for the end of the first scrub.
