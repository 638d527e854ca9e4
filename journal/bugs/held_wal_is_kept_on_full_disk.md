# The WAL that is held for a node that is down is kept on a full disk

A model tester showed it with real processes, in two of two runs.

**Input.** Node 3 of three is down. The others have disks of 800 MiB, `wal_retention = "16 MiB"` and `wal_retention_minutes = 20`, and commit 1,500 values of 100 kB.
Another file then takes 455 MiB of each disk, which leaves 12 MiB, and the writes continue.

**Symptom.** Both nodes stop after fewer than 30 writes with "disk is full", and need 80 MiB to resume. Each keeps 158 MiB of WAL until that file is deleted. No write is lost.
With `wal_retention_minutes = 0` the WAL has 47 MiB, and 300 further writes commit. They also do if the file leaves 67 MiB.

**Cause,** from the code. `scheduleFlush` checks the free space only after a flush point, and a node that waits for space trims no WAL.
A trim also keeps up to `maxSpareCount` segments, or 128 MiB, whatever the free space.

**Fix.** The held WAL is now one of the retainers that a low disk releases, without a flush point and without keeping the segments as spares. A node that has stopped on a full disk
cuts its closed WAL too. It needs no store for that, since only a segment whose entries are durable in the store has a summary, and it takes the space for the new manifest from the rejoin reserve.
`TestLowDiskReleasesTheHeldWALWithoutAFlushPoint` and `TestNodeWithFullDiskReleasesTheHeldWALAndResumes` in `tests` cover both paths on a tmpfs.
