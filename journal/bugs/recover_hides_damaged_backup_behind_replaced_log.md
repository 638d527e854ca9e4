# A previous leader's uncommitted writes hid a damaged backup from `recover`

- **Found by:** a model tester, with real processes.
- **Symptom:** the survivor had 20 uncommitted writes, and the backup had a damaged write, a revocation and a write of a later term at those versions. `recover` exited with status 0 and no warning, and the revoked token worked.
- **Cause:** the log filled the damaged version, and every check for loss compared the location with the last kept version, not with the kept IDs.
- **Fix:** `findOverlap` finds the last version that each location is known to share with the recovered state. Chunks, tails, increments, snapshots and run records after it are a loss, and their revocations are kept.
- **Siblings:** a logged record with the size of the damaged one let the merge continue with the location's records. If they were signed, the command failed without a remedy; `loadConsistentState` now repeats the merge without the uncommitted records. If they were unsigned, `--include-unsigned` kept the mixed history without `--accept-loss`. Both were seen only in Go tests.
- **Tests:** `TestUncommittedLogNeverHidesDamageOfALocation`, `TestRecoverEndsAtDamageIfACheckpointContradictsTheUncommittedLog`, `TestUnsignedRecordOfALaterTermConfirmsNoLoggedRecord`, and the case of this name.
- **Not changed:** `--accept-loss` keeps the uncommitted records unless the merge reaches a checkpoint that contradicts them. The damage hides where the histories part, and the records before that may be acknowledged.
- **Cost:** one more read of the location's chunks at the uncommitted versions. If a location's last record is damaged and only an uncommitted log has that version, the command needs `--accept-loss`.
