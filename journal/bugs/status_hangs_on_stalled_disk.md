# A stalled write made the status hang

Case: `tests/cases/09-disks/status_hangs_on_stalled_disk.py`. A model tester found it on commit 1ef112a.

**Symptom.** `/v1/status`, `/readyz` and `/metrics` did not answer, and each probe kept its connection.

**Cause.** They read the first local version under the lock that a write to the open chunk holds.

**Fix.** That version and the confirmed ID no longer need that lock.

**Tests.** `chunkstore/TestPositionsAreKnownDuringAStalledWrite`.

**Cost.** An uncontended lock per appended record.
