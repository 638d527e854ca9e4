# A rebuilt node raised an alarm for an accepted loss

Case: `tests/cases/09-disks/alarm_after_accepted_loss.py`. A model tester found it on commit 1ef112a.

**Symptom.** After `accept_loss_through`, a node with a new disk reported the lost chunk for good.

**Cause.** The pruner compared each detached chunk with the archive, also one in the accepted range.

**Fix.** The case already passed after the fixes of the last copy of a chunk. A lagging node still had the alarm. The pruner now keeps such a file without one.

**Tests.** `archive/TestDetachedChunkOfAnAcceptedLossIsKeptWithoutAnAlarm`.

**Cost.** The file stays until an operator removes it.
