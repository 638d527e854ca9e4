# The only node never ended the repair of a snapshot file

A lead from a model's reading of the code. A model developer reproduced it with a real process and a deleted file, which is what a replacement of `snapshots/` leaves.

**How it showed.** A cluster of one node served, but never completed the repair of a manifest or a delta, even after that file had expired.

**Cause.** `RepairSnapshots` returned `ErrNoSource` before its local steps, and only its success clears the alarm.

**Fix.** Without any peer, the node derives its manifests and verifies its snapshot files. That succeeds at once for a manifest, and after the expiry of another file.

**Test.** `tests/TestOnlyNodeEndsTheRepairOfItsSnapshotFiles`.

**Cost.** Until the expiry, the verification repeats at the scrub's rate, for at most a tenth of the time.
